//! Bounded reading of an HTTP/2 body.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use tokio::time::{Instant, timeout_at};

use crate::{ChannelError, Reservation};

/// What a body must gain within each stall timeout: a fifth of the lowest bandwidth in 10 s.
const MIN_PROGRESS_BYTES: usize = 8 << 10;

/// Reads a whole body of at most `limit_bytes`, and adds its size to `reservation` if there is one.
/// A body that arrives in one frame is not copied.
///
/// `stall_timeout` starts again after each [`MIN_PROGRESS_BYTES`], unless the memory budget is low.
pub async fn read_body(
    mut stream: RecvStream,
    limit_bytes: usize,
    mut reservation: Option<&mut Reservation>,
    stall_timeout: Option<Duration>,
) -> Result<Bytes, ChannelError> {
    let mut body = BytesMut::new();
    let (mut progress_time, mut progress_bytes) = (Instant::now(), 0);
    while let Some(chunk) = match stall_timeout {
        Some(duration) => timeout_at(progress_time + duration, stream.data()).await?,
        None => stream.data().await,
    } {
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
        if body.len() >= progress_bytes + MIN_PROGRESS_BYTES
            && !reservation.as_ref().is_some_and(|it| it.is_budget_low())
        {
            (progress_time, progress_bytes) = (Instant::now(), body.len());
        }
    }
    Ok(body.freeze())
}
