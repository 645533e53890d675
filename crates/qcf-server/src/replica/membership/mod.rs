//! The event loop's steps for changes of the roster: preparing a handover, adopting a verified
//! transition, and erasing the keys of a removed server.

pub(super) mod epoch;
pub(super) mod epoch_end;
pub(super) mod handover;
pub(super) mod key_reload;
pub(super) mod key_source;
pub(super) mod resharer;

use std::sync::Arc;

use futures::FutureExt;
use qcf_ceremony::PendingHandover;
use qcf_consensus::{Channel, PeerKey, PeerSender, Runtime};
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{Config, Descriptor, Network, Roster, roster::get_quorum};

use super::{
    Completion, KeySource, Mode, Replica,
    peers::messages::{RecoveryMessage, encode_message},
    recovery::transfer::MAX_FETCHED_BLOCK_COUNT,
    storage::disk::spawn_blocking_task,
};
use crate::ledger::{Ledger, reshare::PendingReshare};
use handover::{CopyConditions, Report};
use resharer::Resharer;

/// What the ledger and the key directory say about the next roster. Neither field has a reshare that the
/// operator has abandoned.
#[derive(Default)]
pub struct HandoverRefresh {
    /// The servers of the ledger's pending reshare.
    proposed_members: Vec<Descriptor>,
    /// The completed reshare, with this server's identity key.
    pending: Option<(PendingHandover, SigningKey)>,
}

impl<E: Runtime> Replica<E> {
    pub(super) fn poll_handover(&mut self) {
        if self.handover.poll_refresh(&self.time) {
            let (keys, network) = (self.keys.clone(), self.epoch.network.clone());
            let ledger = self.chain.get_committed().clone();
            let refresh = move || {
                let result = load_handover(&*keys, network.get_config(), &ledger);
                Ok(Completion::HandoverRefreshed(Box::new(result)))
            };
            self.tasks.push(spawn_blocking_task(&self.context, refresh).boxed());
        }
    }

    pub(super) fn start_resharer(&mut self) {
        let resharer = Resharer {
            identity_key: self.identity_key,
            replica: self.get_handle(),
            peers: self.peers.clone(),
            keys: self.keys.clone(),
            hooks: self.hooks.clone(),
        };
        let task = self.context.child("resharer").spawn(|context| resharer.run(context));
        self.tasks.push(task.map(|result| result?.map(|never| match never {})).boxed());
    }

    /// An error of the key directory prevents a handover, and does not stop the server.
    pub(super) fn finish_handover_refresh(&mut self, result: anyhow::Result<HandoverRefresh>) {
        let has_error = result.is_err();
        if let Err(error) = &result
            && !self.status.has_handover_error
        {
            tracing::error!("cannot prepare a handover: {error:#}");
        }
        let HandoverRefresh { proposed_members, pending } = result.unwrap_or_default();
        if self.handover.set_proposed_members(proposed_members) {
            self.update_peers();
        }
        let (pending, identity) = pending.unzip();
        if self.handover.finish_refresh(pending, &self.epoch, &self.time) {
            match self.handover.list_members().count() {
                0 => tracing::info!("the pending handover was withdrawn or has expired"),
                member_count => tracing::info!(member_count, "preparing a handover"),
            }
            self.update_peers();
        }
        let conditions = self.get_copy_conditions();
        let report = identity.and_then(|key| self.handover.create_report(&key, conditions));
        self.status.has_handover_error = has_error;
        self.status.is_handover_pending = report.is_some();
        // A server that casts no vote syncs no block, and so would not notice a stalled data disk.
        if report.is_some() && self.get_mode() != Mode::Voting {
            self.block_writer.probe_disk();
        }
        if let Some(Report { recipients, proposal_digest, readiness }) = report {
            let message = RecoveryMessage::Readiness(proposal_digest, readiness);
            self.peers.send(Channel::Recovery, &recipients, encode_message(&message));
        }
        self.remove_retired_keys_from_tip();
    }

    /// Connects to and admits the servers outside the roster: a pending member copies the logs, and
    /// a replaced server learns that it was replaced.
    pub(super) fn update_peers(&mut self) {
        let pending_members: Vec<_> = self.handover.list_guests().cloned().collect();
        self.peers.track_pending_members(&pending_members);
        let new_members = self.list_new_members();
        self.admission.set_peers(&self.epoch, &new_members, &self.epoch.list_replaced_servers());
    }

    /// Returns the other members of the pending roster that the current one lacks.
    pub(super) fn list_new_members(&self) -> Vec<PeerKey> {
        let keys = self.handover.list_guests().map(|member| member.identity_key);
        keys.filter(|key| *key != self.identity_key && self.epoch.find_index(key).is_none())
            .collect()
    }

    /// `network` is verified. It is ignored unless it has a later epoch than the current one.
    pub(super) fn adopt_network(&mut self, network: Network) -> anyhow::Result<()> {
        let number = network.get_config().epoch;
        let Some(transition) =
            network.get_transition(number).filter(|_| number > self.epoch.number)
        else {
            return Ok(());
        };
        let height = transition.checkpoint.header.height;
        self.transfer.record_checkpoint(height);
        self.finalizer.add_checkpoint(&self.epoch, transition.checkpoint);
        self.poll_finalizer()?;
        // Fetching the epoch's last blocks avoids a state transfer. If that stalls, the next status
        // brings the transition again.
        let is_fetching = number == self.epoch.number + 1
            && height <= self.chain.get_committed().height + MAX_FETCHED_BLOCK_COUNT
            && self.get_mode().commits_blocks()
            && !self.finalizer.is_stalled(&self.time);
        if number > self.epoch.number && !is_fetching {
            self.enter_epoch(network)?;
            self.status_poller.request_round();
        }
        Ok(())
    }

