//! The rules, with steps that no honest server would post.

use qcf_crypto::{multisig::SigningKey, reshare::HelperSecret, threshold::MasterShare};
use qcf_protocol::{
    Handover, Proposal,
    change::reshare::{
        Announcement, Complaint, ReshareStep, count_required_helpers, create_reshare,
    },
    testing::{START_MS, TestNetwork},
};
use rand::{SeedableRng, rngs::StdRng};

use super::*;

/// A reshare of 4 servers to the same ones.
struct Fixture {
    test: TestNetwork,
    reshares: Reshares,
    change: Change,
    secrets: Vec<HelperSecret>,
    rng: StdRng,
}

impl Fixture {
    fn new() -> Self {
        let (test, mut rng) = (TestNetwork::new(4, 1, 1), StdRng::seed_from_u64(1));
        let config = test.network.get_config();
        let proposal = Proposal {
            network_id: *test.network.get_id(),
            epoch: 1,
            attempt: Digest([0; 32]),
            expiry_ms: Some(START_MS + 1_000_000),
            parameters: config.parameters.clone(),
            descriptors: Some(
                config.roster.members.iter().map(|it| it.descriptor.clone()).collect(),
            ),
        };
        let (change, mut reshares) =
            (Change::create_approved(proposal, &test.servers), Reshares::default());
        reshares.add_request(&test.network, &change);
        let secrets = (0..4).map(|_| HelperSecret::generate(&mut rng)).collect();
        Self { test, reshares, change, secrets, rng }
    }

    /// Every server has announced, and servers 0 to 2 have dealt.
    fn with_dealings() -> Self {
        let mut fixture = Self::new();
        for server in 0..4 {
            let announcement = fixture.create_announcement(server);
            fixture.post_step(server, ReshareStep::Announcement(announcement)).unwrap();
        }
        fixture.reshares.advance_time(&fixture.test.network, START_MS);
        for server in 0..3 {
            let dealing = fixture.create_dealing(server, server);
            fixture.post_step(server, dealing).unwrap();
        }
        fixture
    }

    fn get_attempt(&self) -> &Attempt {
        self.reshares.find_attempt().unwrap()
    }

    fn create_announcement(&mut self, server: u16) -> Announcement {
        let (key, id) = (SigningKey::generate(&mut self.rng), self.get_attempt().reshare.id);
        Announcement::new(id, server, &key, &self.secrets[usize::from(server)], 4)
    }

    fn create_dealing(&mut self, dealer: u16, share_owner: u16) -> ReshareStep {
        let keys = Vec::from_iter(self.secrets.iter().map(|it| Some(it.derive_public_key(dealer))));
        let share = MasterShare::from_bytes(&self.test.servers[usize::from(share_owner)].share);
        let reshare = self.get_attempt().reshare;
        ReshareStep::Dealing(reshare.create_dealing(&share.unwrap(), &keys, &mut self.rng))
    }

    fn post_step(&mut self, server: u16, step: ReshareStep) -> Result<(), VerifyError> {
        let identity = &self.test.servers[usize::from(server)].identity_key;
        self.post_signed(&step.sign(self.get_attempt().reshare.id, server, identity))
    }

    fn post_signed(&mut self, signed: &SignedReshareStep) -> Result<(), VerifyError> {
        let network = &self.test.network;
        self.reshares.check_step(network, signed)?.verify(network, signed)?;
        self.reshares.add_step(network, START_MS, signed);
        Ok(())
    }
}

#[test]
fn the_helper_threshold_exceeds_both_fault_limits_and_needs_only_a_quorum_unless_the_roster_shrinks()
 {
    let current = TestNetwork::new(40, 1, 1).network.get_config().roster.clone();
    for (member_count, expected) in [
        (40, (14, 27)),
        (39, (15, 27)),
        (38, (14, 26)),
        (41, (15, 28)),
        (37, (14, 26)),
        (27, (14, 22)),
    ] {
        let reshare = create_reshare(Digest([0; 32]), &current, member_count);
        assert_eq!((reshare.helper_threshold, count_required_helpers(&reshare)), expected);
    }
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
    let announcement = fixture.create_announcement(0);
    assert!(fixture.post_step(1, ReshareStep::Announcement(announcement.clone())).is_err());
    let id = fixture.get_attempt().reshare.id;
    let in_use =
        Announcement::new(id, 1, &fixture.test.servers[2].signing_key, &fixture.secrets[1], 4);
    assert!(fixture.post_step(1, ReshareStep::Announcement(in_use)).is_err());
    let short = Announcement { helper_keys: Vec::new(), ..announcement.clone() };
    assert!(fixture.post_step(0, ReshareStep::Announcement(short)).is_err());
    assert_eq!(fixture.post_step(0, ReshareStep::Announcement(announcement)), Ok(()));
}

