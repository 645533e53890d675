//! The runtime as one simulated server sees it: its own vote storage, and tasks that cost time.

use std::{
    convert::Infallible,
    fmt::Display,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor, deterministic,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand::{TryCryptoRng, TryRng};

use crate::{
    machine::Machine,
    task::charge_task,
    vote_storage::{VoteBlob, VoteStorage},
};

pub struct ServerContext {
    inner: deterministic::Context,
    votes: VoteStorage,
    machine: Arc<Machine>,
    /// Whether the next task runs on a blocking thread.
    is_blocking: bool,
}

impl ServerContext {
    pub fn new(inner: deterministic::Context, votes: VoteStorage, machine: Arc<Machine>) -> Self {
        Self { inner, votes, machine, is_blocking: false }
    }

    fn map(self, change: impl FnOnce(deterministic::Context) -> deterministic::Context) -> Self {
        Self { inner: change(self.inner), ..self }
    }
}

impl Storage for ServerContext {
    type Blob = VoteBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        _: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.votes.open_blob(self.machine.clone(), partition, name).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.votes.content.lock().await.remove_blobs(partition, name)
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        drop(self.votes.stall_lock.read().await);
        self.votes.content.lock().await.list_names(partition)
    }
}

impl Clock for ServerContext {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep_until(deadline)
    }
}

impl governor::clock::Clock for ServerContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for ServerContext {}

impl Supervisor for ServerContext {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self::new(self.inner.child(label), self.votes.clone(), self.machine.clone())
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl Spawner for ServerContext {
    fn shared(self, is_blocking: bool) -> Self {
        Self { is_blocking, ..self }
    }

    fn dedicated(self) -> Self {
        self.shared(false)
    }

    fn spawn<F, Fut, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, votes, machine, is_blocking } = self;
        inner.spawn(move |inner| {
            let task = create_task(Self::new(inner, votes, machine.clone()));
            charge_task(machine, is_blocking, task)
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Metrics for ServerContext {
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

impl TryRng for ServerContext {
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

impl TryCryptoRng for ServerContext {}
