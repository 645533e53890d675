use super::*;
use crate::plan::create_test_plan;

/// Returns member 1 of 40, and member 0's dealing for it.
fn create_dealing() -> (Dkg, Dealing) {
    let (plan, identities) = create_test_plan(40);
    let dealings = Dkg::new(&plan, &identities[0]).unwrap().start_dealer(&[0; 32]).unwrap();
    let (_, dealing) = dealings.into_iter().find(|(recipient, _)| *recipient == 1).unwrap();
    (Dkg::new(&plan, &identities[1]).unwrap(), dealing)
}

fn get_rejection(player: &mut Dkg, dealing: &Dealing) -> String {
    match player.accept_dealing(0, dealing) {
        Err(Fault::InvalidDealing(reason)) => reason,
        other => panic!("expected an invalid dealing, got {other:?}"),
    }
}

#[test]
fn dealing_needs_exactly_a_quorum_of_commitments() {
    let (mut player, dealing) = create_dealing();
    let points: Vec<[u8; G1_BYTES]> = dealing.commitment[1..].as_chunks().0.to_vec();
    assert_eq!(points.len(), 27);
    for (count, expected) in [(0, "Length"), (26, "degree"), (28, "degree")] {
        let resized: Vec<_> = points.iter().copied().cycle().take(count).collect();
        let invalid = Dealing { commitment: resized.encode().to_vec(), ..dealing };
        let reason = get_rejection(&mut player, &invalid);
        assert!(reason.contains(expected), "{count} commitments: {reason}");
    }
    player.accept_dealing(0, &dealing).unwrap();
}

#[test]
fn identity_and_small_order_commitments_are_refused_at_decoding() {
    let (mut player, dealing) = create_dealing();
    // The first byte holds the flags. The points with x = 0 have order 3.
    for (flags, expected) in [(0xc0, "Infinity"), (0x80, "group")] {
        for offset in [1, 1 + 26 * G1_BYTES] {
            let mut invalid = dealing.clone();
            invalid.commitment[offset..][..G1_BYTES].fill(0);
            invalid.commitment[offset] = flags;
            let reason = get_rejection(&mut player, &invalid);
            assert!(reason.contains(expected), "{reason}");
        }
    }
}

#[test]
fn zero_oversized_and_wrong_evaluations_are_refused() {
    let (mut player, dealing) = create_dealing();
    for (byte, expected) in [(0, "Scalar"), (0xff, "Scalar"), (1, "does not match")] {
        let invalid = Dealing { commitment: dealing.commitment.clone(), evaluation: [byte; 32] };
        let reason = get_rejection(&mut player, &invalid);
        assert!(reason.contains(expected), "{reason}");
    }
}

#[test]
fn log_that_publishes_an_evaluation_is_refused() {
    let (plan, identities) = create_test_plan(4);
    let mut members: Vec<_> = identities.iter().map(|key| Dkg::new(&plan, key).unwrap()).collect();
    let dealings = members[0].start_dealer(&[0; 32]).unwrap();
    for (player, dealing) in dealings.iter().filter(|(player, _)| *player != 3) {
        let acknowledgement = members[*player].accept_dealing(0, dealing).unwrap();
        assert_eq!(members[0].accept_acknowledgement(*player, &acknowledgement), Ok(None));
    }
    let log = members[0].dealer.take().unwrap().finalize::<N3f1>().encode();
    let (_, unacknowledged) = dealings.iter().find(|(player, _)| *player == 3).unwrap();
    assert!(log.windows(32).any(|window| window == unacknowledged.evaluation));
    assert_eq!(members[1].accept_log(0, &log), Err(Fault::UnacknowledgedDealing));
    assert!(matches!(members[1].accept_log(2, &log), Err(Fault::InvalidDealerLog(_))));
}