#[test]
fn a_complaint_removes_only_an_invalid_dealing_and_bars_its_dealer() {
    let mut fixture = Fixture::with_dealings();
    let complain = |fixture: &mut Fixture, dealer, key_dealer| {
        let dealing_digest = fixture.get_attempt().dealings[&dealer].get_digest();
        let private_key = *fixture.secrets[1].derive_private_key(key_dealer);
        fixture
            .post_step(1, ReshareStep::Complaint(Complaint { dealer, dealing_digest, private_key }))
    };
    for key_dealer in [0, 2] {
        let expected = ChangeError::FalseComplaint { dealer: 0 }.into();
        assert_eq!(complain(&mut fixture, 0, key_dealer), Err(expected));
    }
    let Some(PendingReshare::Running(attempt)) = &mut fixture.reshares.pending else { panic!() };
    attempt.dealings.remove(&2);
    let foreign_share = fixture.create_dealing(3, 2);
    assert!(fixture.post_step(3, foreign_share).is_err());
    let wrong_keys = fixture.create_dealing(2, 3);
    fixture.post_step(3, wrong_keys).unwrap();
    assert_eq!(complain(&mut fixture, 3, 3), Ok(()));
    let [barred, other] = [3, 2].map(|dealer| fixture.create_dealing(dealer, dealer));
    assert_eq!(fixture.post_step(3, barred), Err(ChangeError::WrongReshareStep.into()));
    assert_eq!(fixture.post_step(2, other), Ok(()));
}

#[test]
fn a_handover_needs_the_roster_on_which_enough_helpers_agree() {
    let mut fixture = Fixture::with_dealings();
    let current = fixture.test.network.get_config().roster.clone();
    let attempt = fixture.get_attempt().clone();
    let polynomial = attempt.reshare.combine_commitments(&attempt.list_dealers(&current)).unwrap();
    let roster = Roster { version: 1, polynomial, members: attempt.list_members(&current) };
    let mut change = fixture.change.clone();
    change.handover = Some(Handover { roster: roster.clone(), endorsements: Vec::new() });
    for helper in 0..4 {
        assert_eq!(fixture.reshares.check_handover(&change), Err(ChangeError::NotReshared.into()));
        let polynomial = if helper == 0 { &current.polynomial } else { &roster.polynomial }.clone();
        let delivery = Delivery {
            ephemeral_key: current.members[0].signing_key,
            ciphertexts: vec![[0; 32]; 4],
        };
        let dealings_digest = attempt.hash_dealings();
        fixture
            .post_step(helper, ReshareStep::Delivery { dealings_digest, polynomial, delivery })
            .unwrap();
    }
    assert_eq!(fixture.reshares.check_handover(&change), Ok(()));
    let mut forged = change.clone();
    forged.handover.as_mut().unwrap().roster.polynomial = current.polynomial;
    assert!(fixture.reshares.check_handover(&forged).is_err());

    fixture.reshares.apply_change(&change);
    fixture.reshares.apply_change(&Change { handover: None, ..change });
    assert_eq!(fixture.reshares.applied.unwrap().roster, roster);
}

#[test]
fn an_attempt_without_progress_starts_again_with_other_keys() {
    let mut fixture = Fixture::with_dealings();
    let (first, network) = (fixture.get_attempt().reshare.id, fixture.test.network.clone());
    let timeout_ms = 3 * compute_grace_ms(&network.get_config().parameters);
    fixture.reshares.advance_time(&network, START_MS + timeout_ms - 1);
    assert_eq!(fixture.get_attempt().reshare.id, first);
    fixture.reshares.advance_time(&network, START_MS + timeout_ms);
    let attempt = fixture.get_attempt();
    assert!(attempt.reshare.id != first && attempt.announcements.is_empty());
    assert_eq!(attempt.failure_count, 1);
}
