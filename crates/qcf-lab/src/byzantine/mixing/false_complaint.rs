//! Reports the output of every hop as lost, and complains about every dealer of a DKG.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use qcf_consensus::Channel;
use qcf_mixnet::{Complaint, EqualityProof, ScalarBytes};
use qcf_protocol::{
    Digest, ServerIndex,
    mixing::{DkgStep, Statement},
};
use qcf_server::{
    MixingState,
    replica::messages::{PendingMessage, encode_message},
};

use crate::byzantine::behavior::{Behavior, Server};

/// Holds the ids of the statements that it has sent, and that still apply.
#[derive(Default)]
pub struct FalseComplaint(Mutex<BTreeSet<Digest>>);

impl Behavior for FalseComplaint {
    fn send_unsolicited(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let Some((mixing, (index, keys))) =
            tip.get_ledger().get_mixing().zip(tip.membership.as_ref())
        else {
            return;
        };
        let mut sent_ids = self.0.lock();
        let previous_ids = std::mem::take(&mut *sent_ids);
        for statement in list_statements(mixing, *index) {
            let id = qcf_crypto::hash::hash_labeled("qcf-lab-statement", &statement);
            if sent_ids.insert(id) && !previous_ids.contains(&id) {
                let transaction = statement.sign(&tip.network, *index, &keys.signing_key);
                let transactions = vec![transaction.into()];
                let message = PendingMessage { transactions, ..PendingMessage::default() };
                server.send_lie(Channel::Pending, &server.list_peers(), encode_message(&message));
            }
        }
    }
}

fn list_statements(mixing: &MixingState, receiver: ServerIndex) -> Vec<Statement> {
    let shuffled = mixing.batches.iter().filter(|(_, batch)| batch.output.is_some());
    let mut statements =
        Vec::from_iter(shuffled.map(|(&id, batch)| Statement::OutputLost(batch.get_next_hop(id))));
    let Some(dkg) = &mixing.keys.dkg else { return statements };
    for (&dealer, dealing) in &dkg.dealings {
        // Its point is valid, so only the proof of equality refutes it.
        let proof =
            EqualityProof { challenge: ScalarBytes([1; 32]), response: ScalarBytes([1; 32]) };
        let complaint =
            Complaint { dealer, receiver, agreed_point: dealing.ephemeral_point, proof };
        statements.push(Statement::Dkg { number: dkg.number, step: DkgStep::Complaint(complaint) });
    }
    statements
}
