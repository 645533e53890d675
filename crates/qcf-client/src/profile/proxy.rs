//! The SOCKS5 proxy that a profile keeps until the user removes it.
//!
//! One direct connection would show a relay the network address that polls a request's replies.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Entry, Profile, ProfileError, ProfileErrorKind, StorageResult, Transaction};
use crate::Core;

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredProxy {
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
        let stored = self.read(|transaction| transaction.get::<StoredProxy>(&()))?;
        Ok(stored.map(|proxy| proxy.address))
    }

    /// Sets or removes the proxy, for clients that are opened afterwards. A client that was opened
    /// without a proxy then fails with [`ProfileErrorKind::ProxyRequired`] instead of connecting.
    pub fn set_proxy_address(&self, address: Option<&str>) -> Result<(), ProfileError> {
        if self.get_proxy_address()?.as_deref() == address {
            return Ok(());
        }
        self.write(|transaction| match address {
            Some(address) => transaction.put(&StoredProxy { address: address.to_owned() }),
            None => transaction.delete::<StoredProxy>(&()).map(drop),
        })
    }
}

impl Transaction<'_> {
    /// Fails if the profile has a proxy and `core` has none.
    pub(crate) fn check_proxy(&self, core: &Core) -> StorageResult<()> {
        if core.get_proxy_address().is_none() && self.get::<StoredProxy>(&())?.is_some() {
            return Err(ProfileErrorKind::ProxyRequired);
        }
        Ok(())
    }
}
