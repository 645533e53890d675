//! Keeps a panic in a mail parser from ending the server.

use std::{future::poll_fn, pin::pin, task::Poll};

use crate::daemon::catch_panic;

/// Like [`catch_panic`], for each poll of `future`.
pub(super) async fn catch_future_panic<T>(future: impl Future<Output = T>) -> Option<T> {
    let mut future = pin!(future);
    poll_fn(|context| match catch_panic(|| future.as_mut().poll(context)) {
        Some(poll) => poll.map(Some),
        None => Poll::Ready(None),
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn panic_after_a_wait_is_caught() {
        let parse_after_wait = async |text: &str| {
            tokio::task::yield_now().await;
            text.parse::<u8>().unwrap()
        };
        assert_eq!(catch_future_panic(parse_after_wait("7")).await, Some(7));
        assert_eq!(catch_future_panic(parse_after_wait("")).await, None);
    }
}
