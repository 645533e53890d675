//! The work for a submission, and the choice of its slots. Nothing of a record leaves the device here.

use std::{collections::BTreeSet, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use qcf_crypto::work::Work;
use qcf_protocol::{
    Digest, LogId, Record,
    mixing::{
        EnvelopeContent, MixingSlot, SealingSecret, SentSubmission, SlotKey, WORK_LIFETIME_MS,
        WorkBeacon, compute_work_expiry_ms,
    },
    registration::RevocationList,
};
use tokio::time::{Instant, sleep};

use super::{
    FreshCheckpoint, OfferError, Operation, Refusal, WorkState, envelope_upload::FreshTerms,
    picker::create_retry_backoff, work::solve_work_in_random_order,
};

/// The terms that one preparation takes, the waits for a first key aside.
const MAX_TERMS_COUNT: usize = 5;
/// Work is done again unless it stays valid for this long, in which an upload can be repeated.
const MIN_REMAINING_WORK_LIFETIME_MS: u64 = WORK_LIFETIME_MS / 2;

/// The records of a submission: one in each of `slot_count` consecutive slots, and any others in the last.
#[derive(Clone, Copy, Debug)]
pub struct SubmissionShape {
    pub slot_count: usize,
    pub record_count: usize,
}

/// The work for envelopes that have not been sealed. It depends on neither a record nor a slot.
///
/// Each solution has the secret of one envelope, so a stored copy must be replaced before a
/// [`SubmissionPlan`] from it leaves the device.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct WorkPool {
    /// With the difficulty, for all of `solutions`.
    terms: Option<(WorkBeacon, u32)>,
    solutions: Vec<(SealingSecret, Work)>,
    /// The search for the next solution, so that a slow device finishes it over several calls.
    unfinished: Option<(SealingSecret, WorkState)>,
    /// The challenge of the search that [`Self::solve_missing`] has copied from the stored pool.
    #[borsh(skip)]
    resumed_challenge: Option<Digest>,
}

/// Slots that are open for long enough, with the work for each envelope of a submission.
pub struct SubmissionPlan {
    checkpoint: FreshCheckpoint,
    revocations: RevocationList,
    /// One for each record, like `solutions`.
    slot_keys: Vec<SlotKey>,
    beacon: WorkBeacon,
    solutions: Vec<(SealingSecret, Work)>,
}

impl SubmissionShape {
    pub const SINGLE: Self = Self { slot_count: 1, record_count: 1 };
}

impl Operation {
    /// Gets the terms, does the work that `pool` lacks, and selects slots that end by agreed time
    /// `max_end_ms`. The caller needs `get_delay(slot)` from the return to the upload. `on_progress`
    /// gets the percentage of the work.
    pub async fn plan_submission(
        &self,
        shape: SubmissionShape,
        max_end_ms: u64,
        pool: &mut WorkPool,
        get_delay: impl Fn(&MixingSlot) -> Duration,
        on_progress: impl Fn(u8),
    ) -> Result<SubmissionPlan, Refusal> {
        let mut lead = Duration::ZERO;
        for _ in 0..MAX_TERMS_COUNT {
            let terms = self.check_backlog(self.wait_for_keys().await?).await?;
            let start = Instant::now();
            let Some(slot_keys) = terms.select_slots(self, start, shape.slot_count) else {
                lead = terms.compute_lead(self, Duration::ZERO);
                continue;
            };
            check_slot_ends(&slot_keys, max_end_ms)?;
            pool.fill(&terms, &slot_keys, shape.record_count, &on_progress).await;
            let upload_time = Instant::now() + get_delay(&slot_keys[0].slot);
            match terms.select_slots(self, upload_time, shape.slot_count) {
                Some(slot_keys) if pool.is_valid(&terms, &slot_keys) => {
                    check_slot_ends(&slot_keys, max_end_ms)?;
                    return Ok(pool.create_plan(&terms, slot_keys, shape));
                }
                _ => lead = upload_time - start,
            }
        }
        Err(Refusal::NoOffer(OfferError::TooSlow { lead }))
    }

    /// Gets the terms, closes the connection, and then does the work for `record_count` envelopes that `pool`
    /// lacks. A send that takes the pool's lock waits for that work, and not for the terms.
    pub async fn prepare_work(
        self,
        record_count: usize,
        pool: &tokio::sync::Mutex<WorkPool>,
    ) -> Result<(), Refusal> {
        let terms = self.wait_for_keys().await?;
        let slot_keys = terms.select_slots(&self, Instant::now(), 1);
        let lead = terms.compute_lead(&self, Duration::ZERO);
        let slot_keys = slot_keys.ok_or(Refusal::NoOffer(OfferError::TooSlow { lead }))?;
        drop(self);
        pool.lock().await.fill(&terms, &slot_keys, record_count, drop).await;
        Ok(())
    }

