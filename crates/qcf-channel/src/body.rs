//! Bounded reading of an HTTP body.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use tokio::time::{Instant, timeout_at};

use crate::{ChannelError, Reservation};

/// What a body must gain within each stall timeout: a fifth of the lowest bandwidth in 10 s.
const MIN_PROGRESS_BYTES: usize = 8 << 10;

pub enum IncomingBody {
    #[cfg(feature = "service")]
    Http1(hyper::body::Incoming),
    Http2(RecvStream),
}

/// Reads a whole body of at most `limit_bytes`, and adds its size to `reservation` if there is one.
/// A body that arrives in one frame is not copied.
///
/// `stall_timeout` starts again after each [`MIN_PROGRESS_BYTES`], unless the memory budget is low.
pub async fn read_body(
    mut stream: IncomingBody,
    limit_bytes: usize,
    mut reservation: Option<&mut Reservation>,
    stall_timeout: Option<Duration>,
) -> Result<Bytes, ChannelError> {
    let mut body = BytesMut::new();
    let (mut progress_time, mut progress_bytes) = (Instant::now(), 0);
    while let Some(chunk) = match stall_timeout {
        Some(duration) => timeout_at(progress_time + duration, stream.read_chunk()).await?,
        None => stream.read_chunk().await,
    } {
        let chunk = chunk?;
        if body.len() + chunk.len() > limit_bytes {
            return Err(ChannelError::TooLarge { limit_bytes });
        }
        if let Some(reservation) = &mut reservation {
            reservation.reserve_bytes(chunk.len())?;
        }
        if stream.release_chunk(&chunk)? && body.is_empty() {
            return Ok(chunk);
        }
        body.extend_from_slice(&chunk);
        if body.len() >= progress_bytes + MIN_PROGRESS_BYTES
            && !reservation.as_ref().is_some_and(|it| it.is_budget_low())
        {
            (progress_time, progress_bytes) = (Instant::now(), body.len());
        }
    }
    Ok(body.freeze())
}

impl IncomingBody {
    async fn read_chunk(&mut self) -> Option<Result<Bytes, ChannelError>> {
        match self {
            #[cfg(feature = "service")]
            Self::Http1(body) => {
                use hyper::body::Body;
                let mut body = std::pin::Pin::new(body);
                let frame =
                    std::future::poll_fn(|context| body.as_mut().poll_frame(context)).await?;
                let frame = frame.map_err(|error| std::io::Error::other(error).into());
                Some(frame.map(|frame| frame.into_data().unwrap_or_default()))
            }
            Self::Http2(stream) => Some(stream.data().await?.map_err(Into::into)),
        }
    }

    /// Lets the sender replace `chunk`, and returns whether that is known to be the last.
    fn release_chunk(&mut self, chunk: &Bytes) -> Result<bool, ChannelError> {
        match self {
            #[cfg(feature = "service")]
            Self::Http1(_) => Ok(false),
            Self::Http2(stream) => {
                stream.flow_control().release_capacity(chunk.len())?;
                Ok(stream.is_end_stream())
            }
        }
    }
}

impl From<RecvStream> for IncomingBody {
    fn from(stream: RecvStream) -> Self {
        Self::Http2(stream)
    }
}
