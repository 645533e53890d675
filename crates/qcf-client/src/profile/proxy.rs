//! The SOCKS5 proxy that a profile keeps until the user removes it.
//!
//! One direct connection would show a relay the network address that polls a request's replies.

use std::sync::Arc;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Entry, Profile, ProfileError, ProfileErrorKind, StorageResult, Transaction};
use crate::{
    Core,
    transport::{DialPolicy, DialRefusal},
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredProxy {
    address: String,
}

impl Entry for StoredProxy {
    const TABLE: &'static str = "proxy";
    type Key = ();

    fn get_key(&self) {}
}

impl Profile {
    /// Returns the HOST:PORT of the proxy through which this profile makes every connection.
    pub fn get_proxy_address(&self) -> Result<Option<String>, ProfileError> {
        Ok(self.get_proxy()?.map(|proxy| proxy.address))
    }

    /// Like [`Transaction::check_proxy`].
    pub(crate) fn check_proxy(&self, core: &Core) -> Result<(), ProfileError> {
        StoredProxy::check_core(self.get_proxy()?.as_ref(), core)
            .map_err(|kind| self.describe_error(kind))
    }

    fn get_proxy(&self) -> Result<Option<StoredProxy>, ProfileError> {
        self.read_concurrently(|snapshot| Ok(snapshot.rows.proxy.clone()), |it| it.get(&()))
    }

    /// Sets or removes the proxy, for clients that are opened afterwards. A client that was opened
    /// without a proxy then fails with [`ProfileErrorKind::ProxyRequired`] instead of connecting, and
    /// closes its connections.
    pub fn set_proxy_address(&self, address: Option<&str>) -> Result<(), ProfileError> {
        if self.get_proxy_address()?.as_deref() == address {
            return Ok(());
        }
        self.write(|transaction| match address {
            Some(address) => transaction.put(&StoredProxy { address: address.to_owned() }),
            None => transaction.delete::<StoredProxy>(&()).map(drop),
        })
    }

    /// Returns a handle on `core` that, if it has no proxy, connects only while this profile has none.
    pub fn guard_connections(&self, core: Core) -> Core {
        match core.get_proxy_address() {
            Some(_) => core,
            None => core.with_dial_policy(Some(Arc::new(self.clone()))),
        }
    }
}

#[async_trait]
impl DialPolicy for Profile {
    async fn check_dial(&self) -> Result<(), DialRefusal> {
        let (error, is_definite) = match self.run_blocking(Self::get_proxy_address).await {
            Ok(None) => return Ok(()),
            Ok(Some(_)) => (self.describe_error(ProfileErrorKind::ProxyRequired), true),
            Err(error) => (error, false),
        };
        Err(DialRefusal { cause: error.to_string(), is_definite })
    }
}

impl Transaction<'_> {
    /// Fails if the profile has a proxy and `core` has none.
    pub(crate) fn check_proxy(&self, core: &Core) -> StorageResult<()> {
        StoredProxy::check_core(self.get(&())?.as_ref(), core)
    }
}

impl StoredProxy {
    pub(super) fn check_core(stored: Option<&Self>, core: &Core) -> StorageResult<()> {
        if core.get_proxy_address().is_none() && stored.is_some() {
            return Err(ProfileErrorKind::ProxyRequired);
        }
        Ok(())
    }
}
