//! The tokio runtime of the real clients and request handlers, whose clock follows simulated time.

use std::{future::pending, path::PathBuf, pin::Pin, sync::Arc, time::Duration};

use qcf_mail::read::get_maildir_path;
use qcf_mailsink::{MailSink, SinkConfig};
use qcf_protocol::Address;
use qcf_server::{
    Service,
    registration::{MailConfig, Registrar},
};
use tempfile::TempDir;
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
    time::{Instant, timeout_at},
};

use crate::{
    cluster::Cluster,
    transport::{Gateway, Gateways},
};

pub(crate) struct ClientRuntime {
    runtime: Runtime,
    /// One moment on the runtime's clock, and in simulated time.
    start: (Instant, u64),
    pub gateways: Arc<Gateways>,
    mail_config: MailConfig,
    mail_directory: TempDir,
}

impl ClientRuntime {
    fn new(now_ms: u64) -> Self {
        let runtime = Builder::new_current_thread().enable_all().start_paused(true).build();
        let (runtime, mail_directory) = (runtime.unwrap(), TempDir::new().unwrap());
        let config = SinkConfig::new(([127, 0, 0, 1], 0).into(), mail_directory.path().to_owned());
        let (sink, now) =
            runtime.block_on(async { (MailSink::bind(config).await.unwrap(), Instant::now()) });
        let sender = Address::parse("qcf@server.example").unwrap();
        let mail_config = MailConfig::for_sink(sender, sink.get_smtp_address());
        runtime.spawn(sink.serve());
        let gateways = Arc::default();
        Self { runtime, start: (now, now_ms), gateways, mail_config, mail_directory }
    }

    pub fn get_maildir_path(&self, address: &Address) -> PathBuf {
        get_maildir_path(self.mail_directory.path(), address)
    }
}

impl Cluster {
    /// Runs the cluster until `operation` of a client ends. Panics after `timeout_ms`.
    pub async fn run_client<T>(
        &mut self,
        timeout_ms: u64,
        operation: impl Future<Output = T>,
    ) -> T {
        self.get_client_runtime();
        let (deadline_ms, mut operation) = (self.get_time_ms() + timeout_ms, Box::pin(operation));
        loop {
            if let Some(output) = self.advance_client_runtime(operation.as_mut()) {
                return output;
            }
            assert!(self.get_time_ms() < deadline_ms, "no result within {timeout_ms} ms");
            self.run_server_step().await;
        }
    }

    /// Starts `operation` of a client, which progresses whenever simulated time does. Pass the
    /// handle to [`Self::run_client`] to get its result.
    pub fn spawn_client<T: Send + 'static>(
        &mut self,
        operation: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.get_client_runtime().runtime.spawn(operation)
    }

    /// The first call creates the runtime, so a scenario without real clients never has one.
    pub(crate) fn get_client_runtime(&mut self) -> &ClientRuntime {
        let now_ms = self.get_time_ms();
        self.client_runtime.get_or_insert_with(|| ClientRuntime::new(now_ms))
    }

    pub(crate) fn run_client_tasks(&self) {
        self.advance_client_runtime(std::pin::pin!(pending::<()>()));
    }

    /// Runs the runtime's tasks and `operation` up to the current simulated time. Tokio's paused
    /// clock advances only while no blocking task runs, so blocking work takes no simulated time.
    fn advance_client_runtime<F: Future>(&self, operation: Pin<&mut F>) -> Option<F::Output> {
        let client_runtime = self.client_runtime.as_ref()?;
        let (start, start_ms) = client_runtime.start;
        let deadline = start + Duration::from_millis(self.get_time_ms() - start_ms);
        client_runtime.runtime.block_on(async {
            self.update_gateways(client_runtime);
            timeout_at(deadline, operation).await.ok()
        })
    }

    /// Gives each new server process a request handler, and closes those of ended processes.
    fn update_gateways(&self, client_runtime: &ClientRuntime) {
        let mut gateways = client_runtime.gateways.lock();
        for (server, keys) in self.keys.servers.iter().enumerate() {
            let machine = self.get_replica(server).map(|_| self.get_machine(server));
            let is_current = |gateway: &Gateway| {
                machine.is_some_and(|machine| Arc::ptr_eq(machine, &gateway.machine))
            };
            if gateways.get(&server).is_some_and(is_current) {
                continue;
            }
            gateways.remove(&server);
            if let Some((replica, machine)) = self.get_replica(server).zip(machine) {
                let registrar = Registrar::new(&client_runtime.mail_config, &keys.identity_key);
                let service = Service::new(replica.clone(), registrar.unwrap());
                let identity_key = keys.identity_key.get_public_key();
                gateways.insert(server, Gateway::new(identity_key, service, machine.clone()));
            }
        }
    }
}
