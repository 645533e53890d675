//! Back-pressure on new connections while the process is short of CPU time.
//!
//! A handshake costs a quarter of a whole read. Completing every one, only to queue its request,
//! would leave little time for serving any. So the excess waits without a handshake.

use std::{
    pin::{Pin, pin},
    task::{Context, Poll, Waker},
    time::Duration,
};

use tokio::{
    io::Interest,
    net::TcpStream,
    runtime::Handle,
    time::{Instant, sleep, timeout},
};

use super::handshake::Socket;
use crate::{WaitQueue, tls_records::WAIT_NOTICE};

/// Tasks that wait longer than this for a thread show that the threads are saturated.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(20);
/// The connections that each thread gets between two measurements: about 4 ms of handshakes.
const BATCH_COUNT_PER_THREAD: usize = 16;
/// Open connections that keep the threads saturated cannot lock out new ones.
const MAX_PAUSE: Duration = Duration::from_millis(500);

/// Behind this many batches, a dialer is told that it waits.
const NOTICE_BATCH_COUNT: usize = 4;
const PURGE_INTERVAL: Duration = Duration::from_secs(1);

/// Holds accepted connections until there is CPU time for their handshakes.
pub struct AcceptPacer {
    waiting: WaitQueue<Socket>,
    /// Since the last pause.
    released_count: usize,
    pause: Option<Pin<Box<dyn Future<Output = bool> + Send>>>,
    purge_time: Instant,
}

impl AcceptPacer {
    pub fn new() -> Self {
        Self {
            waiting: WaitQueue::default(),
            released_count: 0,
            pause: None,
            purge_time: Instant::now(),
        }
    }

    pub fn get_waiting_count(&self) -> usize {
        self.waiting.len()
    }

    pub fn add_connection(&mut self, stream: TcpStream) {
        let mut skip_bytes = 0;
        if self.waiting.len() >= NOTICE_BATCH_COUNT * get_batch_count() {
            // The empty send buffer takes all of it, unless the dialer has left.
            skip_bytes = socket2::SockRef::from(&stream).send(&WAIT_NOTICE).unwrap_or_default();
        }
        self.waiting.push(Socket { stream, skip_bytes }, false);
    }

    /// Returns a connection whose handshake may start now.
    pub fn take_connection(&mut self) -> Option<Socket> {
        if self.purge_time.elapsed() > PURGE_INTERVAL {
            self.waiting.retain(|stream| !is_closed(stream));
            self.purge_time = Instant::now();
        }
        self.pause.is_none().then_some(())?;
        let stream = std::iter::from_fn(|| self.waiting.pop()).find(|stream| !is_closed(stream))?;
        self.released_count += 1;
        if self.released_count == get_batch_count() {
            self.released_count = 0;
            self.pause = Some(Box::pin(wait_for_idle_thread()));
        }
        Some(stream)
    }

    /// Returns at the end of a pause, with whether the threads were saturated. Canceling it loses
    /// nothing.
    pub async fn finish_pause(&mut self) -> bool {
        let Some(pause) = &mut self.pause else { return std::future::pending().await };
        let was_saturated = pause.await;
        self.pause = None;
        was_saturated
    }
}

fn get_batch_count() -> usize {
    BATCH_COUNT_PER_THREAD * Handle::current().metrics().num_workers()
}

/// Makes no system call.
fn is_closed(Socket { stream, .. }: &Socket) -> bool {
    let poll = pin!(stream.ready(Interest::READABLE)).poll(&mut Context::from_waker(Waker::noop()));
    matches!(poll, Poll::Ready(Ok(readiness)) if readiness.is_read_closed())
}

/// Returns whether the threads were saturated.
async fn wait_for_idle_thread() -> bool {
    let mut was_saturated = false;
    let pause = async {
        while measure_scheduling_delay().await > MAX_SCHEDULING_DELAY {
            was_saturated = true;
        }
    };
    timeout(MAX_PAUSE, pause).await.is_err() || was_saturated
}

/// A task that a timer wakes queues behind all runnable ones.
async fn measure_scheduling_delay() -> Duration {
    let start = Instant::now();
    let _ = tokio::spawn(sleep(Duration::from_millis(1))).await;
    start.elapsed()
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncReadExt, time::advance};

    use super::*;

    /// Returns how long three pauses take.
    async fn measure_pauses() -> Duration {
        let start = Instant::now();
        for _ in 0..3 {
            wait_for_idle_thread().await;
        }
        start.elapsed()
    }

    #[tokio::test]
    async fn connections_are_released_in_batches_and_those_far_behind_get_a_notice() {
        let listener = crate::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let (mut pacer, mut dialers) = (AcceptPacer::new(), Vec::new());
        for _ in 0..=NOTICE_BATCH_COUNT * BATCH_COUNT_PER_THREAD {
            dialers.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            pacer.add_connection(listener.accept().await.unwrap().0);
        }
        for _ in 0..2 {
            assert_eq!(
                std::iter::from_fn(|| pacer.take_connection()).count(),
                BATCH_COUNT_PER_THREAD
            );
            pacer.finish_pause().await;
        }
        drop(pacer);
        for expected in [&WAIT_NOTICE[..], &[]] {
            let mut received = Vec::new();
            dialers.pop().unwrap().read_to_end(&mut received).await.unwrap();
            assert_eq!(received, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn accepting_slows_down_only_while_the_thread_is_saturated_and_never_stops() {
        let busy_task = tokio::spawn(async {
            loop {
                advance(2 * MAX_SCHEDULING_DELAY).await;
            }
        });
        let duration = measure_pauses().await;
        assert!((3 * MAX_PAUSE..30 * MAX_PAUSE).contains(&duration), "{duration:?}");
        busy_task.abort();
        assert!(measure_pauses().await < MAX_SCHEDULING_DELAY);
    }
}