    /// Refuses once more servers than can lie have reported a full backlog. An envelope that had left could
    /// not be refused before its slot is finished. The calls double in each round, so liars cause few.
    async fn check_backlog(&self, terms: FreshTerms) -> Result<FreshTerms, Refusal> {
        if !terms.offer.is_backlog_full {
            return Ok(terms);
        }
        let (stopwatch, mut witnesses) = (self.start_stopwatch(), BTreeSet::from([terms.server]));
        while witnesses.len() <= self.get_fault_limit() {
            let call_count = witnesses.len().min(self.get_fault_limit() + 1 - witnesses.len());
            let answers = try_join_all((0..call_count).map(|_| self.wait_for_keys())).await?;
            for terms in answers {
                if !terms.offer.is_backlog_full || self.has_expired(stopwatch, self.get_timeout()) {
                    return Ok(terms);
                }
                witnesses.insert(terms.server);
            }
        }
        Err(Refusal::NoOffer(OfferError::BacklogFull))
    }

    /// Returns terms with a key. The first one of a network, or of a roster, takes a few seconds.
    async fn wait_for_keys(&self) -> Result<FreshTerms, Refusal> {
        // The client's network file may be older than the change that made the servers mix.
        if !self.get_network().get_config().parameters.has_server_mixing {
            let checkpoint = self.get_fresh_checkpoint().await.map_err(Refusal::NeverSent)?;
            if !checkpoint.get_network().get_config().parameters.has_server_mixing {
                return Err(Refusal::NoOffer(OfferError::NoMix));
            }
        }
        let (stopwatch, mut backoff) = (self.start_stopwatch(), create_retry_backoff(self));
        loop {
            let terms = self.get_send_terms().await.map_err(Refusal::NeverSent)?;
            if terms.has_key() {
                return Ok(terms);
            } else if self.has_expired(stopwatch, self.get_timeout()) {
                return Err(Refusal::NoOffer(OfferError::NoKey));
            }
            sleep(backoff.draw_delay(&mut self.core.create_schedule_rng())).await;
        }
    }
}

impl SubmissionPlan {
    pub fn get_checkpoint(&self) -> &FreshCheckpoint {
        &self.checkpoint
    }

    /// Returns the list of the checkpoint, under which the records must be encrypted.
    pub fn get_revocations(&self) -> &RevocationList {
        &self.revocations
    }

    /// Returns the slot of each record.
    pub fn list_slots(&self) -> Vec<MixingSlot> {
        self.slot_keys.iter().map(|slot_key| slot_key.slot).collect()
    }

    /// Each of `records` has the period and the expiry of its slot, and has been in no other envelope.
    pub fn seal(self, records: Vec<(LogId, Record)>) -> (FreshCheckpoint, SentSubmission) {
        let Self { checkpoint, slot_keys, beacon, solutions, .. } = self;
        assert_eq!(records.len(), slot_keys.len(), "the plan is for another number of records");
        let contents = slot_keys.into_iter().zip(solutions).zip(records);
        let contents = contents.map(|((slot_key, (secret, work)), (log, record))| {
            EnvelopeContent { slot_key, secret, work, mailbox: log.mailbox, record }
        });
        let (network, rng) = (checkpoint.get_network(), &mut rand::rng());
        let sent = SentSubmission::seal(network, beacon.number, contents.collect(), rng);
        (checkpoint, sent.expect("the records are of their slots, whose keys a quorum has agreed"))
    }
}

impl WorkPool {
    pub fn is_empty(&self) -> bool {
        self.solutions.is_empty() && self.unfinished.is_none()
    }

    /// Adds to this empty pool the solutions that `stored` lacks for `count` envelopes in `slot_keys`. If the
    /// future is dropped, its progress stays.
    pub async fn solve_missing(
        &mut self,
        stored: Self,
        terms: &FreshTerms,
        slot_keys: &[SlotKey],
        mut count: usize,
    ) {
        if !stored.is_empty() && stored.is_valid(terms, slot_keys) {
            self.terms = stored.terms;
            count = count.saturating_sub(stored.solutions.len());
            self.resumed_challenge = stored.find_unfinished_challenge();
            self.unfinished = stored.unfinished.filter(|_| count > 0);
        }
        self.fill(terms, slot_keys, count, drop).await;
    }

    /// Takes the result of [`Self::solve_missing`].
    pub fn merge(&mut self, mut other: Self) {
        // A concurrent call may have finished the resumed search, and its secret seals one envelope only.
        let resumed_challenge = other.resumed_challenge.take();
        if resumed_challenge.is_some() && resumed_challenge != self.find_unfinished_challenge() {
            return;
        }
        if self.terms == other.terms {
            other.solutions.splice(..0, self.solutions.drain(..));
        }
        *self = other;
    }

