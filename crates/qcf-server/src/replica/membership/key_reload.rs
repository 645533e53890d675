//! The event loop's steps for a member without roster keys. It may open its share later, and a
//! read error may be transient, so the member reads the keys again until the epoch ends.

use std::time::Duration;

use futures::FutureExt;
use qcf_ceremony::RosterKeys;
use qcf_consensus::Runtime;

use crate::replica::{Completion, Replica, create_epoch, storage::disk::spawn_blocking_task};

/// The delay doubles, because each read of a damaged file logs an error and searches for a flipped bit.
pub(super) const FIRST_RELOAD_DELAY: Duration = Duration::from_secs(1);
pub(super) const MAX_RELOAD_DELAY: Duration = Duration::from_secs(60);

pub struct KeyReload {
    epoch: u64,
    delay: Duration,
    keys: Option<RosterKeys>,
}

impl<E: Runtime> Replica<E> {
    /// Follows each change of the epoch.
    pub(in crate::replica) fn reload_keys_if_missing(&mut self) {
        self.schedule_key_reload(FIRST_RELOAD_DELAY);
    }

    /// Reads the keys once, beside the reads that are scheduled.
    pub(in crate::replica) fn reload_keys_now(&mut self) {
        self.schedule_key_reload(Duration::ZERO);
    }

    pub(in crate::replica) fn finish_key_reload(
        &mut self,
        KeyReload { epoch, delay, keys }: KeyReload,
    ) {
        if epoch != self.epoch.number
            || self.epoch.keys.is_some()
            || (keys.is_none() && delay.is_zero())
        {
            return;
        }
        if keys.is_none() {
            return self.schedule_key_reload((2 * delay).min(MAX_RELOAD_DELAY));
        }
        self.epoch = create_epoch((*self.epoch.network).clone(), &self.identity_key, keys);
        // The engine without keys ran on another journal, and could not recognize this server's votes.
        // So it is replaced before the fence records a further response or reads the journal's state.
        self.fence.clear_responses();
        self.reconcile_engine();
    }

    fn schedule_key_reload(&mut self, delay: Duration) {
        if self.epoch.index.is_none() || self.epoch.keys.is_some() {
            return;
        }
        let (source, network) = (self.keys.clone(), self.epoch.network.clone());
        let load = move || {
            let config = network.get_config();
            let keys = source.load_roster_keys(&config.roster).unwrap_or_else(|error| {
                tracing::error!("cannot read the roster keys: {error:#}");
                None
            });
            Ok(Completion::KeysReloaded(Box::new(KeyReload { epoch: config.epoch, delay, keys })))
        };
        let task = self.context.child("key_reload").spawn(move |context| async move {
            context.sleep(delay).await;
            spawn_blocking_task(&context, load).await
        });
        self.tasks.push(task.map(|result| result?).boxed());
    }
}
