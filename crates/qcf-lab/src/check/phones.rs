//! P2 for reference phones. They print no proofs, so their ranges are compared with the agreed
//! logs, and with the lengths that other clients had verified.

use std::collections::HashMap;

use anyhow::{Result, ensure};

use super::{
    evidence::{Evidence, Observation, parse_address},
    verdict::Findings,
};
use crate::{
    history::{FetchOutcome, PhoneEntry},
    phone::ReadRange,
};

pub fn check_phone_reads(evidence: &Evidence, findings: &mut Findings) {
    let mut by_mailbox = HashMap::<u32, Vec<Observation>>::new();
    for observation in evidence.list_observations() {
        by_mailbox.entry(observation.log.mailbox).or_default().push(observation);
    }
    let answered = evidence.phones.iter().filter(|line| line.entry.outcome != FetchOutcome::Failed);
    findings.check_lines(answered, |phone| check_phone(evidence, &by_mailbox, phone));
}

fn check_phone(
    evidence: &Evidence,
    by_mailbox: &HashMap<u32, Vec<Observation>>,
    phone: &PhoneEntry,
) -> Result<()> {
    let Evidence { network, logs, initial_lengths, .. } = evidence;
    let selector = network.select_mailbox(&parse_address(&phone.call)?);
    // No trace changes the layout.
    let mailbox = network.get_config().parameters.get_layout(0).get_mailbox(&selector);
    for &ReadRange { log, start, end } in &phone.ranges {
        ensure!(log.mailbox == mailbox, "{log:?} is not the address's log");
        ensure!(start == 0, "the new profile skips positions 0..{start} of {log:?}");
        if !logs.is_deleted(log) {
            logs.get_leaves(log, start..end)?;
        }
    }
    if phone.outcome != FetchOutcome::Fresh {
        return Ok(());
    }
    // The phone may be on another host. It sends its nonce two round trips after its start, which
    // is more than the skew of the clocks.
    let observed = (by_mailbox.get(&mailbox).into_iter().flatten())
        .filter(|observation| observation.at_us < phone.call.start_us)
        .map(|observation| (&observation.log, &observation.length));
    let initial = initial_lengths.iter().filter(|(log, _)| log.mailbox == mailbox);
    for (&log, &length) in observed.chain(initial).filter(|(log, _)| !logs.is_deleted(**log)) {
        let end = phone.ranges.iter().find(|range| range.log == log).map_or(0, |range| range.end);
        ensure!(
            end >= length,
            "it is fresh and ends at {end}, but {log:?} had {length} records before it began"
        );
    }
    Ok(())
}
