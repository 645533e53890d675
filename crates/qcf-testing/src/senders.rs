//! Simulated senders of envelopes, and the check of what becomes of them. Unlike real clients, they take
//! their randomness from the seed.

use std::collections::BTreeMap;

use futures::{FutureExt, future::BoxFuture};
use qcf_crypto::{ibe::Ephemeral, work::Work};
use qcf_protocol::{
    LogId, Network, Nonce, PageRequest, Record, VerifiedHead,
    mailbox::split_into_pages,
    mixing::{
        Acceptance, BatchId, EnvelopeContent, EnvelopeSubmission, ManifestEntry, ManifestPart,
        SealingSecret, TermsRequest, VerifiedSendTerms, get_manifest_log,
    },
    record::compute_record_id,
};
use qcf_server::{MixingState, ReplicaHandle};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::cluster::{Cluster, USED_MAILBOX_COUNT};

const REQUEST_TIMEOUT_MS: u64 = 1500;
/// The least time between two requests of a sender.
const RETRY_INTERVAL_MS: u64 = 300;
/// From the first read of a damaged manifest to its repair.
const REPAIR_TIMEOUT_MS: u64 = 10_000;

/// One submission. Its sender repeats it until it is accepted, and then does nothing.
pub struct Send {
    pub submission: EnvelopeSubmission,
    /// What each envelope holds.
    pub records: Vec<(LogId, Record)>,
    /// The batch of each envelope, once it is accepted.
    pub batches: Option<Vec<BatchId>>,
    request: Option<BoxFuture<'static, Option<Acceptance>>>,
    request_ms: u64,
}

impl Cluster {
    /// Waits until the servers have a key, and returns fresh terms.
    pub async fn get_send_terms(&mut self) -> VerifiedSendTerms {
        let deadline_ms = self.get_time_ms() + 400_000;
        loop {
            assert!(self.get_time_ms() < deadline_ms, "timeout: the servers have a mixing key");
            if let Some(terms) = self.request_send_terms().await {
                return terms;
            }
        }
    }

    /// Asks one server. Returns `None` if it does not answer in time, or there is no key.
    pub async fn request_send_terms(&mut self) -> Option<VerifiedSendTerms> {
        let (nonce, replica) = (Nonce(self.rng.random()), self.choose_serving_replica());
        let terms = self
            .run_request(async {
                replica?
                    .get_send_terms(TermsRequest {
                        nonce,
                        revocation_start: 0,
                        max_revocation_count: u32::MAX,
                    })
                    .await
                    .ok()
            })
            .await??;
        let terms = terms.verify(&self.network, &nonce).unwrap();
        (!terms.get_view().get_view().keys.is_empty()).then_some(terms)
    }

    /// Returns a submission with one new record for each of `slots`.
    pub fn create_send(&mut self, terms: &VerifiedSendTerms, slots: &[u64]) -> Send {
        let contents = slots.iter().map(|&slot| self.create_content(terms, slot)).collect();
        self.seal_send(terms, contents)
    }

    /// Returns two sends whose envelopes have the same randomizer, and so the same work.
    pub fn create_sends_with_one_point(
        &mut self,
        terms: &VerifiedSendTerms,
        slots: [u64; 2],
    ) -> [Send; 2] {
        let seed = self.rng.random();
        slots.map(|slot| {
            let secret = SealingSecret::generate(&mut StdRng::from_seed(seed));
            let content = EnvelopeContent { secret, ..self.create_content(terms, slot) };
            self.seal_send(terms, vec![content])
        })
    }

    pub fn seal_send(&mut self, terms: &VerifiedSendTerms, contents: Vec<EnvelopeContent>) -> Send {
        let get_record = |it: &EnvelopeContent| {
            (LogId { period: it.slot_key.slot.period, mailbox: it.mailbox }, it.record)
        };
        let (records, beacon) =
            (contents.iter().map(get_record).collect(), terms.get_view().get_view().beacon);
        let submission =
            EnvelopeSubmission::seal(&self.network, beacon.number, contents, &mut self.rng)
                .unwrap();
        Send { submission, records, batches: None, request: None, request_ms: 0 }
    }

    /// Starts `count` sends in the slot that is open 3 s from now.
    pub async fn start_sends(&mut self, count: usize) {
        let terms = self.get_send_terms().await;
        let slot = self
            .network
            .get_open_slots(terms.get_view().get_checkpoint().get_header().time_ms + 3000)
            .start;
        for _ in 0..count {
            let send = self.create_send(&terms, &[slot]);
            self.sends.push(send);
        }
    }

