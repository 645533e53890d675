//! The rules, with steps that no honest server would post.

use qcf_crypto::{multisig::SigningKey, threshold::MasterShare};
use qcf_mixnet::KEY_COUNT;
use qcf_protocol::{
    Handover, Proposal,
    change::reshare::{Announcement, ReshareStep, permits_proofs},
    constants::{HEADER_VERSION, MAX_SERVER_COUNT},
    mixing::{Transaction, get_threshold},
    registration::{MAX_REVOCATION_COUNT, RevocationEntry},
    testing::{START_MS, TestNetwork},
};
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::ledger::{Executor, Ledger, summary::MAX_CONTROL_SIZE, to_record_key};

/// A reshare to the same servers.
struct Fixture {
    test: TestNetwork,
    reshares: Reshares,
    change: Change,
    time_ms: u64,
    rng: StdRng,
}

impl Fixture {
    fn new() -> Self {
        Self::with_servers(4)
    }

    fn with_servers(server_count: usize) -> Self {
        let test = TestNetwork::new(server_count, 1, 1);
        let config = test.network.get_config();
        let proposal = Proposal {
            network_id: *test.network.get_id(),
            epoch: 1,
            attempt: Digest([0; 32]),
            expiry_ms: Some(START_MS + 10_000_000),
            parameters: config.parameters.clone(),
            descriptors: Some(
                config.roster.members.iter().map(|it| it.descriptor.clone()).collect(),
            ),
        };
        let (change, mut reshares) =
            (Change::create_approved(proposal, &test.servers), Reshares::default());
        reshares.add_request(&test.network, &change);
        Self { test, reshares, change, time_ms: START_MS, rng: StdRng::seed_from_u64(1) }
    }

    /// The first `member_count` servers have announced, and servers 0 to 2 have dealt.
    fn with_dealings(member_count: u16) -> Self {
        let mut fixture = Self::new();
        for server in 0..member_count {
            let announcement = fixture.create_announcement(server);
            fixture.post_step(server, ReshareStep::Announcement(announcement)).unwrap();
        }
        fixture.advance_time(0);
        if member_count < 4 {
            fixture.advance_time(1);
        }
        for server in 0..3 {
            let dealing = fixture.create_dealing(server);
            fixture.post_step(server, dealing).unwrap();
        }
        fixture
    }

    fn get_attempt(&self) -> &Attempt {
        self.reshares.find_attempt().unwrap()
    }

    fn get_roster(&self) -> &Roster {
        &self.test.network.get_config().roster
    }

    fn advance_time(&mut self, grace_count: u64) {
        self.time_ms += grace_count * compute_grace_ms(&self.test.network.get_config().parameters);
        self.reshares.advance_time(&self.test.network, self.time_ms);
    }

    fn create_announcement(&mut self, server: u16) -> Announcement {
        let key = SigningKey::generate(&mut self.rng);
        Announcement::new(self.get_attempt().reshare.id, server, &key)
    }

    fn create_dealing(&mut self, dealer: u16) -> ReshareStep {
        let share = MasterShare::from_bytes(&self.test.servers[usize::from(dealer)].share).unwrap();
        let attempt = self.get_attempt();
        let (reshare, keys) = (attempt.reshare, attempt.list_member_keys(self.get_roster()));
        ReshareStep::Dealing(reshare.create_dealing(dealer, &share, &keys, &mut self.rng).unwrap())
    }

    /// Returns the change with the roster that the dealings yield.
    fn create_handover(&self) -> Change {
        let (attempt, current) = (self.get_attempt(), self.get_roster());
        let polynomial = attempt.reshare.combine_commitments(&attempt.list_dealings(current));
        let roster = attempt.create_roster(current, polynomial.unwrap());
        Change {
            handover: Some(Handover { roster, endorsements: Vec::new() }),
            ..self.change.clone()
        }
    }

