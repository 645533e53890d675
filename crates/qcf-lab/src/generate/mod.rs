//! `qcf-lab generate`: seeded traces of the benchmark profiles.

mod cover;
mod faults;
mod harder_target;
pub mod recipients;
#[cfg(test)]
mod tests;

use std::ops::Range;

use qcf_protocol::{
    constants::{MAX_NOTE_SIZE, MAX_SLOT_S},
    mixing::get_threshold,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::{
    faults::{FaultSchedule, OUTAGE_S, STAGE_SENDS_S, STAGE_SLOT_S},
    recipients::{RecipientModel, format_user_address},
};
use crate::{
    phone::{LinkOptions, PhoneLink},
    reference,
    trace::{Event, FULL_SLOT_S, Header, Operation, Ramp, ReferencePhones, Trace},
};

// The reference setting, at scale 1. Rates are per second.
const SEND_RATE: f64 = reference::PEAK_SENDS_PER_S as f64;
const FETCH_RATE: f64 = 200.0;
const REGISTRATION_RATE: f64 = 20.0;
const ONBOARDING_RATE: f64 = 100.0;
const ONBOARDING_S: u64 = 60;
const RECOVERY_S: u64 = 60;
const PEAK_S: u64 = 120;
const STORM_S: u64 = 60;
const STORM_PHONE_COUNT: f64 = 300_000.0;
const REFERENCE_PHONE_COUNT: f64 = 1_000.0;
/// Fetches and registrations stop this long before an outage, so that none of them has to fail.
const OUTAGE_MARGIN_S: u64 = 5;
/// A step, and the limit of its deliveries, last this long for each hop and for the decryption. A full
/// batch of a short slot is expected to take 2 s for each.
const RAMP_HOP_S: u64 = 3;
const RAMP_RATES: [f64; 7] = [500.0, 1000.0, 1500.0, 2000.0, 3000.0, 4000.0, 5000.0];
const RAMP_OVERLOAD_S: u64 = 10;
const RAMP_RECOVERY_STEP_COUNT: u64 = 3;
/// 45,000 sends in a slot.
const HOT_SPOT_RATE: f64 = 75.0;
/// What 8 cores buy at the default price.
const FLOOD_RATE: f64 = 2.0;
const HOT_ADDRESS: &str = "hot-spot@example.org";
const MIN_SCALED_SLOT_S: u32 = 30;
/// A sender takes the next slot in the last half of a slot, or its last 24 s (docs/reference/sending.md).
const MAX_SLOT_LEAD_S: u64 = 24;
/// Sends stop this much earlier, so that none takes the next slot.
const SLOT_MARGIN_S: u64 = 2;
const MIN_BODY_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Profile {
    /// 300,000 phones reconnect in 60 s to a backlog of one hour; 13 servers are killed
    Storm,
    /// The storm, but the 13 servers lie
    StormByzantine,
    /// The storm on servers that have just restarted with an empty page cache
    StormCold,
    /// All servers are killed at the peak; 60 s later 28 restart, and the storm begins
    OutageStorm,
    /// 500 sends, 200 fetches and 20 registrations a second for 120 s
    Peak,
    /// The peak while leaders and then 11 more servers fail
    LeaderCrash,
    /// The peak under random faults of every kind
    Chaos,
    /// Sends rise until mixing falls behind, then double, then return to 500 a second
    Ramp,
    /// 100 registrations and 500 sends a second for 60 s; 13 servers forge or delay their shares
    Onboarding,
    /// The peak for 60 s on the storm's backlog; one server is killed, wiped and restarted
    Recovery,
    /// The peak while 13 servers try to stall the others, also just after a restart of all
    Hostile,
    /// A slot of 10 minutes at 500 sends a second is mixed during a storm; 13 servers are killed twice
    Slots,
    /// In such a slot, one unlisted address gets 45,000 sends and a flood of 8 cores
    HotSpot,
    /// Kills, pauses, partitions, wipes and outages hit each stage of a DKG and of the batches
    Stages,
    /// 10 million users in 5 regions: 300,000 slow phones reconnect in 180 s after 7 days; 13 servers are killed
    Shutdown,
    /// 10 million users in 5 regions: 1 million phones reconnect in 120 s, a tenth with a person waiting; 13 servers are killed
    Alert,
    /// 16 servers are lost for 20 s, and 12 of them rebuild the logs during the storm of `shutdown`
    Eviction,
}

/// How a trace differs from the reference setting.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Variant {
    /// List no reporter as a desk [default: the 300 busiest]
    #[arg(long)]
    no_desks: bool,
    /// The phones of a storm only fetch [default: each also makes the upload of a sync]
    #[arg(long)]
    no_uploads: bool,
    /// The length of the backlog, for which a storm's phones were offline [default: 1, or 168]
    #[arg(long, value_name = "HOURS", value_parser = clap::value_parser!(u64).range(1..=720))]
    offline_hours: Option<u64>,
    /// Scales the phones of a storm, and nothing else [default: 100]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u16).range(1..=600))]
    phone_percent: Option<u16>,
    /// The slot length of `slots` and `hot-spot` [default: 600 times the scale, from 30 to 600]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(20..=i64::from(MAX_SLOT_S)))]
    slot_s: Option<u32>,
    /// Make the sends of a slot of 10 minutes within --slot-s, and omit the storm
    #[arg(long, requires = "slot_s")]
    compress_slot: bool,
    /// The cover of the backlog in each mailbox [default: what the default settings add]
    #[arg(long, value_name = "RECORDS")]
    cover_per_hour: Option<u16>,
    /// The number of reference phones [default: 1,000 times the scale]
    #[arg(long, value_name = "COUNT")]
    reference_phones: Option<usize>,
    #[command(flatten)]
    link: LinkOptions,
    #[command(flatten)]
    harder_target: harder_target::Options,
}

