//! The event loop's steps for the signing fence, and for votes that the journal has lost.
//!
//! A vote of this server that its journal lacks proves a restore, and counts as a restore mark. That is
//! one that a peer holds, or one in a certificate of a later view than the journal has reached.
//!
//! An operator's last resort in an outage is to delete the mark. The same proof would then set it again.
//! So the server stores its committed height while the mark keeps it from signing. That *loss height*
//! without a mark *overrides* the proof until a later block is committed, so a restored copy of it
//! overrides nothing. The server still contradicts no vote that it is shown.

use std::sync::Arc;

use futures::FutureExt;
use qcf_ceremony::RestoreMark;
use qcf_consensus::{JournalState, Runtime};
use qcf_protocol::{Checkpoint, Nonce};
use rand::RngExt;

use super::fence::{FenceAction, FenceConditions};
use crate::replica::{
    Completion, KeySource, Mode, Replica,
    storage::disk::spawn_blocking_task,
    time::{RoundTrips, Time},
};

/// Between two log lines on what keeps this server from signing. The first follows a start sooner.
const REPORT_INTERVAL: RoundTrips = RoundTrips(300.0);
const FIRST_REPORT_DELAY: RoundTrips = RoundTrips(30.0);

/// What the key directory says about lost votes.
#[derive(Clone, Copy, PartialEq, Eq)]
struct LossFiles {
    mark: Option<RestoreMark>,
    height: Option<u64>,
}

pub struct VoteLoss {
    /// As of the last write that was started.
    files: LossFiles,
    is_saving: bool,
    /// The loss height, if the run started without a mark and no later block is committed.
    override_height: Option<u64>,
    next_report_ms: u64,
}

impl VoteLoss {
    pub fn load(keys: &dyn KeySource, time: &Time) -> anyhow::Result<Self> {
        let files = LossFiles { mark: keys.load_restore_mark()?, height: keys.load_loss_height() };
        Ok(Self {
            files,
            is_saving: false,
            override_height: files.height.filter(|_| files.mark.is_none()),
            next_report_ms: time.add(FIRST_REPORT_DELAY),
        })
    }

    pub fn get_saved_mark(&self) -> Option<RestoreMark> {
        self.files.mark
    }

    pub fn finish_save(&mut self) {
        self.is_saving = false;
    }
}

impl LossFiles {
    /// A crash between the two writes never leaves a loss height that looks like an override.
    fn save(self, earlier: Self, keys: Arc<dyn KeySource>) -> anyhow::Result<()> {
        if let Some(mark) = self.mark.filter(|_| self.mark != earlier.mark) {
            keys.save_restore_mark(mark)?;
        }
        keys.save_loss_height(self.height)
    }
}

impl<E: Runtime> Replica<E> {
    pub(in crate::replica) fn poll_fence(&mut self) {
        let height = self.chain.get_committed().height;
        self.vote_loss.override_height.take_if(|override_height| height > *override_height);
        self.fence.resolve_restore_mark(self.epoch.number);
        let engine = self.supervisor.get_engine(&self.epoch);
        let Some(journal) = engine.and_then(|engine| engine.get_journal_state()) else { return };
        if self.get_mode() == Mode::Fenced {
            let is_overridden = self.vote_loss.override_height.is_some();
            if !is_overridden {
                self.detect_restore(&journal);
            }
            self.try_lift_fence(is_overridden);
        }
        self.save_loss_files();
        self.log_signing_blocker();
    }

    /// Returns whether the restore mark keeps this server from signing in `view`.
    fn is_view_marked(&self, view: u64) -> bool {
        self.fence.get_restore_mark() == Some(RestoreMark::Pending)
            || self.fence.is_view_excluded(self.epoch.number, view)
    }

    fn detect_restore(&mut self, journal: &JournalState) {
        let Some(engine) = self.supervisor.get_engine(&self.epoch) else { return };
        // A journal of an epoch that has ended may have been deleted, which a response would show.
        if self.fence.get_restore_mark() == Some(RestoreMark::Pending)
            || self.fence.count_responses() == 0
        {
            return;
        }
        // The journal is pruned below its last finalization, which a new engine has yet to replay.
        let finalized_view = self.finalizer.get_finalized_view(&self.epoch);
        let shown_vote = self.fence.list_shown_votes().find(|(_, vote)| {
            journal.is_replayed
                && vote.view > finalized_view
                && engine.has_forgotten(vote)
                && !self.is_view_marked(vote.view)
        });
        let notarization = (self.supervisor.get_last_notarization())
            .filter(|last| self.epoch.index.is_some_and(|index| last.signers.contains(index)));
        let signed_view =
            self.finalizer.get_signed_view(&self.epoch).max(notarization.map_or(0, |it| it.view));
        let (peer, view) = match shown_vote {
            Some((peer, vote)) => (Some(peer), vote.view),
            None if signed_view > journal.opened_view && !self.is_view_marked(signed_view) => {
                (None, signed_view)
            }
            None if let Some(view) = self.find_lost_view_of_previous_epoch(journal) => (None, view),
            None => return,
        };
        tracing::error!(
            peer,
            view,
            "the vote journal lacks a vote of this server; marking it as restored, and signing nothing \
             until the other servers finalize a new block"
        );
        self.fence.mark_restored();
        self.vote_loss.override_height = None;
    }

