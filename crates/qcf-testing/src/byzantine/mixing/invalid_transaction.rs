//! Transactions that break one validity rule each. They have whichever honest servers' signatures and
//! shares they need, so that no other rule refuses them in its place.

use qcf_mixnet::{Complaint, Dealing, KeySet, Opening, ReceiverSecret};
use qcf_protocol::{
    Digest, ServerIndex,
    mixing::{DkgStep, HopCertificate, HopId, Statement, Transaction, get_threshold},
};
use qcf_server::MixingState;

use super::{
    BatchStep,
    dealer::create_context,
    step::{attest_message, invent_plaintexts},
};
use crate::cluster::Cluster;

/// The first of each group is a valid transaction, as a control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionViolation {
    ValidHop,
    HopOfEarlierAuthor,
    HopWithOtherInput,
    HopWithOtherKey,
    SkippedHop,
    HopOfOtherAttempt,
    HopOfUnknownAuthor,
    /// Another server signs as the author.
    HopUnderOtherName,
    /// The author's signature is its attestation.
    HopWithAttestationAsAuthorship,
    HopWithFewAttesters,
    /// The attesters have signed it with another author.
    HopAttestedForOtherAuthor,
    SliceBeforeLastHop,
    ValidLossReport,
    LossReportOfOtherHop,
    LossReportUnderOtherName,
    LossReportOfUnknownServer,

    ValidSlice,
    HopAfterLastHop,
    SliceOfOtherOutput,
    SliceBeyondBatch,
    SliceWithoutLastRecord,
    SliceWithUnknownMailbox,
    SliceWithOtherExpiry,
    SliceWithUnattestedRecord,
    SliceWithFewAttesters,
    SliceWithRepeatedShare,
    SliceWithInventedPlaintexts,
    /// The certificate of slice 0 names slice 1. It needs a batch with two full slices.
    SliceUnderOtherIndex,

    ValidDealing,
    /// It replaces a key after dealing has begun.
    LateReceiverKey,
    DealingOfOtherDkg,
    DealingOfOtherDealer,
    CopiedDealing,
    DealingWithFewCoefficients,
    RepeatedDealing,
    FalseComplaint,
    EarlyReadiness,
}

impl TransactionViolation {
    /// These need a batch between two hops.
    pub const OF_HOPS: [Self; 16] = [
        Self::ValidHop,
        Self::HopOfEarlierAuthor,
        Self::HopWithOtherInput,
        Self::HopWithOtherKey,
        Self::SkippedHop,
        Self::HopOfOtherAttempt,
        Self::HopOfUnknownAuthor,
        Self::HopUnderOtherName,
        Self::HopWithAttestationAsAuthorship,
        Self::HopWithFewAttesters,
        Self::HopAttestedForOtherAuthor,
        Self::SliceBeforeLastHop,
        Self::ValidLossReport,
        Self::LossReportOfOtherHop,
        Self::LossReportUnderOtherName,
        Self::LossReportOfUnknownServer,
    ];
    /// These need a batch with all its hops.
    pub const OF_SLICES: [Self; 11] = [
        Self::ValidSlice,
        Self::HopAfterLastHop,
        Self::SliceOfOtherOutput,
        Self::SliceBeyondBatch,
        Self::SliceWithoutLastRecord,
        Self::SliceWithUnknownMailbox,
        Self::SliceWithOtherExpiry,
        Self::SliceWithUnattestedRecord,
        Self::SliceWithFewAttesters,
        Self::SliceWithRepeatedShare,
        Self::SliceWithInventedPlaintexts,
    ];
    /// These need a DKG with some of its dealings.
    pub const OF_DKGS: [Self; 9] = [
        Self::ValidDealing,
        Self::LateReceiverKey,
        Self::DealingOfOtherDkg,
        Self::DealingOfOtherDealer,
        Self::CopiedDealing,
        Self::DealingWithFewCoefficients,
        Self::RepeatedDealing,
        Self::FalseComplaint,
        Self::EarlyReadiness,
    ];

    /// The roster is the founding one.
    pub fn create_transaction(self, cluster: &mut Cluster, state: MixingState) -> Transaction {
        use TransactionViolation::*;
        if Self::OF_DKGS.contains(&self) {
            return self.create_dkg_step(cluster, &state);
        }
        let step = BatchStep::find(cluster, state).unwrap();
        let report = |hop, server| {
            Statement::OutputLost(hop).sign(
                &cluster.network,
                server,
                &cluster.keys.servers[0].signing_key,
            )
        };
        match self {
            ValidLossReport => report(step.hop, 0),
            LossReportOfOtherHop => report(HopId { index: 0, ..step.hop }, 0),
            LossReportUnderOtherName => report(step.hop, 1),
            LossReportOfUnknownServer => report(step.hop, ServerIndex::MAX),
            HopAfterLastHop => self.create_hop(cluster, &step),
            SliceBeforeLastHop => self.create_slice(cluster, &step),
            _ if step.is_decryption => self.create_slice(cluster, &step),
            _ => self.create_hop(cluster, &step),
        }
    }

