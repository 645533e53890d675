//! The runtime as one simulated server sees it: its own vote storage and its own clock skew.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    fmt::Display,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor, deterministic,
    mocks,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use parking_lot::Mutex;
use rand::{TryCryptoRng, TryRng};

pub struct ServerContext {
    pub inner: deterministic::Context,
    pub votes: VoteStorage,
    /// How far this server's clock is ahead of simulated time.
    pub skew: Duration,
}

/// The storage in a server's key directory. Clones share their content.
#[derive(Clone, Default)]
pub struct VoteStorage {
    storage: mocks::Storage,
    partitions: Arc<Mutex<BTreeSet<String>>>,
}

impl VoteStorage {
    /// Returns independent storage with what was synced to this one, as after a power loss.
    pub async fn copy_synced(&self) -> Self {
        let partitions = self.partitions.lock().clone();
        let storage = mocks::Storage::new();
        for partition in &partitions {
            for name in self.storage.scan(partition).await.unwrap_or_default() {
                let content = self.storage.raw_blob(partition, &name).unwrap();
                storage.set_raw_blob(partition, &name, content);
            }
        }
        Self { storage, partitions: Arc::new(partitions.into()) }
    }
}

impl ServerContext {
    fn map(self, change: impl FnOnce(deterministic::Context) -> deterministic::Context) -> Self {
        Self { inner: change(self.inner), ..self }
    }
}

impl Storage for ServerContext {
    type Blob = <mocks::Storage as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.votes.partitions.lock().insert(partition.to_owned());
        self.votes.storage.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.votes.storage.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.votes.storage.scan(partition).await
    }
}

impl Clock for ServerContext {
    fn current(&self) -> SystemTime {
        self.inner.current() + self.skew
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep_until(deadline - self.skew)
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
        Self { inner: self.inner.child(label), votes: self.votes.clone(), skew: self.skew }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl Spawner for ServerContext {
    fn shared(self, is_blocking: bool) -> Self {
        self.map(|inner| inner.shared(is_blocking))
    }

    fn dedicated(self) -> Self {
        self.map(Spawner::dedicated)
    }

    fn spawn<F, Fut, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, votes, skew } = self;
        inner.spawn(move |inner| create_task(Self { inner, votes, skew }))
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
