//! Warns when the lab, and not the system under test, may have limited a result.

use super::Generator;
use crate::{history::PhoneEntry, phone::HostLag};

const MAX_START_DELAY_P99_MS: f64 = 50.0;
const MAX_CPU_UTILIZATION: f64 = 0.8;
/// Of a phone's wait.
const MAX_CPU_WAIT_PERCENT: i64 = 10;
/// A twentieth of the reference phone's round trip, over both directions.
const MAX_PACKET_DELAY_US: u64 = 2500;

/// `has_requested_phones` says whether the trace's header asks for reference phones.
pub fn list_warnings(
    generator: &Generator,
    phones: &[PhoneEntry],
    has_requested_phones: bool,
) -> Vec<String> {
    let mut warnings = Vec::new();
    if let Some(delay_ms) = generator.start_delay.p99_ms.filter(|ms| *ms > MAX_START_DELAY_P99_MS) {
        warnings.push(format!(
            "the load generator is a limit: the p99 of its start delay is {delay_ms:.0} ms"
        ));
    }
    let utilization = generator.cpu_utilization.iter().copied().fold(0.0, f64::max);
    if utilization > MAX_CPU_UTILIZATION {
        let percent = utilization * 100.0;
        warnings.push(format!(
            "the load generator is a limit: a shard used {percent:.0}% of its cores"
        ));
    }
    if has_requested_phones && phones.is_empty() {
        warnings.push("no reference phone ran, so every phone was simulated".into());
    }
    let mut check_phones = |cause: String, is_affected: fn(HostLag, i64) -> bool| {
        let affected = phones
            .iter()
            .filter(|phone| is_affected(phone.host_lag, phone.call.end_us - phone.call.start_us));
        // Fewer than one in 100 cannot determine a p99.
        let (count, total) = (affected.count(), phones.len());
        if count * 100 > total {
            warnings.push(format!(
                "a phone's host is a limit: {count} of {total} reference phones {cause}"
            ));
        }
    };
    check_phones(
        format!("waited for a core for over {MAX_CPU_WAIT_PERCENT}% of their time"),
        |lag, duration_us| lag.cpu_wait_us as i64 > duration_us * MAX_CPU_WAIT_PERCENT / 100,
    );
    check_phones(format!("had packets over {MAX_PACKET_DELAY_US} us late on average"), |lag, _| {
        lag.packet_delay_us > MAX_PACKET_DELAY_US
    });
    check_phones("ran on cores that are slower than a phone's".into(), |lag, _| lag.is_cpu_slower);
    warnings
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        history::{Call, FetchOutcome},
        report::latency::{Span, summarize_spans},
    };

    /// Returns the warnings of a run just within every limit, after `edit`.
    fn list_edited_warnings(edit: fn(&mut Generator, &mut Vec<PhoneEntry>)) -> Vec<String> {
        let mut generator = Generator {
            start_delay: summarize_spans(&[Span { start_us: 0, end_us: 50_000, is_success: true }]),
            phone_count: 1,
            sampled_phone_count: 0,
            preloaded_record_count: 0,
            preload_ms: 0,
            cpu_utilization: vec![0.1, 0.8],
        };
        let mut phones = vec![PhoneEntry {
            call: Call { end_us: 1_000_000, ..Call::default() },
            outcome: FetchOutcome::Fresh,
            ranges: Vec::new(),
            messages: Vec::new(),
            link_bytes: 0,
            host_lag: HostLag { cpu_wait_us: 100_000, packet_delay_us: 2500, is_cpu_slower: false },
        }];
        edit(&mut generator, &mut phones);
        list_warnings(&generator, &phones, true)
    }

    #[test]
    fn a_run_within_the_limits_has_no_warning() {
        assert_eq!(list_edited_warnings(|_, _| {}), [""; 0]);
    }

    #[test]
    fn each_exceeded_limit_has_its_warning() {
        let expect = |expected, edit| {
            let warnings = list_edited_warnings(edit);
            assert!(matches!(&warnings[..], [text] if text.contains(expected)), "{warnings:?}");
        };
        expect("start delay is 51 ms", |generator, _| generator.start_delay.p99_ms = Some(51.0));
        expect("81% of its cores", |generator, _| generator.cpu_utilization[1] = 0.81);
        expect("waited for a core", |_, phones| phones[0].host_lag.cpu_wait_us += 1);
        expect("had packets", |_, phones| phones[0].host_lag.packet_delay_us += 1);
        expect("slower than a phone", |_, phones| phones[0].host_lag.is_cpu_slower = true);
        expect("no reference phone", |_, phones| phones.clear());
    }
}