impl Variant {
    pub fn validate(&self, profile: Profile) -> anyhow::Result<()> {
        self.link.apply_to(PhoneLink::REFERENCE).validate()?;
        self.harder_target.validate(profile)
    }
}

/// Builds the trace of `profile`. `scale` multiplies users, rates and backlog.
pub fn generate_variant(
    profile: Profile,
    scale: f64,
    seed: u64,
    server_count: usize,
    variant: Variant,
) -> Trace {
    let mut generator = Generator::new(scale, seed, server_count, variant);
    match profile {
        Profile::Storm | Profile::StormByzantine | Profile::StormCold => {
            generator.add_storm(0, |quantile| quantile)
        }
        Profile::OutageStorm => {
            generator.add_peak(OUTAGE_S.start - OUTAGE_MARGIN_S);
            generator.add_sends(OUTAGE_S.start - OUTAGE_MARGIN_S..OUTAGE_S.end, SEND_RATE);
            // The rate falls linearly from twice its mean to zero.
            generator.add_storm(OUTAGE_S.end, |quantile| 1.0 - (1.0 - quantile).sqrt());
        }
        Profile::Peak | Profile::LeaderCrash | Profile::Chaos | Profile::Hostile => {
            generator.add_peak(PEAK_S)
        }
        Profile::Shutdown | Profile::Alert | Profile::Eviction => {
            generator.add_harder_target(profile)
        }
        Profile::Stages => generator.add_sends(STAGE_SENDS_S, SEND_RATE),
        Profile::Ramp => generator.add_ramp(),
        Profile::Slots => generator.add_slot(0.0),
        Profile::HotSpot => generator.add_slot(HOT_SPOT_RATE + FLOOD_RATE),
        Profile::Onboarding => {
            generator.add_sends(0..ONBOARDING_S, SEND_RATE);
            generator.add_registrations(0..ONBOARDING_S, ONBOARDING_RATE);
        }
        Profile::Recovery => {
            generator.add_backlog();
            generator.add_peak(RECOVERY_S);
        }
    }
    let schedule = FaultSchedule::new(server_count, generator.rng.random());
    let mut trace = generator.trace;
    if trace.header.history_s > 0 {
        let default = cover::compute_default_cover_per_hour(&trace.header);
        trace.header.history_cover_per_hour =
            Some(variant.cover_per_hour.map_or(default, f64::from));
    }
    trace.header.cold_start = profile == Profile::StormCold;
    trace.events.extend(match profile {
        Profile::Hostile => schedule.build_hostile(),
        Profile::Onboarding => schedule.build_onboarding(),
        Profile::Recovery => schedule.build_recovery(),
        Profile::Storm | Profile::StormCold | Profile::Shutdown | Profile::Alert => {
            schedule.build_storm()
        }
        Profile::Eviction => schedule.build_eviction(),
        Profile::StormByzantine => schedule.build_byzantine_storm(),
        Profile::OutageStorm => schedule.build_outage_storm(),
        Profile::LeaderCrash => schedule.build_leader_crash(),
        Profile::Chaos => schedule.build_chaos(PEAK_S * 1000),
        Profile::Stages => {
            let (faults, holds) = schedule.build_stages();
            (trace.header.holds, trace.header.slot_s) = (holds, Some(STAGE_SLOT_S));
            faults
        }
        Profile::Slots => schedule.build_slots(&trace.header),
        Profile::Peak | Profile::Ramp | Profile::HotSpot => Vec::new(),
    });
    // The sort is stable, so faults at the same time keep their order.
    trace.events.sort_by_key(|event| event.at_ms);
    trace
}

