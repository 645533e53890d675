//! What a block takes whole: a record with its work, a group of records with its pass, or a
//! transaction with its proofs.

use std::sync::Arc;

use qcf_crypto::{ed25519, hash::hash_labeled};
use qcf_protocol::{
    Body, Digest, LogId, Network, Record, RecordGroup, Submission, beacon::Beacon,
    mixing::Transaction,
};

use super::proof_cache::ProofCache;
use crate::ledger::{Ledger, ProofContext, RecordHashes, RecordKey, hash_group, to_record_key};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payload {
    Record(Box<Submission>),
    Group(Arc<RecordGroup>),
    Transaction(Arc<Transaction>),
}

/// What the proofs of a payload are verified against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofRule {
    Work {
        difficulty: u32,
    },
    Pass {
        exit: ed25519::PublicKey,
    },
    /// Within an epoch, every state on which a transaction is valid gives it the same context.
    Transaction {
        epoch: u64,
    },
}

/// A payload with its hashes.
pub struct Candidate {
    pub payload: Payload,
    /// That of a record or a group excludes the proof.
    id: Digest,
    /// One for each record, and none for a transaction.
    pub hashes: Vec<RecordHashes>,
    beacon: Beacon,
    context: Option<ProofContext>,
    verified_rule: Option<ProofRule>,
}

impl Payload {
    pub fn has_envelopes(&self) -> bool {
        matches!(self, Self::Transaction(it) if !it.list_envelopes().is_empty())
    }

    /// Returns the submissions, the groups and the transactions, as a block orders them.
    pub fn join_lists(
        submissions: Vec<Submission>,
        groups: Vec<Arc<RecordGroup>>,
        transactions: Vec<Arc<Transaction>>,
    ) -> impl Iterator<Item = Self> {
        submissions
            .into_iter()
            .map(Self::from)
            .chain(groups.into_iter().map(Self::Group))
            .chain(transactions.into_iter().map(Self::Transaction))
    }

    /// Reverses [`Self::join_lists`].
    pub fn split_list(payloads: impl IntoIterator<Item = Self>) -> Body {
        let mut body = Body::default();
        for payload in payloads {
            match payload {
                Self::Record(submission) => body.submissions.push(*submission),
                Self::Group(group) => body.groups.push(group),
                Self::Transaction(transaction) => body.transactions.push(transaction),
            }
        }
        body
    }

    /// Returns the payload at `index` of the [joined](Self::join_lists) lists of `body`.
    pub fn from_body(body: &Body, index: usize) -> Option<Self> {
        let Some(index) = index.checked_sub(body.submissions.len()) else {
            return Some(body.submissions[index].clone().into());
        };
        match index.checked_sub(body.groups.len()) {
            None => Some(body.groups[index].clone().into()),
            Some(index) => body.transactions.get(index).cloned().map(Self::Transaction),
        }
    }

    /// Returns whether this is a transaction that the peer network paces, so that it may take long to arrive.
    pub fn is_large(&self) -> bool {
        matches!(self, Self::Transaction(it) if it.get_size() >= qcf_consensus::MIN_PACED_SIZE)
    }

    /// Returns whether this is a client's record or envelopes.
    pub fn is_paid_with_work(&self) -> bool {
        match self {
            Self::Transaction(transaction) => matches!(**transaction, Transaction::Envelopes(_)),
            _ => matches!(self, Self::Record(_)),
        }
    }

    pub fn list_records(&self) -> impl Iterator<Item = (LogId, &Record)> {
        let (single, grouped) = match self {
            Self::Record(submission) => (Some((submission.log, &submission.record)), &[][..]),
            Self::Group(group) => (None, &group.records[..]),
            Self::Transaction(_) => (None, &[][..]),
        };
        single.into_iter().chain(grouped.iter().map(|(log, record)| (*log, record)))
    }

