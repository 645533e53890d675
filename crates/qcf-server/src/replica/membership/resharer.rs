//! This server's part in resharing the master key, as a dealer, a helper and a member.
//!
//! It is one task beside the event loop, and acts only on committed state. The helper's secret stays in
//! memory, so no disk ever opens a dealing. A restart loses only the role of a helper, since a member
//! opens its share with its signing key.

use std::{convert::Infallible, sync::Arc};

use qcf_ceremony::RosterKeys;
use qcf_consensus::{PeerKey, Runtime};
use qcf_crypto::{reshare::HelperSecret, threshold::MasterShare};
use qcf_protocol::{
    Digest, ServerIndex,
    change::reshare::{Announcement, Complaint, ReshareStep},
    mixing::Transaction,
};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    hooks::{Hooks, MixingFault},
    ledger::{
        mixing::Hashed,
        reshare::{Attempt, PendingReshare, ReshareResult},
    },
    replica::{
        KeySource, ReplicaHandle, Tip, handle::Command, peers::Peers,
        storage::disk::spawn_blocking_task, time::RoundTrips,
    },
};

/// After an error of the key directory, and between two submissions of a step. It is longer than the
/// age at which the replica gossips a repeated payload again.
const RETRY_INTERVAL: RoundTrips = RoundTrips(12.0);

/// What the task shares with its work on blocking threads.
#[derive(Clone)]
pub struct Resharer {
    pub identity_key: PeerKey,
    pub replica: ReplicaHandle,
    pub peers: Arc<Peers>,
    pub keys: Arc<dyn KeySource>,
    pub hooks: Arc<dyn Hooks>,
}

#[derive(Default)]
struct State {
    participation: Option<Participation>,
    /// The digests of the pending and the applied result, once this server has done all that it can.
    opened_results: [Option<Digest>; 2],
}

/// What this server has contributed to one attempt.
struct Participation {
    attempt_id: Digest,
    /// `None` until it has announced itself.
    secret: Option<HelperSecret>,
    has_dealt: bool,
    /// The digest of the dealings that it has opened.
    opened_dealings: Option<Digest>,
    /// Each with the agreed time of its last submission.
    transactions: Vec<(Arc<Transaction>, Option<u64>)>,
}

impl Resharer {
    pub async fn run(self, mut context: impl Runtime) -> anyhow::Result<Infallible> {
        let (mut tips, mut state) = (self.replica.tip.clone(), State::default());
        loop {
            let tip = tips.borrow_and_update().clone();
            if let Some(tip) = tip.filter(|tip| state.has_work(tip)) {
                let (resharer, mut rng) = (self.clone(), StdRng::from_rng(&mut context));
                let follow = move || {
                    let result = resharer.follow_tip(&mut state, &tip, &mut rng);
                    Ok((state, result))
                };
                let result;
                (state, result) = spawn_blocking_task(&context, follow).await?;
                if let Err(error) = result {
                    tracing::error!("cannot take part in the reshare: {error:#}");
                    context.sleep(self.replica.get_round_trip().mul_f64(RETRY_INTERVAL.0)).await;
                    continue;
                }
            }
            if tips.changed().await.is_err() {
                // The replica has stopped, and reports the cause.
                return std::future::pending().await;
            }
        }
    }

    fn follow_tip(&self, state: &mut State, tip: &Tip, rng: &mut StdRng) -> anyhow::Result<()> {
        let attempt = find_attempt(tip);
        (state.participation)
            .take_if(|own| attempt.is_none_or(|it| it.reshare.id != own.attempt_id));
        let [pending, applied] = state.list_unopened_results(tip);
        if let Some(result) = applied {
            if self.open_share(result)? {
                self.replica.send_command(Command::ReloadKeys)?;
            }
            state.opened_results[1] = Some(result.get_digest());
        }
        if let Some(result) = pending {
            self.open_share(result)?;
            state.opened_results[0] = Some(result.get_digest());
        }
        if let Some(attempt) = attempt
            && !self.keys.is_abandoned(&attempt.request.terms.proposal_digest)?
        {
            let own = state.participation.get_or_insert_with(|| Participation {
                attempt_id: attempt.reshare.id,
                secret: None,
                has_dealt: false,
                opened_dealings: None,
                transactions: Vec::new(),
            });
            self.create_dealing(own, tip, attempt, rng)?;
            let mut descriptors = attempt.request.descriptors.iter();
            if let Some(index) = descriptors.position(|it| it.identity_key == self.identity_key) {
                self.create_announcement(own, tip, attempt, index as ServerIndex, rng)?;
                self.create_delivery(own, tip, attempt, index as ServerIndex, rng)?;
            }
            self.submit_transactions(own, tip);
        }
        Ok(())
    }

