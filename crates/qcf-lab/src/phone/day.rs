//! Measures a day of a registered reference phone with one open request, which syncs every 30
//! minutes.
//!
//! The calls follow each other at once, and each finds the records of 30 minutes. Agreed time hardly
//! advances, so a fetch stands in for each sync at which the reply mailbox would be due. That adds
//! the padding which a sync does not ask for.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use qcf::{progress::Progress, runtime::Interrupt};
use qcf_protocol::Address;
use serde::Serialize;

use super::{Phone, PhoneLink, idle::Deployment};
use crate::{generate::recipients::format_user_address, history::FetchOutcome};

const SYNC_COUNT: usize = 48;
/// A reply mailbox is due every 4 hours on average.
const SYNCS_PER_REPLY_READ: usize = 8;
/// The cover, and a mailbox's share of an ordinary day's requests and notices.
const RECORDS_PER_SYNC: u64 = 25;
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

pub fn measure_sync_day(executable: &Path, server_count: u16) -> Result<DayCost> {
    let (interrupt, progress) = (Interrupt::install()?, Progress::start("Starting"));
    let phone = Phone::create(PhoneLink::default())?.without_throttling();
    let deployment = Deployment::start(executable, server_count)?;
    let profile = deployment.register_owner(OWNER)?;
    deployment.run_client(&["send", "tips@news.example", "--note", "Hello"], &profile)?;
    let first_fetch = deployment.run_on_phone(&phone, "fetch", &profile)?.parse_fetch_output()?;
    let network = qcf_ceremony::load_network(&deployment.get_network_file())?;
    let layout = network.get_config().parameters.get_layout(0);
    let find_neighbor = |index: usize| {
        let mailbox = first_fetch.mailboxes.get(index)?.log.mailbox;
        (0..).map(format_user_address).find(|address| {
            Address::parse(address)
                .is_ok_and(|it| layout.get_mailbox(&network.select_mailbox(&it)) == mailbox)
        })
    };
    let (own_neighbor, reply_neighbor) = find_neighbor(0)
        .zip(find_neighbor(1))
        .context("the first fetch did not read 2 mailboxes")?;

    let mut cost = DayCost::default();
    for number in 1..=SYNC_COUNT {
        progress.set_message(&format!("Sync {number} of {SYNC_COUNT}"));
        let is_reply_due = number % SYNCS_PER_REPLY_READ == 0;
        let (command, reply_count) = match is_reply_due {
            true => ("fetch", SYNCS_PER_REPLY_READ as u64 * RECORDS_PER_SYNC),
            false => ("sync", 0),
        };
        deployment.send_requests(&own_neighbor, RECORDS_PER_SYNC, &interrupt)?;
        deployment.send_requests(&reply_neighbor, reply_count, &interrupt)?;
        let execution = deployment.run_on_phone(&phone, command, &profile)?;
        let output = execution.parse_fetch_output()?;
        let (record_count, expected_count) =
            (output.count_records(), RECORDS_PER_SYNC + reply_count);
        ensure!(
            output.freshness == FetchOutcome::Fresh && record_count >= expected_count,
            "expected a fresh {command} of {expected_count} records, got a {:?} one of {record_count}",
            output.freshness
        );
        cost.read_count += output.mailboxes.len();
        cost.record_count += record_count;
        cost.link_bytes += execution.link_bytes;
        cost.cpu_s += execution.cpu_time.as_secs_f64();
    }
    Ok(cost)
}
