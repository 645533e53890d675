//! The server that the lab runs: the real one, with hooks that follow its supervisor's settings.

mod commits;
pub mod control;
mod dump;
mod link;
mod recorder;
mod relay_link;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use qcf::runtime::get_unix_time_ms;
use qcf_consensus::{Inbound, PeerSender};
use qcf_protocol::{
    Network, RecordGroup, Submission,
    change::reshare::ReshareStep,
    mixing::{HopId, Transaction, get_threshold},
};
use qcf_server::{Handler, Hooks, InitialLogs, Ledger, MixingFault, ReplicaHandle};

pub use self::commits::get_leader_schedule;
use self::{
    commits::CommitLog,
    control::{Control, ControlFiles, DumpRequest, DumpResult, read_json, write_json},
    link::SimulatedLinks,
    relay_link::DelayedHandler,
};
use crate::{
    byzantine::{ByzantineHooks, Layer},
    desk::DeskBacklog,
    replay::generate_initial_logs,
    trace::Trace,
};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// With short periods, a log can be deleted while it is being read.
const DUMP_ATTEMPT_COUNT: usize = 3;

pub struct LabHooks {
    files: ControlFiles,
    control: Arc<Control>,
    byzantine: ByzantineHooks,
    /// Lies below `byzantine`, which takes it for the honest server.
    mixing: ByzantineHooks,
}

impl LabHooks {
    pub fn new(server_directory: &Path) -> Self {
        let files = ControlFiles::new(server_directory);
        let control = Arc::new(Control::new(files.clone()));
        let [byzantine, mixing] = [Layer::General, Layer::Mixing]
            .map(|layer| ByzantineHooks::new(control.clone(), layer));
        Self { byzantine, mixing, control, files }
    }
}

// A default method would silently disable that part of a Byzantine mode.
#[deny(clippy::missing_trait_methods)]
impl Hooks for LabHooks {
    fn has_mixing_fault(&self, fault: MixingFault) -> bool {
        self.mixing.has_mixing_fault(fault)
    }

    fn posts_reshare_step(&self, _step: &ReshareStep) -> bool {
        true
    }

    fn keeps_row_order(&self, network: &Network, hop: &HopId) -> bool {
        let hop_count = get_threshold(network.get_config().roster.members.len());
        self.control.get_settings().known_hops.includes(hop, hop_count)
    }

    fn take_initial_logs(&self, network: &Network) -> Result<Option<InitialLogs>> {
        if let Some(backlog) = read_json::<DeskBacklog>(&self.files.desk_backlog) {
            return backlog.generate_initial_logs(network).map(Some);
        }
        if !self.files.backlog_trace.try_exists()? {
            return Ok(None);
        }
        let trace = Trace::load(&self.files.backlog_trace)?;
        // A wiped server must copy the backlog from its peers.
        std::fs::remove_file(&self.files.backlog_trace)?;
        generate_initial_logs(&trace, network).map(Some)
    }

    fn wrap_peer_sender(&self, peer_sender: Arc<dyn PeerSender>) -> Arc<dyn PeerSender> {
        let links = Arc::new(SimulatedLinks::new(peer_sender, self.control.clone()));
        self.byzantine.wrap_peer_sender(self.mixing.wrap_peer_sender(links))
    }

    fn wrap_handler(&self, handler: Arc<dyn Handler>, replica: &ReplicaHandle) -> Arc<dyn Handler> {
        let handler =
            self.byzantine.wrap_handler(self.mixing.wrap_handler(handler, replica), replica);
        let (control, files, replica) = (self.control.clone(), self.files.clone(), replica.clone());
        std::thread::spawn(move || {
            let mut commits = CommitLog::new(files.commits.clone());
            loop {
                let result = (control.synchronize())
                    .and_then(|()| answer_dump_request(&files, &replica))
                    .and_then(|()| {
                        replica.get_tip().map_or(Ok(()), |tip| commits.record_tip(&tip))
                    });
                if let Err(error) = result {
                    tracing::error!("{error:#}");
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        });
        Arc::new(DelayedHandler { inner: handler, control: self.control.clone() })
    }

    fn get_proposal_delay(&self) -> Duration {
        self.byzantine.get_proposal_delay()
    }

    fn admits_submission(&self, submission: &Submission) -> bool {
        self.byzantine.admits_submission(submission)
    }

    fn admits_group(&self, _group: &Arc<RecordGroup>) -> bool {
        true
    }

    fn admits_transaction(&self, network: &Network, transaction: &Transaction) -> bool {
        let (settings, time_ms) = (self.control.get_settings(), get_unix_time_ms());
        !settings.holds.iter().any(|hold| hold.applies_to(network, transaction, time_ms))
            && self.byzantine.admits_transaction(network, transaction)
    }

    fn intercept_message(&self, message: &Inbound) -> bool {
        self.byzantine.intercept_message(message)
    }

    fn observe_proposal_parent(&self, parent: &Arc<Ledger>) {
        self.byzantine.observe_proposal_parent(parent);
    }

    fn admits_nonces(&self) -> bool {
        self.byzantine.admits_nonces()
    }
}

fn answer_dump_request(files: &ControlFiles, replica: &ReplicaHandle) -> Result<()> {
    // The height in a server's status runs ahead of the tip while blocks are being written.
    let height = replica.get_tip().map_or(0, |tip| tip.checkpoint.header.height);
    let request = read_json::<DumpRequest>(&files.dump_request);
    let Some(request) = request.filter(|request| request.min_height <= height) else {
        return Ok(());
    };
    let dump = || dump::dump_logs(replica, request, &files.dump);
    let result = (1..DUMP_ATTEMPT_COUNT).fold(dump(), |result, _| result.or_else(|_| dump()));
    let result: DumpResult = result.map_err(|error| format!("{error:#}"));
    write_json(&files.dump_result, &result)?;
    Ok(std::fs::remove_file(&files.dump_request)?)
}
