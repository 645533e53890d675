//! The report's headline figures, for people.

use std::fmt;

use super::{Percentiles, Report, blocks::BlockGaps, latency::Summary, outages::InService};

impl Report {
    /// Returns the headline figures on one line. Latencies are p50/p99 in milliseconds.
    pub fn format_summary(&self) -> String {
        let mut parts = vec![format!("violations {}", self.violations)];
        for (name, summary) in self.list_latencies() {
            let [p50, p99] = [summary.p50_ms, summary.p99_ms].map(format_ms);
            match (summary.count, summary.failed) {
                (0, _) => {}
                (_, 0) => parts.push(format!("{name} {p50}/{p99}")),
                (_, failed) => parts.push(format!("{name} {p50}/{p99} ({failed} failed)")),
            }
        }
        let (gap_ms, start_ms) = (self.longest_write_gap_ms, self.longest_write_gap_start_ms);
        parts.push(format!("gap {gap_ms} ms at {start_ms}"));
        parts.push(format!("start delay p99 {}", format_ms(self.generator.start_delay.p99_ms)));
        parts.extend(self.list_profile_results());
        parts.join("; ")
    }

    fn list_latencies(&self) -> [(&str, &Summary); 10] {
        let latency = &self.latency;
        [
            ("accept", &latency.accept),
            ("send", &latency.send),
            ("submit", &latency.submit),
            ("delivery", &latency.delivery),
            ("fetch", &latency.fetch),
            ("inbox", &latency.inbox),
            ("phone", &latency.phone),
            ("terms", &latency.terms),
            ("upload", &latency.upload),
            ("register", &latency.register),
        ]
    }

    /// Describes the figures that only some traces have.
    fn list_profile_results(&self) -> Vec<String> {
        let BlockGaps { longest_gap_ms, longest_gap_start_ms, recovery_ms } = &self.blocks;
        let mut results =
            vec![format!("longest gap in blocks: {longest_gap_ms} ms at {longest_gap_start_ms}")];
        results.extend(
            recovery_ms
                .iter()
                .map(|ms| format!("first block since an outage ended: after {ms} ms")),
        );
        if self.latency.phone.count > 0 {
            let downloads = &self.downloads;
            let [records, link, floor] = [
                &downloads.phone_record_bytes,
                &downloads.phone_link_bytes,
                &downloads.phone_floor_ms,
            ]
            .map(|Percentiles { p50, p99 }| format!("{p50}/{p99}"));
            results.push(format!(
                "reference phones: {records} bytes of records, {link} on the link, floor {floor} ms"
            ));
        }
        if self.latency.upload.count > 0 {
            results.push(self.upload_outcomes.to_string());
        }
        if self.background_fetch.count > 0 {
            let [p50, p99] =
                [self.foreground_fetch.p50_ms, self.foreground_fetch.p99_ms].map(format_ms);
            results.push(format!("simulated fetches for which a person waits: {p50}/{p99}"));
            results.push(format!(
                "{} deferred, the slowest background fetch {} ms, peak {:.0} in place of {:.0} Mbit/s",
                self.link_rate.deferred_fetch_count,
                format_ms(self.background_fetch.max_ms),
                self.link_rate.peak_fetch_mbit_s,
                self.link_rate.undeferred_peak_fetch_mbit_s
            ));
        }
        if let Some(eviction) = &self.eviction {
            let [write, voting] = [eviction.first_write_ms, eviction.all_voting_ms]
                .map(|time_ms| time_ms.map_or("never".into(), |ms| format!("after {ms} ms")));
            results
                .push(format!("since the quorum's return: first write {write}, all vote {voting}"));
        }
        if let Some(ramp) = &self.ramp {
            let rate = ramp.sustained_sends_per_s;
            let recovery = ramp.recovery_s.map_or("none".into(), |seconds| format!("{seconds} s"));
            results.push(format!("sustained sends: {rate:.0}/s; recovery: {recovery}"));
        }
        for outage in self.outages.iter().filter(|outage| outage.end_ms.is_some()) {
            let recovery = outage.recovery_ms.map_or("none".into(), |ms| format!("after {ms} ms"));
            results.push(format!(
                "first write since the outage from {} ms ended: {recovery}",
                outage.start_ms
            ));
        }
        if !self.outages.is_empty() {
            let InService { longest_write_gap_ms, longest_write_gap_start_ms, accept, .. } =
                &self.in_service;
            let [p50, p99] = [accept.p50_ms, accept.p99_ms].map(format_ms);
            results.push(format!(
                "outside outages: gap {longest_write_gap_ms} ms at {longest_write_gap_start_ms}, accept {p50}/{p99}"
            ));
        }
        if let Some(longest_ms) =
            self.restarts.iter().filter_map(|restart| restart.recovery_ms).max()
        {
            results.push(format!("longest time from a restart to voting: {longest_ms} ms"));
        }
        match self.restarts.iter().filter(|restart| restart.recovery_ms.is_none()).count() {
            0 => {}
            count => results.push(format!("restarts that did not reach voting: {count}")),
        }
        let factor = self.servers.iter().filter_map(|server| server.max_timeout_factor).max();
        if let Some(factor) = factor.filter(|factor| *factor > 1) {
            results.push(format!("highest timeout factor: {factor}"));
        }
        if self.setting.trace.cold_start {
            let bytes: u64 = self.servers.iter().map(|server| server.disk_read_bytes).sum();
            results.push(format!("read from the servers' disks: {} MB", bytes / 1_000_000));
        }
        if !self.lies.is_empty() {
            results.push(format!("lies: {}", serde_json::json!(self.lies)));
        }
        results.extend(self.warnings.iter().map(|warning| format!("warning: {warning}")));
        results
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "operation     count   failed   p50 ms   p99 ms   max ms")?;
        for (name, summary) in self.list_latencies() {
            let [p50, p99, max] = [summary.p50_ms, summary.p99_ms, summary.max_ms].map(format_ms);
            let (count, failed) = (summary.count, summary.failed);
            writeln!(formatter, "{name:<10}{count:>9}{failed:>9}{p50:>9}{p99:>9}{max:>9}")?;
        }
        let (gap_ms, start_ms) = (self.longest_write_gap_ms, self.longest_write_gap_start_ms);
        writeln!(formatter, "longest gap in writes: {gap_ms} ms, from {start_ms} ms")?;
        let (p50, p99) = (self.fetch_bytes.p50, self.fetch_bytes.p99);
        writeln!(formatter, "bytes per fetch: p50 {p50}, p99 {p99}")?;
        writeln!(formatter, "users per mailbox: {}", self.users_per_mailbox)?;
        let start_delay = format_ms(self.generator.start_delay.p99_ms);
        writeln!(formatter, "start delay of the load generator: p99 {start_delay} ms")?;
        for result in self.list_profile_results() {
            writeln!(formatter, "{result}")?;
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

fn format_ms(latency_ms: Option<f64>) -> String {
    latency_ms.map_or("infinite".into(), |ms| format!("{ms:.0}"))
}
