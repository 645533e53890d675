//! The proxy that a profile keeps until the user removes it.
//!
//! One direct connection would show a relay the network address that polls a request's replies.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::{Entry, Profile, ProfileError, ProfileErrorKind, StorageResult, Transaction};
use crate::{
    Core,
    blocking::run_blocking,
    transport::{DialPolicy, DialRefusal},
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredProxy {
    address: String,
}

/// Lets a core with the proxy `core_address` connect while `profile` has no other.
struct ProxyPolicy {
    profile: Profile,
    core_address: Option<String>,
}

/// Like [`ProxyPolicy`], for a core that stores nothing in the profile, and so outlasts it.
struct DirectoryPolicy {
    directory: PathBuf,
    core_address: Option<String>,
    /// That of the last profile in `directory` that could be opened.
    profile_policy: Mutex<Option<Arc<ProxyPolicy>>>,
}

impl Entry for StoredProxy {
    const TABLE: &'static str = "proxy";
    type Key = ();

    fn get_key(&self) {}
}

impl Profile {
    /// Returns the address of the proxy through which this profile makes every connection. It may hold a
    /// password, so show it with [`crate::transport::format_proxy_url`].
    pub fn get_proxy_address(&self) -> Result<Option<String>, ProfileError> {
        Ok(self.get_proxy()?.map(|proxy| proxy.address))
    }

    /// Like [`Transaction::check_proxy`].
    pub(crate) fn check_proxy(&self, core: &Core) -> Result<(), ProfileError> {
        StoredProxy::check_core(self.get_proxy()?.as_ref(), core)
            .map_err(|kind| self.describe_error(kind))
    }

    fn get_proxy(&self) -> Result<Option<StoredProxy>, ProfileError> {
        self.read(|transaction| transaction.get(&()))
    }

    /// Sets or removes the proxy, for clients that are opened afterwards. A client that was opened
    /// without a proxy or with another then fails with [`ProfileErrorKind::ProxyRequired`] instead of
    /// connecting, and closes its connections. After a removal, it keeps its proxy.
    pub fn set_proxy_address(&self, address: Option<&str>) -> Result<(), ProfileError> {
        if self.get_proxy_address()?.as_deref() == address {
            return Ok(());
        }
        self.write(|transaction| match address {
            Some(address) => transaction.put(&StoredProxy { address: address.to_owned() }),
            None => transaction.delete::<StoredProxy>(&()).map(drop),
        })
    }

    /// Returns a handle on `core` that connects only while this profile has the proxy of `core`, or none.
    pub fn guard_connections(&self, core: Core) -> Core {
        let core_address = core.get_proxy_address().map(str::to_owned);
        core.with_dial_policy(Some(Arc::new(ProxyPolicy { profile: self.clone(), core_address })))
    }

    /// Like [`Self::guard_connections`], for a `core` that stores nothing in this profile. After a wipe
    /// or a change of the passphrase, it follows the profile that the directory then holds, if any. If that
    /// one is encrypted, `core` connects only if it has a proxy.
    pub fn guard_connections_by_directory(&self, core: Core) -> Core {
        DirectoryPolicy::guard_core(core, self.storage.get_directory(), Some(self.clone()))
    }

    /// Like [`Self::guard_connections_by_directory`], for a `directory` that holds no profile yet.
    pub fn guard_connections_by_empty_directory(directory: &Path, core: Core) -> Core {
        DirectoryPolicy::guard_core(core, directory, None)
    }
}

impl DirectoryPolicy {
    fn guard_core(core: Core, directory: &Path, profile: Option<Profile>) -> Core {
        let core_address = core.get_proxy_address().map(str::to_owned);
        let create_policy =
            |profile| Arc::new(ProxyPolicy { profile, core_address: core_address.clone() });
        let profile_policy = Mutex::new(profile.map(create_policy));
        let policy = Self { directory: directory.to_path_buf(), core_address, profile_policy };
        core.with_dial_policy(Some(Arc::new(policy)))
    }
}

impl ProxyPolicy {
    fn check_stored(
        &self,
        stored: Result<Option<StoredProxy>, ProfileError>,
    ) -> Result<(), DialRefusal> {
        let stored = stored.map_err(|error| create_refusal(&error, false))?;
        StoredProxy::check_address(stored.as_ref(), self.core_address.as_deref())
            .map_err(|kind| create_refusal(&self.profile.describe_error(kind), true))
    }
}

#[async_trait]
impl DialPolicy for ProxyPolicy {
    async fn check_dial(&self) -> Result<(), DialRefusal> {
        self.check_stored(self.profile.run_blocking(Profile::get_proxy).await)
    }
}

#[async_trait]
impl DialPolicy for DirectoryPolicy {
    async fn check_dial(&self) -> Result<(), DialRefusal> {
        use ProfileErrorKind::{PassphraseChanged, PassphraseRequired, Removed, WrongKey};

        let policy = self.profile_policy.lock().clone();
        if let Some(policy) = policy {
            let stored = policy.profile.run_blocking(Profile::get_proxy).await;
            if !matches!(stored, Err(ProfileError { kind: Removed | PassphraseChanged, .. })) {
                return policy.check_stored(stored);
            }
        }
        let directory = self.directory.clone();
        match run_blocking(move || Profile::open_existing(directory, None)).await {
            Err(ProfileError { kind: Removed, .. }) => Ok(()),
            Err(ProfileError { kind: PassphraseRequired | WrongKey, .. })
                if self.core_address.is_some() =>
            {
                Ok(())
            }
            Err(error) => Err(create_refusal(&error, false)),
            Ok(profile) => {
                let core_address = self.core_address.clone();
                let policy = Arc::new(ProxyPolicy { profile, core_address });
                *self.profile_policy.lock() = Some(policy.clone());
                policy.check_dial().await
            }
        }
    }
}

impl Transaction<'_> {
    /// Fails if the profile has a proxy and `core` has none or another.
    pub(crate) fn check_proxy(&self, core: &Core) -> StorageResult<()> {
        StoredProxy::check_core(self.get(&())?.as_ref(), core)
    }
}

impl StoredProxy {
    pub(super) fn check_core(stored: Option<&Self>, core: &Core) -> StorageResult<()> {
        Self::check_address(stored, core.get_proxy_address())
    }

    fn check_address(stored: Option<&Self>, core_address: Option<&str>) -> StorageResult<()> {
        if stored.is_some_and(|stored| core_address != Some(&stored.address)) {
            return Err(ProfileErrorKind::ProxyRequired);
        }
        Ok(())
    }
}

fn create_refusal(error: &ProfileError, is_definite: bool) -> DialRefusal {
    DialRefusal { cause: error.to_string(), is_definite }
}
