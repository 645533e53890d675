//! How the servers' mixing is doing, from their reports. No report is proven, so one server's word
//! decides nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use qcf_protocol::{
    Request, ServerIndex,
    mixing::{
        BatchProgress, GrowthReport, HotMailbox, MixingReport, MixingRequest, MixingResponse,
        ProofKind, get_threshold,
    },
};
use serde::Serialize;
use tokio::time::timeout;

use super::{Core, HealthState, NetworkHealth, envelope_upload::to_mixing_response};

/// The result of [`Core::check_mixing`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MixingHealth {
    /// The servers that answered.
    pub report_count: usize,
    /// `None` before the first key.
    pub key_age_ms: Option<u64>,
    /// The keys in use that have too few holders to decrypt, as f + 1 servers report.
    pub unusable_keys: Vec<u64>,
    /// The unfinished ones, oldest first.
    pub batches: Vec<BatchHealth>,
    /// Those that f + 1 servers report, and so an honest one, and those of [`Core::confirm_faults`].
    pub faulty_servers: Vec<FaultyServer>,
    /// The servers that report an invalid proof of any other server. They may lie, so it is not named.
    pub unconfirmed_reporters: Vec<ServerIndex>,
    /// It names a mailbox only if most servers do.
    pub growth: GrowthReport,
    /// Each of those with a server that it accuses.
    #[serde(skip)]
    pub(super) unconfirmed_faults: Vec<(ServerIndex, ServerIndex, ProofKind)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BatchHealth {
    pub slot: u64,
    pub index: u16,
    #[serde(flatten)]
    pub progress: BatchProgress,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FaultyServer {
    pub index: ServerIndex,
    pub reporter_count: usize,
    /// The kind that most of them report.
    pub proof: ProofKind,
}

impl Core {
    /// Asks each server that is reachable in `health`. Returns `None` if the servers do not mix, or fewer
    /// than 2f + 1 answer, most of which could lie.
    pub async fn check_mixing(
        &self,
        health: &NetworkHealth,
        probe_timeout: Duration,
    ) -> Option<MixingHealth> {
        let (network, operation) = (self.get_network(), self.start_operation());
        network.get_config().parameters.has_server_mixing.then_some(())?;
        let request = Request::Mixing(Box::new(MixingRequest::Report(health.epoch)));
        let request_report = async |server| {
            let response = timeout(probe_timeout, operation.call(server, &request)).await.ok()?;
            match to_mixing_response(response.ok()?).ok()? {
                MixingResponse::Report(report) => Some((server, report)),
                _ => None,
            }
        };
        let servers = health.servers.iter().filter(|it| it.state != HealthState::Unreachable);
        let reports = join_all(servers.map(|server| request_report(server.index))).await;
        merge_reports(&Vec::from_iter(reports.into_iter().flatten()), health.servers.len())
    }
}

/// Each value is the median, which lies between those of two honest servers.
fn merge_reports(
    reports: &[(ServerIndex, MixingReport)],
    server_count: usize,
) -> Option<MixingHealth> {
    let threshold = get_threshold(server_count);
    (reports.len() >= 2 * threshold - 1).then_some(())?;
    let batches: Vec<BTreeMap<_, _>> =
        reports.iter().map(|(_, report)| report.batches.iter().copied().collect()).collect();
    let ids = BTreeSet::from_iter(batches.iter().flat_map(BTreeMap::keys));
    let batches = ids.into_iter().filter_map(|id| {
        let list = Vec::from_iter(batches.iter().map(|batches| batches.get(id)));
        let progress = BatchProgress {
            stage: find_field_median(&list, |it| it.stage)?,
            hop_count: find_field_median(&list, |it| it.hop_count)?,
            appended_slice_count: find_field_median(&list, |it| it.appended_slice_count)?,
            slice_count: find_field_median(&list, |it| it.slice_count)?,
            envelope_count: find_field_median(&list, |it| it.envelope_count)?,
            age_ms: find_field_median(&list, |it| it.age_ms)?,
            key_number: find_field_median(&list, |it| it.key_number)?,
            key_holder_count: find_field_median(&list, |it| it.key_holder_count)?,
        };
        Some(BatchHealth { slot: id.slot, index: id.index, progress })
    });
    let mut accusations = BTreeMap::<ServerIndex, BTreeSet<(ProofKind, ServerIndex)>>::new();
    for (reporter, report) in reports {
        for &(index, kind) in &report.faults {
            accusations.entry(index).or_default().insert((kind, *reporter));
        }
    }
    let (mut faulty_servers, mut unconfirmed_reporters) = (Vec::new(), BTreeSet::new());
    let mut unconfirmed_faults = Vec::new();
    for (index, list) in accusations {
        let reporters = BTreeSet::from_iter(list.iter().map(|(_, reporter)| *reporter));
        let count_reports = |kind: &ProofKind| list.iter().filter(|it| it.0 == *kind).count();
        match list.iter().map(|(kind, _)| *kind).max_by_key(count_reports) {
            Some(proof) if reporters.len() >= threshold => {
                faulty_servers.push(FaultyServer { index, reporter_count: reporters.len(), proof })
            }
            _ => {
                unconfirmed_reporters.extend(reporters);
                unconfirmed_faults
                    .extend(list.iter().map(|&(kind, reporter)| (reporter, index, kind)));
            }
        }
    }
    let mut key_report_counts = BTreeMap::<u64, usize>::new();
    for &number in reports.iter().flat_map(|(_, it)| BTreeSet::from_iter(&it.unusable_keys)) {
        *key_report_counts.entry(number).or_default() += 1;
    }
    key_report_counts.retain(|_, count| *count >= threshold);
    Some(MixingHealth {
        report_count: reports.len(),
        key_age_ms: find_median(reports.iter().map(|(_, report)| report.key_age_ms)),
        unusable_keys: key_report_counts.into_keys().collect(),
        batches: batches.collect(),
        faulty_servers,
        unconfirmed_reporters: unconfirmed_reporters.into_iter().collect(),
        unconfirmed_faults,
        growth: merge_growth(&Vec::from_iter(reports.iter().map(|(_, report)| &report.growth)))?,
    })
}

fn merge_growth(reports: &[&GrowthReport]) -> Option<GrowthReport> {
    let index_counts = |report: &&GrowthReport| -> BTreeMap<_, _> {
        report.hot_mailboxes.iter().map(|it| (it.mailbox, it.record_count)).collect()
    };
    let counts = Vec::from_iter(reports.iter().map(index_counts));
    let merge_mailbox = |&mailbox: &u32| {
        let record_count = find_median(counts.iter().map(|it| it.get(&mailbox).copied()))?;
        Some(HotMailbox { mailbox, record_count })
    };
    let mailboxes = BTreeSet::from_iter(counts.iter().flat_map(BTreeMap::keys));
    let mut hot_mailboxes = Vec::from_iter(mailboxes.into_iter().filter_map(merge_mailbox));
    hot_mailboxes.sort_by_key(|it| std::cmp::Reverse(it.record_count));
    let hot_mailbox_count = find_median(reports.iter().map(|it| Some(it.hot_mailbox_count)))?;
    Some(GrowthReport {
        window_ms: find_median(reports.iter().map(|it| Some(it.window_ms)))?,
        median_record_count: find_median(reports.iter().map(|it| Some(it.median_record_count)))?,
        hot_mailbox_count: hot_mailbox_count.max(hot_mailboxes.len() as u32),
        hot_mailboxes,
    })
}

fn find_field_median<T: Ord + Copy>(
    list: &[Option<&BatchProgress>],
    get_field: fn(&BatchProgress) -> T,
) -> Option<T> {
    find_median(list.iter().map(|progress| progress.map(get_field)))
}

fn find_median<T: Ord + Copy>(values: impl Iterator<Item = Option<T>>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort();
    *values.get(values.len() / 2)?
}

#[cfg(test)]
mod tests {
    use qcf_protocol::mixing::{BatchId, BatchStage};

    use super::*;

    const PROGRESS: BatchProgress = BatchProgress {
        stage: BatchStage::Shuffling,
        hop_count: 3,
        appended_slice_count: 0,
        slice_count: 17,
        envelope_count: 5,
        age_ms: 9000,
        key_number: 2,
        key_holder_count: 4,
    };

    #[test]
    fn thirteen_liars_frame_no_server_and_neither_invent_nor_hide_nor_alter_a_batch() {
        let get_id = |slot| BatchId { slot, index: 0 };
        let create_growth = |mailbox, record_count| GrowthReport {
            window_ms: record_count,
            median_record_count: record_count / 3,
            hot_mailbox_count: mailbox,
            hot_mailboxes: vec![HotMailbox { mailbox, record_count }],
        };
        let honest = MixingReport {
            growth: create_growth(1, 300),
            batches: vec![(get_id(1), PROGRESS)],
            key_age_ms: Some(5),
            unusable_keys: vec![2],
            faults: vec![(0, ProofKind::Hop)],
        };
        let altered = BatchProgress { age_ms: u64::MAX, hop_count: 0, ..PROGRESS };
        for batches in [vec![], vec![(get_id(1), altered)], vec![(get_id(2), PROGRESS); 40]] {
            let faults = [(20, ProofKind::Hop), (20, ProofKind::Share), (0, ProofKind::Dealing)];
            let lie = MixingReport {
                batches,
                key_age_ms: Some(99),
                unusable_keys: vec![3; 40],
                faults: faults.repeat(40),
                growth: create_growth(7, u64::MAX),
            };
            let get_report = |index| (index, if index < 13 { lie.clone() } else { honest.clone() });
            let reports = Vec::from_iter((0..27).map(get_report));
            let expected = MixingHealth {
                report_count: 27,
                key_age_ms: Some(5),
                unusable_keys: vec![2],
                batches: vec![BatchHealth { slot: 1, index: 0, progress: PROGRESS }],
                faulty_servers: vec![FaultyServer {
                    index: 0,
                    reporter_count: 27,
                    proof: ProofKind::Hop,
                }],
                unconfirmed_reporters: (0..13).collect(),
                growth: create_growth(1, 300),
                unconfirmed_faults: Vec::new(),
            };
            let mut health = merge_reports(&reports, 40).unwrap();
            assert!(health.unconfirmed_faults.drain(..).all(|(reporter, ..)| reporter < 13));
            assert_eq!(health, expected);
            assert_eq!(merge_reports(&reports[..26], 40), None);
        }
    }
}
