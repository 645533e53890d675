//! `qcf plan`.

mod mixing;
mod model;

use clap::{Args, value_parser};
use indicatif::DecimalBytes;
use qcf_protocol::{
    SlotSettings,
    constants::{
        MAX_MAILBOX_BITS, MAX_SERVER_COUNT, MAX_SLOT_S, MIN_SERVER_COUNT, MIN_USERS_PER_MAILBOX,
    },
    parameters::get_default_mailbox_bits,
};
use serde_json::json;

use self::model::{Estimate, Percentiles, estimate_costs};
use crate::{
    outcome::{CommandResult, Report},
    terminal::format_table,
};

const MAX_REPORTER_COUNT: u32 = 1_000_000;
/// The reference deployment has 7,500 reporters and 300,000 reconnecting phones for 2 million
/// users.
const REPORTERS_PER_USER: f64 = 0.00375;
const RECONNECTING_PER_USER: f64 = 0.15;
const MEAN_TO_PEAK_RATIO: f64 = 0.2;
/// The alternatives shown have 8 times more and 8 times fewer mailboxes than the default.
const COMPARISON_BITS: u8 = 3;

#[derive(Args)]
pub struct Arguments {
    /// Registered users
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u64).range(1..))]
    users: u64,
    /// Contact requests a second at peak
    #[arg(long, default_value_t = 500.0, value_parser = parse_non_negative)]
    send_rate: f64,
    /// Contact requests a second over a whole period [default: a fifth of the peak]
    #[arg(long, value_parser = parse_non_negative)]
    mean_send_rate: Option<f64>,
    /// Users who receive half of all requests, by Zipf(1) [default: 3 in 800 users]
    #[arg(long, value_parser = value_parser!(u32).range(..=i64::from(MAX_REPORTER_COUNT)))]
    reporters: Option<u32>,
    /// The busiest reporters that are listed as desks, and so share no mailbox with a phone
    #[arg(long, default_value_t = 0)]
    desks: u32,
    /// Replies and follow-ups for each request
    #[arg(long, default_value_t = 0.0, value_parser = parse_non_negative)]
    replies_per_request: f64,
    /// The mean number of reply mailboxes that a reconnecting phone reads besides its own
    #[arg(long, default_value_t = 0.0, value_parser = parse_non_negative)]
    reply_mailboxes: f64,
    /// How long a phone was offline, at the peak rate
    #[arg(long, default_value_t = 3600.0, value_parser = parse_non_negative)]
    offline_s: f64,
    /// Phones that reconnect together [default: 15% of users]
    #[arg(long)]
    reconnecting: Option<u64>,
    /// The time within which they reconnect
    #[arg(long, default_value_t = 60.0, value_parser = parse_positive)]
    reconnect_s: f64,
    /// Values to compare, separated by commas [default: that for --users, 3 less and 3 more]
    #[arg(long, value_delimiter = ',')]
    #[arg(value_parser = value_parser!(u8).range(..=i64::from(MAX_MAILBOX_BITS)))]
    mailbox_bits: Vec<u8>,
    /// Servers in the roster
    #[arg(long, default_value_t = 40)]
    #[arg(value_parser = value_parser!(u8).range(MIN_SERVER_COUNT as i64..=MAX_SERVER_COUNT as i64))]
    servers: u8,
    /// The length of a period. Servers keep two
    #[arg(long, default_value_t = 30.0, value_parser = parse_positive)]
    period_days: f64,
    /// Cover records for each mailbox while each slot has one batch. Further batches add as much again
    #[arg(long, value_parser = parse_non_negative)]
    #[arg(default_value_t = SlotSettings::DEFAULT.cover_per_mailbox_per_hour.into())]
    cover_per_hour: f64,
    /// The length of a slot
    #[arg(long, default_value_t = SlotSettings::DEFAULT.slot_s)]
    #[arg(value_parser = value_parser!(u32).range(1..=i64::from(MAX_SLOT_S)))]
    slot_s: u32,
    /// The round trip of phones and between servers
    #[arg(long, default_value_t = 100.0, value_parser = parse_non_negative)]
    round_trip_ms: f64,
    /// The relay's mean delay in each direction
    #[arg(long, default_value_t = 50.0, value_parser = parse_non_negative)]
    relay_delay_ms: f64,
    /// The phone's download rate
    #[arg(long, default_value_t = 5.0, value_parser = parse_positive)]
    phone_mbit_s: f64,
    /// The phone's cores
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    phone_cores: u16,
    /// One trial decryption on one core of the phone
    #[arg(long, default_value_t = 2.0, value_parser = parse_positive)]
    pairing_ms: f64,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let default_bits = get_default_mailbox_bits(arguments.users);
    let mut compared_bits = arguments.mailbox_bits.clone();
    if compared_bits.is_empty() {
        let more_bits = (default_bits + COMPARISON_BITS).min(MAX_MAILBOX_BITS);
        compared_bits = vec![default_bits.saturating_sub(COMPARISON_BITS), default_bits, more_bits];
        compared_bits.dedup();
    }
    let estimates: Vec<_> =
        compared_bits.into_iter().map(|bits| estimate_costs(&arguments, bits)).collect();
    let max_desks = qcf_ceremony::estimate_desk_limit(arguments.servers.into());
    let text = format!(
        "{}\n\n\
         Pairs are p50 / p99 over phones. These figures come from a model, not a measurement.\n\
         For {} users, mailbox_bits defaults to {default_bits}. Every further bit halves the \
         anonymity set,\nwhich should be {MIN_USERS_PER_MAILBOX} users or more.\n{}",
        format_estimates(&estimates),
        arguments.users,
        describe_desk_limit(arguments.desks as usize, max_desks)
    );
    let json = json!({ "default_mailbox_bits": default_bits, "max_desks": max_desks, "estimates": estimates });
    Ok(Report::new(json, text))
}

