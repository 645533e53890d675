//! The profiles `shutdown`, `alert` and `eviction`. Below scale 1 they model a sample of the
//! mailboxes, each with its users and its backlog at full size.

use std::num::NonZero;

use anyhow::{Result, ensure};
use qcf_protocol::{constants::RECORD_SIZE, parameters::get_default_mailbox_bits};
use rand::RngExt;

use super::{
    Generator, Profile, REGISTRATION_RATE, SEND_RATE, STORM_PHONE_COUNT,
    cover::compute_default_cover_per_hour,
    faults::EVICTION_S,
    recipients::{RecipientModel, format_user_address},
};
use crate::{phone::PhoneLink, reference, regions::Regions, trace::Header};

const USER_COUNT: u64 = 10_000_000;
const MEAN_SEND_RATE: f64 = 20.0;
const QUIET_SEND_RATE: f64 = 0.35;
const PEAK_REGISTRATION_RATE: f64 = 300.0;
const SHUTDOWN_HOURS: u64 = 7 * 24;
const SHUTDOWN_STORM_S: u64 = 180;
const ALERT_STORM_S: u64 = 120;
const ALERT_PHONE_COUNT: f64 = 1_000_000.0;
const ALERT_BACKGROUND_FRACTION: f64 = 0.9;
/// Up to this scale, the logs of all servers together hold [`MAX_LOCAL_LOG_BYTES`] at most.
const MAX_LOCAL_SCALE: f64 = 0.25;
const MAX_LOCAL_LOG_BYTES: u64 = 24_000_000_000;
/// The end of each region's indexes among 40 servers.
const REGION_ENDS: [usize; 5] = [12, 22, 30, 36, 40];
const REGION_ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [20, 90, 230, 200, 280],
    [90, 20, 170, 130, 190],
    [230, 170, 20, 300, 120],
    [200, 130, 300, 20, 290],
    [280, 190, 120, 290, 20],
];

#[derive(Clone, Copy, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Options of `shutdown`, `alert` and `eviction`")]
pub struct Options {
    /// Model 2 million users with 0.35 sends and 20 registrations a second
    #[arg(long)]
    quiet_network: bool,
    /// The desks at scale 1 [default: 300]
    #[arg(long, value_name = "COUNT", conflicts_with = "no_desks", value_parser = clap::value_parser!(u64).range(1..=2500))]
    desks: Option<u64>,
    /// The registrations a second at scale 1 [default: 300]
    #[arg(long, value_name = "RATE")]
    registration_rate: Option<u16>,
    /// Add no delays between regions, for hosts whose network has them
    #[arg(long)]
    no_regions: bool,
}

impl Options {
    pub fn validate(&self, profile: Profile) -> Result<()> {
        ensure!(
            *self == Self::default()
                || matches!(profile, Profile::Shutdown | Profile::Alert | Profile::Eviction),
            "--quiet-network, --desks, --registration-rate and --no-regions need the profile shutdown, alert or eviction"
        );
        Ok(())
    }
}

impl Generator {
    pub(super) fn add_harder_target(&mut self, profile: Profile) {
        let (options, is_alert) = (self.variant.harder_target, profile == Profile::Alert);
        let (users, history_rate, send_rate, registration_rate) = match options.quiet_network {
            true => (reference::USER_COUNT, QUIET_SEND_RATE, QUIET_SEND_RATE, REGISTRATION_RATE),
            false if is_alert => (USER_COUNT, SEND_RATE, SEND_RATE, PEAK_REGISTRATION_RATE),
            false => (USER_COUNT, MEAN_SEND_RATE, SEND_RATE, PEAK_REGISTRATION_RATE),
        };
        let (offline_hours, duration_s, phone_count, link, background_fraction) = match is_alert {
            true => (
                1,
                ALERT_STORM_S,
                ALERT_PHONE_COUNT,
                PhoneLink::REFERENCE,
                ALERT_BACKGROUND_FRACTION,
            ),
            false => (SHUTDOWN_HOURS, SHUTDOWN_STORM_S, STORM_PHONE_COUNT, PhoneLink::SLOW, 0.0),
        };
        let Header { nodes, seed, .. } = self.trace.header;
        let history_s = self.variant.offline_hours.unwrap_or(offline_hours) * 3600;
        let regions = if options.no_regions { Regions::default() } else { build_regions(nodes) };
        let full = Header {
            nodes,
            users,
            seed,
            history_s,
            history_rate,
            history_skewed: true,
            regions,
            ..Header::default()
        };
        let phone_count = self.count_phones(phone_count);
        self.sample_mailboxes(full, phone_count);

        let user_count = self.trace.header.users as usize - self.trace.header.desks.len();
        let start_s = if profile == Profile::Eviction { EVICTION_S.end } else { 0 };
        let end_s = start_s + duration_s;
        self.add_phones(phone_count.min(user_count), link, |rng| {
            (rng.random_range(start_s as f64..end_s as f64), rng.random_bool(background_fraction))
        });
        self.add_sends(0..end_s, send_rate);
        self.add_registrations(
            start_s..end_s,
            options.registration_rate.map_or(registration_rate, f64::from),
        );
    }

