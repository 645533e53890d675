//! The status of a server, as its admin endpoint shows it.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::UNIX_EPOCH,
};

use qcf_consensus::PeerSender;
use qcf_mail::outbound::QueueStatistics;
use qcf_protocol::{
    mixing::GrowthReport,
    version::{RELEASE, WIRE_VERSION},
};
use serde::Serialize;
use tokio::net::TcpListener;

use crate::{ReplicaHandle, Status, Tip, registration::Registrar, replica::MixingStatus};

#[derive(Serialize)]
struct AdminStatus {
    version: &'static str,
    wire_version: u16,
    peers_of_other_version: usize,
    #[serde(flatten)]
    replica: Status,
    /// Absent before the first checkpoint.
    #[serde(flatten)]
    tip: Option<TipStatus>,
    registrations_total: u64,
    mail: QueueStatistics,
    /// A count of cover records would let them be subtracted from the logs.
    is_cover_failing: bool,
}

#[derive(Serialize)]
struct TipStatus {
    server_count: usize,
    quorum: usize,
    period: u32,
    /// Excludes the desk mailbox.
    mailbox_count: u32,
    /// The local clock minus the agreed time of the latest checkpoint.
    checkpoint_age_ms: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    mixing: Option<MixingStatus>,
    growth: GrowthStatus,
}

#[derive(Serialize)]
struct GrowthStatus {
    #[serde(flatten)]
    report: GrowthReport,
    /// The hot mailboxes by `mailbox_INDEX`, which gives each a metric.
    records: BTreeMap<String, u64>,
}

impl From<GrowthReport> for GrowthStatus {
    fn from(report: GrowthReport) -> Self {
        let mailboxes = report.hot_mailboxes.iter();
        let records = mailboxes.map(|it| (format!("mailbox_{}", it.mailbox), it.record_count));
        Self { records: records.collect(), report }
    }
}

/// Serves until the future is dropped.
pub async fn serve(
    listener: TcpListener,
    replica: ReplicaHandle,
    peers: Arc<dyn PeerSender>,
    registrar: Registrar,
    is_cover_failing: Arc<AtomicBool>,
) -> Infallible {
    let get_status = move || {
        let status = AdminStatus {
            version: RELEASE,
            wire_version: WIRE_VERSION,
            peers_of_other_version: peers.count_version_mismatches(),
            replica: replica.get_status(),
            tip: replica.get_tip().map(|tip| describe_tip(&replica, &tip)),
            registrations_total: registrar.get_registration_count(),
            mail: registrar.get_mail_statistics(),
            is_cover_failing: is_cover_failing.load(Relaxed),
        };
        serde_json::to_value(status).expect("every field has a JSON form")
    };
    qcf_channel::admin::serve(listener, "qcf", get_status).await
}

fn describe_tip(replica: &ReplicaHandle, tip: &Tip) -> TipStatus {
    let (config, agreed_ms) = (tip.network.get_config(), tip.checkpoint.header.time_ms);
    let period = tip.network.get_schedule().get_period(agreed_ms);
    let local_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    TipStatus {
        server_count: config.roster.members.len(),
        quorum: config.roster.get_quorum(),
        period,
        mailbox_count: 1 << config.parameters.get_layout(period).mailbox_bits,
        checkpoint_age_ms: local_ms as i64 - agreed_ms as i64,
        mixing: replica.get_mixing_status(tip),
        growth: replica.get_growth_report().into(),
    }
}
