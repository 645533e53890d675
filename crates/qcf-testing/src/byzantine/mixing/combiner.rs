//! A combiner that asks for shares at every step of the oldest batch, and certifies invented plaintexts.
//! It authors no hop.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use qcf_crypto::multisig::Signature;
use qcf_mixnet::CheckShare;
use qcf_protocol::{
    ServerIndex,
    codec::encode,
    mixing::{Attestations, HopId, SliceCertificate, SliceResult, Transaction, get_threshold},
};
use qcf_server::replica::messages::{
    BlobReference, ClaimedValue, JobRequest, JobResult, Query, QueryResponse, RecoveryMessage,
    SliceClaim,
};

use super::{
    ACTION_INTERVAL_MS, BatchStep, Timer, create_blob_response, decode_recovery_message,
    is_hop_request, step::invent_plaintexts,
};
use crate::{byzantine::Attack, cluster::Cluster, network::Message};

/// Beyond the ids of a `FaultyAuthor`.
const FIRST_QUERY_ID: u64 = 1 << 30;

#[derive(Default)]
pub struct FaultyCombiner {
    /// Each request that an honest server has answered with a share.
    pub granted_requests: Rc<RefCell<Vec<JobRequest>>>,
    /// In the order of their query ids.
    requests: Vec<JobRequest>,
    claim: Option<Claim>,
    timer: Timer,
}

/// Invented plaintexts for the first slice of a hop's output.
struct Claim {
    hop: HopId,
    plaintexts: Vec<u8>,
    reference: BlobReference,
    result: SliceResult,
    attestations: BTreeMap<ServerIndex, (Signature, CheckShare)>,
}

impl Claim {
    fn create(cluster: &mut Cluster, server: usize, step: &BatchStep) -> Option<Self> {
        let rows = step.read_output(cluster)?;
        let (slice, plaintexts) = (step.decode_slice(&rows, 0), invent_plaintexts(&rows));
        let result = step.create_result(&slice, &plaintexts);
        let signature = cluster.keys.servers[server].signing_key.sign(&result.encode_attestation());
        let share = step.create_check_share(cluster, server, &slice, &plaintexts);
        let attestations = share.map(|it| (it.server, (signature, it))).into_iter().collect();
        let (plaintexts, digest) = (encode(&plaintexts), result.statement.plaintexts_digest);
        let claim = SliceClaim {
            context: result.statement.context,
            key_set_digest: step.get_key_set_digest(),
            server: cluster.find_roster_index(server)?,
            value: ClaimedValue::Plaintexts(digest),
        };
        let signature = claim.sign(&cluster.keys.servers[server].signing_key);
        let reference = BlobReference { digest, size: plaintexts.len() as u32, signature };
        Some(Self { hop: step.hop, plaintexts, reference, result, attestations })
    }

    fn create_certificate(&self, threshold: usize) -> Option<Transaction> {
        let signatures = self.attestations.iter().map(|(&index, (it, _))| (index, *it));
        let shares = Vec::from_iter(self.attestations.values().map(|(_, share)| *share));
        Some(Transaction::Slice(Box::new(SliceCertificate {
            shares: shares.get(..threshold)?.to_vec(),
            attestations: Attestations::aggregate(signatures).unwrap(),
            result: self.result.clone(),
        })))
    }
}

impl Attack for FaultyCombiner {
    fn run_step(&mut self, cluster: &mut Cluster, server: usize) {
        if !self.timer.restart_if_due(cluster, ACTION_INTERVAL_MS) {
            return;
        }
        let Some(step) = BatchStep::find_committed(cluster) else { return };
        let (hop, threshold) = (step.hop, get_threshold(cluster.list_members().len()));
        if self.claim.as_ref().is_none_or(|claim| claim.hop != hop) {
            self.claim = Claim::create(cluster, server, &step);
        }
        let last_hop = HopId { index: threshold as u16, ..hop };
        let mut requests = Vec::from(
            [(hop, 0), (hop, u32::MAX), (last_hop, 0)]
                .map(|(hop, slice_index)| JobRequest::CreateShares { hop, slice_index }),
        );
        if let Some(claim) = &self.claim {
            let plaintexts = claim.reference;
            requests.push(JobRequest::AttestSlice { hop, slice_index: 0, plaintexts });
            if let Some(certificate) = claim.create_certificate(threshold) {
                cluster.gossip_transaction(server, certificate);
            }
        }
        for request in requests {
            cluster.request_job(server, FIRST_QUERY_ID + self.requests.len() as u64, request);
            self.requests.push(request);
        }
    }

    fn alter_sent(&mut self, _cluster: &mut Cluster, message: Message) -> Option<Message> {
        let is_own_slice = matches!(
            decode_recovery_message(&message),
            Some(RecoveryMessage::Query(_, Query::Mixing(request)))
                if matches!(*request, JobRequest::AttestSlice { .. })
        );
        (!is_own_slice && !is_hop_request(&message)).then_some(message)
    }

    fn alter_received(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        match decode_recovery_message(&message) {
            Some(RecoveryMessage::Query(id, Query::Blob { digest, offset }))
                if let Some(claim) = &self.claim
                    && claim.reference.digest == digest =>
            {
                cluster.answer_query(&message, id, create_blob_response(&claim.plaintexts, offset))
            }
            Some(RecoveryMessage::Response(id, response))
                if let Some(&request) =
                    self.requests.get(id.wrapping_sub(FIRST_QUERY_ID) as usize) =>
            {
                let Some(QueryResponse::Mixing(result)) = response else { return None };
                self.granted_requests.borrow_mut().push(request);
                if let JobResult::SliceAttested(signature, share, _) = *result {
                    let claim =
                        self.claim.as_mut().filter(|it| Some(it.hop) == request.find_hop())?;
                    claim.attestations.insert(share.server, (signature, share));
                }
            }
            _ => return Some(message),
        }
        None
    }
}
