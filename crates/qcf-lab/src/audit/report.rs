//! The results of an audit, and its verdict.

use std::fmt;

use serde::Serialize;

use super::{
    classifier::Auc,
    cursors::CursorLinkage,
    linkability::Linkability,
    observers::ObserverResult,
    seizure::Seizure,
    volume::{DeskResult, ExtraRequest},
};

#[derive(Serialize)]
pub struct Audit {
    /// The leaks, and the controls that were not caught.
    pub failures: Vec<String>,
    pub questions: Vec<Question>,
    pub has_identical_sizes: bool,
    pub observers: Vec<ObserverResult>,
    pub seizure: Seizure,
    pub linkability: Linkability,
    pub extra_requests: Vec<ExtraRequest>,
    /// These two describe known limits, and never fail the audit.
    pub cursor_linkage: Vec<CursorLinkage>,
    pub desk_lists: Vec<DeskResult>,
}

/// The rows of an [`Audit`] on syncs.
#[derive(Serialize)]
pub struct SyncAudit {
    pub failures: Vec<String>,
    pub questions: Vec<Question>,
}

/// The subject, whether it leaks, and whether its control was caught.
type Verdict = (&'static str, bool, bool);

#[derive(Serialize)]
pub struct Question {
    pub question: &'static str,
    pub result: Auc,
    pub control: Auc,
}

impl Audit {
    pub(super) fn list_failures(&self) -> Vec<String> {
        let Self { linkability, seizure, .. } = self;
        let mut verdicts = vec![
            ("Sizes of sends", !self.has_identical_sizes, true),
            ("Seized disks", !seizure.findings.is_empty(), seizure.is_control_caught),
            (
                "Timing linkability",
                linkability.points.iter().any(|point| point.is_leak()),
                linkability.control.is_leak(),
            ),
        ];
        verdicts.extend(self.questions.iter().map(Question::get_verdict));
        verdicts.extend(
            self.extra_requests
                .iter()
                .map(|row| ("One extra request", row.is_leak(), row.control_advantage > row.goal)),
        );
        verdicts.extend(self.observers.iter().map(|row| {
            (row.get_subject(), row.result.exceeds(row.goal), row.control.is_success(row.goal))
        }));
        describe_failures(verdicts)
    }
}

impl SyncAudit {
    pub(super) fn new(questions: Vec<Question>) -> Self {
        Self {
            failures: describe_failures(questions.iter().map(Question::get_verdict).collect()),
            questions,
        }
    }
}

impl Question {
    fn get_verdict(&self) -> Verdict {
        (self.question, self.result.is_leak(), self.control.is_leak())
    }
}

impl fmt::Display for SyncAudit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_questions(formatter, &self.questions)?;
        formatter.write_str(&self.failures.join("\n"))
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_questions(formatter, &self.questions)?;
        writeln!(
            formatter,
            "Identical sizes for revoked, registered and unregistered addresses: {}",
            self.has_identical_sizes
        )?;
        let Seizure { scanned_bytes, pattern_count, findings, .. } = &self.seizure;
        writeln!(
            formatter,
            "Seized disks, logs, metrics and errors: {} findings for {pattern_count} patterns in {scanned_bytes} bytes",
            findings.len()
        )?;
        findings.iter().try_for_each(|finding| writeln!(formatter, "  {finding}"))?;

        writeln!(
            formatter,
            "\n{:34} {:>6}  Advantage      Goal  Five sends  Cover (bound)  Control",
            "Did she write to this reporter?", "Pairs"
        )?;
        for row in &self.observers {
            let result = &row.result;
            writeln!(
                formatter,
                "{:34} {:6}  {:.3} ± {:.3}  {:.2}  {:10.2}  {:5.2} ({:.3})  {:.2}",
                row.get_subject(),
                result.pairs,
                result.advantage,
                result.margin,
                row.goal,
                result.five_send_advantage,
                result.mean_cover,
                result.exact_advantage,
                row.control.advantage
            )?;
        }

        writeln!(formatter, "\nSimulated for 13 of 40 servers")?;
        for point in self.linkability.list_default_points() {
            writeln!(
                formatter,
                "Notice linked to its client, {} ms delay, {} notices/s: {:.3} ± {:.3} (bound {:.3})",
                point.delay_ms, point.sends_per_s, point.success_rate, point.margin, point.bound
            )?;
        }
        for row in &self.extra_requests {
            writeln!(
                formatter,
                "One extra request in {} h: advantage {:.4} ± {:.4} (exact {:.4}, goal {}, control {})",
                row.window_hours,
                row.advantage,
                row.margin,
                row.exact_advantage,
                row.goal,
                row.control_advantage
            )?;
        }

        writeln!(formatter, "\nKnown limits, simulated")?;
        for row in &self.cursor_linkage {
            writeln!(
                formatter,
                "Fetch linked by its cursor, {} records/h: {:.3} (unaligned {:.3}), AUC {:.3}",
                row.records_per_hour, row.success_rate, row.unaligned_success_rate, row.pair_auc
            )?;
        }
        for row in &self.desk_lists {
            let [median, high, largest] = row.download_bytes.map(|bytes| bytes / 1000);
            writeln!(
                formatter,
                "{} desks: download p50 {median} kB, p99 {high} kB, max {largest} kB, desk mailbox {} kB; reporter guessed {:.3}",
                row.desk_count,
                row.desk_download_bytes / 1000,
                row.guess_rate
            )?;
        }
        match self.failures.as_slice() {
            [] => write!(formatter, "\nNo leak beyond the known limits. Every control was caught."),
            failures => write!(formatter, "\n{}", failures.join("\n")),
        }
    }
}

fn describe_failures(verdicts: Vec<Verdict>) -> Vec<String> {
    let failures = verdicts.into_iter().flat_map(|(subject, is_leak, is_control_caught)| {
        [
            is_leak.then(|| format!("Leak: {subject}")),
            (!is_control_caught).then(|| format!("Control not caught: {subject}")),
        ]
    });
    failures.flatten().collect()
}

fn write_questions(formatter: &mut fmt::Formatter<'_>, questions: &[Question]) -> fmt::Result {
    writeln!(
        formatter,
        "{:52} {:>6}  {:13}  {:5}  Control",
        "Recorded on a cluster", "Pairs", "AUC (95%)", "Limit"
    )?;
    for Question { question, result: Auc { pairs, auc, margin, limit }, control } in questions {
        writeln!(
            formatter,
            "{question:52} {pairs:6}  {auc:.3} ± {margin:.3}  {limit:.3}  {:.3}",
            control.auc
        )?;
    }
    Ok(())
}
