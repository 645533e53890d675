//! What proves that a server has voted twice or signed an invalid proof, to anyone with the network file.
//!
//! Each kind holds the accused's signature on the very bytes that fail a check, or a certified state in
//! which a block has taken them. So neither a third party's bytes nor a transfer's errors can blame an
//! honest server.

mod store;

use std::sync::Arc;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qcf_consensus::votes::DoubleVote;
use qcf_crypto::reshare::DealingVerifier;
use qcf_mixnet::{
    CheckShare, DecodedKeySet, DecodedRows, HopContext, KeySet, Row, RowList, ShareList,
    ShuffleProof, Slice, SliceStatement,
};
use qcf_protocol::{
    CompactTransition, Digest, Network, ServerIndex, codec,
    mixing::{DkgStep, ProofKind, SignedHop, Statement, Transaction},
};

pub use self::store::EvidenceStore;
use super::mixing::{ClaimedValue, SignedClaim, hash_check_share, hash_share_list};
use crate::ledger::StateProof;

/// Holds the evidence of the largest hop.
pub const MAX_EVIDENCE_SIZE: usize = 1 << 30;
const MAGIC: &[u8] = b"qcf-evidence-1\n";

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    DoubleVote(DoubleVote),
    /// The state has the key whose number the hop names.
    Hop {
        hop: SignedHop,
        state: StateProof,
        input: HopInput,
        output: RowList,
        proof: ShuffleProof,
    },
    Shares {
        claim: SignedClaim,
        key_set: KeySet,
        list: ShareList,
        slice_digests: Vec<Digest>,
        rows: Vec<u8>,
    },
    CheckShare {
        claim: SignedClaim,
        key_set: KeySet,
        statement: SliceStatement,
        share: CheckShare,
    },
    /// The transaction is the certificate of other plaintexts for the same slice.
    Combination {
        claim: SignedClaim,
        key_set: KeySet,
        certificate: Arc<Transaction>,
    },
    /// The transaction is a valid complaint about a dealing in the state's DKG.
    MixingDealing {
        state: StateProof,
        complaint: Arc<Transaction>,
    },
    /// The dealing of `dealer` in the state's reshare has an invalid proof.
    ReshareDealing {
        state: StateProof,
        dealer: ServerIndex,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum HopInput {
    First { envelope_rows: Vec<Row>, cover_count: u32 },
    Output(RowList),
}

/// What [`verify_evidence`] has established.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// Its latest epoch is that of the fault.
    pub network: Network,
    pub server: ServerIndex,
    pub kind: ProofKind,
}

/// Verifies the content of an evidence file. `trusted` may be of any epoch.
pub fn verify_evidence(trusted: &Network, bytes: &[u8]) -> anyhow::Result<Verdict> {
    let content = bytes.strip_prefix(MAGIC).context("it is not an evidence file of version 1")?;
    let (network_id, transitions, evidence): (Digest, Vec<CompactTransition>, Evidence) =
        codec::decode(content, MAX_EVIDENCE_SIZE)?;
    ensure!(network_id == *trusted.get_id(), "it is of another network, {network_id}");
    let (epoch, mut network) = (transitions.len() as u64, trusted.clone());
    transitions.into_iter().try_for_each(|transition| network.add_transition(transition))?;
    let network = network.truncate(epoch)?;
    evidence.verify(&network)?;
    let (server, kind) = evidence.get_fault()?;
    Ok(Verdict { network, server, kind })
}

impl Evidence {
    fn get_fault(&self) -> anyhow::Result<(ServerIndex, ProofKind)> {
        Ok(match self {
            Self::DoubleVote(votes) => (votes.signer, ProofKind::DoubleVote),
            Self::Hop { hop, .. } => (hop.statement.author, ProofKind::Hop),
            Self::Shares { claim, .. } | Self::CheckShare { claim, .. } => {
                (claim.claim.server, ProofKind::Share)
            }
            Self::Combination { claim, .. } => (claim.claim.server, ProofKind::Combination),
            Self::MixingDealing { complaint, .. } => (
                find_accused_dealer(complaint).context("it holds no complaint")?,
                ProofKind::Dealing,
            ),
            Self::ReshareDealing { dealer, .. } => (*dealer, ProofKind::Dealing),
        })
    }

    /// Returns the content of its file. The fault is of the latest epoch of `network`.
    pub fn encode(&self, network: &Network) -> Vec<u8> {
        [MAGIC, &codec::encode(&(network.get_id(), network.list_transitions(), self))].concat()
    }

