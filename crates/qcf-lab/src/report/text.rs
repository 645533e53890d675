//! The report's headline figures, for people.

use std::fmt;

use super::Report;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_ms = |ms: Option<f64>| ms.map_or("infinite".into(), |ms| format!("{ms:.0}"));
        writeln!(formatter, "operation     count   failed   p50 ms   p99 ms   max ms")?;
        let latency = &self.latency;
        for (name, summary) in [
            ("send", &latency.send),
            ("submit", &latency.submit),
            ("fetch", &latency.fetch),
            ("inbox", &latency.inbox),
            ("register", &latency.register),
        ] {
            let [p50, p99, max] = [summary.p50_ms, summary.p99_ms, summary.max_ms].map(format_ms);
            let (count, failed) = (summary.count, summary.failed);
            writeln!(formatter, "{name:<10}{count:>9}{failed:>9}{p50:>9}{p99:>9}{max:>9}")?;
        }
        let (gap_ms, start_ms) = (self.longest_write_gap_ms, self.longest_write_gap_start_ms);
        writeln!(formatter, "longest gap in receipts: {gap_ms} ms, from {start_ms} ms")?;
        let (p50, p99) = (self.fetch_bytes.p50, self.fetch_bytes.p99);
        writeln!(formatter, "bytes per fetch: p50 {p50}, p99 {p99}")?;
        writeln!(formatter, "users per mailbox: {}", self.users_per_mailbox)?;
        let start_delay = format_ms(self.generator.start_delay.p99_ms);
        writeln!(formatter, "start delay of the load generator: p99 {start_delay} ms")?;
        if let Some(ramp) = &self.ramp {
            let rate = ramp.sustained_sends_per_s;
            let recovery = ramp.recovery_s.map_or("none".into(), |seconds| format!("{seconds} s"));
            writeln!(formatter, "sustained sends: {rate:.0}/s; recovery: {recovery}")?;
        }
        if self.outcomes.stale_fetches > 0 {
            writeln!(formatter, "stale fetches: {}", self.outcomes.stale_fetches)?;
        }
        for (error, count) in &self.outcomes.errors {
            writeln!(formatter, "{count} operations ended with: {error}")?;
        }
        for crash in &self.crashes {
            writeln!(formatter, "crash at {} ms: {}", crash.at_us / 1000, crash.reason)?;
        }
        for example in &self.violation_examples {
            writeln!(formatter, "{example}")?;
        }
        writeln!(formatter, "violations: {}", self.violations)
    }
}
