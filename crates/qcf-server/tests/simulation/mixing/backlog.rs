//! The limit on unfinished batches, which one slot's envelopes must not use up for another.

use std::sync::Arc;

use qcf_protocol::{
    Body, Network, VerifyError,
    mixing::{EnvelopeSubmission, MixingError, Transaction},
};
use qcf_server::{Executor, Ledger};
use qcf_testing::cluster::Setup;

const SLOT_MS: u64 = 1_200_000;

/// Executes blocks, which checks no proof. So copies with other first points stand for paid envelopes.
struct Chain {
    network: Network,
    ledger: Arc<Ledger>,
    template: EnvelopeSubmission,
    envelope_count: u64,
}

/// journal/bugs/fixed/mixing/review-102.md
#[test]
fn a_full_later_slot_leaves_the_capacity_of_every_other_open_slot() {
    run_chain(|mut chain| {
        let slots = chain.network.get_open_slots(chain.ledger.time_ms);
        let full_slot = slots.end - 1;
        assert_eq!(chain.fill_slot(full_slot), 70 * 1200);
        for _ in slots.start..full_slot {
            for slot in chain.network.get_open_slots(chain.ledger.time_ms) {
                assert_eq!(chain.takes_envelope(slot), slot != full_slot, "slot {slot}");
            }
            assert!(!chain.ledger.get_mixing().unwrap().is_backlog_full(&chain.network));
            chain.add_block(SLOT_MS, |_| {});
        }
        // Once it has begun, the servers must mix it first.
        let mut slots = chain.network.get_open_slots(chain.ledger.time_ms);
        assert!(slots.start == full_slot && !slots.any(|slot| chain.takes_envelope(slot)));
        assert!(chain.ledger.get_mixing().unwrap().is_backlog_full(&chain.network));
    });
}

#[test]
fn the_last_open_slots_together_leave_the_capacity_of_the_current_one() {
    run_chain(|mut chain| {
        for slot in chain.network.get_open_slots(chain.ledger.time_ms).rev() {
            assert_eq!(chain.fill_slot(slot), 70 * 1200, "slot {slot}");
        }
    });
}

fn run_chain(test: impl FnOnce(Chain)) {
    let setup = Setup {
        slot_s: 1200,
        pass_limit_per_s: 70,
        cover_per_mailbox_per_hour: 24,
        ..Setup::for_mixing(4)
    };
    test(setup.run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let slots = [terms.get_open_slots(&cluster.network).start; 5];
        Chain {
            template: cluster.create_send(&terms, &slots).submission,
            network: cluster.network.clone(),
            ledger: cluster.get_honest_tip().get_ledger().clone(),
            envelope_count: 0,
        }
    }));
}

impl Chain {
    /// Returns how many envelopes `slot` has taken.
    fn fill_slot(&mut self, slot: u64) -> u64 {
        let (mut accepted_count, mut is_full) = (0, false);
        while !is_full {
            let transactions = Vec::from_iter((0..400).map(|_| self.create_envelopes(slot)));
            self.add_block(1, |executor| {
                for transaction in &transactions {
                    is_full =
                        is_backlog_full(
                            executor.add_transaction(transaction, [0; 16], |_, _| None),
                        );
                    accepted_count += if is_full { 0 } else { 5 };
                }
            });
        }
        accepted_count
    }

    fn takes_envelope(&mut self, slot: u64) -> bool {
        let (transaction, time_ms) = (self.create_envelopes(slot), self.ledger.time_ms);
        let result =
            self.ledger.check_transaction(&self.network, time_ms, &transaction, |_, _| None);
        !is_backlog_full(result.map(drop))
    }

    fn create_envelopes(&mut self, slot: u64) -> Transaction {
        let mut submission = self.template.clone();
        submission.beacon_number = self.ledger.mixing_proof.as_ref().unwrap().view.beacon.number;
        for envelope in &mut submission.envelopes {
            self.envelope_count += 1;
            envelope.slot = slot;
            envelope.sealed.row.0[..8].copy_from_slice(&self.envelope_count.to_le_bytes());
        }
        Transaction::Envelopes(submission)
    }

    fn add_block(&mut self, delay_ms: u64, add_transactions: impl FnOnce(&mut Executor)) {
        let (view, time_ms) = (self.ledger.view + 1, self.ledger.time_ms + delay_ms);
        let mut executor = Executor::new(&self.network, &self.ledger, view, time_ms).unwrap();
        add_transactions(&mut executor);
        self.ledger = executor.build_block(Body::default()).unwrap().ledger;
    }
}

fn is_backlog_full(result: Result<(), VerifyError>) -> bool {
    match result {
        Ok(()) => false,
        Err(VerifyError::Mixing(MixingError::BacklogFull { .. })) => true,
        Err(error) => panic!("{error}"),
    }
}
