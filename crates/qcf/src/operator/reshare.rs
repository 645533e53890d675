//! Starts the reshare of the master key that a change needs, and waits for its result.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use qcf_ceremony::ShortDigest;
use qcf_client::core::Core;
use qcf_protocol::{
    Change, Config, Descriptor, Digest, Handover, Request, Response, Roster, ServerIndex, Signers,
    change::{
        readiness::{ReadinessMap, ReadinessSubject},
        reshare::{ReshareReport, ReshareStage, count_required_members},
    },
};
use tokio::time::{sleep, timeout};

use super::{POLL_INTERVAL, SubmitError, check_outcome};
use crate::describe::format_time;

const REPORT_TIMEOUT: Duration = Duration::from_secs(8);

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
        let report = report.map_err(SubmitError::from)?.filter(|it| !is_result(it, &current));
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

/// Returns whether f + 1 servers, and so an honest one, report that `roster` is the result of another
/// proposal than `digest`. They know that only until the next reshare starts.
pub async fn is_result_of_other_proposal(core: &Core, roster: &Roster, digest: Digest) -> bool {
    let (operation, network) = (core.start_operation(), core.get_network());
    let current = &network.get_config().roster;
    let fetch_verdict = async |server: usize| {
        let call = operation.call(server as ServerIndex, &Request::Reshare);
        let Response::Reshare(Some(report)) = timeout(REPORT_TIMEOUT, call).await.ok()?.ok()?
        else {
            return None;
        };
        is_result(&report, roster).then_some(report.proposal_digest != digest)
    };
    let mut verdicts = FuturesUnordered::from_iter((0..current.members.len()).map(fetch_verdict));
    let mut counts = [0; 2];
    while let Some(verdict) = verdicts.next().await {
        let Some(is_other) = verdict else { continue };
        counts[usize::from(is_other)] += 1;
        if counts[usize::from(is_other)] > current.get_fault_limit() {
            return is_other;
        }
    }
    false
}

fn is_result(report: &ReshareReport, roster: &Roster) -> bool {
    matches!(&report.stage, ReshareStage::Finished(result) if result == roster)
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
    use qcf_protocol::{Proposal, testing::TestNetwork};

    use super::*;

    fn create_change(test: &TestNetwork) -> Change {
        let Config { roster, parameters, .. } = test.network.get_config().clone();
        let proposal = Proposal {
            network_id: *test.network.get_id(),
            epoch: 1,
            attempt: Digest([0; 32]),
            expiry_ms: Some(1),
            parameters,
            descriptors: Some(roster.members.iter().map(|it| it.descriptor.clone()).collect()),
        };
        Change::create_approved(proposal, [])
    }

    #[test]
    fn a_reshare_that_lacks_more_than_f_dealings_names_their_servers() {
        let test = TestNetwork::new(7, 1, 1);
        let (change, roster) = (create_change(&test), &test.network.get_config().roster);
        let report = ReshareReport {
            proposal_digest: change.proposal.compute_digest(),
            expiry_ms: 1,
            has_proofs: true,
            stage: ReshareStage::Dealing((3..7).collect()),
        };
        let [a, b, c] = [0, 1, 2].map(|index| &roster.members[index].descriptor.name);
        let expected = format!("4 dealings, and 5 are needed; none from {a} (0), {b} (1), {c} (2)");
        let text = describe_report(Some(&report), &change, roster);
        assert!(text.ends_with(&expected), "{text}");
    }

    #[test]
    fn a_reported_roster_counts_only_with_the_statements_of_more_than_f_members() {
        let test = TestNetwork::new(7, 1, 1);
        let (mut change, roster) = (create_change(&test), test.network.get_config().roster.clone());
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
