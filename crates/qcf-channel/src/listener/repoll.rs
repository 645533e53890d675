//! Polls a future again at once when it wakes itself.
//!
//! A connection does that for each batch that it writes. Tokio would take it for a yield, and wake
//! another thread to steal the task, which costs more than the write.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

use parking_lot::Mutex;

/// After this many polls in a row, the task does yield.
const MAX_POLL_COUNT: usize = 8;

struct Interceptor(Mutex<State>);

enum State {
    Polling,
    Woken,
    Waiting(Waker),
}

pub async fn repoll_on_wake<T>(mut future: Pin<&mut impl Future<Output = T>>) -> T {
    let interceptor = Arc::new(Interceptor(Mutex::new(State::Polling)));
    let waker = Waker::from(interceptor.clone());
    poll_fn(|context| {
        for _ in 0..MAX_POLL_COUNT {
            *interceptor.0.lock() = State::Polling;
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            let mut state = interceptor.0.lock();
            if poll.is_ready() || matches!(*state, State::Polling) {
                *state = State::Waiting(context.waker().clone());
                return poll;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

impl Wake for Interceptor {
    fn wake(self: Arc<Self>) {
        let state = std::mem::replace(&mut *self.0.lock(), State::Woken);
        if let State::Waiting(waker) = state {
            waker.wake();
        }
    }
}