/// A change of `mailbox_bits` adds a layout, which copies the desks.
fn describe_desk_limit(desk_count: usize, max_count: usize) -> String {
    let verdict = match desk_count {
        _ if desk_count > max_count => format!("\n{desk_count} desks do not fit."),
        _ if desk_count > max_count / 2 => {
            format!("\nWith {desk_count} desks, mailbox_bits cannot change.")
        }
        _ => String::new(),
    };
    format!(
        "The configuration has room for about {max_count} desks, and for {} while mailbox_bits \
         changes.{verdict}",
        max_count / 2
    )
}

impl Arguments {
    fn get_mean_send_rate(&self) -> f64 {
        self.mean_send_rate.unwrap_or(self.send_rate * MEAN_TO_PEAK_RATIO)
    }

    fn get_reporter_count(&self) -> u32 {
        let proportional_count = (self.users as f64 * REPORTERS_PER_USER).round() as u32;
        self.reporters.unwrap_or(proportional_count.clamp(1, MAX_REPORTER_COUNT))
    }

    fn get_reconnecting_count(&self) -> f64 {
        self.reconnecting.map_or(self.users as f64 * RECONNECTING_PER_USER, |count| count as f64)
    }
}

fn format_estimates(estimates: &[Estimate]) -> String {
    let format_row = |label: &str, format_cell: fn(&Estimate) -> String| {
        [label.to_owned()].into_iter().chain(estimates.iter().map(format_cell)).collect()
    };
    format_table(&[
        format_row("mailbox_bits", |estimate| estimate.mailbox_bits.to_string()),
        format_row("Mailboxes", |estimate| estimate.mailboxes.to_string()),
        format_row("Users per mailbox", |estimate| estimate.users_per_mailbox.to_string()),
        format_row("Download", |estimate| {
            let Percentiles { p50, p99 } = estimate.download_bytes;
            format!("{} / {}", DecimalBytes(p50), DecimalBytes(p99))
        }),
        format_row("Phone CPU", |estimate| format_seconds(&estimate.phone_cpu_ms)),
        format_row("Inbox wait", |estimate| format_seconds(&estimate.inbox_wait_ms)),
        format_row("Disk per server", |estimate| {
            DecimalBytes(estimate.disk_bytes_per_server).to_string()
        }),
        format_row("Memory per server", |estimate| {
            DecimalBytes(estimate.memory_bytes_per_server).to_string()
        }),
        format_row("Peak egress per server", |it| format_rate(it.egress_bits_per_s_per_server)),
        format_row("  of which mixing", |it| format_rate(it.mixing_bits_per_s_per_server)),
        format_row("Cores per server", |estimate| estimate.cores_per_server.to_string()),
        format_row("  busy with mixing", |it| format!("{:.2}", it.mixing_cores_per_server)),
        format_row("Peak rows mixed", |estimate| format!("{}/s", estimate.mixed_rows_per_s)),
        format_row("Relays", |estimate| estimate.relay_count.to_string()),
        format_row("Peak egress of all relays", |estimate| {
            format!("{:.1} Gbit/s", estimate.relay_egress_bits_per_s as f64 / 1e9)
        }),
        format_row("A desk's download", |it| DecimalBytes(it.desk_download_bytes).to_string()),
        format_row("Peak egress to all desks", |it| format_rate(it.desk_egress_bits_per_s)),
    ])
}

fn format_rate(bits_per_s: u64) -> String {
    format!("{:.1} Mbit/s", bits_per_s as f64 / 1e6)
}

fn format_seconds(times_ms: &Percentiles) -> String {
    format!("{:.2} s / {:.2} s", times_ms.p50 as f64 / 1000.0, times_ms.p99 as f64 / 1000.0)
}

fn parse_non_negative(text: &str) -> Result<f64, &'static str> {
    let value = text.parse().ok().filter(|value: &f64| value.is_finite() && *value >= 0.0);
    value.ok_or("expected a finite number of 0 or more")
}

fn parse_positive(text: &str) -> Result<f64, &'static str> {
    let value = parse_non_negative(text).ok().filter(|&value| value > 0.0);
    value.ok_or("expected a finite number above 0")
}
