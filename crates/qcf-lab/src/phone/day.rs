//! Measures a day of a reference phone that syncs every 30 minutes.
//!
//! The syncs follow each other at once, and each finds the records of 30 minutes.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use qcf::{progress::Progress, runtime::Interrupt};
use qcf_protocol::Address;
use serde::Serialize;

use super::{Phone, PhoneLink, idle::Deployment};
use crate::{generate::recipients::format_user_address, history::FetchOutcome};

const SYNC_COUNT: usize = 48;
/// The cover, and a mailbox's share of an ordinary day's requests and notices.
const RECORDS_PER_SYNC: u64 = 13;
const OWNER: &str = "owner@news.example";

/// The sums over a day.
#[derive(Default, Serialize)]
pub struct DayCost {
    pub read_count: usize,
    pub record_count: u64,
    /// Of IP packets, in both directions.
    pub link_bytes: u64,
    pub cpu_s: f64,
}

/// A profile without an address tries no key on its records.
pub fn measure_sync_day(
    executable: &Path,
    server_count: u16,
    is_registered: bool,
) -> Result<DayCost> {
    let (interrupt, progress) = (Interrupt::install()?, Progress::start("Starting"));
    let phone = Phone::create(PhoneLink::default())?.without_throttling();
    let (deployment, directory) =
        (Deployment::start(executable, server_count)?, tempfile::tempdir()?);
    let profile = match is_registered {
        true => deployment.register_owner(OWNER)?,
        false => directory.path().join("reader"),
    };
    let first_sync = deployment.run_on_phone(&phone, "sync", &profile)?.parse_fetch_output()?;
    let mailbox =
        first_sync.mailboxes.first().context("the first sync read no mailbox")?.log.mailbox;
    let network = qcf_ceremony::load_network(&deployment.get_network_file())?;
    let layout = network.get_config().parameters.get_layout(0);
    let is_neighbor = |address: &String| {
        Address::parse(address)
            .is_ok_and(|it| layout.get_mailbox(&network.select_mailbox(&it)) == mailbox)
    };
    let neighbor = (0..).map(format_user_address).find(is_neighbor).expect("the range is infinite");

    let mut cost = DayCost::default();
    for number in 1..=SYNC_COUNT {
        progress.set_message(&format!("Sync {number} of {SYNC_COUNT}"));
        deployment.send_requests(&neighbor, RECORDS_PER_SYNC, &interrupt)?;
        let execution = deployment.run_on_phone(&phone, "sync", &profile)?;
        let output = execution.parse_fetch_output()?;
        let record_count = output.count_records();
        ensure!(
            output.freshness == FetchOutcome::Fresh && record_count >= RECORDS_PER_SYNC,
            "expected a fresh sync of {RECORDS_PER_SYNC} records, got a {:?} one of {record_count}",
            output.freshness
        );
        cost.read_count += output.mailboxes.len();
        cost.record_count += record_count;
        cost.link_bytes += execution.link_bytes;
        cost.cpu_s += execution.cpu_time.as_secs_f64();
    }
    Ok(cost)
}
