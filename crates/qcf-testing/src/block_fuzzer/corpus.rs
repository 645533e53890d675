//! Transactions of every kind, each with a state that takes it, from one seeded simulation.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

use qcf_crypto::{ed25519::SigningKey, work::Work};
use qcf_protocol::{
    Address, Network,
    change::reshare::ReshareStep,
    mixing::{DkgStep, ShareReport, Statement, Transaction},
    registration::{AddressDigests, Claim, ClaimScope, Revocation},
};
use qcf_server::{Ledger, MixingFault};

use super::{Input, Mutation};
use crate::{
    byzantine::mixing::FalseLossReports,
    cluster::{Cluster, Setup},
};

pub struct Corpus {
    /// In the order of their parents.
    pub samples: Vec<Sample>,
    /// By kind, the indexes of the samples that the executor takes unaltered.
    pub kinds: BTreeMap<&'static str, Vec<usize>>,
}

pub struct Sample {
    pub network: Network,
    pub parent: Arc<Ledger>,
    pub transaction: Transaction,
}

impl Corpus {
    pub fn record() -> Self {
        // Whether the liar's dealings reach a block before the others is chance.
        let mut runs =
            (0..32).map(|seed| Setup { seed, ..Setup::for_mixing(4) }.run(record_samples));
        let has_faults = |samples: &Vec<Sample>| {
            let has_kind = |kind| samples.iter().any(|it| get_kind(&it.transaction) == kind);
            has_kind("dkg complaint") && has_kind("reshare rejection")
        };
        let samples = runs.find(has_faults).expect("no run has a complaint and a rejection");
        let mut corpus = Self { samples, kinds: BTreeMap::new() };
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for index in 0..corpus.samples.len() {
            let kind = get_kind(&corpus.samples[index].transaction);
            corpus.kinds = BTreeMap::from([(kind, vec![index])]);
            let is_taken = |mutations| {
                corpus.check_input(&Input { kind_index: 0, sample_index: 0, mutations })
            };
            if is_taken(vec![]) {
                kinds.entry(kind).or_default().push(index);
            } else if is_taken(vec![Mutation::EndEpoch]) {
                kinds.entry("change").or_default().push(index);
            }
        }
        Self { kinds, ..corpus }
    }

    pub fn select_sample(&self, kind_index: u8, sample_index: u8) -> usize {
        let indexes = self.kinds.values().nth(usize::from(kind_index) % self.kinds.len()).unwrap();
        indexes[usize::from(sample_index) % indexes.len()]
    }
}

/// Mixes a batch and replaces a server, beside a liar whose dealings cause complaints and rejections.
async fn record_samples(cluster: &mut Cluster) -> Vec<Sample> {
    cluster.servers.iter().for_each(|it| *it.hooks.samples.lock() = Some(Vec::new()));
    cluster.add_attack(0, MixingFault::InvalidDealing);
    cluster.add_attack(0, FalseLossReports::default());
    cluster.start_sends(2).await;
    cluster.wait_for_acceptances(5000).await;
    cluster.wait_for_deliveries(60_000).await;
    let mut samples = create_client_samples(cluster);
    cluster.start_server(4).await;
    cluster.propose_reshare(vec![0, 4, 2, 3]);
    cluster.wait_until("the handover", 90_000, |it| it.network.get_config().epoch == 1).await;
    samples.extend(cluster.servers.iter().flat_map(|it| it.hooks.samples.lock().take().unwrap()));
    samples.sort_by_key(|sample| sample.parent.height);
    // No hook sees a block's own change, so the request for the handover stands in for it on the last state.
    let handover = samples.iter().rfind(|it| matches!(it.transaction, Transaction::Handover(_)));
    let Sample { network, transaction, .. } = handover.unwrap();
    let parents = cluster.servers.iter().filter_map(|it| it.hooks.proposal_parent.lock().clone());
    let parent = parents.filter(|it| it.config_digest == network.get_config().compute_digest());
    let parent = parent.max_by_key(|it| it.height).unwrap();
    samples.push(Sample { network: network.clone(), parent, transaction: transaction.clone() });
    samples
}

/// Returns the kinds that no server of the run proposes: a revocation, a report and a change of parameters.
fn create_client_samples(cluster: &mut Cluster) -> Vec<Sample> {
    let (network, tip) = (cluster.network.clone(), cluster.get_replica(1).unwrap().get_tip());
    let parent = tip.unwrap().get_ledger().clone();
    let share_number = cluster.get_mixing_state().keys.get_latest_key().unwrap().share_number;
    let report = ShareReport { share_number, has_shares: false, time_ms: parent.time_ms };
    let transactions = [
        Transaction::Revocation(Box::new(create_revocation(cluster, &parent))),
        cluster.sign_statement(1, Statement::Shares(report)).unwrap(),
        Transaction::Handover(Box::new(cluster.create_change(None))),
    ];
    let create_sample =
        |transaction| Sample { network: network.clone(), parent: parent.clone(), transaction };
    transactions.map(create_sample).into()
}

fn create_revocation(cluster: &Cluster, parent: &Ledger) -> Revocation {
    let (network, address) = (&cluster.network, Address::parse("ada@news.example").unwrap());
    let (digests, list) = (AddressDigests::new(network, &address), parent.get_revocations());
    let generation = list.get_generation(network, &address);
    let scope = ClaimScope { generation, is_revoking: true, extended_period: None };
    let device_key = SigningKey::from_bytes(&[1; 32]).get_public_key();
    let claim = Claim { address, device_key, time_s: (parent.time_ms / 1000) as u32, scope };
    let mut revocation = Revocation {
        digests,
        listing_index: None,
        certificate: cluster.keys.certify_claim(&claim, &claim.encode_token_message(network)),
        difficulty: list.compute_price(network, &digests, None).unwrap(),
        work: Work([0; 4]),
    };
    let challenge = revocation.compute_work_challenge(network);
    revocation.work =
        Work::solve(&challenge, revocation.difficulty, || ControlFlow::Continue(())).unwrap();
    revocation
}

fn get_kind(transaction: &Transaction) -> &'static str {
    match transaction {
        Transaction::Envelopes(_) => "envelopes",
        Transaction::Hop(_) => "hop",
        Transaction::Slice(_) => "slice",
        Transaction::Handover(_) => "handover",
        Transaction::Revocation(_) => "revocation",
        Transaction::Reshare(_) => "reshare",
        Transaction::Statement(signed) => match &signed.statement {
            Statement::Dkg { step: DkgStep::Receiver(_), .. } => "dkg receiver",
            Statement::Dkg { step: DkgStep::Dealing(_), .. } => "dkg dealing",
            Statement::Dkg { step: DkgStep::Complaint(_), .. } => "dkg complaint",
            Statement::Dkg { step: DkgStep::Ready { .. }, .. } => "dkg readiness",
            Statement::OutputLost(_) => "loss report",
            Statement::SharesMissing { .. } | Statement::Shares(_) => "share report",
        },
        Transaction::ReshareStep(signed) => match signed.step {
            ReshareStep::Announcement(_) => "reshare announcement",
            ReshareStep::Dealing(_) => "reshare dealing",
            ReshareStep::Rejection { .. } => "reshare rejection",
            ReshareStep::Confirmation { .. } => "reshare confirmation",
        },
    }
}
