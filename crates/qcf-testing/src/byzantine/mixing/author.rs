//! An author that asks the honest servers to attest its own hops, at every step of the oldest batch.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use qcf_crypto::multisig::Signature;
use qcf_mixnet::{ROW_SIZE, RowList, Shuffle};
use qcf_protocol::{
    Digest, ServerIndex,
    mixing::{Attestations, HopCertificate, SignedHop, Transaction},
};
use qcf_server::replica::messages::{JobRequest, JobResult, Query, QueryResponse, RecoveryMessage};

use super::{
    ACTION_INTERVAL_MS, BatchStep, Timer, create_blob_response, decode_recovery_message,
    is_hop_request,
};
use crate::{byzantine::Attack, cluster::Cluster, network::Message};

/// No replica's query has an id from this one on, except with negligible probability.
const FIRST_QUERY_ID: u64 = 1 << 20;
/// Longer than an honest server takes to attest a small hop.
const HOP_LIFETIME_MS: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuthorFault {
    /// Its hops are valid, and it tries to author all of them.
    EveryHop,
    /// Its hops are valid. It commits none, and keeps replacing them.
    AbandonedHops,
    /// The hop and its proof name the next server as the author.
    OtherName,
    /// Every row of the output is a copy of the first. The statement has that output's digest.
    RepeatedRows,
    /// It proves a shuffle of cover alone, and names that as the input.
    OtherInput,
    /// Likewise, but it names the committed input.
    OtherInputWithCommittedDigest,
}

/// It commits each hop that gets enough attestations.
pub struct FaultyAuthor {
    /// Each hop that an honest server has attested.
    pub attested_hops: Rc<RefCell<Vec<SignedHop>>>,
    /// With [`AuthorFault::AbandonedHops`], it commits a hop once this many earlier ones were attested.
    pub abandoned_count: usize,
    fault: AuthorFault,
    /// By query id, with the attestations so far.
    hops: BTreeMap<u64, (SignedHop, BTreeMap<ServerIndex, Signature>)>,
    blobs: BTreeMap<Digest, Vec<u8>>,
    query_timer: Timer,
    hop_timer: Timer,
}

impl AuthorFault {
    pub const ALL: [Self; 6] = [
        Self::EveryHop,
        Self::AbandonedHops,
        Self::OtherName,
        Self::RepeatedRows,
        Self::OtherInput,
        Self::OtherInputWithCommittedDigest,
    ];
}

impl FaultyAuthor {
    pub fn new(fault: AuthorFault) -> Self {
        let (attested_hops, hops, blobs, query_timer, hop_timer) = Default::default();
        Self {
            attested_hops,
            abandoned_count: usize::MAX,
            fault,
            hops,
            blobs,
            query_timer,
            hop_timer,
        }
    }

    fn create_hop(&mut self, cluster: &mut Cluster, server: usize, step: &BatchStep) -> Option<()> {
        let (index, committed_input) =
            (cluster.find_roster_index(server)?, step.read_input(cluster)?);
        let committed_digest = committed_input.get_digest();
        let input = match self.fault {
            AuthorFault::OtherInput | AuthorFault::OtherInputWithCommittedDigest => {
                step.create_cover_input()
            }
            _ => committed_input,
        };
        let author = match self.fault {
            AuthorFault::OtherName => (index + 1) % cluster.list_members().len() as ServerIndex,
            _ => index,
        };
        let (mut statement, Shuffle { mut output, proof, .. }) =
            step.shuffle_rows(cluster, author, &input);
        match self.fault {
            AuthorFault::RepeatedRows => {
                let bytes = output.as_bytes()[..ROW_SIZE].repeat(output.get_row_count());
                output = RowList::from_bytes(bytes).unwrap();
                statement.output_digest = output.get_digest();
            }
            AuthorFault::OtherInputWithCommittedDigest => statement.input_digest = committed_digest,
            _ => {}
        }
        self.blobs.insert(statement.output_digest, output.as_bytes().to_vec());
        self.blobs.insert(statement.proof_digest, proof.as_bytes().to_vec());
        let key = &cluster.keys.servers[server].signing_key;
        let signatures = [(index, key.sign(&statement.encode_attestation(&cluster.network)))];
        let hop = statement.sign_as_author(&cluster.network, key);
        self.hops.insert(FIRST_QUERY_ID + self.hops.len() as u64, (hop, signatures.into()));
        Some(())
    }
}

impl Attack for FaultyAuthor {
    fn run_step(&mut self, cluster: &mut Cluster, server: usize) {
        if !self.query_timer.restart_if_due(cluster, ACTION_INTERVAL_MS) {
            return;
        }
        let Some(step) = BatchStep::find_committed(cluster) else { return };
        let is_current =
            self.hops.last_key_value().is_some_and(|(_, (hop, _))| hop.statement.hop == step.hop);
        let is_final = self.hops.last_key_value().is_some_and(|(_, (hop, _))| {
            let attested_hops = self.attested_hops.borrow();
            attested_hops.get(..self.abandoned_count).is_some_and(|it| !it.contains(hop))
        });
        if !is_current
            || (self.fault == AuthorFault::AbandonedHops
                && !is_final
                && self.hop_timer.restart_if_due(cluster, HOP_LIFETIME_MS))
        {
            self.create_hop(cluster, server, &step);
        }
        let Some((&id, (hop, signatures))) = self.hops.last_key_value() else { return };
        cluster.request_job(server, id, JobRequest::AttestHop(*hop));
        if signatures.len() > 1 && (is_final || self.fault != AuthorFault::AbandonedHops) {
            let attestations = Attestations::aggregate(signatures.clone()).unwrap();
            let certificate = HopCertificate { hop: *hop, attestations };
            cluster.gossip_transaction(server, Transaction::Hop(Box::new(certificate)));
        }
    }

    fn alter_sent(&mut self, _cluster: &mut Cluster, message: Message) -> Option<Message> {
        // Attesters run one job for each author, so the replica's own hop would take its place.
        (!is_hop_request(&message)).then_some(message)
    }

    fn alter_received(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        match decode_recovery_message(&message) {
            Some(RecoveryMessage::Query(id, Query::Blob { digest, offset }))
                if self.blobs.contains_key(&digest) =>
            {
                cluster.answer_query(
                    &message,
                    id,
                    create_blob_response(&self.blobs[&digest], offset),
                )
            }
            Some(RecoveryMessage::Response(id, response)) if self.hops.contains_key(&id) => {
                let Some(QueryResponse::Mixing(result)) = response else { return None };
                let JobResult::HopAttested(signature) = *result else { return None };
                let (hop, signatures) = self.hops.get_mut(&id)?;
                signatures.insert(cluster.find_roster_index(message.sender)?, signature);
                let mut attested_hops = self.attested_hops.borrow_mut();
                if !attested_hops.contains(hop) {
                    attested_hops.push(*hop);
                }
            }
            _ => return Some(message),
        }
        None
    }
}
