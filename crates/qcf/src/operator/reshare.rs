//! Starts the reshare of the master key that a change needs, and waits for its result.

use anyhow::Result;
use qcf_ceremony::ShortDigest;
use qcf_client::core::Core;
use qcf_protocol::{
    Change, Config, Descriptor, Handover, Roster, Signers,
    change::{
        readiness::{ReadinessMap, ReadinessSubject},
        reshare::{ReshareReport, ReshareStage, count_required_members},
    },
};
use tokio::time::sleep;

use super::{POLL_INTERVAL, SubmitError, check_outcome};
use crate::describe::format_time;

/// Fills in `change.handover` if it needs a reshare, unless the epoch of `change` starts first. Returns
/// its configuration in that case.
pub async fn wait_for_reshare(
    core: &Core,
    change: &mut Change,
    mut observe: impl FnMut(&str) -> Result<()>,
) -> Result<Option<Config>> {
    let (operation, digest) = (core.start_operation(), change.proposal.compute_digest());
    let (current, mut is_pending) = (core.get_network().get_config().roster.clone(), false);
    while change.needs_reshare() {
        let request = (!is_pending).then_some(&*change);
        let (checkpoint, report) =
            tokio::join!(operation.get_fresh_checkpoint(), operation.fetch_reshare_report(request));
        if let Some(config) = check_outcome(&checkpoint.map_err(SubmitError::from)?, change)? {
            return Ok(Some(config));
        }
        let report = report.map_err(SubmitError::from)?;
        is_pending = report.as_ref().is_some_and(|report| report.proposal_digest == digest);
        observe(&describe_report(report.as_ref(), change, &current))?;
        if let Some(ReshareStage::Finished(roster)) =
            report.map(|it| it.stage).filter(|_| is_pending)
        {
            let statements = operation.fetch_readiness(digest).await.map_err(SubmitError::from)?;
            if is_confirmed(change, &roster, &statements) {
                change.handover = Some(Handover { roster, endorsements: Vec::new() });
                break;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(None)
}

/// One server has reported `roster`. An honest member signs statements only on the true result.
fn is_confirmed(change: &Change, roster: &Roster, statements: &ReadinessMap) -> bool {
    let subject = ReadinessSubject::new(change.proposal.compute_digest(), roster);
    let valid =
        statements.iter().filter(|(index, it)| subject.verify(roster, roster, **index, it).is_ok());
    let descriptors = change.proposal.descriptors.iter().flatten();
    roster.members.iter().map(|member| &member.descriptor).eq(descriptors)
        && valid.count() > roster.get_fault_limit()
}

fn describe_report(report: Option<&ReshareReport>, change: &Change, current: &Roster) -> String {
    let proposal = &change.proposal;
    let Some(report) = report.filter(|it| Some(it.expiry_ms) >= proposal.expiry_ms) else {
        return "Requesting the reshare of the master key".into();
    };
    if report.proposal_digest != proposal.compute_digest() {
        return format!(
            "The reshare {} is pending until {}, and only a proposal that expires later replaces it",
            ShortDigest::from(report.proposal_digest),
            format_time(report.expiry_ms)
        );
    }
    let next = Vec::from_iter(proposal.descriptors.iter().flatten());
    let member_count = count_required_members(next.len(), report.has_proofs);
    let describe_step = |name: &str, done: &Signers, required: usize, servers: &[&Descriptor]| {
        let missing = (0..).zip(servers).filter(|(index, _)| !done.contains(*index));
        let missing = Vec::from_iter(missing.map(|(index, it)| format!("{} ({index})", it.name)));
        let mut line = format!("{} {name}, and {required} are needed", done.get_count());
        if !missing.is_empty() {
            line += &format!("; none from {}", missing.join(", "));
        }
        line
    };
    let is_new = |descriptor: &Descriptor| current.find_index(&descriptor.identity_key).is_none();
    let state = match &report.stage {
        ReshareStage::Announcing(done) => {
            let awaited =
                (0..).zip(&next).filter(|(index, it)| is_new(it) && !done.contains(*index));
            let describe_member = |(index, it): (_, &&Descriptor)| {
                format!("{} ({index}) has not reported, and may be copying the logs", it.name)
            };
            match Vec::from_iter(awaited.map(describe_member)) {
                lines if lines.is_empty() => {
                    describe_step("announcements", done, member_count, &next)
                }
                lines => lines.join("; "),
            }
        }
        ReshareStage::Dealing(done) => {
            let dealers = Vec::from_iter(current.members.iter().map(|member| &member.descriptor));
            describe_step("dealings", done, current.get_quorum(), &dealers)
        }
        ReshareStage::Confirming(done) => describe_step("confirmations", done, member_count, &next),
        ReshareStage::Finished(_) => "the members are storing their shares".into(),
    };
    format!("Resharing the master key: {state}")
}

#[cfg(test)]
mod tests {
    use qcf_protocol::{Digest, Proposal, testing::TestNetwork};

    use super::*;

    #[test]
    fn a_reported_roster_counts_only_with_the_statements_of_more_than_f_members() {
        let test = TestNetwork::new(7, 1, 1);
        let Config { roster, parameters, .. } = test.network.get_config().clone();
        let proposal = Proposal {
            network_id: *test.network.get_id(),
            epoch: 1,
            attempt: Digest([0; 32]),
            expiry_ms: Some(1),
            parameters,
            descriptors: Some(roster.members.iter().map(|it| it.descriptor.clone()).collect()),
        };
        let mut change = Change::create_approved(proposal, []);
        change.add_handover(roster.clone(), []);
        for (signer_count, expected) in [(2, false), (3, true)] {
            change.add_readiness(0, &test.servers[..signer_count]);
            assert_eq!(is_confirmed(&change, &roster, &change.readiness), expected);
        }
        let mut forged = roster.clone();
        forged.polynomial.swap(1, 2);
        assert!(!is_confirmed(&change, &forged, &change.readiness));

        let others = TestNetwork::new(7, 1, 2);
        let foreign = &others.network.get_config().roster;
        change.add_handover(foreign.clone(), []);
        change.add_readiness(0, &others.servers);
        assert!(!is_confirmed(&change, foreign, &change.readiness));
    }
}