    /// Sets the header to `full`, with its users, sends and mailboxes divided by a power of two.
    fn sample_mailboxes(&mut self, full: Header, phone_count: usize) {
        // The default cover counts even with --cover-per-hour, so that the two runs compare.
        let history_cover_per_hour = Some(compute_default_cover_per_hour(&full));
        let record_count =
            Header { history_cover_per_hour, ..full.clone() }.count_initial_records();
        let log_bytes = record_count * (RECORD_SIZE * full.nodes) as u64;
        let is_too_large = |step: u64| {
            step as f64 * self.scale < 1.0
                || (self.scale <= MAX_LOCAL_SCALE && log_bytes / step > MAX_LOCAL_LOG_BYTES)
        };
        let (mut step, max_step) = (1, 1 << get_default_mailbox_bits(full.users));
        while step < max_step && is_too_large(step) && full.users / (2 * step) > phone_count as u64
        {
            step *= 2;
        }
        let divide = |count: u64| ((count + step / 2) / step).max(1);
        let reporters = divide(full.users * reference::REPORTER_COUNT / reference::USER_COUNT);
        let desk_count = self.variant.harder_target.desks.unwrap_or(reference::DESK_COUNT);
        let desk_count = if self.variant.no_desks { 0 } else { divide(desk_count) };
        let (users, ranks_per_reporter) = (full.users / step, NonZero::new(step as u16));
        self.recipients = RecipientModel::sample_ranks(users, reporters, ranks_per_reporter);
        self.trace.header = Header {
            users,
            history_rate: full.history_rate / step as f64,
            reporters: Some(reporters),
            ranks_per_reporter,
            desks: (0..desk_count).map(format_user_address).collect(),
            ..full
        };
    }
}

/// Gives each region its share of `server_count` servers. With few servers, some have none.
fn build_regions(server_count: usize) -> Regions {
    let ends = REGION_ENDS.map(|end| (end * server_count).div_ceil(REGION_ENDS[4]));
    let starts = [0].into_iter().chain(ends);
    Regions {
        members: starts.zip(ends).map(|(start, end)| (start..end).collect()).collect(),
        round_trips_ms: REGION_ROUND_TRIPS_MS.map(Vec::from).into(),
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        generate::{Variant, generate_variant},
        trace::{Action, Operation, Target, count_mailboxes},
    };

    #[test]
    fn shutdown_keeps_the_backlog_of_a_mailbox_at_every_scale_and_fits_one_disk() {
        for (scale, expected_mailbox_count) in [(1.0, 8192), (0.25, 256), (0.1, 256), (0.01, 64)] {
            let header =
                generate_variant(Profile::Shutdown, scale, 1, 40, Variant::default()).header;
            assert_eq!(count_mailboxes(header.users) - 1, expected_mailbox_count);
            assert!(scale == 1.0 || header.count_initial_records() * 335 * 40 < 20_000_000_000);
            assert!(header.count_mailbox_cover() >= 24 * SHUTDOWN_HOURS);
            assert_eq!(header.reference_phones.unwrap().link, PhoneLink::SLOW);
            let model = RecipientModel::sample_ranks(
                header.users,
                header.reporters.unwrap(),
                header.ranks_per_reporter,
            );
            let mut rng = StdRng::seed_from_u64(1);
            let phone_sends =
                (0..100_000).filter(|_| !header.desks.contains(&model.draw_address(&mut rng)));
            let sends_per_mailbox = header.count_backlog_records() * phone_sends.count() as u64
                / 100_000
                / u64::from(expected_mailbox_count);
            // 738 uniform sends, and 321 to the reporters of ranks 301 to 37,500.
            assert!((1040..1080).contains(&sends_per_mailbox), "{scale}: {sends_per_mailbox}");
        }
    }

    #[test]
    fn a_person_waits_for_a_tenth_of_the_fetches_of_an_alert() {
        let trace = generate_variant(Profile::Alert, 0.01, 1, 40, Variant::default());
        let fetches =
            Vec::from_iter(trace.events.iter().filter_map(|event| match event.operation {
                Operation::Fetch { is_background, .. } => Some(is_background),
                _ => None,
            }));
        assert_eq!(fetches.len(), 10_000);
        assert!(
            (8900..9100).contains(&fetches.iter().filter(|is_background| **is_background).count())
        );
    }

    #[test]
    fn eviction_loses_16_servers_and_wipes_12() {
        let faults =
            generate_variant(Profile::Eviction, 0.001, 1, 40, Variant::default()).list_faults();
        let counts = faults.into_iter().map(|(_, fault)| match fault.nodes {
            Some(Target::Indexes(indexes)) => (fault.action, indexes.len()),
            nodes => panic!("{nodes:?}"),
        });
        assert_eq!(
            Vec::from_iter(counts),
            [(Action::Kill, 16), (Action::Wipe, 12), (Action::Restart, 16)]
        );
    }
}
