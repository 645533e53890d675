//! Checks a history against each promise. docs/development/testing.md lists the rules.
//!
//! The checker trusts nothing that a client or a server concluded: it verifies every certificate,
//! proof and key again, and compares them with the logs that the honest servers read from disk.

mod availability;
mod deliveries;
mod delivery_times;
mod durability;
mod evidence;
mod growth;
mod inbox;
mod logs;
mod mix_timeline;
mod phones;
mod reads;
mod registration;
mod servers;
mod stalls;
#[cfg(test)]
mod tests;
mod timeline;
mod verdict;
mod votes;

use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;

pub(crate) use self::evidence::list_first_commits_us;
use self::{
    evidence::Evidence,
    verdict::{Findings, Promise},
};
pub use self::{
    timeline::Timeline,
    verdict::{Verdict, Verdicts},
};
use crate::history::{Entry, Run, read_history};

/// Fails only if `history_file` is not a well-formed history.
pub fn check_history(history_file: &Path) -> Result<Verdicts> {
    let (run, entries) = read_history(history_file)?;
    check_entries(run, entries)
}

/// Checks the history that [`read_history`] returned as `run` and `entries`.
pub fn check_entries(
    run: Run,
    entries: impl Iterator<Item = Result<(usize, Entry)>>,
) -> Result<Verdicts> {
    let evidence = Evidence::load(run, entries)?;
    let verdicts = Promise::ALL
        .into_par_iter()
        .map(|promise| Verdict::new(promise, run_validator(promise, &evidence)));
    Ok(Verdicts::new(verdicts.collect()))
}

/// Returns `None` for a promise that no history can show.
fn run_validator(promise: Promise, evidence: &Evidence) -> Option<Findings> {
    Some(match promise {
        Promise::P1 => durability::check_durability(evidence),
        Promise::P2 => reads::check_reads(evidence),
        Promise::P4 => registration::check_keys(evidence),
        Promise::P5 => availability::check_outcomes(evidence),
        Promise::P6 => {
            let mut findings = Findings::default();
            stalls::check_stalls(evidence, &mut findings);
            growth::check_growth(evidence, &mut findings);
            findings
        }
        Promise::P8 => registration::check_notices(evidence),
        Promise::P10 => deliveries::check_deliveries(evidence),
        Promise::Time => servers::check_agreed_time(evidence),
        Promise::Servers => servers::check_honest_servers(evidence),
        Promise::Votes => votes::check_votes(evidence),
        Promise::P3 | Promise::P7 => return None,
    })
}