    /// The indexes are those of the latest roster of `network`.
    fn verify(&self, network: &Network) -> anyhow::Result<()> {
        let is_faulty = match self {
            Self::DoubleVote(votes) => votes.verify(network).map(|()| votes.is_conflicting())?,
            Self::Hop { hop, state, input, output, proof } => {
                hop.verify(network)?;
                let (statement, ledger) = (&hop.statement, state.verify(network)?);
                let key = ledger.get_mixing().and_then(|it| it.keys.find_key(statement.key_number));
                let key = key.context("the state lacks the hop's key")?.encryption_key.decode()?;
                let batch = statement.hop.batch.create_context(network, statement.key_number);
                let input = match input {
                    HopInput::First { envelope_rows, cover_count } => {
                        // Deriving the cover is costly, so the file's size must bound it.
                        let row_count = output.get_row_count();
                        ensure!(
                            *cover_count as usize <= row_count,
                            "cover_count is {cover_count}, and the hop has {row_count} rows"
                        );
                        DecodedRows::create_first_input(&batch, envelope_rows, *cover_count)?
                    }
                    HopInput::Output(rows) => rows.decode()?,
                };
                ensure!(
                    [input.get_digest(), output.get_digest(), proof.compute_digest()]
                        == [
                            statement.input_digest,
                            statement.output_digest,
                            statement.proof_digest
                        ],
                    "the author has signed other rows or another proof"
                );
                let context =
                    HopContext { batch, hop: statement.hop.index, author: statement.author };
                proof.verify(&key, &context, &input, output).is_err()
            }
            Self::Shares { claim, key_set, list, slice_digests, rows } => {
                let key_set = verify_claim(network, claim, key_set)?;
                let value = ClaimedValue::Shares(hash_share_list(list));
                ensure!(claim.claim.value == value, "the server has signed other shares");
                let slice = Slice::decode_bytes(&claim.claim.context, slice_digests, rows)?;
                list.server != claim.claim.server || slice.verify_shares(&key_set, list).is_err()
            }
            Self::CheckShare { claim, key_set, statement, share } => {
                let key_set = verify_claim(network, claim, key_set)?;
                let value = ClaimedValue::CheckShare(hash_check_share(statement, share));
                ensure!(claim.claim.value == value, "the server has signed another share");
                share.server != claim.claim.server
                    || statement.verify_share(&key_set, share).is_err()
            }
            Self::Combination { claim, key_set, certificate } => {
                verify_claim(network, claim, key_set)?;
                let Transaction::Slice(certificate) = &**certificate else {
                    anyhow::bail!("it holds no certificate of a slice")
                };
                certificate.verify(network, key_set)?;
                claim.contradicts(&certificate.result.statement)
            }
            Self::MixingDealing { state, complaint } => {
                let ledger = state.verify(network)?;
                let context =
                    ledger.check_transaction(network, ledger.time_ms, complaint, |_, _| None);
                context?.verify(network, complaint).map(|()| true)?
            }
            Self::ReshareDealing { state, dealer } => {
                let (ledger, current) = (state.verify(network)?, &network.get_config().roster);
                let attempt =
                    ledger.get_reshares().find_attempt().context("no reshare is running")?;
                let dealing =
                    attempt.dealings.get(dealer).context("the state lacks the dealing")?;
                let verifier =
                    DealingVerifier::new(attempt.reshare, attempt.list_member_keys(current))?;
                verifier
                    .verify_proof(current.members[usize::from(*dealer)].share_index, dealing)
                    .is_err()
            }
        };
        ensure!(is_faulty, "what the server has signed is valid");
        Ok(())
    }
}

/// Returns the dealer about which `transaction` complains in a DKG of the mixing keys.
pub fn find_accused_dealer(transaction: &Transaction) -> Option<ServerIndex> {
    let Transaction::Statement(signed) = transaction else { return None };
    match &signed.statement {
        Statement::Dkg { step: DkgStep::Complaint(complaint), .. } => Some(complaint.dealer),
        _ => None,
    }
}

/// Returns the key set, if `signed` is valid and names it.
fn verify_claim(
    network: &Network,
    signed: &SignedClaim,
    key_set: &KeySet,
) -> anyhow::Result<DecodedKeySet> {
    let SignedClaim { claim, signature } = *signed;
    claim.verify(network, signature).context("the signature of the claim does not verify")?;
    ensure!(claim.key_set_digest == key_set.compute_digest(), "the claim names other keys");
    Ok(key_set.decode()?)
}