struct Generator {
    rng: StdRng,
    scale: f64,
    variant: Variant,
    recipients: RecipientModel,
    registration_count: u64,
    trace: Trace,
}

impl Generator {
    fn new(scale: f64, seed: u64, nodes: usize, variant: Variant) -> Self {
        let users = (reference::USER_COUNT as f64 * scale).round().max(1.0) as u64;
        let reporters = (reference::REPORTER_COUNT as f64 * scale).round().max(1.0) as u64;
        let desk_count = if variant.no_desks { 0 } else { reference::DESK_COUNT };
        let desks = (0..(desk_count as f64 * scale) as u64).map(format_user_address).collect();
        let header =
            Header { nodes, users, seed, desks, reporters: Some(reporters), ..Header::default() };
        Self {
            rng: StdRng::seed_from_u64(seed),
            scale,
            variant,
            recipients: RecipientModel::new(users, reporters),
            registration_count: 0,
            trace: Trace { header, events: Vec::new() },
        }
    }

    fn add_backlog(&mut self) {
        let header = &mut self.trace.header;
        header.history_s = self.variant.offline_hours.unwrap_or(1) * 3600;
        header.history_rate = SEND_RATE * self.scale;
        header.history_skewed = true;
    }

    /// `get_fraction` maps a quantile of the phones to the fraction of the storm that has passed
    /// when it reconnects.
    fn add_storm(&mut self, start_s: u64, get_fraction: fn(f64) -> f64) {
        self.add_reconnections(start_s, get_fraction);
        self.add_sends(start_s..start_s + STORM_S, SEND_RATE);
        self.add_registrations(start_s..start_s + STORM_S, REGISTRATION_RATE);
    }

    /// Fills one slot at the peak rate, plus `hot_rate` to one unlisted address, and starts a storm
    /// at its end. That storm has no sends, which would wait for another slot.
    fn add_slot(&mut self, hot_rate: f64) {
        let full_s = FULL_SLOT_S;
        let scaled_s = ((f64::from(full_s) * self.scale) as u32).clamp(MIN_SCALED_SLOT_S, full_s);
        let slot_s =
            u64::from(*self.trace.header.slot_s.insert(self.variant.slot_s.unwrap_or(scaled_s)));
        self.trace.header.compressed_slot = self.variant.compress_slot;
        let length_s = if self.variant.compress_slot { full_s.into() } else { slot_s };
        let window_s = 0..slot_s - slot_s.div_ceil(2).min(MAX_SLOT_LEAD_S) - SLOT_MARGIN_S;
        self.add_sends(window_s.clone(), SEND_RATE * length_s as f64 / window_s.end as f64);
        for _ in 0..self.count_arrivals(0..length_s, hot_rate) {
            let operation = Operation::Send { to: HOT_ADDRESS.into(), body_bytes: MAX_NOTE_SIZE };
            self.push(window_s.clone(), operation);
        }
        if !self.variant.compress_slot {
            self.add_reconnections(slot_s, |quantile| quantile);
            self.add_registrations(slot_s..slot_s + STORM_S, REGISTRATION_RATE);
        }
    }

    fn add_reconnections(&mut self, start_s: u64, get_fraction: fn(f64) -> f64) {
        self.add_backlog();
        let user_count = self.trace.header.users as usize - self.trace.header.desks.len();
        let phone_count = self.count_phones(STORM_PHONE_COUNT).min(user_count);
        self.add_phones(phone_count, PhoneLink::REFERENCE, |rng| {
            (start_s as f64 + STORM_S as f64 * get_fraction(rng.random()), false)
        });
    }

