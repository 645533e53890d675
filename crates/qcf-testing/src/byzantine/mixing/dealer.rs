//! A server that takes the steps of each DKG in place of its replica, which so gets no shares.

use qcf_consensus::Channel;
use qcf_mixnet::{Complaint, Dealing, DkgContext, KeySet, Opening, ReceiverKey, ReceiverSecret};
use qcf_protocol::{
    ServerIndex,
    mixing::{DkgStep, Statement, Transaction, get_threshold},
};
use qcf_server::replica::messages::{QueryResponse, RecoveryMessage, decode_message};

use super::Timer;
use crate::{byzantine::Attack, cluster::Cluster, network::Message};

const POLL_INTERVAL_MS: u64 = 25;
/// Just below the grace period of short slots.
const COMPLAINT_DELAY_MS: u64 = 4000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DealerFault {
    /// It deals invalid shares to one honest server.
    InvalidShares,
    /// It deals invalid shares to itself, and complains once the others are ready.
    LateComplaint,
    /// It complains about each honest dealer.
    FalseComplaints,
    /// It deals a copy of an honest server's dealing.
    CopiedDealing,
    /// It claims to be ready with a key whose secret it knows.
    FalseReadiness,
    WithheldReadiness,
}

pub struct FaultyDealer {
    fault: DealerFault,
    participation: Option<Participation>,
    timer: Timer,
}

struct Participation {
    number: u64,
    secret: ReceiverSecret,
    key: ReceiverKey,
    dealing: Option<Dealing>,
    /// When a block was first seen to hold `dealing`.
    inclusion_ms: Option<u64>,
}

impl DealerFault {
    pub const ALL: [Self; 6] = [
        Self::InvalidShares,
        Self::LateComplaint,
        Self::FalseComplaints,
        Self::CopiedDealing,
        Self::FalseReadiness,
        Self::WithheldReadiness,
    ];
}

impl FaultyDealer {
    pub fn new(fault: DealerFault) -> Self {
        Self { fault, participation: None, timer: Timer::default() }
    }

    /// Returns the number of the running DKG, and this server's next step in it.
    fn create_step(&mut self, cluster: &mut Cluster, index: ServerIndex) -> Option<(u64, DkgStep)> {
        let (dkg, server_count) =
            (cluster.get_mixing_state().keys.dkg?, cluster.list_members().len());
        self.participation.take_if(|own| own.number != dkg.number);
        let own = self.participation.get_or_insert_with(|| {
            let secret = ReceiverSecret::generate(&mut cluster.rng);
            let key =
                secret.create_key(&create_context(cluster, dkg.number), index, &mut cluster.rng);
            Participation { number: dkg.number, secret, key, dealing: None, inclusion_ms: None }
        });
        // It deals before the block that begins the dealing, so that its dealing is among the first.
        if !dkg.is_dealing && dkg.receivers.len() < server_count {
            return Some((dkg.number, DkgStep::Receiver(own.key)));
        }
        let protocol = dkg.create_protocol(&cluster.network).ok()?;
        let honest_indexes = Vec::from_iter(
            cluster
                .list_honest_members()
                .into_iter()
                .filter_map(|it| cluster.find_roster_index(it)),
        );
        let victims = match self.fault {
            DealerFault::InvalidShares => &honest_indexes[..1],
            DealerFault::LateComplaint | DealerFault::FalseComplaints => &[index],
            _ => &[],
        };
        let dealer =
            if self.fault == DealerFault::CopiedDealing { honest_indexes[0] } else { index };
        if own.dealing.is_none() {
            own.dealing = protocol.deal_with_invalid_shares(dealer, victims, &mut cluster.rng).ok();
        }
        let dealing = own.dealing.clone()?;
        if !dkg.is_dealing || dkg.takes_dealing(index) {
            return Some((
                dkg.number,
                DkgStep::Dealing(Box::new(Dealing { dealer: index, ..dealing })),
            ));
        }
        let now_ms = cluster.get_time_ms();
        let mut create_complaint = || {
            let dealing = protocol.verify_dealing(&dealing).ok()?;
            match protocol.open_dealing(&dealing, index, &own.secret, &mut cluster.rng).ok()? {
                Opening::Complaint(complaint) => Some(complaint),
                Opening::Shares(_) => None,
            }
        };
        let step = match self.fault {
            DealerFault::LateComplaint => {
                dkg.dealings.get(&index)?;
                let inclusion_ms = *own.inclusion_ms.get_or_insert(now_ms);
                (now_ms >= inclusion_ms + COMPLAINT_DELAY_MS).then_some(())?;
                DkgStep::Complaint(create_complaint()?)
            }
            DealerFault::FalseComplaints => {
                let dealer = *dkg.dealings.keys().find(|it| honest_indexes.contains(it))?;
                DkgStep::Complaint(Complaint { dealer, ..create_complaint()? })
            }
            DealerFault::FalseReadiness => {
                // The faulty servers agree on the dealing of the first of them.
                let mut dealings = dkg.dealings.iter();
                let (_, known) = dealings.find(|(it, _)| !honest_indexes.contains(it))?;
                let commitments = known.commitments.clone();
                let key = KeySet { server_count: server_count as u16, commitments };
                DkgStep::Ready { dealings_digest: dkg.hash_dealings(), key }
            }
            _ => return None,
        };
        Some((dkg.number, step))
    }
}

impl Attack for FaultyDealer {
    fn run_step(&mut self, cluster: &mut Cluster, server: usize) {
        if self.timer.restart_if_due(cluster, POLL_INTERVAL_MS)
            && let Some(index) = cluster.find_roster_index(server)
            && let Some((number, step)) = self.create_step(cluster, index)
            && let Some(transaction) =
                cluster.sign_statement(server, Statement::Dkg { number, step })
        {
            cluster.gossip_transaction(server, transaction);
        }
    }

    /// The replica's own steps would reach the ledger by its gossip or in its blocks, which voters also fetch.
    fn alter_sent(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        let may_hold_step = match message.channel {
            Channel::Recovery => match decode_message(&message.bytes) {
                Some(RecoveryMessage::Response(_, Some(QueryResponse::Blocks(blocks)))) => {
                    let mut transactions =
                        blocks.iter().take(1).flat_map(|it| &it.body.transactions);
                    transactions.any(|transaction| is_own_dealing(transaction, message.sender))
                }
                _ => false,
            },
            channel => matches!(channel, Channel::Pending | Channel::Proposals),
        };
        let is_dropped = may_hold_step && {
            let keys = cluster.get_mixing_state().keys;
            keys.dkg.is_some() || keys.get_latest_key().is_none()
        };
        (!is_dropped).then_some(message)
    }
}

fn is_own_dealing(transaction: &Transaction, server: usize) -> bool {
    matches!(transaction, Transaction::Statement(signed) if usize::from(signed.server) == server
        && matches!(signed.statement, Statement::Dkg { step: DkgStep::Dealing(_), .. }))
}

pub(super) fn create_context(cluster: &Cluster, number: u64) -> DkgContext {
    let server_count = cluster.list_members().len();
    DkgContext {
        network_id: *cluster.network.get_id(),
        number,
        threshold: get_threshold(server_count) as u16,
        server_count: server_count as u16,
    }
}
