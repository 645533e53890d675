use qcf_crypto::threshold::{MasterShare, PublicPolynomial, ShareVerifier};
use rand::RngExt;

use super::*;
use crate::plan::create_test_plan;

const MEMBER_COUNT: usize = 7;

/// Members that exchange messages in a seeded order, with the driver's replay on reconnection.
struct Simulation<'a> {
    plan: &'a Plan,
    identities: &'a [ed25519::SigningKey],
    machines: Vec<Machine<'a>>,
    stored: BTreeMap<usize, (Roster, RosterKeys)>,
    completed: BTreeSet<usize>,
    /// Sender, recipient and message.
    sent: Vec<(usize, usize, Message)>,
    in_flight: Vec<(usize, usize, Message)>,
    rng: StdRng,
}

impl<'a> Simulation<'a> {
    fn new((plan, identities): &'a (Plan, Vec<ed25519::SigningKey>), seed: u64) -> Self {
        let mut simulation = Self {
            plan,
            identities,
            machines: Vec::new(),
            stored: BTreeMap::new(),
            completed: BTreeSet::new(),
            sent: Vec::new(),
            in_flight: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
        };
        for member in 0..identities.len() {
            simulation.machines.push(simulation.start_machine(member, member as u8));
            simulation.perform_actions(member);
        }
        simulation
    }

    fn start_machine(&self, member: usize, seed: u8) -> Machine<'a> {
        Machine::start(self.plan, self.identities[member].clone(), &[seed; 32]).unwrap()
    }

    fn perform_actions(&mut self, member: usize) {
        while let Some(action) = self.machines[member].take_action() {
            match action {
                Action::Send(recipient, message) => {
                    if message.get_step() == Step::Endorsement {
                        assert!(self.stored.contains_key(&member), "endorsed before storing keys");
                    }
                    self.sent.push((member, recipient, message.clone()));
                    self.in_flight.push((member, recipient, message));
                }
                Action::StoreKeys(roster, keys) => {
                    self.machines[member].endorse_roster(&roster).unwrap();
                    assert!(self.stored.insert(member, (*roster, keys)).is_none());
                }
                Action::Complete(_) => _ = self.completed.insert(member),
            }
        }
    }

    /// Delivers up to `limit` messages. `filter` may alter each, or drop it by returning false.
    fn deliver_messages(
        &mut self,
        limit: usize,
        filter: impl Fn(usize, usize, &mut Message) -> bool,
    ) {
        for _ in 0..limit {
            if self.in_flight.is_empty() {
                return;
            }
            let position = self.rng.random_range(0..self.in_flight.len());
            let (sender, recipient, mut message) = self.in_flight.swap_remove(position);
            if filter(sender, recipient, &mut message) {
                self.machines[recipient].receive_message(sender, message).unwrap();
                self.perform_actions(recipient);
            }
        }
    }

    fn restart_member(&mut self, member: usize) {
        self.sent.retain(|(sender, ..)| *sender != member);
        self.in_flight.retain(|(sender, ..)| *sender != member);
        self.in_flight.extend(self.sent.iter().filter(|(_, to, _)| *to == member).cloned());
        self.completed.remove(&member);
        self.machines[member] = self.start_machine(member, member as u8);
        if let Some((roster, _)) = self.stored.get(&member) {
            self.machines[member].endorse_roster(roster).unwrap();
        }
        self.perform_actions(member);
    }

    fn assert_stored_keys_are_valid(&mut self) {
        let Some((expected, _)) = self.stored.values().next() else { return };
        expected.validate().unwrap();
        let polynomial = PublicPolynomial::decode(&expected.polynomial).unwrap();
        let verifier = ShareVerifier::new(polynomial, &["identity"], &mut self.rng);
        for (&index, (roster, keys)) in &self.stored {
            let member = &roster.members[index];
            assert_eq!(roster, expected);
            assert_eq!(member.signing_key, keys.signing_key.get_public_key());
            let issued =
                MasterShare::from_bytes(&keys.share).unwrap().issue_key_shares(&["identity"]);
            let decoded = verifier.decode_share(member.share_index.into(), &issued).unwrap();
            assert!(verifier.verify_shares(vec![decoded], &mut self.rng).1.is_empty());
        }
    }
}

