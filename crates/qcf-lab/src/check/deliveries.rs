//! P10: each accepted send is delivered once and unaltered, and a batch appends nothing but its
//! envelopes and its cover.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use qcf_protocol::{LogId, record::compute_record_id};

use super::{
    evidence::{Evidence, Line, get_final_outcome},
    verdict::Findings,
};
use crate::history::{BatchEntry, SendEntry, SendOutcome};

/// The batch whose manifest lists each position of a log.
type Origins<'a> = HashMap<(LogId, u64), &'a BatchEntry>;

pub fn check_deliveries(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    if !evidence.run.has_server_mixing() {
        return findings;
    }
    let is_retained = |period| !evidence.logs.is_deleted(LogId { period, mailbox: 0 });
    let batches = evidence.batches.iter().filter(|line| is_retained(line.entry.period));
    let mut origins = Origins::new();
    for line in batches.clone() {
        findings.add_result(line.add_context(add_origins(&mut origins, &line.entry)));
    }
    findings.check_lines(batches, |batch| check_batch(evidence, batch));
    let sends = evidence.sends.iter().filter(|Line { entry, .. }| {
        entry
            .submission
            .as_ref()
            .is_some_and(|it| it.upload.is_some() && is_retained(it.log.period))
    });
    findings.check_lines(sends, |send| check_send(evidence, &origins, send));
    check_envelope_counts(evidence, &mut findings);
    findings
}

fn add_origins<'a>(origins: &mut Origins<'a>, batch: &'a BatchEntry) -> Result<()> {
    for (log, position) in list_positions(batch) {
        let first = origins.entry((log, position)).or_insert(batch);
        ensure!(
            (first.slot, first.index) == (batch.slot, batch.index),
            "two batches list position {position} of {log:?}"
        );
    }
    Ok(())
}

fn check_batch(evidence: &Evidence, batch: &BatchEntry) -> Result<()> {
    for ((log, position), entry) in list_positions(batch).zip(&batch.manifest.0) {
        let leaf = &evidence.logs.get_leaves(log, position..position + 1)?[0];
        ensure!(
            entry.matches(log.mailbox, &compute_record_id(log, leaf)),
            "the manifest lists another record than that at position {position} of {log:?}"
        );
    }
    let Some(envelope_count) = batch.envelope_count else { return Ok(()) };
    let cover_count = evidence.network.get_mixing_slot(batch.slot)?.cover_count;
    // A batch that was started again lists a record twice.
    let record_count = HashSet::<_>::from_iter(list_positions(batch)).len() as u64;
    ensure!(
        record_count == envelope_count + u64::from(cover_count),
        "batch {}.{} appended {record_count} records for {envelope_count} envelopes and {cover_count} rows of cover",
        batch.slot,
        batch.index
    );
    Ok(())
}

fn check_send(evidence: &Evidence, origins: &Origins, send: &SendEntry) -> Result<()> {
    let (submission, upload) =
        send.submission.as_ref().zip(send.get_upload()).context("the send has no envelope")?;
    let (log, is_refused) = (submission.log, get_final_outcome(send).0 == SendOutcome::Refused);
    ensure!(!(is_refused && upload.is_acknowledged), "the send was accepted, and then refused");
    match evidence.logs.find_positions(log, &submission.record.0.hash_leaf()) {
        [] if upload.is_acknowledged => bail!("{log:?} lacks the accepted record"),
        [] => Ok(()),
        [position] if is_refused => {
            bail!("the refused record is at position {position} of {log:?}")
        }
        &[position] => {
            let slot = origins.get(&(log, position as u64)).map(|batch| batch.slot);
            ensure!(
                slot == Some(upload.slot),
                "no manifest of slot {} lists the record",
                upload.slot
            );
            Ok(())
        }
        positions => bail!("the record is at positions {positions:?} of {log:?}"),
    }
}

/// No mode of the lab pays for an envelope, so each is that of a send.
fn check_envelope_counts(evidence: &Evidence, findings: &mut Findings) {
    let mut counts = BTreeMap::<u64, [u64; 2]>::new();
    for Line { entry, .. } in &evidence.batches {
        counts.entry(entry.slot).or_default()[0] += entry.envelope_count.unwrap_or(0);
    }
    for upload in evidence.sends.iter().filter_map(|line| line.entry.get_upload()) {
        counts.entry(upload.slot).or_default()[1] += 1;
    }
    // The earlier slots are those of earlier traces.
    let first_slot = evidence.network.get_open_slots(evidence.run.start_unix_ms).start;
    findings.check_items(counts.range(first_slot..), |(slot, [envelope_count, send_count])| {
        ensure!(
            envelope_count <= send_count,
            "slot {slot} has {envelope_count} envelopes for {send_count} sends"
        );
        Ok(())
    });
}

fn list_positions(batch: &BatchEntry) -> impl Iterator<Item = (LogId, u64)> {
    batch.manifest.0.iter().map(|entry| {
        (LogId { period: batch.period, mailbox: entry.mailbox.into() }, entry.position.into())
    })
}