    /// Stores this server's keys of the roster of `result`. Returns whether it has them.
    fn open_share(&self, result: &ReshareResult) -> anyhow::Result<bool> {
        let ReshareResult { terms, roster, reshare, dealers, deliveries } = result;
        let Some(index) = roster.find_index(&self.identity_key) else { return Ok(false) };
        if self.keys.has_saved_keys(terms, roster)? {
            return Ok(true);
        }
        let public_key = &roster.members[usize::from(index)].signing_key;
        let Some(signing_key) = self.keys.find_signing_key(public_key)? else {
            tracing::error!(
                roster.version,
                "the signing key is lost, so a share needs another reshare"
            );
            return Ok(false);
        };
        let Ok(share) = reshare.open_share(index, &signing_key, dealers, deliveries) else {
            tracing::error!(roster.version, "too many helpers have delivered invalid subshares");
            return Ok(false);
        };
        self.keys.save_roster_keys(terms, roster, &RosterKeys { signing_key, share })?;
        tracing::info!(roster.version, "stored a new share of the master key");
        Ok(true)
    }

    /// A continuing member waits for the new ones, since a restart meanwhile would lose its secret.
    fn create_announcement(
        &self,
        own: &mut Participation,
        tip: &Tip,
        attempt: &Attempt,
        index: ServerIndex,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let is_due = attempt.new_members.contains(index) || attempt.has_all_new_members();
        if own.secret.is_some() || !is_due || !attempt.takes_announcement(index) {
            return Ok(());
        }
        let current = &tip.network.get_config().roster;
        let key =
            self.keys.load_or_create_signing_key(&attempt.request.terms, current.version + 1)?;
        let secret = HelperSecret::generate(rng);
        let announcement =
            Announcement::new(own.attempt_id, index, &key, &secret, current.members.len());
        self.add_step(own, index, ReshareStep::Announcement(announcement))?;
        own.secret = Some(secret);
        Ok(())
    }

    fn create_dealing(
        &self,
        own: &mut Participation,
        tip: &Tip,
        attempt: &Attempt,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let Some((index, keys)) = &tip.membership else { return Ok(()) };
        if own.has_dealt || !attempt.takes_dealing(*index) {
            return Ok(());
        }
        let helper_keys = Vec::from_iter((0..attempt.reshare.member_count).map(|member| {
            Some(attempt.announcements.get(&member)?.helper_keys[usize::from(*index)])
        }));
        let share = MasterShare::from_bytes(&keys.share)?;
        let mut dealing = attempt.reshare.create_dealing(&share, &helper_keys, rng);
        if self.hooks.has_mixing_fault(MixingFault::InvalidDealing) {
            dealing.ciphertexts.iter_mut().for_each(|ciphertext| ciphertext[31] ^= 1);
        }
        self.add_step(own, *index, ReshareStep::Dealing(dealing))?;
        own.has_dealt = true;
        Ok(())
    }

