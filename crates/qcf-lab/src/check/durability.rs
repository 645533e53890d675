//! P1: a saved request has a valid receipt, is on every honest server, and is delivered once.

use anyhow::{Context, Result, bail, ensure};
use qcf_protocol::{Header, LogId};

use super::{
    evidence::{Evidence, Observation, get_final_outcome},
    inbox::check_inboxes,
    verdict::Findings,
};
use crate::history::{LogEntry, SendEntry, SendOutcome};

pub fn check_durability(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    let saved = (evidence.sends.iter())
        .filter(|line| get_final_outcome(&line.entry).0 == SendOutcome::Saved);
    findings.check_lines(saved, |send| check_saved_send(evidence, send));

    let headers = evidence.list_headers();
    findings.check_items(headers.windows(2), |pair| check_chain(pair[0], pair[1]));

    let observations = evidence.list_observations();
    let heads = Vec::from_iter(observations.iter().filter(|it| it.root.is_some()));
    let pairs = heads.windows(2).filter(|pair| pair[0].log == pair[1].log);
    findings.check_items(pairs, |pair| check_growth(pair[0], pair[1]));
    findings.check_items(evidence.logs.list_logs(), |(id, log)| match log.find_duplicate() {
        Some(positions) => bail!("{id:?} holds one record at positions {positions:?}"),
        None => Ok(()),
    });

    check_honest_disks(evidence, &observations, &mut findings);
    check_inboxes(evidence, &mut findings);
    let observed_logs = observations.iter().map(|observation| observation.log);
    findings.notes.extend(evidence.logs.describe_deleted(observed_logs));
    findings
}

fn check_saved_send(evidence: &Evidence, send: &SendEntry) -> Result<()> {
    let submission = send.submission.as_ref().context("the send is saved without a record")?;
    let receipt = get_final_outcome(send).1.context("the send is saved without a receipt")?;
    ensure!(receipt.log == submission.log, "the receipt is for another log");
    evidence.verify_receipt(&send.call, receipt, &submission.record.0)
}

/// Takes two finalized headers in order of height, each with its line number.
fn check_chain(earlier: (usize, &Header), later: (usize, &Header)) -> Result<()> {
    let is_linked = match later.1.height - earlier.1.height {
        0 => earlier.1 == later.1,
        1 => earlier.1.compute_digest() == later.1.parent,
        _ => true,
    };
    ensure!(is_linked, "lines {} and {}: the checkpoints are on two forks", earlier.0, later.0);
    Ok(())
}

/// Takes two heads of one log in order of height. This rule needs no disk, so it covers deleted
/// logs.
fn check_growth(earlier: &Observation, later: &Observation) -> Result<()> {
    let is_extension = earlier.length < later.length || earlier.root == later.root;
    ensure!(
        is_extension,
        "lines {} and {}: {:?} lost or changed a record between heights {} and {}",
        earlier.line_number,
        later.line_number,
        later.log,
        earlier.header.height,
        later.header.height
    );
    Ok(())
}

fn check_honest_disks(evidence: &Evidence, observations: &[Observation], findings: &mut Findings) {
    let mut dumps: Vec<_> =
        evidence.dumps.values().filter(|line| evidence.is_honest(line.entry.server)).collect();
    dumps.sort_unstable_by_key(|line| line.number);
    findings.check_lines(dumps, |&LogEntry { server, log, length, root, .. }| {
        evidence.logs.check_prefix(log, length, &root).with_context(|| format!("server {server}"))
    });

    let confirmed_lengths: Vec<_> = (observations.chunk_by(|left, right| left.log == right.log))
        .filter_map(|chunk| chunk.iter().map(|it| (it.log, it.length)).max())
        .filter(|(log, _)| !evidence.logs.is_deleted(*log))
        .collect();
    let servers = 0..evidence.network.get_config().roster.members.len();
    findings.check_items(servers.filter(|server| evidence.is_honest(*server)), |server| {
        check_catch_up(evidence, server, &confirmed_lengths)
            .with_context(|| format!("honest server {server}"))
    });
}

fn check_catch_up(
    evidence: &Evidence,
    server: usize,
    confirmed_lengths: &[(LogId, u64)],
) -> Result<()> {
    let entry = evidence.servers.get(&server).context("the history has no line for it")?;
    let cause = entry.error.as_deref().unwrap_or("its height is below final_height");
    let is_current = entry.height.is_some_and(|height| height >= evidence.run.final_height);
    ensure!(is_current, "it did not catch up: {cause}");
    for &(log, confirmed_length) in confirmed_lengths {
        let length = evidence.dumps.get(&(server, log)).map_or(0, |line| line.entry.length);
        ensure!(
            length >= confirmed_length,
            "it holds {length} of the {confirmed_length} confirmed records of {log:?}"
        );
    }
    Ok(())
}
