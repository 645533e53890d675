//! Batches the nonces of this server's readers, and collects a quorum's signatures on each batch. No
//! leader takes part, so a read waits for none.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use qcf_crypto::multisig::{self, Signature};
use qcf_protocol::{
    Digest, Network, Nonce, ServerIndex, Signers, VerifyError,
    attestation::{Attestation, AttestationPart, MAX_PART_COUNT, Statement, VerifiedAttestation},
    merkle::{LeafProof, Tree, hash_leaf},
};
use tokio::sync::oneshot;

use crate::replica::{
    membership::epoch::Epoch,
    pending::nonces::MAX_NONCE_COUNT,
    time::{RoundTrips, Time},
};

/// The interval between a server's rounds is this for each member of the roster. Each server then
/// signs 250 times a second at most, which is within the rate of `WorkClass::Attestations`.
const ROUND_INTERVAL_MS_PER_SERVER: u64 = 4;
const MIN_ROUND_INTERVAL: RoundTrips = RoundTrips(0.5);
/// A round without a quorum of signatures asks the other servers again, which may just have started.
const RETRY_INTERVAL: RoundTrips = RoundTrips(1.5);
/// After this long a round's nonces are left to the blocks, which get every nonce too.
const MAX_ROUND_AGE: RoundTrips = RoundTrips(20.0);

pub type AttestationReply = oneshot::Sender<(LeafProof, Arc<VerifiedAttestation>)>;
/// By view bound.
type SignatureGroups = BTreeMap<u64, Vec<(ServerIndex, Signature)>>;

/// The state of one epoch.
#[derive(Default)]
pub struct Attester {
    /// The nonces for the next round.
    waiting: Vec<(Nonce, AttestationReply)>,
    rounds: VecDeque<Round>,
    next_round_ms: u64,
    /// Each request moves this one interval ahead. Retries thus get only the rate that new rounds leave:
    /// beyond it a peer's work class would queue every request, and so cause further retries.
    next_retry_ms: u64,
}

struct Round {
    start_ms: u64,
    next_request_ms: u64,
    tree: Tree,
    /// By leaf index.
    nonces: Vec<(Nonce, AttestationReply)>,
    /// Not verified, and one of each server at most.
    signatures: SignatureGroups,
    is_verifying: bool,
}

/// The signatures of a quorum, to be aggregated and verified on a worker thread.
pub struct AttestationCheck {
    network: Arc<Network>,
    nonce_root: Digest,
    signatures: SignatureGroups,
}

pub struct AttestationCheckResult {
    epoch: u64,
    nonce_root: Digest,
    /// The error lists the servers whose signature is invalid.
    outcome: Result<Arc<VerifiedAttestation>, Vec<ServerIndex>>,
}

impl Attester {
    /// Drops `reply` if too many nonces wait.
    pub fn insert_nonce(&mut self, nonce: Nonce, reply: AttestationReply) {
        if self.waiting.len() < MAX_NONCE_COUNT {
            self.waiting.push((nonce, reply));
        }
    }

