//! The listener's first message: its wire protocol version, a length, and the service's bytes.
//!
//! Every later version must keep the first two bytes, from which a dialer learns of a mismatch.

use bytes::Bytes;
use qcf_protocol::version::{WIRE_VERSION, check_wire_version};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{ChannelError, MAX_GREETING_BYTES};

pub fn encode_greeting(content: &[u8]) -> Result<Vec<u8>, ChannelError> {
    check_length(content.len())?;
    Ok([&WIRE_VERSION.to_be_bytes(), &(content.len() as u16).to_be_bytes(), content].concat())
}

pub async fn read_greeting(stream: &mut (impl AsyncRead + Unpin)) -> Result<Bytes, ChannelError> {
    check_wire_version(stream.read_u16().await?)?;
    let byte_count = stream.read_u16().await?.into();
    check_length(byte_count)?;
    let mut content = vec![0; byte_count];
    stream.read_exact(&mut content).await?;
    Ok(content.into())
}

fn check_length(byte_count: usize) -> Result<(), ChannelError> {
    match byte_count {
        0..=MAX_GREETING_BYTES => Ok(()),
        _ => Err(ChannelError::TooLarge { limit_bytes: MAX_GREETING_BYTES }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn greeting_of_a_later_version_tells_the_user_to_upgrade() {
        let error = read_greeting(&mut &(WIRE_VERSION + 1).to_be_bytes()[..]).await.unwrap_err();
        assert!(error.to_string().ends_with("upgrade this qcf"), "{error}");
    }
}