    /// Returns the view of the certificate that ended the epoch before, if that has a vote of this
    /// server which the journal of that epoch lacks.
    fn find_lost_view_of_previous_epoch(&self, journal: &JournalState) -> Option<u64> {
        let opened_view = journal.previous_opened_view?;
        let Checkpoint { header, certificate } = self.finalizer.get_checkpoint()?;
        let roster = self.epoch.network.get_roster(header.epoch).ok()?;
        let is_lost = header.epoch + 1 == self.epoch.number
            && certificate.signers.contains(roster.find_index(&self.identity_key)?)
            && certificate.view > opened_view
            && !self.fence.is_view_excluded(header.epoch, certificate.view);
        is_lost.then_some(certificate.view)
    }

    fn try_lift_fence(&mut self, is_overridden: bool) {
        let Some(engine) = self.supervisor.get_engine(&self.epoch) else { return };
        let conditions = FenceConditions {
            epoch: self.epoch.number,
            quorum: self.epoch.network.get_config().roster.get_quorum(),
            committed_view: self.finalizer.get_committed_view(&self.epoch),
            is_network_stalled: self.is_network_stalled(),
        };
        let shown_votes = Vec::from_iter(self.fence.list_shown_votes());
        match self
            .fence
            .poll_fence(&conditions, |vote| is_overridden || !engine.has_forgotten(vote))
        {
            Some(FenceAction::CommitNonce(reply)) => {
                self.pending.nonces.insert(Nonce(self.context.random()), reply)
            }
            Some(FenceAction::Lifted { first_signable_view }) => {
                shown_votes.iter().for_each(|(_, vote)| engine.adopt_vote(vote));
                if is_overridden && conditions.is_network_stalled {
                    tracing::warn!(
                        "the restore mark was deleted; this server may sign twice, \
                         and counts as faulty until the next block"
                    );
                }
                let height = self.chain.get_committed().height;
                tracing::info!(height, first_view = first_signable_view, "caught up; voting");
            }
            None => {}
        }
    }

    /// A crash before a resolved mark is written leaves it pending, so votes need not wait for this.
    fn save_loss_files(&mut self) {
        let earlier = self.vote_loss.files;
        let height = earlier.height.unwrap_or(0).max(self.chain.get_committed().height);
        let is_marked = self.is_view_marked(self.finalizer.get_committed_view(&self.epoch) + 1);
        let height = self.vote_loss.override_height.or(is_marked.then_some(height));
        let files = LossFiles { mark: self.fence.get_restore_mark(), height };
        if files != earlier && !self.vote_loss.is_saving {
            (self.vote_loss.files, self.vote_loss.is_saving) = (files, true);
            let keys = self.keys.clone();
            let save = move || files.save(earlier, keys).map(|()| Completion::LossFilesSaved);
            self.tasks.push(spawn_blocking_task(&self.context, save).boxed());
        }
    }

    /// Logs why this server does not sign while no block is committed.
    fn log_signing_blocker(&mut self) {
        if !self.finalizer.is_stalled(&self.time)
            || self.time.now_ms < self.vote_loss.next_report_ms
        {
            return;
        }
        let (view, height) = (self.supervisor.get_view(), self.chain.get_committed().height);
        let quorum = self.epoch.network.get_config().roster.get_quorum();
        let response_count = self.fence.count_responses();
        if self.is_view_marked(view) {
            tracing::warn!(
                "not signing: marked as restored, and no new block is finalized; if no quorum returns \
                 without this server, the last resort is to delete restore in key_directory and restart"
            );
        } else if self.get_mode() != Mode::Fenced {
            return;
        } else if response_count + 1 < quorum {
            tracing::warn!(response_count, quorum, "not signing: too few peers have responded");
        } else {
            let known_height = self.get_known_height();
            tracing::warn!(height, known_height, "not signing: a final block has not arrived");
        }
        self.vote_loss.next_report_ms = self.time.add(REPORT_INTERVAL);
    }
}