    fn create_hop(self, cluster: &mut Cluster, step: &BatchStep) -> Transaction {
        use TransactionViolation::*;
        let authors = &step.state.batches[&step.hop.batch].authors;
        let author = match self {
            HopOfEarlierAuthor => authors[0],
            _ => (0..).find(|index| !authors.contains(index)).unwrap(),
        };
        let input = step.read_input(cluster).unwrap();
        let (mut statement, _) = step.shuffle_rows(cluster, author, &input);
        match self {
            HopWithOtherInput => statement.input_digest = Digest([1; 32]),
            HopWithOtherKey => statement.key_number += 1,
            SkippedHop => statement.hop.index += 1,
            HopOfOtherAttempt => statement.hop.attempt += 1,
            HopOfUnknownAuthor => statement.author = ServerIndex::MAX,
            _ => {}
        }
        let signer = if self == HopUnderOtherName { authors[0] } else { author };
        let (network, key) =
            (&cluster.network, &cluster.keys.servers[usize::from(signer)].signing_key);
        let mut hop = statement.sign_as_author(network, key);
        match self {
            HopWithAttestationAsAuthorship => {
                hop.signature = key.sign(&statement.encode_attestation(network))
            }
            HopAttestedForOtherAuthor => statement.author = authors[0],
            _ => {}
        }
        let signer_count =
            get_threshold(cluster.setup.roster_size) - usize::from(self == HopWithFewAttesters);
        let attestations =
            attest_message(cluster, signer_count, &statement.encode_attestation(network));
        Transaction::Hop(Box::new(HopCertificate { hop, attestations }))
    }

    fn create_slice(self, cluster: &mut Cluster, step: &BatchStep) -> Transaction {
        use TransactionViolation::*;
        let mut rows = step.read_output(cluster).unwrap();
        if self == SliceOfOtherOutput {
            let bytes = rows.as_bytes()[..qcf_mixnet::ROW_SIZE].repeat(rows.get_row_count());
            rows = qcf_mixnet::RowList::from_bytes(bytes).unwrap();
        }
        let slice = step.decode_slice(&rows, 0);
        let plaintexts = match self {
            SliceWithInventedPlaintexts => invent_plaintexts(&rows),
            _ => step.decrypt_slice(cluster, &slice),
        };
        let mut certificate = step.certify_slice(cluster, &slice, &plaintexts);
        let result = &mut certificate.result;
        match self {
            SliceBeyondBatch => result.statement.context.index = u32::MAX,
            SliceWithoutLastRecord => _ = result.records.pop(),
            SliceWithUnknownMailbox => result.records[0].0 = u32::MAX,
            SliceWithOtherExpiry => result.records[0].1.0[0] ^= 1,
            SliceWithRepeatedShare => certificate.shares[1] = certificate.shares[0],
            _ => {}
        }
        let signer_count =
            get_threshold(cluster.setup.roster_size) - usize::from(self == SliceWithFewAttesters);
        certificate.attestations =
            attest_message(cluster, signer_count, &result.encode_attestation());
        match self {
            SliceWithUnattestedRecord => result.records[0].1.0[100] ^= 1,
            SliceUnderOtherIndex => result.statement.context.index = 1,
            _ => {}
        }
        Transaction::Slice(Box::new(certificate))
    }

    fn create_dkg_step(self, cluster: &mut Cluster, state: &MixingState) -> Transaction {
        use TransactionViolation::*;
        let dkg = state.keys.dkg.as_ref().unwrap();
        let (&earlier_dealer, earlier_dealing) = dkg.dealings.first_key_value().unwrap();
        let server = match self {
            RepeatedDealing => earlier_dealer,
            _ => *dkg.receivers.keys().find(|it| !dkg.dealings.contains_key(it)).unwrap(),
        };
        let (context, protocol) =
            (create_context(cluster, dkg.number), dkg.create_protocol(&cluster.network).unwrap());
        let rng = &mut cluster.rng;
        let (secret, mut dealing) =
            (ReceiverSecret::generate(rng), protocol.deal(server, rng).unwrap());
        let key = secret.create_key(&context, server, rng);
        match self {
            DealingOfOtherDealer => dealing = Dealing::clone(earlier_dealing),
            CopiedDealing => {
                dealing = Dealing { dealer: server, ..Dealing::clone(earlier_dealing) }
            }
            DealingWithFewCoefficients => _ = dealing.commitments.pop(),
            _ => {}
        }
        let step = match self {
            LateReceiverKey => DkgStep::Receiver(key),
            EarlyReadiness => DkgStep::Ready {
                dealings_digest: dkg.hash_dealings(),
                key: KeySet {
                    server_count: context.server_count,
                    commitments: dealing.commitments,
                },
            },
            FalseComplaint => {
                let receivers = (0..context.server_count)
                    .map(|it| Some(secret.create_key(&context, it, rng)))
                    .collect();
                let other = qcf_mixnet::Dkg::new(context, receivers).unwrap();
                let dealing = other.deal_with_invalid_shares(server, &[server], rng).unwrap();
                let dealing = other.verify_dealing(&dealing).unwrap();
                let Ok(Opening::Complaint(complaint)) =
                    other.open_dealing(&dealing, server, &secret, rng)
                else {
                    panic!("the shares of server {server} are valid")
                };
                DkgStep::Complaint(Complaint { dealer: earlier_dealer, ..complaint })
            }
            _ => DkgStep::Dealing(Box::new(dealing)),
        };
        let number = dkg.number + u64::from(self == DealingOfOtherDkg);
        cluster.sign_statement(server.into(), Statement::Dkg { number, step }).unwrap()
    }
}
