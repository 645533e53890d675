//! Opening a client, and the calls on its profile as a whole.

use std::{sync::Arc, time::Duration};

use qcf_client::{
    Network, NetworkFile, Profile, ProfileSecret, SecretChange,
    transport::{format_proxy_url, is_http_proxy, parse_proxy_url},
};
use qcf_protocol::endpoint::is_endpoint;
use tokio::{sync::Mutex, task::block_in_place};
use zeroize::Zeroizing;

use crate::{
    error::{QcfError, Result},
    secret_undo::{PendingSecret, SecretUndo},
    tasks::{Tasks, run_blocking, run_task},
};

/// Sends, fetches and replies for one user. Calls may run concurrently, from any thread.
///
/// Cancelling a call loses nothing: a record that may have left is in the outbox, and a downloaded
/// page is in the profile.
#[derive(uniffi::Object)]
pub struct Client {
    pub(crate) inner: qcf_client::Client,
    tasks: Tasks,
    /// Held until a change of secret is kept or undone, so that no undo overwrites a later change.
    secret_lock: Arc<Mutex<()>>,
    secret_undo: Arc<SecretUndo>,
}

/// The arguments of `Client.open`.
#[derive(uniffi::Record)]
pub struct ClientConfig {
    /// The content of the network file.
    pub network_toml: String,
    /// Holds keys and messages; created if it does not exist. Without one, the profile is in memory.
    /// A new profile needs one that is missing or empty, or has mode 0700.
    pub profile_directory: Option<String>,
    /// Unlocks the profile, or encrypts a new one. An unencrypted profile refuses it.
    #[uniffi(default = None)]
    pub passphrase: Option<String>,
    /// HOST:PORT of a SOCKS5 proxy, such as Tor, through which every connection goes. The profile
    /// keeps it until `remove_socks5_proxy`.
    #[uniffi(default = None)]
    pub socks5_proxy: Option<String>,
    /// The round trip to a server on a fast link, 1 to 10,000: by default 100. A slow link is measured.
    #[uniffi(default = None)]
    pub round_trip_ms: Option<u32>,
    /// The number of decryption threads; 0 means one for each core.
    #[uniffi(default = 0)]
    pub thread_count: u8,
    /// 32 random bytes from the platform's keystore, in place of a passphrase.
    #[uniffi(default = None)]
    pub profile_key: Option<Vec<u8>>,
    /// In place of `socks5_proxy`: `socks5://HOST:PORT`, or `http://[USER:PASSWORD@]HOST:PORT`. The
    /// profile keeps it until `remove_proxy`.
    #[uniffi(default = None)]
    pub proxy_url: Option<String>,
}

#[uniffi::export]
impl Client {
    /// Opens or creates the profile. Uses no network.
    #[uniffi::constructor]
    pub async fn open(config: ClientConfig) -> Result<Arc<Self>> {
        let inner = run_blocking(|| open_client(config)).await?;
        Ok(Arc::new(Self {
            inner,
            tasks: Tasks::default(),
            secret_lock: Arc::default(),
            secret_undo: Arc::default(),
        }))
    }

    /// Ends every pending call of this client that uses the network with `Cancelled`. The others
    /// return their result, and later calls run normally.
    pub fn cancel_pending_calls(&self) {
        self.tasks.cancel_all();
    }

    /// Reads the whole profile, and fails if damage could hide a message from the inbox's pages.
    /// Call it once after showing the first page; a background fetch does not need it.
    pub async fn check_integrity(&self) -> Result<()> {
        self.run_offline(|profile| Ok(profile.check_integrity()?)).await
    }

    /// Returns the URL of the proxy that the profile keeps, without credentials.
    pub async fn get_proxy_url(&self) -> Result<Option<String>> {
        self.run_offline(|profile| {
            Ok(profile.get_proxy_address()?.as_deref().map(format_proxy_url))
        })
        .await
    }

    /// Returns the HOST:PORT of the proxy that the profile keeps, unless that is an HTTP proxy.
    pub async fn get_socks5_proxy(&self) -> Result<Option<String>> {
        self.run_offline(|profile| Ok(profile.get_proxy_address()?.filter(|it| !is_http_proxy(it))))
            .await
    }

    /// Lets clients that are opened afterwards connect directly. Call it only at the user's command.
    pub async fn remove_proxy(&self) -> Result<()> {
        self.run_offline(|profile| Ok(profile.set_proxy_address(None)?)).await
    }

    /// The earlier name of `remove_proxy`.
    pub async fn remove_socks5_proxy(&self) -> Result<()> {
        self.remove_proxy().await
    }

    /// Encrypts the profile under a key of 32 random bytes, in place of any passphrase or key.
    /// Cancelling its task or coroutine keeps the old one: see `wait_for_secret_undo`.
    pub async fn set_profile_key(&self, profile_key: Vec<u8>) -> Result<()> {
        let key = Zeroizing::new(profile_key);
        self.change_secret(move |profile| Ok(profile.change_secret(Some(parse_key(&key)?))?)).await
    }

    /// Sets, changes or removes the passphrase, and encrypts the profile under a new key.
    /// Cancelling its task or coroutine keeps the old one: see `wait_for_secret_undo`.
    pub async fn set_passphrase(&self, passphrase: Option<String>) -> Result<()> {
        let passphrase = Zeroizing::new(passphrase);
        check_new_passphrase(passphrase.as_deref())?;
        let change = self.change_secret(move |profile| {
            Ok(profile.change_secret(passphrase.as_deref().map(ProfileSecret::Passphrase))?)
        });
        change.await
    }

