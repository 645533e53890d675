//! Keeps a handover within `MAX_CHANGE_SIZE`.

use qcf_crypto::ed25519::Signature;
use qcf_protocol::{
    Change, Descriptor, Handover, Member, Nonce, Proposal, Roster,
    change::readiness::{MemberState, Readiness, check_consent, check_coverage, find_signer_index},
    codec,
    constants::MAX_CHANGE_SIZE,
    roster::get_quorum,
};

use crate::Error;

/// If `change` is a handover that exceeds `MAX_CHANGE_SIZE`, removes the approvals and readiness
/// statements that its validity does not need. `current` is the roster that it ends.
pub fn remove_surplus_signatures(change: &mut Change, current: &Roster) {
    let is_too_large = codec::encode(&*change).len() > MAX_CHANGE_SIZE;
    let Some(handover) = change.handover.as_ref().filter(|_| is_too_large) else { return };
    while change.approvals.len() > current.get_quorum() {
        change.approvals.pop_last();
    }
    // Those of departing servers go first, since they count towards only one of the two quorums.
    for (index, readiness) in change.readiness.clone().into_iter().rev() {
        change.readiness.remove(&index);
        let result = check_coverage(&change.readiness, current, &handover.roster)
            .and(check_consent(&change.readiness, current, handover));
        if result.is_err() {
            change.readiness.insert(index, readiness);
        }
    }
}

/// Fails if every valid handover of `proposal` from `current` to `descriptors` exceeds
/// `MAX_CHANGE_SIZE`. Keys and signatures have fixed sizes, so it measures one with placeholders.
pub(crate) fn check_handover_size(
    proposal: &Proposal,
    current: &Roster,
    descriptors: &[Descriptor],
) -> Result<(), Error> {
    let (signature, member_count) = (Signature([0; 64]), descriptors.len());
    let create_member = |descriptor| Member { descriptor, ..current.members[0].clone() };
    let roster = Roster {
        version: current.version,
        polynomial: vec![current.polynomial[0]; get_quorum(member_count)],
        members: descriptors.iter().cloned().map(create_member).collect(),
    };
    let state = MemberState::Ready { time_ms: 0, run_nonce: Nonce([0; 32]) };
    let readiness = (roster.members.iter().chain(&current.members))
        .filter_map(|member| find_signer_index(current, &roster, &member.descriptor.identity_key))
        .map(|index| (index, Readiness { state, signature }))
        .collect();
    let mut change = Change {
        proposal: proposal.clone(),
        approvals: (0..).zip(vec![signature; current.members.len()]).collect(),
        handover: Some(Handover { roster, endorsements: Vec::new() }),
        readiness,
    };
    remove_surplus_signatures(&mut change, current);
    let size = codec::encode(&change).len();
    if size > MAX_CHANGE_SIZE {
        return Err(Error::Invalid(format!(
            "the handover would have {size} bytes, and the limit is {MAX_CHANGE_SIZE}; \
             list fewer DKIM domains, relays or desks, or use shorter server names and addresses"
        )));
    }
    Ok(())
}