    fn post_confirmation(&mut self, server: u16, roster: &Roster) {
        let (dealings_digest, polynomial) =
            (self.get_attempt().hash_dealings(), roster.polynomial.clone());
        self.post_step(server, ReshareStep::Confirmation { dealings_digest, polynomial }).unwrap();
    }

    fn post_step(&mut self, server: u16, step: ReshareStep) -> Result<(), VerifyError> {
        let identity = &self.test.servers[usize::from(server)].identity_key;
        self.post_signed(&step.sign(self.get_attempt().reshare.id, server, identity))
    }

    fn post_signed(&mut self, signed: &SignedReshareStep) -> Result<(), VerifyError> {
        let network = &self.test.network;
        self.reshares.check_step(network, HEADER_VERSION, signed)?.verify(network, signed)?;
        self.reshares.add_step(network, self.time_ms, signed);
        Ok(())
    }
}

#[test]
fn dealings_have_proofs_between_rosters_of_up_to_51_servers() {
    for (server_count, expected) in [(51, true), (52, false)] {
        let test = TestNetwork::new(server_count, 1, 1);
        assert_eq!(permits_proofs(&test.network.get_config().roster, server_count), expected);
    }
}

/// A voter executes a block before it verifies the approvals, so a faulty leader chooses the servers.
#[test]
fn a_block_refuses_an_unapproved_request_for_too_many_servers() {
    let Fixture { test, mut change, .. } = Fixture::new();
    let stranger = &TestNetwork::new(4, 1, 2).network.get_config().roster.members[0].clone();
    change.approvals.clear();
    change.proposal.descriptors = Some(vec![stranger.descriptor.clone(); MAX_SERVER_COUNT + 1]);
    let (genesis, transaction) =
        (Ledger::create_genesis(&test.network), Transaction::Reshare(Box::new(change)));
    let mut executor = Executor::new(&test.network, &genesis, 1, genesis.time_ms + 1).unwrap();
    let key = to_record_key(&transaction.compute_id());
    assert!(executor.add_transaction(&transaction, key, |_, _| None).is_err());
}

/// The state then has the dealings of one reshare, and the absent members' ciphertexts of the previous one.
#[test]
fn the_largest_reshare_with_proofs_fits_a_snapshot() {
    let mut fixture = Fixture::with_servers(51);
    let (network, current) = (fixture.test.network.clone(), fixture.get_roster().clone());
    let quorum = current.get_quorum() as u16;
    let add_steps = |fixture: &mut Fixture, step: ReshareStep| {
        let signed = step.sign(Digest([0; 32]), 0, &fixture.test.servers[0].identity_key);
        for server in 0..quorum {
            let signed = SignedReshareStep { server, ..signed.clone() };
            fixture.reshares.add_step(&network, fixture.time_ms, &signed);
        }
    };
    let announcement = fixture.create_announcement(0);
    add_steps(&mut fixture, ReshareStep::Announcement(announcement));
    (0..2).for_each(|grace_count| fixture.advance_time(grace_count));
    let dealing = fixture.create_dealing(0);
    add_steps(&mut fixture, dealing);
    let (pending, dealings_digest) =
        (fixture.reshares.pending.clone(), fixture.get_attempt().hash_dealings());
    let polynomial = current.polynomial.clone();
    add_steps(&mut fixture, ReshareStep::Confirmation { dealings_digest, polynomial });
    let Some(PendingReshare::Finished(result)) = fixture.reshares.pending else {
        panic!("a quorum has confirmed")
    };
    assert!(result.reshare.has_proofs);
    let reshares_size = borsh::object_length(&Reshares { pending, applied: Some(result) }).unwrap();
    let dkg_size = get_threshold(51) * (get_threshold(51) + 51 + 3) * KEY_COUNT * 32;
    let revocations_size = MAX_REVOCATION_COUNT * size_of::<RevocationEntry>();
    // A batch of 51 servers has under 200 bytes, and four later slots can each have 256.
    let later_batches_size = 4 * 256 * 200;
    // The last term holds the mixing keys, the other batches and a pending handover.
    let size = reshares_size + dkg_size + revocations_size + later_batches_size + (128 << 10);
    assert!(size <= MAX_CONTROL_SIZE, "{size} bytes, of which the reshares have {reshares_size}");
}