/// Lets `alter` change member 0's messages to member 1, and returns member 1's faults. The
/// ceremony must then complete for nobody.
fn run_with_altered_messages(alter: impl Fn(&mut Message)) -> Vec<(usize, Fault)> {
    let fixture = create_test_plan(MEMBER_COUNT as u8);
    let mut simulation = Simulation::new(&fixture, 0);
    simulation.deliver_messages(usize::MAX, |sender, recipient, message| {
        if (sender, recipient) == (0, 1) {
            alter(message);
        }
        true
    });
    assert!(simulation.completed.is_empty());
    simulation.machines[1].get_faults().clone().into_iter().collect()
}

fn sign_announcement(key: multisig::PublicKeyBytes, proof: multisig::Signature) -> Announcement {
    let (plan, identities) = create_test_plan(MEMBER_COUNT as u8);
    Announcement::sign(&plan.id, &identities[0], key, proof)
}

#[test]
fn members_agree_despite_reordering_and_restarts_at_any_step() {
    let fixture = create_test_plan(MEMBER_COUNT as u8);
    for seed in 0..24 {
        let mut simulation = Simulation::new(&fixture, seed);
        for delivery_count in [seed as usize * 10, 20, 20] {
            simulation.deliver_messages(delivery_count, |_, _, _| true);
            let member = simulation.rng.random_range(0..MEMBER_COUNT);
            simulation.restart_member(member);
        }
        simulation.deliver_messages(usize::MAX, |_, _, _| true);
        assert_eq!(simulation.completed.len(), MEMBER_COUNT, "seed {seed}");
        assert!(simulation.machines.iter().all(|machine| machine.get_faults().is_empty()));
        simulation.assert_stored_keys_are_valid();
    }
}

#[test]
fn member_that_is_cut_off_holds_a_valid_share_or_nobody_completes() {
    let fixture = create_test_plan(8);
    let mut outcomes = BTreeSet::new();
    for delivery_count in (0..=320).step_by(20) {
        let mut simulation = Simulation::new(&fixture, delivery_count as u64);
        simulation.deliver_messages(delivery_count, |_, _, _| true);
        simulation
            .deliver_messages(usize::MAX, |sender, recipient, _| sender != 7 && recipient != 7);
        simulation.assert_stored_keys_are_valid();
        assert!(simulation.completed.is_empty() || simulation.stored.contains_key(&7));
        outcomes.insert(simulation.completed.is_empty());
    }
    assert_eq!(outcomes.len(), 2, "the cut must fall both before and after the endorsement");
}

#[test]
fn member_that_does_not_acknowledge_is_named_and_no_log_is_published() {
    let fixture = create_test_plan(MEMBER_COUNT as u8);
    let mut simulation = Simulation::new(&fixture, 0);
    simulation.deliver_messages(usize::MAX, |sender, _, message| {
        sender != 6 || message.get_step() != Step::Acknowledgement
    });
    assert_eq!(simulation.machines[0].get_missing(), (Step::Acknowledgement, vec![6]));
    assert!(simulation.sent.iter().all(|(.., message)| message.get_step() < Step::DealerLog));
}

