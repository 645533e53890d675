//! `qcf-lab flood`: ordinary load, a hot spot and a flood of one mailbox, on a small cluster.

mod flooder;
mod senders;

use std::fmt;

use anyhow::Result;
use qcf_protocol::Parameters;
use serde::Serialize;

use self::{
    flooder::{Flood, Work, measure_work},
    senders::{Senders, Sends},
};
use crate::{
    generate::recipients::{RecipientModel, format_user_address},
    reference,
    temporary_cluster::TemporaryCluster,
};

const HOT_SPOT_SENDS_PER_S: u32 = 250;
/// The honest load during the flood: to other mailboxes, and to the flooded one.
const BYSTANDER_SENDS_PER_S: u32 = 50;
const VICTIM_SENDS_PER_S: u32 = 2;
/// At the full difficulty, the senders of the hot spot would need about 60 cores together.
const HOT_SPOT_DIFFICULTY_DIVISOR: u32 = 64;

pub struct FloodOptions {
    pub duration_s: u32,
    pub divisor: u32,
    pub core_count: u32,
    pub base_port: Option<u16>,
}

#[derive(Serialize)]
pub struct FloodReport {
    pub mailbox_allowance_per_s: u32,
    pub record_difficulty: u32,
    pub work: Work,
    /// The peak load, skewed as in the benchmarks.
    pub ordinary: Sends,
    pub hot_spot: Sends,
    /// The bystanders' load without a flood.
    pub baseline: Sends,
    pub bystanders: Sends,
    pub victim: Sends,
    pub priced: Flood,
    /// The same flooder on a cluster whose allowance has no limit.
    pub unpriced: Flood,
    /// The allowance plus what the flooder's threads buy if each has a whole core.
    pub sustained_per_s: f64,
}

pub fn measure_floods(options: &FloodOptions) -> Result<FloodReport> {
    let FloodOptions { duration_s, divisor, core_count, base_port } = *options;
    let defaults = Parameters::new(reference::MAILBOX_BITS);
    let parameters = Parameters {
        overall_allowance_per_s: defaults.overall_allowance_per_s / divisor,
        mailbox_allowance_per_s: defaults.mailbox_allowance_per_s.div_ceil(divisor),
        record_difficulty: defaults.record_difficulty / divisor,
        ..defaults
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let start_cluster = |parameters| TemporaryCluster::start(parameters, "info", base_port);
    let model = RecipientModel::new(reference::USER_COUNT, reference::REPORTER_COUNT);
    let draw_skewed = || model.draw_address(&mut rand::rng());
    let get_target = || "target@example.org".to_owned();

    let cluster = start_cluster(parameters.clone())?;
    let senders = Senders::new(&cluster, duration_s);
    let target = cluster.get_mailbox(&get_target().parse()?);
    let draw_bystander = || {
        let addresses = std::iter::repeat_with(|| {
            format_user_address(rand::random_range(0..reference::USER_COUNT))
        });
        addresses
            .into_iter()
            .find(|text| text.parse().is_ok_and(|address| cluster.get_mailbox(&address) != target))
            .expect("the list is infinite")
    };
    let ordinary = runtime
        .block_on(senders.send_at_rate(reference::PEAK_SENDS_PER_S / divisor, draw_skewed))?;
    let baseline =
        runtime.block_on(senders.send_at_rate(BYSTANDER_SENDS_PER_S / divisor, draw_bystander))?;
    let (priced, bystanders, victim) = runtime.block_on(async {
        tokio::try_join!(
            flooder::flood_mailbox(
                &cluster,
                target,
                duration_s,
                core_count,
                2 * parameters.mailbox_allowance_per_s as usize
            ),
            senders.send_at_rate(BYSTANDER_SENDS_PER_S / divisor, draw_bystander),
            senders.send_at_rate(VICTIM_SENDS_PER_S, get_target),
        )
    })?;
    drop(cluster);

    let record_difficulty = parameters.record_difficulty / HOT_SPOT_DIFFICULTY_DIVISOR;
    let cluster = start_cluster(Parameters { record_difficulty, ..parameters.clone() })?;
    let hot_spot = runtime.block_on(
        Senders::new(&cluster, duration_s).send_at_rate(HOT_SPOT_SENDS_PER_S / divisor, get_target),
    )?;
    drop(cluster);

    let cluster = start_cluster(Parameters {
        overall_allowance_per_s: 1_000_000,
        mailbox_allowance_per_s: 1_000_000,
        ..parameters.clone()
    })?;
    let unpriced = runtime.block_on(flooder::flood_mailbox(
        &cluster,
        target,
        duration_s,
        0,
        flooder::UNPRICED_CALLS_PER_CORE * (core_count / divisor).max(1) as usize,
    ))?;
    drop(cluster);

    let work = measure_work(parameters.record_difficulty, 10 * duration_s as usize);
    Ok(FloodReport {
        sustained_per_s: f64::from(parameters.mailbox_allowance_per_s)
            + f64::from(core_count) * 1000.0 / work.mean_ms,
        mailbox_allowance_per_s: parameters.mailbox_allowance_per_s,
        record_difficulty: parameters.record_difficulty,
        work,
        ordinary,
        hot_spot,
        baseline,
        bystanders,
        victim,
        priced,
        unpriced,
    })
}

impl FloodReport {
    /// Returns the number of honest sends without a receipt.
    pub fn count_unsaved(&self) -> usize {
        self.list_sends().iter().map(|(_, sends)| sends.count - sends.saved).sum()
    }

    fn list_sends(&self) -> [(&'static str, &Sends); 5] {
        [
            ("Ordinary peak load", &self.ordinary),
            ("Hot spot", &self.hot_spot),
            ("Other mailboxes, no flood", &self.baseline),
            ("Other mailboxes, flood", &self.bystanders),
            ("Flooded mailbox", &self.victim),
        ]
    }
}

impl fmt::Display for FloodReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { mailbox_allowance_per_s, record_difficulty, work, priced, unpriced, .. } = self;
        writeln!(
            formatter,
            "Allowance {mailbox_allowance_per_s}/s for each mailbox, difficulty {record_difficulty}"
        )?;
        writeln!(
            formatter,
            "CPU time of one proof: mean {:.0} ms, p99 {:.0} ms, max {:.0} ms",
            work.mean_ms, work.p99_ms, work.max_ms
        )?;
        for (name, Sends { count, saved, paid, p50_ms, p99_ms }) in self.list_sends() {
            writeln!(
                formatter,
                "{name:26} {saved} of {count} saved, {paid} paid; submit p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms"
            )?;
        }
        writeln!(
            formatter,
            "Priced flood: {:.1} free and {:.1} paid records/s, with {:.1} cores of work",
            priced.free_per_s, priced.paid_per_s, priced.work_cores
        )?;
        writeln!(formatter, "Unpriced flood: {:.0} records/s", unpriced.free_per_s)?;
        let percent = 100.0 * self.sustained_per_s / unpriced.free_per_s;
        write!(
            formatter,
            "Sustained priced flood on whole cores: {:.1} records/s, or {percent:.2}% of unpriced",
            self.sustained_per_s
        )
    }
}
