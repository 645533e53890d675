//! What the validators find, and its text and JSON forms.

use std::fmt::{self, Display, Formatter};

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;

use super::evidence::Line;

const MAX_EXAMPLE_COUNT: usize = 10;

/// The promises but P9, and three rules that they all rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8,
    Time,
    Servers,
    Votes,
    /// Last, so that the other verdicts keep their indexes in the JSON form.
    P10,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Holds,
    Violated,
    /// This history has nothing to which the promise applies.
    NotExercised,
    /// No history can show the promise.
    NotObservable,
}

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub promise: Promise,
    pub statement: &'static str,
    pub status: Status,
    #[serde(flatten)]
    pub findings: Findings,
}

#[derive(Debug, Serialize)]
pub struct Verdicts {
    pub violations: usize,
    pub verdicts: Vec<Verdict>,
}

#[derive(Debug, Default, Serialize)]
pub struct Findings {
    /// How many times a rule was applied.
    pub checks: usize,
    pub violations: usize,
    /// The first violations.
    pub examples: Vec<String>,
    /// Measurements, and what the validator had to leave out.
    pub notes: Vec<String>,
}

impl Promise {
    pub const ALL: [Self; 12] = [
        Self::P1,
        Self::P2,
        Self::P3,
        Self::P4,
        Self::P5,
        Self::P6,
        Self::P7,
        Self::P8,
        Self::Time,
        Self::Servers,
        Self::Votes,
        Self::P10,
    ];

    fn get_statement(self) -> &'static str {
        match self {
            Self::P1 => "a saved request is on every honest server and is delivered once",
            Self::P2 => "a fetch is a gap-free prefix, and a fresh one covers earlier receipts",
            Self::P3 => "a lookup reveals only the mailbox index",
            Self::P4 => "faulty shares neither stop nor fool a registration",
            Self::P5 => "writes are refused and reads are stale only without a quorum",
            Self::P6 => "f faulty servers neither stall writes nor exhaust an honest server",
            Self::P7 => "a seized server holds no address",
            Self::P8 => "no key is issued without a notice in the address's mailbox",
            Self::P10 => "an accepted send is delivered once and unaltered, and nothing is added",
            Self::Time => "agreed time increases and never runs ahead of the clocks",
            Self::Servers => "an honest server neither crashes nor gives an invalid answer",
            Self::Votes => "an honest server signs once in a view, and only for a valid block",
        }
    }
}

impl Verdict {
    pub(super) fn new(promise: Promise, findings: Option<Findings>) -> Self {
        let status = match &findings {
            None => Status::NotObservable,
            Some(findings) if findings.violations > 0 => Status::Violated,
            Some(findings) if findings.checks == 0 => Status::NotExercised,
            Some(_) => Status::Holds,
        };
        let findings = findings.unwrap_or_default();
        Self { promise, statement: promise.get_statement(), status, findings }
    }
}

impl Verdicts {
    pub(super) fn new(verdicts: Vec<Verdict>) -> Self {
        let violations = verdicts.iter().map(|verdict| verdict.findings.violations).sum();
        Self { violations, verdicts }
    }

    /// Returns the examples of all verdicts, each after the name of its promise.
    pub fn list_examples(&self) -> Vec<String> {
        let examples = self.verdicts.iter().flat_map(|verdict| {
            let examples = verdict.findings.examples.iter();
            examples.map(|example| format!("{:?}: {example}", verdict.promise))
        });
        examples.collect()
    }
}

impl Findings {
    /// Counts one application of a rule. An error is a violation.
    pub(super) fn add_result(&mut self, result: Result<()>) {
        self.checks += 1;
        if let Err(error) = result {
            self.violations += 1;
            if self.examples.len() < MAX_EXAMPLE_COUNT {
                self.examples.push(format!("{error:#}"));
            }
        }
    }

    /// Applies `rule` to `items` in parallel.
    pub(super) fn check_items<T: Send>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        rule: impl Fn(T) -> Result<()> + Sync + Send,
    ) {
        let results: Vec<_> = Vec::from_iter(items).into_par_iter().map(rule).collect();
        results.into_iter().for_each(|result| self.add_result(result));
    }

    /// Applies `rule` to the entry of each line, and names the line in a violation.
    pub(super) fn check_lines<'a, T: Sync + 'a>(
        &mut self,
        lines: impl IntoIterator<Item = &'a Line<T>>,
        rule: impl Fn(&'a T) -> Result<()> + Sync + Send,
    ) {
        self.check_items(lines, |line| line.add_context(rule(&line.entry)));
    }
}

impl Display for Verdicts {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for Verdict { promise, statement, status, findings } in &self.verdicts {
            let status = match status {
                Status::Holds => format!("holds ({} checks)", findings.checks),
                Status::Violated => format!("VIOLATED ({} times)", findings.violations),
                Status::NotExercised => "not exercised".into(),
                Status::NotObservable => "not shown by a history".into(),
            };
            writeln!(formatter, "{:8}{status:24}{statement}", format!("{promise:?}"))?;
            for line in findings.examples.iter().chain(&findings.notes) {
                writeln!(formatter, "{:8}- {line}", "")?;
            }
        }
        write!(formatter, "violations: {}", self.violations)
    }
}
