//! Simulated senders and operators. They retry at random servers, and replay saved records.

use std::{ops::ControlFlow, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use qcf_crypto::work::Work;
use qcf_protocol::{
    Change, Digest, FreshnessProof, Nonce, Proposal, ReceiptProof, Submission, archive::get_archive,
};
use qcf_server::{ReplicaHandle, Tip};
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    cluster::Cluster,
    history::History,
    operators::{add_reshare_result, set_readiness},
};

const SEND_INTERVAL_MS: u64 = 200;
const REQUEST_TIMEOUT_MS: u64 = 1500;

#[derive(Default)]
pub struct Clients {
    /// How far true time is ahead of simulated time. See [`Cluster::skip_time`].
    pub skipped_ms: u64,
    /// Submitted until its epoch starts.
    pub change: Option<Change>,
    /// Stops the records that these clients send by themselves, for a test that counts those of a mailbox.
    pub is_sending_paused: bool,
    /// Released at the end of each slot.
    pub bulk_records_per_s: u64,
    /// Every record that was sent.
    submissions: Vec<Submission>,
    /// Each with its deadline.
    requests: Vec<(u64, BoxFuture<'static, Option<Reply>>)>,
    next_send_ms: u64,
    next_slot: u64,
    /// When each record got its first receipt.
    pub save_times_ms: Vec<u64>,
    /// For a test of a later violation with more than f faulty servers.
    pub allows_stale_reads: bool,
}

enum Reply {
    Receipt(Box<ReceiptProof>),
    Fresh { nonce: Nonce, min_height: u64, tip: Arc<Tip>, proof: FreshnessProof },
}

impl Clients {
    /// Returns the latest record that has a receipt.
    pub fn find_saved_submission(&self, history: &History) -> Option<Submission> {
        self.submissions
            .iter()
            .rfind(|submission| history.is_saved(&submission.compute_id()))
            .cloned()
    }
}

impl Cluster {
    /// Steps the wall clocks of all servers and clients forward together, as an outage would.
    pub fn skip_time(&mut self, duration_ms: u64) {
        self.clients.skipped_ms += duration_ms;
        for server in 0..self.servers.len() {
            self.set_clock_offset(server, self.clients.skipped_ms as i64);
        }
    }

    /// Returns what a correct wall clock shows.
    pub fn get_true_time_ms(&self) -> u64 {
        self.get_time_ms() + self.clients.skipped_ms
    }

    pub fn run_clients(&mut self) {
        let now_ms = self.get_time_ms();
        for (deadline_ms, mut request) in std::mem::take(&mut self.clients.requests) {
            match (&mut request).now_or_never() {
                Some(reply) => reply.into_iter().for_each(|reply| self.check_reply(reply)),
                None if now_ms < deadline_ms => self.clients.requests.push((deadline_ms, request)),
                None => {}
            }
        }
        if !self.network.get_config().parameters.has_server_mixing {
            self.release_ended_slot();
            self.run_exit();
        }
        if now_ms < self.clients.next_send_ms {
            return;
        }
        self.clients.next_send_ms = now_ms + SEND_INTERVAL_MS;
        if !self.clients.is_sending_paused {
            self.send_record();
        }
        if self.rng.random_ratio(1, 2) {
            let recent =
                &self.clients.submissions[self.clients.submissions.len().saturating_sub(40)..];
            let submission = recent.choose(&mut self.rng).unwrap().clone();
            self.submit_record(submission);
        }
        if self.rng.random_ratio(1, 4) {
            let (nonce, min_height) =
                (Nonce(self.rng.random()), self.history.latest_receipt_height);
            self.send_request(async move |replica| {
                let (tip, proof) = if nonce.0[0].is_multiple_of(4) {
                    let (tip, proof) = replica.commit_nonce(nonce).await.ok()?;
                    (tip, FreshnessProof::Block(proof))
                } else {
                    replica.prove_freshness(nonce).await.ok()?
                };
                Some(Reply::Fresh { nonce, min_height, tip, proof })
            });
        }
        self.clients
            .change
            .take_if(|change| change.proposal.epoch <= self.network.get_config().epoch);
        if let Some(mut change) = self.clients.change.clone() {
            self.give_consents(&change);
            let current = self.network.get_config().roster.clone();
            self.send_request(async move |replica| {
                add_reshare_result(&mut change, &replica)?;
                let statements = replica.list_readiness(change.proposal.compute_digest()).await;
                set_readiness(&mut change, &current, statements.ok()?).then_some(())?;
                replica.submit_change(Box::new(change)).await.ok().and(None)
            });
        }
    }

    /// Sends a new record, and returns its id. Every fourth is for a notice archive.
    pub fn send_record(&mut self) -> Digest {
        let mut submission = self.create_submission();
        if self.clients.submissions.len() % 4 == 3 {
            submission.log.period = get_archive(submission.log.period);
            submission = self.add_work(submission);
        }
        self.clients.submissions.push(submission.clone());
        self.submit_record(submission.clone());
        submission.compute_id()
    }

