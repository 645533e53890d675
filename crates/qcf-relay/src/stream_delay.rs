//! The delay of a streamed response.
//!
//! The server is read at its own pace, however slowly the client reads. Back-pressure would show
//! the server the bandwidth and the round trip of the client's link.

use std::{collections::VecDeque, pin::pin, time::Duration};

use futures::{Stream, StreamExt};
use tokio::time::{Instant, sleep_until};

/// An item that arrives within this time of the first of a waiting batch leaves with that batch, and
/// so in the same write. No item waits for a later one.
const BATCH_DURATION: Duration = Duration::from_millis(10);

/// Passes each item of `source` to `send`, `delay` after its arrival. Returns `delay` after the end
/// or the first error.
pub async fn forward_with_delay<T, E>(
    source: impl Stream<Item = Result<T, E>>,
    delay: Duration,
    mut send: impl FnMut(T),
) -> Result<(), E> {
    let (mut source, mut is_open) = (pin!(source), true);
    let mut queue = VecDeque::new();
    loop {
        let next_due = queue.front().map(|(due, _)| *due);
        tokio::select! {
            biased;
            item = source.next(), if is_open => {
                is_open = matches!(item, Some(Ok(_)));
                let due = Instant::now() + delay;
                let batch_due = queue.back().map(|(due, _)| *due);
                queue.push_back((batch_due.filter(|&time| due < time + BATCH_DURATION).unwrap_or(due), item));
            }
            now = wait_until_due(next_due) => {
                while let Some((_, item)) = queue.pop_front_if(|(due, _)| *due <= now) {
                    let Some(item) = item else { return Ok(()) };
                    send(item?);
                }
            }
        }
    }
}

async fn wait_until_due(due: Option<Instant>) -> Instant {
    match due {
        // A timer in the past would still wait for the next millisecond.
        Some(due) if due <= Instant::now() => {}
        Some(due) => sleep_until(due).await,
        None => std::future::pending().await,
    }
    Instant::now()
}

#[cfg(test)]
mod tests {
    use futures::stream;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_delay_shifts_every_batch_and_the_failure() {
        let start = Instant::now();
        let source = stream::iter([0, 4, 9, 12, 500, 700]).then(async |arrival_ms| {
            sleep_until(start + Duration::from_millis(arrival_ms)).await;
            if arrival_ms < 700 { Ok(()) } else { Err("cut") }
        });
        let mut send_times_ms = Vec::new();
        let send = |()| send_times_ms.push(start.elapsed().as_millis());
        let result = forward_with_delay(source, Duration::from_millis(50), send).await;
        assert_eq!(send_times_ms, [50, 50, 50, 62, 550]);
        assert_eq!((result, start.elapsed().as_millis()), (Err("cut"), 750));
    }
}