    /// Waits until every send is accepted.
    pub async fn wait_for_acceptances(&mut self, timeout_ms: u64) {
        let are_accepted = |cluster: &Self| cluster.sends.iter().all(|send| send.batches.is_some());
        self.wait_until("every send is accepted", timeout_ms, are_accepted).await;
    }

    /// Waits until every running honest member has finished the slots of all sends, and checks each
    /// member's logs and manifests. Returns the simulated time that passed.
    pub async fn wait_for_deliveries(&mut self, timeout_ms: u64) -> u64 {
        let slots = self
            .sends
            .iter()
            .flat_map(|send| &send.submission.envelopes)
            .map(|envelope| envelope.slot);
        let last_slot = slots.max().expect("a send has started");
        let is_finished = |replica: &ReplicaHandle| {
            let tip = replica.get_serving_tip().ok();
            tip.is_some_and(|tip| {
                tip.get_ledger()
                    .get_mixing()
                    .is_some_and(|it| it.get_first_unfinished_batch().slot > last_slot)
            })
        };
        let are_finished =
            |cluster: &Self| cluster.list_honest_replicas().into_iter().all(is_finished);
        let duration_ms =
            self.wait_until("every batch is finished", timeout_ms, are_finished).await;
        let are_readable =
            |cluster: &Self| cluster.list_honest_replicas().into_iter().all(can_read_manifests);
        self.wait_until("the manifests are repaired", REPAIR_TIMEOUT_MS, are_readable).await;
        self.list_honest_replicas().into_iter().for_each(|replica| self.check_deliveries(replica));
        duration_ms
    }

    /// Returns the latest state that a running honest member has committed.
    pub fn get_mixing_state(&self) -> MixingState {
        let tips = self.list_honest_replicas().into_iter().filter_map(ReplicaHandle::get_tip);
        let tip = tips.max_by_key(|tip| tip.checkpoint.header.height);
        tip.and_then(|tip| tip.get_ledger().get_mixing().cloned()).unwrap_or_default()
    }

    /// Runs the simulation until `request` has its answer, or has timed out.
    pub async fn run_request<T>(&mut self, request: impl Future<Output = T>) -> Option<T> {
        let (deadline_ms, mut request) =
            (self.get_time_ms() + REQUEST_TIMEOUT_MS, std::pin::pin!(request));
        while self.get_time_ms() < deadline_ms {
            let answer = request.as_mut().now_or_never();
            self.run_for(1).await;
            if answer.is_some() {
                return answer;
            }
        }
        None
    }

    pub(crate) fn run_senders(&mut self) {
        let (now_ms, mut sends) = (self.get_time_ms(), std::mem::take(&mut self.sends));
        for send in sends.iter_mut().filter(|send| send.batches.is_none()) {
            if let Some(acceptance) =
                send.request.as_mut().and_then(|request| request.now_or_never())
            {
                let verify = |acceptance: Acceptance| {
                    acceptance.verify(&self.network, &send.submission).unwrap()
                };
                (send.batches, send.request) =
                    (acceptance.map(|it| verify(it).get_batches().to_vec()), None);
            } else if now_ms
                >= send.request_ms
                    + if send.request.is_some() { REQUEST_TIMEOUT_MS } else { RETRY_INTERVAL_MS }
            {
                let (replica, submission) =
                    (self.choose_serving_replica(), send.submission.clone());
                send.request =
                    Some(async move { replica?.submit_envelopes(submission).await.ok() }.boxed());
                send.request_ms = now_ms;
            }
        }
        self.sends = sends;
    }

    fn create_content(&mut self, terms: &VerifiedSendTerms, slot: u64) -> EnvelopeContent {
        let slot_key = terms.get_slot_key(&self.network, slot).unwrap();
        let point = Ephemeral::generate(&mut self.rng).get_point();
        EnvelopeContent {
            slot_key,
            secret: SealingSecret::generate(&mut self.rng),
            work: Work([0, 1, 2, 3]),
            mailbox: self.rng.random_range(0..USED_MAILBOX_COUNT),
            record: Record::create_cover(&point, slot_key.slot.expiry_s, &mut self.rng),
        }
    }

    fn list_honest_replicas(&self) -> Vec<&ReplicaHandle> {
        self.list_honest_members()
            .into_iter()
            .filter_map(|server| self.get_replica(server))
            .collect()
    }