    /// The records of a valid group have one expiry.
    pub fn is_expired(&self, network: &Network, time_ms: u64) -> bool {
        if let Self::Group(group) = self
            && let Ok(slot) = network.get_slot(group.slot)
        {
            return time_ms > slot.get_release_deadline_ms(network.get_schedule());
        }
        self.list_records().next().is_some_and(|(_, record)| record.is_expired(time_ms))
    }

    /// Returns `None` if no proof makes this payload valid in the latest epoch of `network`.
    fn find_rule(&self, network: &Network) -> Option<ProofRule> {
        Some(match self {
            Self::Record(submission) => {
                ProofRule::Work { difficulty: submission.find_terms(network).ok()?.difficulty }
            }
            Self::Group(group) => ProofRule::Pass { exit: network.get_slot(group.slot).ok()?.exit },
            Self::Transaction(_) => ProofRule::Transaction { epoch: network.get_config().epoch },
        })
    }
}

impl From<Submission> for Payload {
    fn from(submission: Submission) -> Self {
        Self::Record(Box::new(submission))
    }
}

impl From<Arc<RecordGroup>> for Payload {
    fn from(group: Arc<RecordGroup>) -> Self {
        Self::Group(group)
    }
}

impl From<Arc<Transaction>> for Payload {
    fn from(transaction: Arc<Transaction>) -> Self {
        Self::Transaction(transaction)
    }
}

impl Candidate {
    pub fn new(payload: impl Into<Payload>) -> Self {
        let payload = payload.into();
        let (id, hashes) = match &payload {
            Payload::Record(submission) => {
                let hashes = RecordHashes::new(submission.log, &submission.record);
                (hashes.id, vec![hashes])
            }
            Payload::Group(group) => hash_group(group),
            Payload::Transaction(transaction) => (transaction.compute_id(), Vec::new()),
        };
        Self { payload, id, hashes, beacon: Beacon(None), context: None, verified_rule: None }
    }

    /// Takes the beacon of a record's work from `ledger`, and returns false if that lacks it.
    #[must_use]
    pub fn attach_beacon(&mut self, network: &Network, ledger: &Ledger) -> bool {
        let Payload::Record(submission) = &self.payload else { return true };
        let Ok(terms) = submission.find_terms(network) else { return true };
        ledger.find_beacon(network, &terms).map(|beacon| self.beacon = beacon).is_some()
    }

    /// `context` is from a state on which the transaction is valid.
    pub fn attach_context(&mut self, context: ProofContext) {
        self.context = Some(context);
    }

    /// Returns whether the proofs are valid in the latest epoch of `network`. Work that needs a beacon is
    /// invalid before [`Self::attach_beacon`], and a transaction before [`Self::attach_context`].
    #[must_use]
    pub fn verify_proof(&mut self, network: &Network, cache: &ProofCache) -> bool {
        let is_met = |rule: &ProofRule| match (&self.payload, *rule) {
            (Payload::Record(submission), ProofRule::Work { difficulty }) => {
                let challenge = self.beacon.compute_challenge(self.id);
                let needs_beacon = submission
                    .find_terms(network)
                    .map(|it| it.needs_beacon(network.get_schedule()));
                needs_beacon == Ok(self.beacon.0.is_some())
                    && submission.work.is_some_and(|work| work.verify(&challenge, difficulty))
            }
            (Payload::Record(_), _) => false,
            (Payload::Transaction(transaction), _) => (self.context.as_ref())
                .is_some_and(|context| context.verify(network, transaction).is_ok()),
            (Payload::Group(group), _) => group.verify_pass(network, &self.id).is_ok(),
        };
        self.verified_rule = self.payload.find_rule(network).filter(|rule| {
            match self.compute_input_digest(network) {
                Some(input_digest) => cache.find_or_verify(input_digest, || is_met(rule)),
                None => is_met(rule),
            }
        });
        self.verified_rule.is_some()
    }

