//! The real [`Client`] with a profile on disk, connected to a [`Cluster`].

use std::{ops::Deref, path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use qcf_client::{
    Address, Client, Core, FetchOptions, FetchReport, Profile, Timing,
    register::{MaildirCodes, Proof, RegisterOptions, Registered},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::{
    cluster::Cluster,
    interceptor::{InterceptedTransport, Interceptor},
    transport::{Link, SimulatedTransport},
};

/// Longer than the client's own timeout, so that a test sees the client's result.
const OPERATION_TIMEOUT_MS: u64 = 300_000;

/// Its async methods run in [`Cluster::run_client`] or [`Cluster::spawn_client`].
pub struct User {
    pub client: Client,
    /// A change applies to the next message.
    pub link: Arc<Mutex<Link>>,
    pub profile_directory: TempDir,
}

impl Cluster {
    /// Returns a user with an empty profile and the founding network file.
    pub fn create_user(&mut self) -> User {
        self.create_intercepted_user(Arc::new(()))
    }

    /// `interceptor` applies until [`Self::restart_user`].
    pub fn create_intercepted_user(&mut self, interceptor: Arc<dyn Interceptor>) -> User {
        self.open_user(TempDir::new().unwrap(), Arc::default(), interceptor)
    }

    /// Closes the profile of `user` and opens it again, as a new process would.
    pub fn restart_user(&mut self, user: User) -> User {
        drop(user.client);
        self.open_user(user.profile_directory, user.link, Arc::new(()))
    }

    /// Registers `address` with the codes that the servers mail to it.
    pub async fn register_user(&mut self, user: &User, address: &Address) -> Registered {
        let maildir = self.get_maildir_path(address);
        let register = async {
            let (mut codes, options) = (MaildirCodes::new(maildir), RegisterOptions::default());
            Box::pin(user.register(address, Proof::Challenge(&mut codes), &options, |_| {})).await
        };
        self.run_client(OPERATION_TIMEOUT_MS, register).await.unwrap()
    }

    /// Returns where the servers' mails to `address` arrive.
    pub fn get_maildir_path(&mut self, address: &Address) -> PathBuf {
        self.get_client_runtime().get_maildir_path(address)
    }

    pub async fn fetch_inbox(&mut self, user: &User) -> FetchReport {
        self.run_client(OPERATION_TIMEOUT_MS, user.fetch(&FetchOptions::default())).await.unwrap()
    }

    fn open_user(
        &mut self,
        profile_directory: TempDir,
        link: Arc<Mutex<Link>>,
        interceptor: Arc<dyn Interceptor>,
    ) -> User {
        let inner = SimulatedTransport {
            gateways: self.get_client_runtime().gateways.clone(),
            link: link.clone(),
            rng: Arc::new(StdRng::from_rng(&mut self.rng).into()),
        };
        let transport = InterceptedTransport { inner, interceptor };
        let core = Core::new(self.keys.network.clone(), Arc::new(transport), Timing::default());
        core.seed_schedule(self.rng.random());
        let client = Client::new(core, Profile::open(&profile_directory, None).unwrap()).unwrap();
        User { client: client.with_thread_count(2), link, profile_directory }
    }
}

impl Deref for User {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}