    /// Returns when the next round is due.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        (!self.waiting.is_empty()).then_some(self.next_round_ms)
    }

    /// Starts a round if one is due. Returns each root that is to be signed now, with the servers
    /// that have signed it already.
    pub fn take_requests(&mut self, epoch: &Epoch, time: &Time) -> Vec<(Digest, Signers)> {
        let min_interval_ms = time.add(MIN_ROUND_INTERVAL) - time.now_ms;
        let interval_ms =
            min_interval_ms.max(ROUND_INTERVAL_MS_PER_SERVER * epoch.get_server_count() as u64);
        let round = if self.get_deadline_ms().is_some_and(|due_ms| due_ms <= time.now_ms) {
            self.next_round_ms = time.now_ms + interval_ms;
            let nonces = std::mem::take(&mut self.waiting);
            self.rounds.push_back(Round {
                start_ms: time.now_ms,
                next_request_ms: time.now_ms,
                tree: Tree::new(nonces.iter().map(|(nonce, _)| hash_leaf(&nonce.0)).collect()),
                nonces,
                signatures: SignatureGroups::new(),
                is_verifying: false,
            });
            self.rounds.back_mut()
        } else if self.next_retry_ms <= time.now_ms {
            let quorum = epoch.network.get_config().roster.get_quorum();
            let is_due = |round: &&mut Round| {
                round.next_request_ms <= time.now_ms && round.get_signers().get_count() < quorum
            };
            self.rounds.iter_mut().filter(is_due).min_by_key(|round| round.next_request_ms)
        } else {
            None
        };
        let Some(round) = round else { return Vec::new() };
        round.next_request_ms = time.add(RETRY_INTERVAL);
        self.next_retry_ms = self.next_retry_ms.max(time.now_ms) + interval_ms;
        vec![(round.tree.get_root(), round.get_signers())]
    }

    /// Only the first signature of `signer` in a round counts.
    pub fn add_signature(
        &mut self,
        signer: ServerIndex,
        statement: &Statement,
        signature: Signature,
    ) {
        for round in &mut self.rounds {
            if round.tree.get_root() == statement.nonce_root
                && round.signatures.values().flatten().all(|&(known, _)| known != signer)
            {
                round.signatures.entry(statement.view_bound).or_default().push((signer, signature));
            }
        }
    }

    /// Returns a check for each round in which a quorum has signed bounds up to `finalized_view`. So
    /// a faulty server's high bound delays nothing.
    pub fn take_checks(&mut self, epoch: &Epoch, finalized_view: u64) -> Vec<AttestationCheck> {
        let quorum = epoch.network.get_config().roster.get_quorum();
        let take_check = |round: &mut Round| {
            let mut groups = Vec::from_iter(round.signatures.range(..=finalized_view));
            groups.sort_by_key(|(_, group)| std::cmp::Reverse(group.len()));
            let part_count = (1..=groups.len().min(MAX_PART_COUNT)).find(|&count| {
                groups[..count].iter().map(|(_, group)| group.len()).sum::<usize>() >= quorum
            })?;
            round.is_verifying = true;
            let signatures =
                groups[..part_count].iter().map(|&(&bound, group)| (bound, group.clone()));
            let (network, nonce_root) = (epoch.network.clone(), round.tree.get_root());
            Some(AttestationCheck { network, nonce_root, signatures: signatures.collect() })
        };
        self.rounds.iter_mut().filter(|round| !round.is_verifying).filter_map(take_check).collect()
    }

    /// Answers the round's readers, or else returns the servers of `epoch` that forged a signature.
    pub fn finish_check(
        &mut self,
        result: AttestationCheckResult,
        epoch: &Epoch,
    ) -> Vec<ServerIndex> {
        let is_checked =
            |round: &Round| round.is_verifying && round.tree.get_root() == result.nonce_root;
        let index =
            self.rounds.iter().position(is_checked).filter(|_| result.epoch == epoch.number);
        let Some(mut round) = index.and_then(|index| self.rounds.remove(index)) else {
            return Vec::new();
        };
        match result.outcome {
            Ok(attestation) => {
                for (leaf_index, (_, reply)) in (0..).zip(round.nonces) {
                    let _ = reply.send((round.tree.prove_leaf(leaf_index), attestation.clone()));
                }
                Vec::new()
            }
            Err(forgers) => {
                for group in round.signatures.values_mut() {
                    group.retain(|(signer, _)| !forgers.contains(signer));
                }
                // Valid signatures have an invalid sum only if faulty servers' keys add up to zero.
                self.rounds.extend(
                    (!forgers.is_empty()).then_some(Round { is_verifying: false, ..round }),
                );
                forgers
            }
        }
    }

    /// Forgets the rounds that are too old or have no reader left.
    pub fn remove_abandoned(&mut self, time: &Time) {
        self.rounds.retain(|round| {
            round.start_ms >= time.subtract(MAX_ROUND_AGE)
                && round.nonces.iter().any(|(_, reply)| !reply.is_closed())
        });
    }
}

impl Round {
    fn get_signers(&self) -> Signers {
        self.signatures.values().flatten().map(|&(signer, _)| signer).collect()
    }
}

impl AttestationCheck {
    /// Costs one pairing check for each bound, and if that fails, one for each signature.
    pub fn run(self) -> AttestationCheckResult {
        let (epoch, nonce_root) = (self.network.get_config().epoch, self.nonce_root);
        let outcome =
            self.build_attestation(epoch).map(Arc::new).map_err(|_| self.find_forgers(epoch));
        AttestationCheckResult { epoch, nonce_root, outcome }
    }

    fn build_attestation(&self, epoch: u64) -> Result<VerifiedAttestation, VerifyError> {
        let mut parts = Vec::new();
        for (&view_bound, group) in &self.signatures {
            let signature = multisig::aggregate(group.iter().map(|(_, signature)| signature))?;
            let signers = group.iter().map(|&(signer, _)| signer).collect();
            parts.push(AttestationPart { view_bound, signers, signature });
        }
        Attestation { epoch, nonce_root: self.nonce_root, parts }.verify(&self.network)
    }