    /// Returns a digest of all that decides whether the proofs of a record or of envelopes are valid, which
    /// includes the beacon of one branch. Returns `None` for the other payloads, which have one sender.
    fn compute_input_digest(&self, network: &Network) -> Option<Digest> {
        let subject = (self.id, network.get_config().epoch);
        match (&self.payload, &self.context) {
            (Payload::Record(submission), _) => {
                Some(hash_labeled("qcf-record-check", &(subject, submission.work, self.beacon)))
            }
            (_, Some(ProofContext::Envelopes { beacon, slot_keys })) => {
                let terms =
                    slot_keys.iter().map(|it| (it.slot.record_difficulty, it.key_number, it.key));
                Some(hash_labeled("qcf-envelope-check", &(subject, beacon, Vec::from_iter(terms))))
            }
            _ => None,
        }
    }

    pub fn get_verified_rule(&self) -> Option<ProofRule> {
        self.verified_rule
    }

    /// Returns whether the proof was verified under the rule of the latest epoch of `network`. A
    /// change alters that rule only if its block's time lay minutes behind this server's clock.
    pub fn is_verified(&self, network: &Network) -> bool {
        self.verified_rule.is_some() && self.verified_rule == self.payload.find_rule(network)
    }

    pub fn get_key(&self) -> RecordKey {
        to_record_key(&self.id)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use qcf_crypto::work::Work;
    use qcf_protocol::{
        VerifyError,
        testing::{START_MS, TestNetwork},
    };
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::ledger::Executor;

    const MINUTE_MS: u64 = 60_000;

    #[test]
    fn work_counts_only_with_the_beacon_of_its_slot_and_then_until_it_expires() {
        let (network, time_ms) = (TestNetwork::new(4, 0, 1).network, START_MS + 600 * MINUTE_MS);
        let append_block = |parent: &Ledger, time_ms| {
            let executor = Executor::new(&network, parent, parent.view + 1, time_ms).unwrap();
            let executed = executor.build_block(Body::default()).unwrap();
            let get_beacon = |proof| Beacon::from_proof(&network, &executed.block.header, proof);
            assert_eq!(get_beacon(None), Err(VerifyError::MissingBeacon { time_ms }));
            let mut proof = executed.ledger.beacon_proof.unwrap();
            let beacon = get_beacon(Some(proof)).unwrap();
            proof.beacon.0[0] ^= 1;
            assert!(get_beacon(Some(proof)).is_err());
            (executed.ledger, beacon)
        };
        let terms = network.get_work_terms_at(time_ms).unwrap();
        let cover = terms.create_cover(0, &mut StdRng::seed_from_u64(1));
        let cache = ProofCache::default();
        let check_work = |beacon: Beacon, ledger: &Ledger| {
            let challenge = beacon.compute_challenge(cover.compute_id());
            let work = Work::solve(&challenge, terms.difficulty, || ControlFlow::Continue(()));
            let mut candidate = Candidate::new(Submission { work, ..cover });
            (candidate.attach_beacon(&network, ledger), candidate.verify_proof(&network, &cache))
        };
        let (ledger, old_beacon) =
            append_block(&Ledger::create_genesis(&network), time_ms - 10 * MINUTE_MS);
        assert_eq!(check_work(Beacon(None), &ledger), (false, false));
        let (mut ledger, beacon) = append_block(&ledger, time_ms);
        for minute in 1..=60 {
            ledger = append_block(&ledger, time_ms + minute * MINUTE_MS).0;
        }
        let results = [Beacon(None), old_beacon, beacon].map(|it| check_work(it, &ledger));
        assert_eq!(results, [(true, false), (true, false), (true, true)]);

        // The cache holds a success for this record and work, under the beacon of another branch.
        let work =
            Work::solve(&beacon.compute_challenge(cover.compute_id()), terms.difficulty, || {
                ControlFlow::Continue(())
            });
        let mut candidate =
            Candidate { beacon: old_beacon, ..Candidate::new(Submission { work, ..cover }) };
        assert!(!candidate.verify_proof(&network, &cache));
    }
}
