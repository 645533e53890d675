//! The event loop's steps for attestations: signing the peers' nonce roots, and running the actions
//! of the `Attester` for this server's own.

pub(super) mod attester;

use futures::FutureExt;
use qcf_consensus::Runtime;
use qcf_crypto::multisig::Signature;
use qcf_protocol::attestation::Statement;

use super::{
    Completion, Replica,
    peers::{admission::Violation, costs, messages::Query},
    storage::disk::spawn_blocking_task,
};
use attester::AttestationCheckResult;

impl<E: Runtime> Replica<E> {
    /// Signs `requested`, with its bound raised to this server's finalize votes. Returns `None` for
    /// another epoch, or while the votes of an earlier run are unknown.
    pub(super) fn sign_statement(&self, requested: Statement) -> Option<(Statement, Signature)> {
        let keys = self.epoch.keys.as_ref().filter(|_| requested.epoch == self.epoch.number)?;
        let own_bound = self.supervisor.get_engine(&self.epoch)?.get_finalize_bound()?;
        let statement = Statement { view_bound: requested.view_bound.max(own_bound), ..requested };
        Some((
            statement,
            keys.signing_key.sign(&statement.encode_message(self.epoch.network.get_id())),
        ))
    }

    /// Returns when the next round is due.
    pub(super) fn poll_attester(&mut self) -> Option<u64> {
        let finalized_view = self.finalizer.get_finalized_view(&self.epoch);
        for (nonce_root, signers) in self.attester.take_requests(&self.epoch, &self.time) {
            // Signers that lag behind this server then share one bound.
            let requested =
                Statement { epoch: self.epoch.number, nonce_root, view_bound: finalized_view };
            for (_, peer) in self.epoch.list_peers().filter(|&(index, _)| !signers.contains(index))
            {
                self.peers.send_loop_query(peer, Query::Attestation(requested), &self.time);
            }
            if let Some(index) = self.epoch.index.filter(|&index| !signers.contains(index))
                && let Some((statement, signature)) = self.sign_statement(requested)
            {
                self.attester.add_signature(index, &statement, signature);
            }
        }
        for check in self.attester.take_checks(&self.epoch, finalized_view) {
            costs::record_job();
            let run = move || Ok(Completion::AttestationChecked(check.run()));
            self.tasks.push(spawn_blocking_task(&self.context, run).boxed());
        }
        self.attester.get_deadline_ms()
    }

    pub(super) fn finish_attestation_check(&mut self, result: AttestationCheckResult) {
        let forgers = self.attester.finish_check(result, &self.epoch);
        let forgers =
            Vec::from_iter(self.epoch.list_peers().filter(|(index, _)| forgers.contains(index)));
        for (_, peer) in forgers {
            self.block_peer(peer, Violation::ForgedAttestation);
        }
    }
}
