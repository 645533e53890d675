//! Bounded reading of an HTTP/2 body.

use bytes::{Bytes, BytesMut};
use h2::RecvStream;

use crate::{ChannelError, Reservation};

/// Reads a whole body of at most `limit_bytes`, and adds its size to `reservation` if there is one.
/// A body that arrives in one frame is not copied.
pub async fn read_body(
    mut stream: RecvStream,
    limit_bytes: usize,
    mut reservation: Option<&mut Reservation>,
) -> Result<Bytes, ChannelError> {
    let mut body = BytesMut::new();
    while let Some(chunk) = stream.data().await {
        let chunk = chunk?;
        if body.len() + chunk.len() > limit_bytes {
            return Err(ChannelError::TooLarge { limit_bytes });
        }
        if let Some(reservation) = &mut reservation {
            reservation.reserve_bytes(chunk.len())?;
        }
        stream.flow_control().release_capacity(chunk.len())?;
        if body.is_empty() && stream.is_end_stream() {
            return Ok(chunk);
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body.freeze())
}