    /// A member erases its old keys after the snapshot of the new epoch. A server outside the roster
    /// may never get that state, and has no use for it, so the stored transitions suffice.
    pub(super) fn erase_keys_if_removed(&mut self) {
        if self.epoch.index.is_none() && self.epoch.number > 0 {
            let (keys, network) = (self.keys.clone(), self.epoch.network.clone());
            let erase = move || save_removal(&*keys, &network).map(|()| Completion::Nothing);
            self.tasks.push(spawn_blocking_task(&self.context, erase).boxed());
        }
    }

    /// The tip holds the keys in memory, and a removed server may never commit another.
    fn remove_retired_keys_from_tip(&self) {
        self.tip_sender.send_if_modified(|tip| match tip {
            Some(tip) if tip.membership.is_some() && self.epoch.index.is_none() => {
                Arc::make_mut(tip).membership = None;
                true
            }
            _ => false,
        });
    }

    /// Returns whether f + 1 peers' clocks agree with this one. Only the continuing servers answer a new
    /// one, so fewer suffice if the pending roster's quorum needs fewer of those.
    fn is_clock_confirmed(&self) -> bool {
        let is_new = |member: &&Descriptor| self.epoch.find_index(&member.identity_key).is_none();
        let new_count = self.handover.list_members().filter(is_new).count();
        let quorum = get_quorum(self.handover.list_members().count().max(1));
        let min_count = quorum.saturating_sub(new_count).clamp(1, self.epoch.get_fault_limit() + 1);
        !self.status.is_clock_wrong
            && self.clock_monitor.count_agreeing_peers(&self.time) >= min_count
    }

    fn get_copy_conditions(&self) -> CopyConditions {
        let tip = self.handle.get_tip().filter(|_| self.get_mode().commits_blocks());
        let stored_height = tip.as_ref().map_or(0, |tip| tip.ledger.height);
        let (copied_record_count, total_record_count) = self.transfer.get_record_counts();
        // One peer can supply every block to a new server.
        let is_cut_off =
            self.epoch.index.is_none() && !self.handover.is_quorum_reachable(&self.time);
        // Such a server follows the chain, and would count as faulty after the handover.
        let can_vote = self.is_clock_confirmed() && !self.is_disk_stalled() && !is_cut_off;
        CopyConditions {
            stored_time_ms: tip.filter(|_| can_vote).map(|tip| tip.ledger.time_ms),
            missing_block_count: self.get_known_height() - stored_height,
            copied_record_count,
            total_record_count,
        }
    }
}

fn load_handover(
    keys: &dyn KeySource,
    config: &Config,
    ledger: &Ledger,
) -> anyhow::Result<HandoverRefresh> {
    let mut refresh = HandoverRefresh::default();
    if let Some(pending) = keys.refresh_handover(config, ledger.time_ms)? {
        refresh.pending = Some((pending, keys.load_identity()?));
    }
    if let Some(reshare) = &ledger.get_reshares().pending
        && let terms = reshare.get_terms()
        && terms.epoch == config.epoch + 1
        && !keys.is_abandoned(&terms.proposal_digest)?
    {
        refresh.proposed_members = reshare.list_descriptors();
        if let PendingReshare::Finished(result) = reshare {
            let identity = keys.load_identity()?;
            let is_listed =
                |roster: &Roster| roster.find_index(&identity.get_public_key()).is_some();
            // A departing server has no keys of the pending roster, and its statement is only its consent.
            // It may still have those of a reshare that this one has replaced.
            if is_listed(&config.roster) && !is_listed(&result.roster) {
                let pending = PendingHandover { terms, roster: result.roster.clone() };
                refresh.pending = Some((pending, identity));
            }
        }
    }
    Ok(refresh)
}

/// Erases the keys even if the transitions cannot be saved, as on a full disk. A start without those
/// is that of a member without keys.
fn save_removal(keys: &dyn KeySource, network: &Network) -> anyhow::Result<()> {
    let save_result = keys.save_transitions(network);
    keys.erase_retired_keys(&network.get_config().roster)?;
    // A member of a pending roster keeps what was reshared to it.
    if keys.refresh_handover(network.get_config(), 0)?.is_none() {
        keys.erase_mixing_shares(&|_| true)?;
    }
    save_result
}

#[cfg(test)]
mod tests {
    use std::fs;

    use qcf_ceremony::KeyDirectory;

    use super::*;
    use crate::replica::testing::Fixture;

    #[test]
    fn a_removed_server_erases_its_keys_although_it_cannot_save_the_change() {
        let (directory, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let keys = KeyDirectory::create(directory.path()).unwrap();
        let epoch = fixture.create_next_epoch(&fixture.build_last_block(fixture.get_parameters()));
        let attempt = directory.path().join("rosters/0-retired");
        fs::create_dir_all(&attempt).unwrap();
        fs::write(attempt.join("seed.key"), "secret").unwrap();
        fs::create_dir(directory.path().join("network.toml")).unwrap();
        assert!(save_removal(&keys, &epoch.network).is_err());
        assert!(!attempt.try_exists().unwrap());
    }
}
