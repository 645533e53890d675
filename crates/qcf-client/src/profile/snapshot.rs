//! The rows from which a read is planned.

use std::{collections::BTreeMap, sync::Arc};

use qcf_protocol::{Digest, registration::RevocationList};

use super::{
    Identity, OpenRequest, Profile, ProfileError, StorageResult, Transaction,
    network::StoredNetwork, proxy::StoredProxy,
};
use crate::{
    Core,
    read::{AgreedTime, LastExpiry, QueueCounts, Subscription},
};

/// The committed state from which a read is planned.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub rows: Arc<SnapshotRows>,
    /// That of [`Transaction::get_max_file_size`].
    pub max_file_size: u64,
}

pub(crate) struct SnapshotRows {
    proxy: Option<StoredProxy>,
    network: Option<StoredNetwork>,
    revocations: RevocationList,
    pub identity: Option<Identity>,
    pub requests: BTreeMap<Digest, OpenRequest>,
    /// With a dormant notice archive, in the order of first insertion.
    pub subscriptions: Vec<Subscription>,
    pub agreed_time: Option<AgreedTime>,
    pub last_expiry: Option<LastExpiry>,
    pub queue_counts: QueueCounts,
}

impl Profile {
    pub(crate) fn get_snapshot(&self) -> Result<Snapshot, ProfileError> {
        self.read(|transaction| transaction.get_snapshot())
    }

    /// Like [`Transaction::load_network`]. It passes on the stored revocations too.
    pub(crate) fn load_snapshot_network(
        &self,
        Snapshot { rows, .. }: &Snapshot,
        core: &Core,
    ) -> Result<(), ProfileError> {
        StoredProxy::check_core(rows.proxy.as_ref(), core)
            .and_then(|()| rows.network.iter().try_for_each(|it| it.add_to_core(core)))
            .map(|()| core.adopt_revocations(rows.revocations.clone()))
            .map_err(|kind| self.describe_error(kind))
    }
}

impl Transaction<'_> {
    fn get_snapshot(&self) -> StorageResult<Snapshot> {
        let (cached_rows, change_count) =
            (&self.get_cache().snapshot_rows, self.get_change_count());
        let rows = match cached_rows.take() {
            Some((count, rows)) if count == change_count => rows,
            _ => Arc::new(SnapshotRows {
                proxy: self.get(&())?,
                network: self.get_network_after(0)?,
                revocations: self.get_revocations()?,
                identity: self.get(&())?,
                requests: self.list::<OpenRequest>()?.into_iter().map(|it| (it.id, it)).collect(),
                subscriptions: self.list()?,
                agreed_time: self.get(&())?,
                last_expiry: self.get(&())?,
                queue_counts: self.get(&())?.unwrap_or_default(),
            }),
        };
        cached_rows.set(Some((change_count, rows.clone())));
        Ok(Snapshot { rows, max_file_size: self.get_max_file_size()? })
    }
}