    /// Returns once every cancelled change of secret has been undone. Keep both secrets until then.
    /// If the disk has refused an undo, this and every other call on the profile repeat it first, and
    /// fail with `Storage` while only the new secret opens the profile.
    pub async fn wait_for_secret_undo(&self) -> Result<()> {
        let (lock, undo) = (self.secret_lock.clone(), self.secret_undo.clone());
        let wait = run_task(async move {
            let _lock = lock.lock().await;
            undo.finish()
        });
        wait.await?
    }
}

impl Client {
    pub(crate) async fn run<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        call: impl FnOnce(qcf_client::Client) -> F,
    ) -> Result<T> {
        // Unboxed, each wrapper would copy the future on the app's stack, which can be 512 kB.
        let call = Box::pin(call(self.inner.clone()));
        self.tasks.run(run_after_undo(self.secret_undo.clone(), call)).await
    }

    /// Like [`Self::run`], for a call that uses no network, which `cancel_pending_calls` leaves alone.
    pub(crate) async fn run_local<
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        &self,
        call: impl FnOnce(qcf_client::Client) -> F,
    ) -> Result<T> {
        run_task(run_after_undo(self.secret_undo.clone(), Box::pin(call(self.inner.clone()))))
            .await?
    }

    pub(crate) async fn run_offline<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Profile) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (profile, undo) = (self.inner.get_profile().clone(), self.secret_undo.clone());
        run_blocking(move || undo.finish().and_then(|()| call(&profile))).await
    }

    pub(crate) fn get_network(&self) -> Arc<Network> {
        self.inner.get_core().get_network()
    }

    /// Dropping the future blocks until `call` has ended and its change has been undone.
    async fn change_secret(
        &self,
        call: impl FnOnce(&Profile) -> Result<SecretChange> + Send + 'static,
    ) -> Result<()> {
        let (profile, lock) = (self.inner.get_profile().clone(), self.secret_lock.clone());
        let undo = self.secret_undo.clone();
        let pending = run_task(async move {
            let lock = lock.lock_owned().await;
            block_in_place(|| {
                undo.finish()?;
                profile.check_undo_space()?;
                call(&profile).map(|change| PendingSecret::new(change, undo, lock))
            })
        });
        let pending = pending.await??;
        uniffi::set_completion_hook(|| pending.keep());
        Ok(())
    }
}

/// The first poll reaches `call`, unless the undo fails.
async fn run_after_undo<T>(
    undo: Arc<SecretUndo>,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    undo.finish()?;
    call.await
}

fn open_client(config: ClientConfig) -> Result<qcf_client::Client> {
    let (passphrase, key) = (Zeroizing::new(config.passphrase), Zeroizing::new(config.profile_key));
    let secret = match (passphrase.as_deref(), key.as_deref()) {
        (passphrase, None) => passphrase.map(ProfileSecret::Passphrase),
        (None, Some(key)) => Some(parse_key(key)?),
        (Some(_), Some(_)) => {
            return Err(QcfError::from_argument("profile_key", "a passphrase is given too"));
        }
    };
    if config.round_trip_ms.is_some_and(|round_trip_ms| !(1..=10_000).contains(&round_trip_ms)) {
        return Err(QcfError::from_argument("round_trip_ms", "expected 1 to 10,000"));
    }
    if config.socks5_proxy.as_deref().is_some_and(|address| !is_endpoint(address)) {
        return Err(QcfError::from_argument("socks5_proxy", "expected HOST:PORT"));
    }
    let proxy_address = match (config.proxy_url, config.socks5_proxy) {
        (Some(_), Some(_)) => Err("socks5_proxy is given too"),
        (Some(url), None) => parse_proxy_url(&url).map(Some),
        (None, address) => Ok(address),
    }
    .map_err(|cause| QcfError::from_argument("proxy_url", cause))?;
    let round_trip =
        config.round_trip_ms.map(|round_trip_ms| Duration::from_millis(round_trip_ms.into()));
    let describe_error = |error| QcfError::from_argument("network_toml", error);
    let file = NetworkFile::parse(&config.network_toml).map_err(describe_error)?;
    if config.profile_directory.as_ref().is_some_and(|directory| !Profile::exists(directory)) {
        check_new_passphrase(passphrase.as_deref())?;
    }
    let profile = match config.profile_directory {
        Some(directory) => Profile::open_with_secret(directory, secret)?,
        None => Profile::open_temporary()?,
    };
    if secret.is_some() && !profile.is_temporary() && !profile.has_passphrase() {
        return Err(QcfError::Passphrase(
            "the profile is not encrypted; open it without passphrase and profile_key, and call \
             set_passphrase or set_profile_key"
                .into(),
        ));
    }
    let transitions = profile.list_verified_transitions(file.get_claimed_id())?;
    let network = file.verify(transitions).map_err(describe_error)?;
    let client =
        qcf_client::Client::open_with_transport(network, profile, proxy_address, round_trip)?;
    Ok(client.with_thread_count(config.thread_count.into()))
}

fn check_new_passphrase(passphrase: Option<&str>) -> Result<()> {
    let result = passphrase.map_or(Ok(()), qcf_client::check_new_passphrase);
    result.map_err(|error| QcfError::from_argument("passphrase", error))
}

fn parse_key(key: &[u8]) -> Result<ProfileSecret<'_>> {
    let describe_size =
        |_| QcfError::from_argument("profile_key", format!("expected 32 bytes, got {}", key.len()));
    key.try_into().map(ProfileSecret::Key).map_err(describe_size)
}
