//! The tokio runtime of a server, on a clock that never steps.

mod runner;
mod storage;

use std::{
    convert::Infallible,
    fmt::Display,
    time::{Duration, Instant, SystemTime},
};

use commonware_runtime::{
    Clock, Error, Handle, Metrics, Name, Spawner, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
    tokio::Context,
};
use rand::{TryCryptoRng, TryRng};

use self::storage::JournalQueue;

/// Its time is the system time at its creation plus the time that has elapsed since. The engine
/// keeps its deadlines as `SystemTime`, so on the system clock it would freeze for as long as that is
/// set back.
pub struct ProcessContext {
    inner: Context,
    origin: (SystemTime, Instant),
    journal: JournalQueue,
}

impl Clock for ProcessContext {
    fn current(&self) -> SystemTime {
        self.origin.0 + self.origin.1.elapsed()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for ProcessContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for ProcessContext {}

impl Supervisor for ProcessContext {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { inner: self.inner.child(label), origin: self.origin, journal: self.journal.clone() }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl Spawner for ProcessContext {
    fn shared(self, is_blocking: bool) -> Self {
        Self { inner: self.inner.shared(is_blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, origin, journal } = self;
        inner.spawn(move |inner| create_task(Self { inner, origin, journal }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Metrics for ProcessContext {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl TryRng for ProcessContext {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        self.inner.try_fill_bytes(output)
    }
}

impl TryCryptoRng for ProcessContext {}