#[test]
fn only_an_approved_proposal_that_expires_later_replaces_the_pending_one() {
    let Fixture { test, mut reshares, mut change, .. } = Fixture::new();
    let expiry_ms = change.proposal.expiry_ms.unwrap();
    let result = reshares.check_request(&test.network, START_MS, &change);
    assert_eq!(result, Err(ChangeError::ResharePending { expiry_ms }.into()));
    change.proposal.expiry_ms = Some(expiry_ms + 1);
    assert_eq!(reshares.check_request(&test.network, START_MS, &change), Ok(()));
    assert!(change.verify_authorization(&test.network).is_err());
    reshares.advance_time(&test.network, expiry_ms + 1);
    assert!(reshares.is_empty());
}

/// An endorsed roster needs no reshare in the ledger, so only these signatures protect it.
#[test]
fn an_endorsed_roster_needs_the_signature_of_every_member() {
    let Fixture { test, reshares, mut change, .. } = Fixture::new();
    let roster = Roster { version: 1, ..test.network.get_config().roster.clone() };
    change.add_handover(roster, &test.servers);
    assert_eq!(reshares.check_handover(&change), Ok(()));
    assert_eq!(change.verify_authorization(&test.network), Ok(()));
    let forgeries: [fn(&mut Handover); 3] = [
        |handover| handover.endorsements.swap(0, 1),
        |handover| handover.endorsements.truncate(3),
        |handover| handover.roster.polynomial.swap(1, 2),
    ];
    for forge_handover in forgeries {
        let mut forged = change.clone();
        forge_handover(forged.handover.as_mut().unwrap());
        assert!(forged.verify_authorization(&test.network).is_err());
    }
}

#[test]
fn a_step_needs_the_signature_of_its_server_for_this_attempt() {
    let mut fixture = Fixture::new();
    let (step, id) = (
        ReshareStep::Announcement(fixture.create_announcement(0)),
        fixture.get_attempt().reshare.id,
    );
    let [own, other] = [0, 1].map(|server| fixture.test.servers[server].identity_key.clone());
    assert!(fixture.post_signed(&step.clone().sign(id, 0, &other)).is_err());
    assert!(fixture.post_signed(&step.clone().sign(Digest([0; 32]), 0, &own)).is_err());
    assert!(fixture.post_signed(&step.clone().sign(id, 4, &own)).is_err());
    assert_eq!(fixture.post_signed(&step.sign(id, 0, &own)), Ok(()));
}

#[test]
fn nobody_announces_the_signing_key_of_another_member() {
    let mut fixture = Fixture::new();
    let announcement = ReshareStep::Announcement(fixture.create_announcement(0));
    assert!(fixture.post_step(1, announcement.clone()).is_err());
    let in_use = Announcement::new(
        fixture.get_attempt().reshare.id,
        1,
        &fixture.test.servers[2].signing_key,
    );
    assert!(fixture.post_step(1, ReshareStep::Announcement(in_use)).is_err());
    assert_eq!(fixture.post_step(0, announcement), Ok(()));
}

#[test]
fn only_more_than_f_rejections_remove_a_dealing_and_bar_its_dealer() {
    let mut fixture = Fixture::with_dealings(3);
    let dealing_digest = fixture.get_attempt().dealings[&2].get_digest();
    let rejection = ReshareStep::Rejection { dealer: 2, dealing_digest };
    fixture.post_step(0, rejection.clone()).unwrap();
    assert!(fixture.post_step(0, rejection.clone()).is_err());
    assert!(fixture.post_step(1, ReshareStep::Rejection { dealer: 1, dealing_digest }).is_err());
    assert_eq!(fixture.get_attempt().dealings.len(), 3);
    fixture.post_step(3, rejection).unwrap();
    let [barred, other] = [2, 3].map(|dealer| fixture.create_dealing(dealer));
    assert_eq!(fixture.post_step(2, barred.clone()), Err(ChangeError::WrongReshareStep.into()));
    assert!(fixture.post_step(3, barred).is_err(), "it shares another server's share");
    assert_eq!(fixture.post_step(3, other), Ok(()));
}