    fn find_forgers(&self, epoch: u64) -> Vec<ServerIndex> {
        let mut forgers = Vec::new();
        for (&view_bound, group) in &self.signatures {
            let statement = Statement { epoch, nonce_root: self.nonce_root, view_bound };
            let message = statement.encode_message(self.network.get_id());
            let is_forged = |(signer, signature): &&(ServerIndex, Signature)| {
                let signers = [*signer].into_iter().collect();
                self.network.verify_signers(epoch, signers, &message, signature).is_err()
            };
            forgers.extend(group.iter().filter(is_forged).map(|(signer, _)| signer));
        }
        forgers
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::testing::Fixture;

    struct Scenario {
        fixture: Fixture,
        attester: Attester,
        nonce_root: Digest,
        answer: oneshot::Receiver<(LeafProof, Arc<VerifiedAttestation>)>,
    }

    impl Scenario {
        /// A round has started among 7 servers, of which 5 are a quorum.
        fn new() -> Self {
            let (fixture, mut attester) = (Fixture::new(7), Attester::default());
            let (reply, answer) = oneshot::channel();
            attester.insert_nonce(Nonce([1; 32]), reply);
            let nonce_root = attester.take_requests(&fixture.epoch, &fixture.time)[0].0;
            Self { fixture, attester, nonce_root, answer }
        }

        fn add_signature(&mut self, signer: ServerIndex, key_index: usize, view_bound: u64) {
            let (test, nonce_root) = (&self.fixture.test, self.nonce_root);
            let statement = Statement { epoch: 0, nonce_root, view_bound };
            let message = statement.encode_message(test.network.get_id());
            self.attester.add_signature(
                signer,
                &statement,
                test.servers[key_index].signing_key.sign(&message),
            );
        }

        fn add_signatures(&mut self, first_signer: ServerIndex, view_bounds: &[u64]) {
            for (signer, &view_bound) in (first_signer..).zip(view_bounds) {
                self.add_signature(signer, signer.into(), view_bound);
            }
        }

        /// Returns the forgers, and the bounds of the answer if there is one.
        fn run_check(&mut self, finalized_view: u64) -> (Vec<ServerIndex>, Vec<u64>) {
            let epoch = &self.fixture.epoch;
            let check = self.attester.take_checks(epoch, finalized_view).pop();
            assert!(self.attester.take_checks(epoch, finalized_view).is_empty());
            let forgers = check.map(|check| self.attester.finish_check(check.run(), epoch));
            let parts = self
                .answer
                .try_recv()
                .map(|(_, verified)| verified.get_attestation().parts.clone());
            (
                forgers.unwrap_or_default(),
                parts.iter().flatten().map(|part| part.view_bound).collect(),
            )
        }
    }

    #[test]
    fn a_round_waits_for_the_bounds_of_a_quorum_and_for_no_outlier() {
        let mut scenario = Scenario::new();
        scenario.add_signatures(0, &[0, u64::MAX, 8, 8, 8, 9, 9]);
        scenario.add_signatures(0, &[8, 8]);
        assert_eq!(scenario.run_check(8), (vec![], vec![]));
        assert_eq!(scenario.run_check(9), (vec![], vec![8, 9]));
    }

    #[test]
    fn a_forged_signature_names_its_sender_and_the_round_continues() {
        let mut scenario = Scenario::new();
        scenario.add_signature(0, 1, 8);
        scenario.add_signatures(1, &[8; 4]);
        assert_eq!(scenario.run_check(8), (vec![0], vec![]));
        scenario.add_signatures(5, &[8, 7]);
        assert_eq!(scenario.run_check(8), (vec![], vec![8]));
    }

    #[test]
    fn retries_get_only_the_rate_that_new_rounds_leave() {
        let Scenario { mut fixture, mut attester, .. } = Scenario::new();
        let mut answers = Vec::new();
        // No server signs, so each round is soon due for a retry. The round interval is 50 ms.
        let mut count_requests = |has_readers: bool| {
            let mut request_count = 0;
            for index in 0..100 {
                if has_readers {
                    let (reply, answer) = oneshot::channel();
                    attester.insert_nonce(Nonce([index; 32]), reply);
                    answers.push(answer);
                }
                fixture.advance_time(10);
                request_count += attester.take_requests(&fixture.epoch, &fixture.time).len();
            }
            (request_count, attester.rounds.len())
        };
        assert_eq!([true, false].map(&mut count_requests), [(20, 21); 2]);
    }

    #[test]
    fn rounds_are_paced_and_one_without_a_quorum_is_retried_while_its_reader_waits() {
        let Scenario { mut fixture, mut attester, answer, .. } = Scenario::new();
        let (reply, later_answer) = oneshot::channel();
        attester.insert_nonce(Nonce([2; 32]), reply);
        let mut has_request = |delay_ms| {
            fixture.advance_time(delay_ms);
            attester.remove_abandoned(&fixture.time);
            !attester.take_requests(&fixture.epoch, &fixture.time).is_empty()
        };
        assert_eq!([49, 1, 99, 1].map(&mut has_request), [false, true, false, true]);
        drop((answer, later_answer));
        assert!(!has_request(1000));
        assert!(attester.rounds.is_empty());
    }
}