    fn count_phones(&self, full_count: f64) -> usize {
        let factor = f64::from(self.variant.phone_percent.unwrap_or(100)) / 100.0;
        (full_count * self.scale * factor).round() as usize
    }

    /// Adds one sync of the backlog for each phone. `draw_fetch` returns its time in seconds, and
    /// whether it runs in the background.
    fn add_phones(
        &mut self,
        phone_count: usize,
        link: PhoneLink,
        draw_fetch: impl Fn(&mut StdRng) -> (f64, bool),
    ) {
        let (header, link) = (&mut self.trace.header, self.variant.link.apply_to(link));
        let default_count = (REFERENCE_PHONE_COUNT * self.scale).ceil() as usize;
        let count = self.variant.reference_phones.unwrap_or(default_count);
        header.reference_phones = Some(ReferencePhones { count, link });
        // The desks are the first users, and have no phones.
        let (desk_count, offline_s) = (header.desks.len(), header.history_s);
        let user_count = header.users as usize - desk_count;
        let has_upload = !self.variant.no_uploads;
        for user in rand::seq::index::sample(&mut self.rng, user_count, phone_count) {
            let address = format_user_address((desk_count + user) as u64);
            let (at_s, is_background) = draw_fetch(&mut self.rng);
            let operation = Operation::Fetch { address, offline_s, is_background, has_upload };
            self.trace.events.push(Event { at_ms: (at_s * 1e3) as u64, operation });
        }
    }

    fn add_peak(&mut self, duration_s: u64) {
        for _ in 0..self.count_arrivals(0..duration_s, FETCH_RATE) {
            let address = format_user_address(self.rng.random_range(0..self.trace.header.users));
            self.push(
                0..duration_s,
                Operation::Fetch {
                    address,
                    offline_s: PEAK_S,
                    is_background: false,
                    has_upload: false,
                },
            );
        }
        self.add_sends(0..duration_s, SEND_RATE);
        self.add_registrations(0..duration_s, REGISTRATION_RATE);
    }

    fn add_ramp(&mut self) {
        let step_s = RAMP_HOP_S * (get_threshold(self.trace.header.nodes) as u64 + 1);
        self.trace.header.ramp = Some(Ramp {
            step_s,
            p99_limit_ms: step_s * 1000,
            overload_s: RAMP_OVERLOAD_S,
            recovery_rate: SEND_RATE * self.scale,
        });
        let overload = (2.0 * RAMP_RATES[RAMP_RATES.len() - 1], RAMP_OVERLOAD_S);
        let steps = RAMP_RATES.map(|rate| (rate, step_s));
        let mut start_s = 0;
        for (rate, duration_s) in
            steps.into_iter().chain([overload, (SEND_RATE, RAMP_RECOVERY_STEP_COUNT * step_s)])
        {
            self.add_sends(start_s..start_s + duration_s, rate);
            start_s += duration_s;
        }
    }

    fn add_sends(&mut self, window_s: Range<u64>, rate: f64) {
        for _ in 0..self.count_arrivals(window_s.clone(), rate) {
            let to = self.recipients.draw_address(&mut self.rng);
            let body_bytes = self.rng.random_range(MIN_BODY_BYTES..=MAX_NOTE_SIZE);
            self.push(window_s.clone(), Operation::Send { to, body_bytes });
        }
    }

    fn add_registrations(&mut self, window_s: Range<u64>, rate: f64) {
        for _ in 0..self.count_arrivals(window_s.clone(), rate) {
            let address = format_user_address(self.trace.header.users + self.registration_count);
            self.registration_count += 1;
            self.push(window_s.clone(), Operation::Register { address });
        }
    }

    fn count_arrivals(&self, window_s: Range<u64>, rate: f64) -> u64 {
        ((window_s.end - window_s.start) as f64 * rate * self.scale).round() as u64
    }

    /// Adds `operation` at a uniform time: the arrivals are a Poisson process with a fixed count.
    fn push(&mut self, window_s: Range<u64>, operation: Operation) {
        let at_ms = self.rng.random_range(window_s.start * 1000..window_s.end * 1000);
        self.trace.events.push(Event { at_ms, operation });
    }
}
