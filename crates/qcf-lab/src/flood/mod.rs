//! `qcf-lab flood`: ordinary load, a hot spot and a flood of one mailbox, on a small cluster.

mod flooder;
mod senders;

use std::fmt;

use anyhow::Result;
use qcf_protocol::{Parameters, SlotSettings, constants::RECORD_SIZE};
use serde::Serialize;

use self::{
    flooder::{Flood, Work, measure_work},
    senders::{Senders, Sends},
};
use crate::{
    generate::recipients::{RecipientModel, format_user_address},
    reference,
    send::FREE_SETTINGS,
    temporary_cluster::TemporaryCluster,
};

const HOT_SPOT_SENDS_PER_S: u32 = 250;
/// The honest load during the flood: to other mailboxes, and to the flooded one.
const BYSTANDER_SENDS_PER_S: u32 = 50;
const VICTIM_SENDS_PER_S: u32 = 2;

pub struct FloodOptions {
    pub duration_s: u32,
    pub divisor: u32,
    pub core_count: u32,
    pub base_port: Option<u16>,
}

#[derive(Serialize)]
pub struct FloodReport {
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
    /// What the flooder's threads buy if each has a whole core.
    pub sustained_per_s: f64,
}

pub fn measure_floods(options: &FloodOptions) -> Result<FloodReport> {
    let FloodOptions { duration_s, divisor, core_count, base_port } = *options;
    let record_difficulty = SlotSettings::DEFAULT.record_difficulty / divisor;
    let work = measure_work(record_difficulty, 4 * duration_s as usize);
    let sustained_per_s = f64::from(core_count) * 1000.0 / work.mean_ms;
    let runtime = tokio::runtime::Runtime::new()?;
    let start_cluster = |settings| {
        TemporaryCluster::start(
            Parameters::new(reference::MAILBOX_BITS),
            settings,
            "info",
            base_port,
        )
    };
    let cluster = start_cluster(SlotSettings { record_difficulty, ..FREE_SETTINGS })?;
    let priced = flooder::flood_mailbox(&runtime, &cluster, 0, duration_s, core_count)?;
    drop(cluster);

    let model = RecipientModel::new(reference::USER_COUNT, reference::REPORTER_COUNT);
    let draw_skewed = || model.draw_address(&mut rand::rng());
    let get_target = || "target@example.org".to_owned();

    // At the real price, the honest senders would need 2,000 cores together.
    let cluster = start_cluster(FREE_SETTINGS)?;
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
    let divide = |sends_per_s: u32| f64::from(sends_per_s) / f64::from(divisor);
    let ordinary =
        runtime.block_on(senders.send_at_rate(divide(reference::PEAK_SENDS_PER_S), draw_skewed))?;
    let hot_spot =
        runtime.block_on(senders.send_at_rate(divide(HOT_SPOT_SENDS_PER_S), get_target))?;
    let send_to_bystanders = || senders.send_at_rate(divide(BYSTANDER_SENDS_PER_S), draw_bystander);
    let baseline = runtime.block_on(send_to_bystanders())?;
    let (_, bystanders, victim) = runtime.block_on(async {
        tokio::try_join!(
            senders.send_at_rate(sustained_per_s, get_target),
            send_to_bystanders(),
            senders.send_at_rate(VICTIM_SENDS_PER_S.into(), get_target),
        )
    })?;
    Ok(FloodReport {
        sustained_per_s,
        record_difficulty,
        work,
        ordinary,
        hot_spot,
        baseline,
        bystanders,
        victim,
        priced,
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
        let Self { record_difficulty, work, priced, sustained_per_s, .. } = self;
        writeln!(formatter, "Difficulty {record_difficulty}")?;
        writeln!(
            formatter,
            "CPU time of one proof: mean {:.0} ms, p99 {:.0} ms, max {:.0} ms",
            work.mean_ms, work.p99_ms, work.max_ms
        )?;
        for (name, Sends { count, saved, p50_ms, p99_ms }) in self.list_sends() {
            writeln!(
                formatter,
                "{name:26} {saved} of {count} saved; send p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms"
            )?;
        }
        writeln!(
            formatter,
            "Flood: {:.1} free and {:.1} paid records/s, with {:.1} cores of work",
            priced.free_per_s, priced.paid_per_s, priced.work_cores
        )?;
        let daily_mb = sustained_per_s * 86_400.0 * RECORD_SIZE as f64 / 1e6;
        write!(
            formatter,
            "Sustained flood on whole cores: {sustained_per_s:.1} records/s, or {daily_mb:.0} MB a day"
        )
    }
}
