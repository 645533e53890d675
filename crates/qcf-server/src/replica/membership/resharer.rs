//! This server's part in resharing the master key, as a dealer and as a member of the next roster.
//!
//! It is one task beside the event loop, and acts only on committed state. It keeps nothing that a restart
//! must recover, except the signing key that it has announced.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use futures::{FutureExt, future::Fuse};
use qcf_ceremony::RosterKeys;
use qcf_consensus::{PeerKey, Runtime};
use qcf_crypto::{
    reshare::{Dealing, DealingVerifier, Reshare},
    threshold::MasterShare,
};
use qcf_protocol::{
    Digest, Roster, ServerIndex,
    change::reshare::{Announcement, ReshareStep},
    mixing::Transaction,
};
use rand::{SeedableRng, rngs::StdRng};

use super::key_reload::{FIRST_RELOAD_DELAY, MAX_RELOAD_DELAY};
use crate::{
    hedged_rng::create_hedged_rng,
    hooks::{Hooks, MixingFault},
    ledger::{
        mixing::Hashed,
        reshare::{Attempt, PendingReshare, ReshareResult},
    },
    replica::{
        KeySource, ReplicaHandle, Tip, evidence::Evidence, handle::Command, peers::Peers,
        storage::disk::spawn_blocking_task, time::RoundTrips,
    },
};

/// After an error of the key directory, and between two submissions of a step. It is longer than the
/// age at which the replica gossips a repeated payload again.
const RETRY_INTERVAL: RoundTrips = RoundTrips(12.0);
/// The proofs that are verified for one tip: about a second of work.
const VERIFIED_DEALING_COUNT: usize = 3;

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
    /// The digests of the pending and the applied result, once this server has tried to open them.
    opened_results: [Option<Digest>; 2],
    /// Whether this server is a member of one of those, and got no share. A read error may be transient.
    is_share_missing: bool,
}

/// What this server has contributed to one attempt.
struct Participation {
    attempt_id: Digest,
    has_announced: bool,
    has_dealt: bool,
    verifier: Option<DealingVerifier>,
    /// Whether the proof is valid, by the digest of the dealing and its dealer.
    verdicts: BTreeMap<(Digest, ServerIndex), bool>,
    /// The digest of the dealings that it has opened.
    opened_dealings: Option<Digest>,
    /// Each with the agreed time of its last submission.
    transactions: Vec<(Arc<Transaction>, Option<u64>)>,
}