    /// Complains instead if a row is invalid.
    fn create_delivery(
        &self,
        own: &mut Participation,
        tip: &Tip,
        attempt: &Attempt,
        index: ServerIndex,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let (reshare, dealings_digest) = (&attempt.reshare, attempt.hash_dealings());
        let is_due = attempt.takes_delivery(index) && own.opened_dealings != Some(dealings_digest);
        // A block may have taken the announcement of an earlier run.
        let is_announced = |secret: &&HelperSecret| {
            attempt.announcements[&index].helper_keys[0] == secret.derive_public_key(0)
        };
        let Some(secret) = own.secret.as_ref().filter(|_| is_due).filter(is_announced) else {
            return Ok(());
        };
        let current = &tip.network.get_config().roster;
        let (mut rows, mut steps) = (Vec::new(), Vec::new());
        for (&dealer, dealing) in &attempt.dealings {
            let private_key = secret.derive_private_key(dealer);
            match reshare.open_row(dealing, index, &private_key) {
                Some(row) => rows.push((current.members[usize::from(dealer)].share_index, row)),
                None => steps.push(ReshareStep::Complaint(Complaint {
                    dealer,
                    dealing_digest: dealing.get_digest(),
                    private_key: *private_key,
                })),
            }
        }
        if steps.is_empty() {
            let polynomial = reshare.combine_commitments(&attempt.list_dealers(current))?;
            let keys =
                Vec::from_iter(attempt.list_members(current).iter().map(|it| it.signing_key));
            let mut delivery = reshare.create_delivery(index, &rows, &keys, rng)?;
            if self.hooks.has_mixing_fault(MixingFault::InvalidDelivery) {
                delivery.ciphertexts.iter_mut().for_each(|ciphertext| ciphertext[31] ^= 1);
            }
            steps.push(ReshareStep::Delivery { dealings_digest, polynomial, delivery });
        }
        steps.into_iter().try_for_each(|step| self.add_step(own, index, step))?;
        own.opened_dealings = Some(dealings_digest);
        Ok(())
    }

    fn add_step(
        &self,
        own: &mut Participation,
        index: ServerIndex,
        step: ReshareStep,
    ) -> anyhow::Result<()> {
        let signed = step.sign(own.attempt_id, index, &self.keys.load_identity()?);
        own.transactions.push((Arc::new(Transaction::ReshareStep(Box::new(signed))), None));
        Ok(())
    }

    /// A dealing that was too late becomes valid again after a complaint.
    fn submit_transactions(&self, own: &mut Participation, tip: &Tip) {
        let interval = self.replica.get_round_trip().mul_f64(RETRY_INTERVAL.0);
        let time_ms = tip.ledger.time_ms;
        for (transaction, submission_ms) in &mut own.transactions {
            if submission_ms.is_none_or(|it| time_ms >= it + interval.as_millis() as u64)
                && tip.takes_transaction(transaction)
                && matches!(&**transaction, Transaction::ReshareStep(it) if self.hooks.posts_reshare_step(&it.step))
            {
                *submission_ms = Some(time_ms);
                match tip.membership {
                    // A refused one is submitted again.
                    Some(_) => _ = self.replica.submit_transaction(transaction.clone()),
                    None => self.peers.send_to_members(tip, transaction.clone()),
                }
            }
        }
    }
}

impl State {
    fn has_work(&self, tip: &Tip) -> bool {
        self.participation.is_some()
            || find_attempt(tip).is_some()
            || self.list_unopened_results(tip).iter().any(Option::is_some)
    }

    /// Returns the pending and the applied result, if this server may lack its share of them.
    fn list_unopened_results<'a>(&self, tip: &'a Tip) -> [Option<&'a Hashed<ReshareResult>>; 2] {
        let reshares = tip.ledger.get_reshares();
        let pending = match &reshares.pending {
            Some(PendingReshare::Finished(result)) => Some(result),
            _ => None,
        };
        let results = [pending, reshares.applied.as_ref().filter(|_| tip.membership.is_none())];
        std::array::from_fn(|index| {
            results[index].filter(|result| {
                self.opened_results[index] != Some(result.get_digest()) && tip.is_in_latest_epoch()
            })
        })
    }
}

/// A tip's network may be ahead of its ledger, whose indexes are then those of another roster.
fn find_attempt(tip: &Tip) -> Option<&Attempt> {
    tip.ledger.get_reshares().find_attempt().filter(|_| tip.is_in_latest_epoch())
}