    /// Submits every record of [`Self::send_record`] again.
    pub fn replay_all_records(&mut self) {
        for submission in self.clients.submissions.clone() {
            self.submit_record(submission);
        }
    }

    /// Starts submitting a change of the parameters, and of the roster to the servers `members`.
    pub fn propose_change(&mut self, members: Option<Vec<usize>>) {
        self.clients.change = Some(self.create_change(members));
    }

    pub fn create_change(&mut self, members: Option<Vec<usize>>) -> Change {
        let (config, keys) = (self.network.get_config(), &self.keys.servers);
        let mut roster = config.roster.clone();
        roster.version += 1;
        roster.members = members
            .iter()
            .flatten()
            .map(|&server| self.all_members.members[server].clone())
            .collect();
        // No simulated server uses its master share after a change.
        roster.polynomial.resize(roster.get_quorum(), config.roster.polynomial[0]);
        let mut proposal = Proposal {
            network_id: *self.network.get_id(),
            epoch: config.epoch + 1,
            attempt: Digest(self.rng.random()),
            expiry_ms: Some(u64::MAX),
            parameters: config.parameters.clone(),
            descriptors: members
                .is_some()
                .then(|| roster.members.iter().map(|member| member.descriptor.clone()).collect()),
        };
        proposal.parameters.challenge_difficulty += 1;
        let approvers = self.list_members().into_iter().map(|server| &keys[server]);
        let mut change = Change::create_approved(proposal, approvers);
        if let Some(members) = members {
            change.add_handover(roster, members.into_iter().map(|server| &keys[server]));
        }
        change
    }

    /// Returns a new record with valid work.
    pub fn create_submission(&mut self) -> Submission {
        let terms = self.network.get_work_terms_at(self.get_true_time_ms()).unwrap();
        let (log, record) = self.create_record(terms.period, terms.expiry_s);
        self.add_work(Submission { log, record, work: None })
    }

    pub fn add_work(&self, submission: Submission) -> Submission {
        let work = match self.setup.record_difficulty {
            ..=4 => Some(Work([0, 1, 2, 3])),
            difficulty => {
                Work::solve(&submission.compute_id(), difficulty, || ControlFlow::Continue(()))
            }
        };
        Submission { work, ..submission }
    }

    /// One group of each slot repeats records that were sent with work, before or after it is saved.
    fn release_ended_slot(&mut self) {
        let slot = self.get_last_ended_slot();
        if slot.number < self.clients.next_slot || slot.end_ms > self.get_time_ms() {
            return;
        }
        self.clients.next_slot = slot.number + 1;
        let mut records = vec![self.create_record(slot.period, slot.expiry_s)];
        let recent = self.clients.submissions.iter().rev().take(3);
        records.extend(recent.map(|submission| (submission.log, submission.record)));
        records.retain(|(log, record)| slot.check_record(*log, record).is_ok());
        self.release_group(self.sign_group(&slot, records));
        self.send_bulk_records(self.clients.bulk_records_per_s as usize);
    }

    fn submit_record(&mut self, submission: Submission) {
        self.send_request(async move |replica| {
            let (log, record) = (submission.log, submission.record);
            let proof = replica.submit_record(submission).await.ok()?;
            assert!((proof.log, proof.record) == (log, record), "a receipt for another record");
            Some(Reply::Receipt(Box::new(proof)))
        });
    }

    /// Sends a request to a random server that serves clients, if there is one.
    fn send_request<F: Future<Output = Option<Reply>> + Send + 'static>(
        &mut self,
        request: impl FnOnce(ReplicaHandle) -> F,
    ) {
        if let Some(replica) = self.choose_serving_replica() {
            let deadline_ms = self.get_time_ms() + REQUEST_TIMEOUT_MS;
            self.clients.requests.push((deadline_ms, request(replica).boxed()));
        }
    }

    fn check_reply(&mut self, reply: Reply) {
        match reply {
            Reply::Receipt(proof) => {
                let receipt = proof.verify(&self.network).unwrap();
                if !self.history.is_saved(&receipt.compute_record_id()) {
                    self.clients.save_times_ms.push(self.get_time_ms());
                }
                self.history.record_receipt(&receipt);
            }
            Reply::Fresh { nonce, min_height, tip, proof } => {
                let checkpoint = tip.checkpoint.clone().verify(&self.network).unwrap();
                let min_height = match proof {
                    FreshnessProof::Block(proof) => {
                        proof.verify(&nonce, &checkpoint).map(|()| min_height + 1)
                    }
                    FreshnessProof::Attested(proof) => {
                        let verified = proof.attestation.verify(&self.network).unwrap();
                        verified
                            .verify_nonce(&nonce, &proof.in_root, &checkpoint)
                            .map(|()| min_height)
                    }
                };
                assert!(
                    checkpoint.get_header().height >= min_height.unwrap()
                        || self.clients.allows_stale_reads,
                    "a fresh checkpoint lacks an earlier receipt"
                );
            }
        }
    }
}
