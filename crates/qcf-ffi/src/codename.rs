//! Codenames, and wiping a profile.

use qcf_client::{Address, Codename, Error, Freshness, InputError, Profile};
use zeroize::Zeroizing;

use crate::{client::Client, convert::encode_ids, error::Result, tasks::run_blocking};

/// The result of `restore_requests`.
#[derive(uniffi::Record)]
pub struct RestoreResult {
    /// If false, more requests may exist.
    pub is_fresh: bool,
    /// Oldest first.
    pub request_ids: Vec<String>,
    /// Whether the profile has another codename, under which it will back up its follow-ups.
    pub has_other_codename: bool,
    /// Whether these words are now the profile's codename, under which it will back up every later
    /// request to any address. Tell the user.
    pub is_codename_adopted: bool,
    /// A fresh restore has found every backup that the servers accepted before this agreed time. A later
    /// backup may still be on its way, and a later call finds it. Tell the user, whatever was found.
    pub complete_until_ms: u64,
}

#[uniffi::export]
impl Client {
    /// Returns the profile's ten words, and creates them at the first call. Uses no network. Later
    /// anonymous requests are backed up as they are sent; call `back_up_requests` for the others.
    pub async fn get_codename(&self) -> Result<String> {
        self.run_local(
            |client| async move { Ok(client.get_codename().await?.to_words().to_string()) },
        )
        .await
    }

    /// Sends the missing backups and finishes the uploads of their requests, which takes as long as a send.
    /// Returns the ids of the requests that the codename may still not restore, or that no quorum has
    /// accepted, and those of the drafts that are being sent or whose send has failed.
    pub async fn back_up_requests(&self) -> Result<Vec<String>> {
        self.run(|client| async move { Ok(client.back_up_requests().await?) }).await?;
        let unfinished = self.run_offline(|profile| Ok(profile.list_unfinished_sends()?)).await?;
        let mut ids = unfinished.missing_backup_ids.clone();
        for id in [unfinished.list_unconfirmed_ids(), unfinished.failed_draft_ids].concat() {
            ids.extend(Some(id).filter(|id| !ids.contains(id)));
        }
        Ok(encode_ids(&ids))
    }

    /// Finds the requests that were sent to `address` under `codename`. `fetch` then reads their replies.
    /// Call it also if none was found, or the connection shows that. Each call continues the last.
    pub async fn restore_requests(
        &self,
        address: String,
        codename: String,
    ) -> Result<RestoreResult> {
        let address = Address::parse(&address).map_err(|it| Error::from(InputError::from(it)))?;
        let codename = Codename::parse(&Zeroizing::new(codename));
        let codename = codename.map_err(|it| Error::from(InputError::from(it)))?;
        let report = self
            .run(|client| async move { Ok(client.restore_requests(&address, &codename).await?) });
        let report = report.await?;
        Ok(RestoreResult {
            is_fresh: report.freshness == Freshness::Fresh,
            request_ids: encode_ids(&report.request_ids),
            has_other_codename: report.has_other_codename,
            is_codename_adopted: report.is_codename_adopted,
            complete_until_ms: report.complete_until_ms,
        })
    }
}

/// Overwrites and removes a profile, without its passphrase. Its open clients fail from then on.
#[uniffi::export]
pub async fn wipe_profile(profile_directory: String) -> Result<()> {
    run_blocking(|| Ok(Profile::wipe(profile_directory)?)).await
}
