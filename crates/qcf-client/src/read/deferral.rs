//! The first connection of a sync, whose relay may defer the call.
//!
//! The decision precedes every request, and takes only the relay's greeting and how the profile's earlier
//! syncs and downloads have ended. After a deferral, no sync is deferred until one has run.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, timeout_at};

use super::schedule::MAX_DUE_DELAY;
use crate::{
    Client, ProfileError,
    core::{Operation, TimeoutError},
    profile::{Entry, SnapshotRows},
};

/// Why a call reads nothing.
#[derive(Clone)]
pub(super) enum Postponement {
    /// The relay has deferred it by this delay.
    Deferred(Duration),
    Unreachable(TimeoutError),
}

/// The operation of a call's first download, if it exists already.
pub(super) type FirstOperation = Result<Option<Operation>, Postponement>;

/// Says that the last sync was deferred. A fetch or a watch makes no upload, so it leaves this row.
#[derive(BorshSerialize, BorshDeserialize)]
struct DeferredSync;

impl Entry for DeferredSync {
    const TABLE: &'static str = "deferred_sync";
    type Key = ();

    fn get_key(&self) {}
}

impl Client {
    pub(super) async fn has_deferred_sync(&self) -> Result<bool, ProfileError> {
        self.profile
            .run_blocking(|it| it.read(|it| Ok(it.get::<DeferredSync>(&())?.is_some())))
            .await
    }

    /// Runs while the sync has no connection.
    pub(super) async fn set_deferred_sync(&self, is_deferred: bool) -> Result<(), ProfileError> {
        let store = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| match is_deferred {
                true => transaction.put(&DeferredSync),
                false => transaction.delete::<DeferredSync>(&()).map(drop),
            })
        });
        store.await
    }

    /// Connects, unless `deadline` comes first. A sync that cannot be deferred takes this step too, so that
    /// its connections start like those of any other.
    pub(super) async fn connect_in_background(
        &self,
        is_deferrable: bool,
        deadline: Instant,
    ) -> FirstOperation {
        let operation = self.core.start_operation();
        match timeout_at(deadline, operation.check_deferral()).await {
            Ok(Ok(Some(delay))) if is_deferrable => Err(Postponement::Deferred(delay)),
            Ok(Ok(_)) => Ok(Some(operation)),
            Ok(Err(failure)) => Err(Postponement::Unreachable(failure)),
            Err(_) => match operation.describe_timeout("a checkpoint") {
                failure if operation.has_seen_failure() => Err(Postponement::Unreachable(failure)),
                _ => Ok(None),
            },
        }
    }
}

impl SnapshotRows {
    /// Returns whether a sync can be deferred: its last downloads have finished, and the servers keep
    /// every unread record for another day. The device's clock can only prevent a deferral.
    pub(crate) fn allows_deferral(&self, device_time: SystemTime) -> bool {
        let Some(agreed_time) = self.agreed_time else {
            // A new profile awaits no record, and must not show a relay that it is new.
            let subscriptions = self.list_subscriptions();
            return subscriptions.iter().all(|it| it.is_unstarted() && !it.is_unfinished);
        };
        let device_time = device_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let time = device_time.max(Duration::from_millis(agreed_time.time_ms));
        self.list_subscriptions().iter().all(|subscription| {
            let deadline = Duration::from_millis(subscription.get_deadline_ms(agreed_time));
            !subscription.is_unfinished && time + MAX_DUE_DELAY < deadline
        })
    }
}