#[test]
fn invalid_messages_name_their_sender() {
    let faults = run_with_altered_messages(|message| {
        if let Message::Dealing(dealing) = message {
            dealing.evaluation[31] ^= 1;
        }
    });
    assert!(matches!(faults[..], [(0, Fault::InvalidDealing(_))]), "{faults:?}");
    let faults = run_with_altered_messages(|message| {
        if let Message::Acknowledgement(bytes) = message {
            bytes[40] ^= 1;
        }
    });
    assert_eq!(faults, [(0, Fault::InvalidAcknowledgement)]);
    let faults = run_with_altered_messages(|message| {
        if let Message::DealerLog(bytes) = message {
            bytes.pop();
        }
    });
    assert!(matches!(faults[..], [(0, Fault::InvalidDealerLog(_))]), "{faults:?}");
    let faults = run_with_altered_messages(|message| {
        if let Message::Echo(announcements) = message {
            announcements[2].proof_of_possession.0[47] ^= 1;
        }
    });
    assert_eq!(faults, [(0, Fault::ForgedEcho)]);
}

#[test]
fn signing_key_needs_a_subgroup_point_and_a_proof_of_possession() {
    let [key, other_key] =
        [1, 2].map(|byte| multisig::SigningKey::from_bytes(&[byte; 32]).unwrap());
    let mut identity_key = multisig::PublicKeyBytes([0; 96]);
    let [mut identity_proof, mut small_order_proof] = [multisig::Signature([0; 48]); 2];
    (identity_key.0[0], identity_proof.0[0], small_order_proof.0[0]) = (0xc0, 0xc0, 0x80);
    for (public_key, proof) in [
        (key.get_public_key(), other_key.prove_possession()),
        (key.get_public_key(), key.sign(&key.get_public_key().0)),
        (key.get_public_key(), small_order_proof),
        (identity_key, identity_proof),
    ] {
        let faults = run_with_altered_messages(|message| {
            if let Message::Announcement(announcement) = message {
                *announcement = sign_announcement(public_key, proof);
            }
        });
        assert_eq!(faults, [(0, Fault::InvalidAnnouncement)]);
    }
}

#[test]
fn member_that_announces_two_keys_is_named() {
    let key = multisig::SigningKey::from_bytes(&[1; 32]).unwrap();
    let faults = run_with_altered_messages(|message| {
        if let Message::Announcement(announcement) = message {
            *announcement = sign_announcement(key.get_public_key(), key.prove_possession());
        }
    });
    assert_eq!(faults, [(0, Fault::ConflictingAnnouncements)]);
}

#[test]
fn dealer_that_deals_two_polynomials_cannot_produce_a_log_and_is_named() {
    let fixture = create_test_plan(MEMBER_COUNT as u8);
    let mut dealer = Dkg::new(&fixture.0, &fixture.1[0]).unwrap();
    let dealings = dealer.start_dealer(&[9; 32]).unwrap();
    let (_, other_dealing) = dealings.iter().find(|(recipient, _)| *recipient == 1).unwrap();
    let mut simulation = Simulation::new(&fixture, 0);
    simulation.deliver_messages(usize::MAX, |sender, recipient, message| {
        if let (0, 1, Message::Dealing(dealing)) = (sender, recipient, message) {
            *dealing = other_dealing.clone();
        }
        true
    });
    for machine in &simulation.machines[1..] {
        assert_eq!(machine.get_missing(), (Step::DealerLog, vec![0]));
    }
}

#[test]
fn restarted_member_completes_from_one_peers_result() {
    let fixture = create_test_plan(MEMBER_COUNT as u8);
    let mut simulation = Simulation::new(&fixture, 0);
    simulation.deliver_messages(usize::MAX, |_, _, _| true);
    let endorsements: Vec<_> = simulation.machines[0].endorsements.values().copied().collect();
    simulation.restart_member(3);
    let forged = Message::Complete(vec![endorsements[0]; MEMBER_COUNT]);
    simulation.in_flight = vec![(1, 3, forged)];
    simulation.deliver_messages(1, |_, _, _| true);
    assert!(!simulation.completed.contains(&3));
    assert_eq!(simulation.machines[3].get_faults()[&1], Fault::InvalidEndorsement);
    simulation.in_flight = vec![(0, 3, Message::Complete(endorsements))];
    simulation.deliver_messages(1, |_, _, _| true);
    assert!(simulation.completed.contains(&3));
}
