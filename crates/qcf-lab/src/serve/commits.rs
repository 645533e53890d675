//! Logs each checkpoint that this server reaches, with the leaders of the views before it.

use std::path::PathBuf;

use anyhow::Result;
use qcf::runtime::get_unix_time_ms;
use qcf_consensus::leaders::LeaderSchedule;
use qcf_protocol::{Config, Header, ServerIndex};
use qcf_server::Tip;

use super::control::append_json_line;
use crate::history::CommitEntry;

/// Bounds the line that follows a long outage.
const MAX_LEADER_COUNT: u64 = 64;

pub struct CommitLog {
    path: PathBuf,
    previous: Option<Header>,
}

impl CommitLog {
    pub fn new(path: PathBuf) -> Self {
        Self { path, previous: None }
    }

    /// Appends a line if `tip` is new. It does not sync.
    pub fn record_tip(&mut self, tip: &Tip) -> Result<()> {
        let header = &tip.checkpoint.header;
        let previous = self.previous.replace(header.clone());
        let is_new =
            |previous: &Header| previous.epoch == header.epoch && previous.view < header.view;
        let Some((previous, (server, _))) = previous.filter(is_new).zip(tip.membership.as_ref())
        else {
            return Ok(());
        };
        let schedule = get_leader_schedule(&tip.network.build_config(header.epoch)?);
        let server_count = schedule.server_count;
        // A penalty names the views that it covers, so the latest penalties also explain recent
        // views.
        let penalties = tip.get_penalties();
        let views =
            previous.view.max(header.view.saturating_sub(MAX_LEADER_COUNT)) + 1..=header.view;
        let is_excluded = |server: &ServerIndex| penalties.excludes(*server, header.view + 1);
        let entry = CommitEntry {
            server: (*server).into(),
            unix_ms: get_unix_time_ms(),
            epoch: header.epoch,
            view: header.view,
            height: header.height,
            time_ms: header.time_ms,
            leaders: views.map(|view| schedule.get_leader(penalties, view)).collect(),
            excluded_leaders: (0..server_count as ServerIndex).filter(is_excluded).collect(),
        };
        append_json_line(&self.path, &entry)
    }
}

pub fn get_leader_schedule(config: &Config) -> LeaderSchedule {
    LeaderSchedule { seed: config.compute_digest(), server_count: config.roster.members.len() }
}
