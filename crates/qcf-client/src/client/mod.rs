//! The client of one user: a [`Core`] and a [`Profile`].

mod download;
mod fetch;
mod links;
mod send;
mod spool;
mod watch;

use std::sync::{Arc, OnceLock};

use qcf_protocol::Network;

pub use self::{
    fetch::{FetchOptions, FetchProgress, FetchReport},
    send::SendReport,
    watch::WatchEvent,
};
use crate::{Core, Decryptor, Error, Profile};

/// Sends, fetches and replies for one user. Clones share their state.
///
/// Dropping a method's future cancels it, at any moment and without loss: a record that may have
/// been sent is in the outbox, and a downloaded page is in the profile. No result depends on the
/// clock.
#[derive(Clone)]
pub struct Client {
    core: Core,
    profile: Profile,
    thread_count: usize,
    decryptor: Arc<OnceLock<Decryptor>>,
}

impl Client {
    /// Uses the relays of the network file. Fails if `profile` belongs to another network.
    pub fn open(network: Network, profile: Profile) -> Result<Self, Error> {
        Self::new(Core::with_standard_transport(network, None, None), profile)
    }

    /// Uses the transport and timing of `core`. Fails if `profile` belongs to another network.
    pub fn new(core: Core, profile: Profile) -> Result<Self, Error> {
        profile.read(|transaction| transaction.load_network(&core))?;
        Ok(Self { core, profile, thread_count: 0, decryptor: Arc::default() })
    }

    /// Trial-decrypts on `thread_count` threads. The default, 0, means one for each core.
    pub fn with_thread_count(self, thread_count: usize) -> Self {
        Self { thread_count, decryptor: Arc::default(), ..self }
    }

    pub fn get_core(&self) -> &Core {
        &self.core
    }

    /// Returns the profile, which has the offline methods: the inbox, deletion and the passphrase.
    pub fn get_profile(&self) -> &Profile {
        &self.profile
    }

    /// Starts the threads at the first fetch, so that a send starts none.
    pub(crate) fn get_decryptor(&self) -> Result<&Decryptor, Error> {
        if let Some(decryptor) = self.decryptor.get() {
            return Ok(decryptor);
        }
        let decryptor = Decryptor::new(self.thread_count)?;
        Ok(self.decryptor.get_or_init(|| decryptor))
    }
}