    /// Checks that each accepted record is in its log once, at the position in its batch's manifest, and
    /// that a block has taken all of a submission or none.
    fn check_deliveries(&self, replica: &ReplicaHandle) {
        let (mut logs, mut manifests) = (BTreeMap::new(), BTreeMap::new());
        for send in &self.sends {
            let mut counts = Vec::new();
            for (index, (log, record)) in send.records.iter().enumerate() {
                let records =
                    logs.entry(*log).or_insert_with(|| read_log(&self.network, replica, *log));
                let positions = Vec::from_iter(
                    (0..)
                        .zip(records.iter())
                        .filter(|(_, it)| *it == record)
                        .map(|(position, _)| position),
                );
                counts.push(positions.len());
                if let Some(batch) = send.batches.as_ref().map(|batches| batches[index]) {
                    assert_eq!(
                        positions.len(),
                        1,
                        "the copies of an accepted record of batch {batch}"
                    );
                    let id = compute_record_id(*log, &record.hash_leaf());
                    let manifest = manifests
                        .entry(batch)
                        .or_insert_with(|| self.read_manifest(replica, batch, log.period));
                    assert!(
                        manifest.iter().any(|it| positions[0] == u64::from(it.position)
                            && it.matches(log.mailbox, &id)),
                        "the manifest of batch {batch} lacks position {} of {log:?}",
                        positions[0]
                    );
                }
            }
            assert!(
                counts.iter().all(|&count| count <= 1 && count == counts[0]),
                "a submission has {counts:?} copies"
            );
        }
    }

    /// Returns whether the log of `record` holds it on `replica`.
    pub fn is_delivered(&self, replica: &ReplicaHandle, log: LogId, record: &Record) -> bool {
        read_log(&self.network, replica, log).contains(record)
    }

    pub fn read_manifest(
        &self,
        replica: &ReplicaHandle,
        batch: BatchId,
        period: u32,
    ) -> Vec<ManifestEntry> {
        let range = replica.find_manifests(batch, batch).unwrap();
        let view = range.state.verify(range.checkpoint.verify(&self.network).unwrap()).unwrap();
        let head = view.verify_head(get_manifest_log(period), range.head.unwrap()).unwrap();
        let parts = Vec::from_iter(read_records(replica, &head).iter().map(ManifestPart::decode));
        assert!(parts.is_sorted_by_key(|part| part.batch), "batches were appended out of order");
        let positions = (0..)
            .zip(&parts)
            .filter(|(_, part)| part.batch == batch)
            .map(|(position, _): (u64, _)| position);
        assert_eq!(Vec::from_iter(positions), Vec::from_iter(range.start..range.end));
        parts.into_iter().filter(|part| part.batch == batch).flat_map(|part| part.entries).collect()
    }

    pub(crate) fn choose_serving_replica(&mut self) -> Option<ReplicaHandle> {
        let replicas =
            self.list_members().into_iter().filter_map(|server| self.get_replica(server));
        let replicas: Vec<_> =
            replicas.filter(|replica| replica.get_serving_tip().is_ok()).cloned().collect();
        replicas.choose(&mut self.rng).cloned()
    }
}

/// A server declines to read a damaged log, and then repairs it.
fn can_read_manifests(replica: &ReplicaHandle) -> bool {
    let Some(tip) = replica.get_tip() else { return false };
    tip.get_ledger().list_periods().map(get_manifest_log).all(|log| {
        let length = tip.get_ledger().get_length(log);
        split_into_pages(0..length).all(|page| {
            replica
                .read_page(&PageRequest { log, length, start: page.start, end: page.end })
                .is_ok()
        })
    })
}

fn read_log(network: &Network, replica: &ReplicaHandle, log: LogId) -> Vec<Record> {
    let tip = replica.get_tip().unwrap();
    let checkpoint = tip.checkpoint.clone().verify(network).unwrap();
    // A period within an outage has no table.
    let Some(proof) = tip.get_ledger().prove_head(log) else { return Vec::new() };
    read_records(replica, &proof.verify(network, &checkpoint, log).unwrap())
}

fn read_records(replica: &ReplicaHandle, head: &VerifiedHead) -> Vec<Record> {
    let read_page = |positions: std::ops::Range<u64>| {
        let request = PageRequest {
            log: head.get_log(),
            length: head.get_length(),
            start: positions.start,
            end: positions.end,
        };
        head.verify_page(positions, replica.read_page(&request).unwrap())
            .unwrap()
            .get_records()
            .to_vec()
    };
    split_into_pages(0..head.get_length()).flat_map(read_page).collect()
}
