//! The client of one user: a [`Core`] and a [`Profile`].

mod transitions;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use qcf_protocol::Network;

use crate::{Core, Decryptor, Error, Listing, Profile, core::WorkPool};

/// Sends, fetches and replies for one user. Clones share their state.
///
/// Dropping a method's future cancels it, at any moment and without loss: a record that may have
/// been sent is in the outbox, and the next fetch continues at the last stored page. No result depends on the
/// clock.
///
/// ```no_run
/// use qcf_client::{Address, Client, FetchOptions, Network, Profile, register};
///
/// # async fn run() -> Result<(), Box<dyn std::error::Error>> {
/// let network = Network::parse(&std::fs::read_to_string("network.toml")?)?;
/// let client = Client::open(network, Profile::open("profile", None)?)?;
///
/// let address = Address::parse("ada@news.example")?;
/// let mut codes = register::MaildirCodes::new("Maildir".into());
/// let proof = register::Proof::Challenge(&mut codes);
/// client.register(&address, proof, &register::RegisterOptions::default(), |_event| {}).await?;
///
/// let report = client.fetch(&FetchOptions::default()).await?;
/// println!("{} new messages, {:?}", report.messages.len(), report.freshness);
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct Client {
    pub(crate) core: Core,
    pub(crate) profile: Profile,
    pub(crate) reporting: Reporting,
    /// From [`Self::prepare_send`].
    pub(crate) prepared_work: Arc<tokio::sync::Mutex<WorkPool>>,
    thread_count: usize,
    decryptor: Arc<OnceLock<Decryptor>>,
}

/// When a message that a call has returned counts as reported.
#[derive(Clone)]
pub(crate) enum Reporting {
    OnReturn,
    OnConfirmation(Listing),
    /// No call returns a message.
    Never,
}

impl Client {
    /// Uses the relays of the network file, through the profile's proxy if it has one. Fails if
    /// `profile` belongs to another network.
    pub fn open(network: Network, profile: Profile) -> Result<Self, Error> {
        Self::open_with_transport(network, profile, None, None)
    }

    /// Like [`Self::open`], with the arguments of [`Core::with_standard_transport`].
    /// `proxy_address` becomes the profile's proxy.
    pub fn open_with_transport(
        network: Network,
        profile: Profile,
        proxy_address: Option<String>,
        round_trip: Option<Duration>,
    ) -> Result<Self, Error> {
        if proxy_address.is_some() {
            return Self::new(
                Core::with_standard_transport(network, proxy_address, round_trip),
                profile,
            );
        }
        // Storing the profile's own proxy again would undo a concurrent change.
        let core = Core::with_standard_transport(network, profile.get_proxy_address()?, round_trip);
        profile.read(|transaction| transaction.load_transitions(&core))?;
        Ok(Self::from_parts(core, profile))
    }

    /// Uses the transport and timing of `core`, whose proxy becomes the profile's. Fails if
    /// `profile` belongs to another network, or has a proxy while `core` has none.
    pub fn new(core: Core, profile: Profile) -> Result<Self, Error> {
        profile.read(|transaction| transaction.load_transitions(&core))?;
        match core.get_proxy_address() {
            Some(address) => profile.set_proxy_address(Some(address))?,
            None => profile.check_proxy(&core)?,
        }
        Ok(Self::from_parts(core, profile))
    }

    fn from_parts(core: Core, profile: Profile) -> Self {
        Self {
            // No other process can change a temporary profile, and `core` may follow a stored one.
            core: if profile.is_temporary() { core } else { profile.guard_connections(core) },
            profile,
            reporting: Reporting::OnReturn,
            prepared_work: Arc::default(),
            thread_count: 0,
            decryptor: Arc::default(),
        }
    }

    /// Leaves new messages out of this client's reports and events, so that another client still
    /// reports them. It is for background fetches whose results nobody sees.
    pub fn without_message_reports(self) -> Self {
        Self { reporting: Reporting::Never, ..self }
    }

    /// Counts a message as reported only once the caller has confirmed it in `listing`. It is for a
    /// caller whose output can fail, or who can be killed before it has shown a report.
    pub fn with_listing(self, listing: Listing) -> Self {
        Self { reporting: Reporting::OnConfirmation(listing), ..self }
    }

    /// Fails if another client has given the profile a proxy that this one was not opened with.
    /// No connection is made then in any case. This gives the cause at once, in place of a timeout.
    pub async fn check_proxy(&self) -> Result<(), Error> {
        let core = self.core.clone();
        let check = move |profile: &Profile| profile.check_proxy(&core);
        Ok(self.profile.run_blocking(check).await?)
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

    pub(crate) fn get_thread_count(&self) -> usize {
        match self.thread_count {
            0 => std::thread::available_parallelism().map_or(1, usize::from),
            thread_count => thread_count,
        }
    }

    /// Starts the threads at the first fetch, so that a send starts none.
    pub(crate) fn get_decryptor(&self) -> Result<&Decryptor, Error> {
        if let Some(decryptor) = self.decryptor.get() {
            return Ok(decryptor);
        }
        let decryptor = Decryptor::new(self.get_thread_count())?;
        Ok(self.decryptor.get_or_init(|| decryptor))
    }
}