impl Resharer {
    pub async fn run(self, mut context: impl Runtime) -> anyhow::Result<Infallible> {
        let (mut tips, mut state) = (self.replica.tip.clone(), State::default());
        let (mut retry_timer, mut retry_delay) = (Fuse::terminated(), FIRST_RELOAD_DELAY);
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
            if std::mem::take(&mut state.is_share_missing) {
                retry_timer = Box::pin(context.sleep(retry_delay)).fuse();
                retry_delay = (2 * retry_delay).min(MAX_RELOAD_DELAY);
            }
            tokio::select! {
                biased;
                // No block may follow while this server lacks its share.
                () = &mut retry_timer => state.opened_results = [None; 2],
                result = tips.changed() => if result.is_err() {
                    // The replica has stopped, and reports the cause.
                    return std::future::pending().await;
                },
            }
        }
    }

    fn follow_tip(&self, state: &mut State, tip: &Tip, rng: &mut StdRng) -> anyhow::Result<()> {
        let attempt = find_attempt(tip);
        (state.participation)
            .take_if(|own| attempt.is_none_or(|it| it.reshare.id != own.attempt_id));
        let [pending, applied] = state.list_unopened_results(tip);
        if let Some(result) = applied {
            if self.open_result(state, result)? {
                self.replica.send_command(Command::ReloadKeys)?;
            }
            state.opened_results[1] = Some(result.get_digest());
        }
        if let Some(result) = pending {
            self.open_result(state, result)?;
            state.opened_results[0] = Some(result.get_digest());
        }
        if let Some(attempt) = attempt
            && !self.keys.is_abandoned(&attempt.request.terms.proposal_digest)?
        {
            let own = state.participation.get_or_insert_with(|| Participation {
                attempt_id: attempt.reshare.id,
                has_announced: false,
                has_dealt: false,
                verifier: None,
                verdicts: BTreeMap::new(),
                opened_dealings: None,
                transactions: Vec::new(),
            });
            self.create_dealing(own, tip, attempt, rng)?;
            self.submit_transactions(own, tip);
            let mut descriptors = attempt.request.descriptors.iter();
            if let Some(index) = descriptors.position(|it| it.identity_key == self.identity_key) {
                self.create_announcement(own, tip, attempt, index as ServerIndex)?;
                self.verify_next_dealings(own, tip, attempt, index as ServerIndex)?;
                self.create_confirmation(own, tip, attempt, index as ServerIndex)?;
                self.submit_transactions(own, tip);
            }
        }
        Ok(())
    }

    /// Returns whether this server has its keys of the roster of `result`.
    fn open_result(&self, state: &mut State, result: &ReshareResult) -> anyhow::Result<bool> {
        let ReshareResult { terms, roster, reshare, dealings, .. } = result;
        if self.keys.has_saved_keys(roster)? {
            return Ok(true);
        }
        let dealings = Vec::from_iter(dealings.iter().map(|(dealer, dealing)| (*dealer, dealing)));
        let Some(keys) = self.open_keys(roster, reshare, &dealings)? else {
            state.is_share_missing |= roster.find_index(&self.identity_key).is_some();
            return Ok(false);
        };
        self.keys.save_roster_keys(terms, roster, &keys)?;
        tracing::info!(roster.version, "stored a new share of the master key");
        Ok(true)
    }

    /// Returns this server's keys of `roster`: those that it has confirmed, or those that `dealings` yield.
    fn open_keys(
        &self,
        roster: &Roster,
        reshare: &Reshare,
        dealings: &[(u16, &Dealing)],
    ) -> anyhow::Result<Option<RosterKeys>> {
        let Some(index) = roster.find_index(&self.identity_key) else { return Ok(None) };
        if let Some(keys) = self.keys.load_roster_keys(roster)? {
            return Ok(Some(keys));
        }
        let signing_key =
            self.keys.find_signing_key(&roster.members[usize::from(index)].signing_key)?;
        let keys = signing_key.filter(|_| !dealings.is_empty()).and_then(|signing_key| {
            let share = reshare.open_share(index, &signing_key, dealings).ok()?;
            Some(RosterKeys { signing_key, share })
        });
        if keys.is_none() {
            tracing::warn!(roster.version, "no share opens: a key is lost, or a dealer lies");
        }
        Ok(keys)
    }

    fn create_announcement(
        &self,
        own: &mut Participation,
        tip: &Tip,
        attempt: &Attempt,
        index: ServerIndex,
    ) -> anyhow::Result<()> {
        if own.has_announced || !attempt.takes_announcement(index) {
            return Ok(());
        }
        let version = tip.network.get_config().roster.version + 1;
        let key = self.keys.load_or_create_signing_key(&attempt.request.terms, version)?;
        let announcement = Announcement::new(own.attempt_id, index, &key);
        self.add_step(own, index, ReshareStep::Announcement(announcement))?;
        own.has_announced = true;
        Ok(())
    }

    fn create_dealing(
        &self,
        own: &mut Participation,
        tip: &Tip,
        attempt: &Attempt,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let current = &tip.network.get_config().roster;
        let Some((index, keys)) = &tip.membership else { return Ok(()) };
        if own.has_dealt || !attempt.takes_dealing(current, *index) {
            return Ok(());
        }
        let (dealer, share) = (
            current.members[usize::from(*index)].share_index,
            MasterShare::from_bytes(&keys.share)?,
        );
        let member_keys = attempt.list_member_keys(current);
        // Two proofs with the same seeds would hide different ones, and so reveal `share`.
        let (label, statement) =
            ("qcf-v3-reshare-dealing-secret", (attempt.reshare, dealer, &member_keys));
        let rng = &mut create_hedged_rng(rng, &keys.signing_key, label, &statement);
        let mut dealing = attempt.reshare.create_dealing(dealer, &share, &member_keys, rng)?;
        if self.hooks.has_mixing_fault(MixingFault::InvalidDealing) {
            // One victim suffices, and is the case that only a proof reveals while it is absent.
            let ciphertexts = dealing.ciphertexts.last_mut().into_iter().flatten();
            ciphertexts.for_each(|ciphertext| ciphertext[31] ^= 1);
        }
        self.add_step(own, *index, ReshareStep::Dealing(dealing))?;
        own.has_dealt = true;
        Ok(())
    }

    /// Verifies a few proofs, and leaves the others to the next tip, which may have replaced some.
    fn verify_next_dealings(
        &self,
        own: &mut Participation,
        tip: &Tip,
        attempt: &Attempt,
        index: ServerIndex,
    ) -> anyhow::Result<()> {
        let current = &tip.network.get_config().roster;
        let dealings = attempt.dealings.iter().filter(|(dealer, dealing)| {
            attempt.reshare.has_proofs
                && !own.verdicts.contains_key(&(dealing.get_digest(), **dealer))
        });
        for (&dealer, dealing) in Vec::from_iter(dealings.take(VERIFIED_DEALING_COUNT)) {
            let verifier = match &own.verifier {
                Some(verifier) => verifier,
                None => own.verifier.insert(DealingVerifier::new(
                    attempt.reshare,
                    attempt.list_member_keys(current),
                )?),
            };
            let share_index = current.members[usize::from(dealer)].share_index;
            let (is_valid, dealing_digest) =
                (verifier.verify_proof(share_index, dealing).is_ok(), dealing.get_digest());
            if !is_valid {
                self.add_step(own, index, ReshareStep::Rejection { dealer, dealing_digest })?;
                self.submit_transactions(own, tip);
                let evidence = Evidence::ReshareDealing { state: tip.prove_state(), dealer };
                self.replica.evidence.add_evidence(&tip.network, &evidence);
            }
            own.verdicts.insert((dealing_digest, dealer), is_valid);
        }
        Ok(())
    }

    fn create_confirmation(
        &self,
        own: &mut Participation,
        tip: &Tip,
        attempt: &Attempt,
        index: ServerIndex,
    ) -> anyhow::Result<()> {
        let (current, dealings_digest) =
            (&tip.network.get_config().roster, attempt.hash_dealings());
        let is_valid = |(dealer, dealing): (&ServerIndex, &Hashed<Dealing>)| {
            own.verdicts.get(&(dealing.get_digest(), *dealer)) == Some(&true)
        };
        if !attempt.takes_confirmation(current, index)
            || own.opened_dealings == Some(dealings_digest)
            || (attempt.reshare.has_proofs && !attempt.dealings.iter().all(is_valid))
        {
            return Ok(());
        }
        let dealings = attempt.list_dealings(current);
        let roster =
            attempt.create_roster(current, attempt.reshare.combine_commitments(&dealings)?);
        if let Some(keys) = self.open_keys(&roster, &attempt.reshare, &dealings)? {
            self.keys.save_attempt_keys(&attempt.request.terms, &roster, &keys)?;
            let polynomial = roster.polynomial;
            self.add_step(own, index, ReshareStep::Confirmation { dealings_digest, polynomial })?;
        }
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

    /// A dealing that was too late becomes valid again once another is rejected.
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