#[test]
fn a_handover_needs_the_roster_that_a_quorum_has_confirmed() {
    let mut fixture = Fixture::with_dealings(3);
    fixture.advance_time(1000);
    let (change, current) = (fixture.create_handover(), fixture.get_roster().clone());
    let roster = change.handover.clone().unwrap().roster;
    assert_eq!(roster.members[3].signing_key, current.members[3].signing_key);
    for member in 0..4 {
        assert_eq!(fixture.reshares.check_handover(&change), Err(ChangeError::NotReshared.into()));
        fixture.post_confirmation(member, if member == 0 { &current } else { &roster });
    }
    assert_eq!(fixture.reshares.check_handover(&change), Ok(()));
    let mut forged = change.clone();
    forged.handover.as_mut().unwrap().roster.polynomial = current.polynomial;
    assert!(fixture.reshares.check_handover(&forged).is_err());

    fixture.reshares.apply_change(&change);
    fixture.reshares.apply_change(&Change { handover: None, ..change });
    let applied = fixture.reshares.applied.unwrap();
    assert_eq!(applied.roster, roster);
    assert!(applied.dealings[0].1.ciphertexts.iter().map(Vec::len).eq([48, 0, 0, 0]));
}

#[test]
fn dealings_without_proofs_need_every_member_and_are_replaced_after_a_timeout() {
    let mut fixture = Fixture::with_dealings(4);
    let (first, change) = (fixture.get_attempt().reshare, fixture.create_handover());
    let roster = change.handover.clone().unwrap().roster;
    (0..3).for_each(|member| fixture.post_confirmation(member, &roster));
    assert!(!first.has_proofs && fixture.reshares.check_handover(&change).is_err());
    let running = fixture.reshares.clone();
    fixture.post_confirmation(3, &roster);
    assert_eq!(fixture.reshares.check_handover(&change), Ok(()));

    fixture.reshares = running;
    fixture.advance_time(1);
    let attempt = fixture.get_attempt();
    assert!(
        attempt.reshare.has_proofs && attempt.reshare.id != first.id && attempt.dealings.is_empty()
    );
}

/// journal/bugs/fixed/operations/large-roster-1.md
#[test]
fn departing_server_cannot_deal_in_every_other_attempt_of_a_roster_without_proofs() {
    // 54 continuing servers are a quorum of 55, and none of 85.
    for (server_count, expected_results) in [(55, [false, true, false]), (85, [true; 3])] {
        let mut fixture = Fixture::with_servers(server_count);
        fixture.change.proposal.descriptors.as_mut().unwrap().truncate(54);
        fixture.reshares.add_request(&fixture.test.network, &fixture.change);
        for server in 0..54 {
            let announcement = fixture.create_announcement(server);
            fixture.post_step(server, ReshareStep::Announcement(announcement)).unwrap();
        }
        let results = [0, 1, 2].map(|grace_count| {
            fixture.advance_time(grace_count);
            let [continuing, departing] = [0, 54].map(|dealer| fixture.create_dealing(dealer));
            fixture.post_step(0, continuing).unwrap();
            let identity = &fixture.test.servers[54].identity_key;
            let signed = departing.sign(fixture.get_attempt().reshare.id, 54, identity);
            // A stored block of version 1 can hold it in any attempt.
            fixture.reshares.check_step(&fixture.test.network, 1, &signed).unwrap();
            fixture.post_signed(&signed).is_ok()
        });
        assert_eq!(results, expected_results, "{server_count} servers");
    }
}
