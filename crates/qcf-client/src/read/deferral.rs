//! The first connection of a sync, whose relay may defer the call.
//!
//! The decision precedes every request, and takes only the relay's greeting and how the profile's earlier
//! downloads have ended. A deferred sync leaves a mailbox unfinished, so the next one is not deferred.

use std::time::{Duration, SystemTime};

use tokio::time::{Instant, timeout_at};

use super::schedule::MAX_DUE_DELAY;
use crate::{
    Client,
    core::{Operation, TimeoutError},
    profile::SnapshotRows,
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

impl Client {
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
