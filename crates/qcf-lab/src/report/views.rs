//! The consensus views around a gap in receipts.

use std::{collections::BTreeMap, ops::Range};

use qcf_protocol::ServerIndex;
use serde::Serialize;

use crate::{
    history::{CommitEntry, FaultEntry},
    statistics::get_percentile,
    trace::{Action, Mode},
};

/// Commits this long before and after the gap are listed too.
const MARGIN_MS: i64 = 500;

#[derive(Debug, PartialEq, Serialize)]
pub struct View {
    pub view: u64,
    pub leader: ServerIndex,
    /// The leader's latest fault that was not undone when the next checkpoint was reached.
    pub leader_fault: Option<Fault>,
    /// `None` if the view was skipped, or if only a descendant finalized its block.
    pub block: Option<Block>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Fault {
    Action(Action),
    Mode(Mode),
}

/// Times are milliseconds from time 0.
#[derive(Debug, PartialEq, Serialize)]
pub struct Block {
    pub height: u64,
    pub proposed_ms: i64,
    /// When the first, the median and the last server reached the checkpoint.
    pub committed_ms: [i64; 3],
    pub excluded_leader_count: usize,
}

/// Lists the views that ended within `gap_ms`. `faults` are in order of time.
pub fn list_views(
    gap_ms: Range<i64>,
    start_unix_ms: u64,
    commits: &[CommitEntry],
    faults: &[FaultEntry],
) -> Vec<View> {
    let convert_time = |unix_ms: u64| unix_ms as i64 - start_unix_ms as i64;
    let mut commits = Vec::from_iter(commits);
    commits.sort_unstable_by_key(|commit| (commit.height, commit.unix_ms));
    let mut views = BTreeMap::new();
    for commits in commits.chunk_by(|left, right| left.height == right.height) {
        let times_ms = Vec::from_iter(commits.iter().map(|commit| convert_time(commit.unix_ms)));
        if !(gap_ms.start - MARGIN_MS..gap_ms.end + MARGIN_MS).contains(&times_ms[0]) {
            continue;
        }
        let first = commits[0];
        let mut block = Some(Block {
            height: first.height,
            proposed_ms: convert_time(first.time_ms),
            committed_ms: [0, 50, 100].map(|percent| get_percentile(&times_ms, percent)),
            excluded_leader_count: first.excluded_leaders.len(),
        });
        for (view, &leader) in (0..=first.view).rev().zip(first.leaders.iter().rev()) {
            let leader_fault = find_fault(faults, leader.into(), times_ms[0] * 1000);
            let entry = View { view, leader, leader_fault, block: block.take() };
            views.entry((first.epoch, view)).or_insert(entry);
        }
    }
    views.into_values().collect()
}

/// Returns the servers that were excluded from leading at time 0.
pub fn list_initial_exclusions(start_unix_ms: u64, commits: &[CommitEntry]) -> Vec<ServerIndex> {
    let nearest = commits.iter().min_by_key(|commit| commit.time_ms.abs_diff(start_unix_ms));
    nearest.map_or_else(Vec::new, |commit| commit.excluded_leaders.clone())
}

fn find_fault(faults: &[FaultEntry], server: usize, at_us: i64) -> Option<Fault> {
    let mut in_force = Vec::new();
    for fault in faults.iter().filter(|fault| fault.server == server && fault.applied_us <= at_us) {
        let undone_actions: &[Action] = match fault.action {
            Action::Restart => &[Action::Kill, Action::Pause],
            Action::Resume => &[Action::Pause],
            Action::Heal => &[Action::Isolate],
            Action::Wipe | Action::Rollback => &[],
            Action::Kill | Action::Pause | Action::Isolate | Action::Byzantine => {
                in_force.push(fault);
                continue;
            }
        };
        in_force.retain(|earlier| !undone_actions.contains(&earlier.action));
    }
    in_force.last().map(|fault| fault.mode.map_or(Fault::Action(fault.action), Fault::Mode))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_views_name_their_leaders_and_the_faults_still_in_force() {
        let create_commit =
            |(server, unix_ms, view, height, leaders): (_, _, _, _, &[_])| CommitEntry {
                server,
                unix_ms,
                epoch: 1,
                view,
                height,
                time_ms: unix_ms - 200,
                leaders: leaders.to_vec(),
                excluded_leaders: Vec::new(),
            };
        let commits = [
            (0, 10_200, 9, 4, &[3][..]),
            (0, 11_000, 10, 5, &[0]),
            (3, 12_900, 13, 6, &[0, 1, 2, 3]),
            (0, 12_700, 13, 6, &[1, 2, 3]),
        ]
        .map(create_commit);
        let faults =
            [(1, Action::Kill), (2, Action::Pause), (2, Action::Resume)].map(|(server, action)| {
                FaultEntry {
                    server,
                    scheduled_us: 0,
                    applied_us: 0,
                    action,
                    mode: None,
                    is_leader: false,
                }
            });
        let views = list_views(1_100..2_800, 10_000, &commits, &faults);
        let describe_view = |view: &View| {
            (
                view.view,
                view.leader,
                view.leader_fault,
                view.block.as_ref().map(|block| block.committed_ms),
            )
        };
        assert_eq!(
            Vec::from_iter(views.iter().map(describe_view)),
            [
                (10, 0, None, Some([1_000; 3])),
                (11, 1, Some(Fault::Action(Action::Kill)), None),
                (12, 2, None, None),
                (13, 3, None, Some([2_700, 2_700, 2_900])),
            ]
        );
    }
}