    fn find_unfinished_challenge(&self) -> Option<Digest> {
        let ((beacon, _), (secret, _)) = self.terms.as_ref().zip(self.unfinished.as_ref())?;
        Some(beacon.compute_challenge(&secret.get_point()))
    }

    /// Takes the work for `shape` in `slot_keys`, if it has all of it, and that stays valid for as long as the
    /// upload can be repeated.
    pub fn take_plan(
        &mut self,
        terms: &FreshTerms,
        slot_keys: &[SlotKey],
        shape: SubmissionShape,
    ) -> Option<SubmissionPlan> {
        let is_ready = self.solutions.len() >= shape.record_count
            && self.is_valid_until(slot_keys.first()?.slot.end_ms, slot_keys);
        is_ready.then(|| self.create_plan(terms, slot_keys.to_vec(), shape))
    }

    fn create_plan(
        &mut self,
        terms: &FreshTerms,
        mut slot_keys: Vec<SlotKey>,
        shape: SubmissionShape,
    ) -> SubmissionPlan {
        slot_keys.resize(shape.record_count, slot_keys[shape.slot_count - 1]);
        let (beacon, _) = self.terms.expect("a pool with solutions has terms");
        let solutions = self.solutions.drain(..shape.record_count).collect();
        let (checkpoint, revocations) = (terms.checkpoint.clone(), terms.get_revocations().clone());
        SubmissionPlan { checkpoint, revocations, slot_keys, beacon, solutions }
    }

    /// Solves until it has `count` solutions for `slot_keys`.
    async fn fill(
        &mut self,
        terms: &FreshTerms,
        slot_keys: &[SlotKey],
        count: usize,
        on_progress: impl Fn(u8),
    ) {
        if !self.is_valid(terms, slot_keys) {
            *self = Self::default();
        }
        let (beacon, difficulty) =
            *self.terms.get_or_insert((terms.get_beacon(), get_max_difficulty(slot_keys)));
        for index in self.solutions.len()..count {
            let (secret, saved_state) = self.unfinished.get_or_insert_with(|| {
                (SealingSecret::generate(&mut rand::rng()), WorkState::default())
            });
            let state = saved_state.clone();
            let challenge = beacon.compute_challenge(&secret.get_point());
            let report_state = |state: &WorkState| {
                saved_state.clone_from(state);
                let percent_sum = 100 * index + usize::from(state.estimate_percent(difficulty));
                on_progress((percent_sum / count) as u8);
            };
            let work = solve_work_in_random_order(challenge, difficulty, state, report_state).await;
            let (secret, _) = self.unfinished.take().expect("the search has started");
            self.solutions.push((secret, work.expect("a valid difficulty has a solution")));
        }
    }

    fn is_valid(&self, terms: &FreshTerms, slot_keys: &[SlotKey]) -> bool {
        let time_ms = terms.checkpoint.estimate_time_ms();
        self.is_valid_until(time_ms + MIN_REMAINING_WORK_LIFETIME_MS + 1, slot_keys)
    }

    fn is_valid_until(&self, end_ms: u64, slot_keys: &[SlotKey]) -> bool {
        self.terms.is_some_and(|(beacon, difficulty)| {
            difficulty >= get_max_difficulty(slot_keys)
                && end_ms <= compute_work_expiry_ms(beacon.number)
        })
    }
}

/// A solution is valid for every lower difficulty too.
fn get_max_difficulty(slot_keys: &[SlotKey]) -> u32 {
    slot_keys.iter().map(|slot_key| slot_key.slot.record_difficulty).max().unwrap_or_default()
}

fn check_slot_ends(slot_keys: &[SlotKey], max_end_ms: u64) -> Result<(), Refusal> {
    match slot_keys.last().map(|slot_key| slot_key.slot.end_ms).filter(|it| *it > max_end_ms) {
        Some(end_ms) => Err(Refusal::NoOffer(OfferError::TooLate { end_ms, max_end_ms })),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_that_two_calls_have_resumed_yields_one_solution() {
        let terms = Some((WorkBeacon { number: 1, digest: Digest([1; 32]) }, 8));
        let secret = borsh::to_vec(&SealingSecret::generate(&mut rand::rng())).unwrap();
        let load_secret = || borsh::from_slice::<SealingSecret>(&secret).unwrap();
        let unfinished = Some((load_secret(), WorkState::default()));
        let mut stored = WorkPool { terms, unfinished, ..WorkPool::default() };
        let resumed_challenge = stored.find_unfinished_challenge();
        for _ in 0..2 {
            let solutions = vec![(load_secret(), Work([0, 1, 2, 3]))];
            stored.merge(WorkPool { terms, solutions, unfinished: None, resumed_challenge });
        }
        assert_eq!((stored.solutions.len(), stored.unfinished.is_none()), (1, true));
    }
}
