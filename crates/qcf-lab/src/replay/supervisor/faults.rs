//! The faults in force in the whole cluster. Every supervisor computes the same sequence of states.

use std::collections::BTreeSet;

use qcf_protocol::roster::get_fault_limit;

use crate::trace::{Action, Fault, Mode, Target};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ServerFaults {
    pub is_stopped: bool,
    pub is_paused: bool,
    /// Servers reach each other only within a group. 0 is the group of those not isolated.
    pub group: usize,
    pub mode: Option<Mode>,
    pub mixing_mode: Option<Mode>,
    was_faulty: bool,
}

pub struct ClusterFaults {
    pub servers: Vec<ServerFaults>,
    last_leader: Option<usize>,
    isolation_count: usize,
}

impl ServerFaults {
    fn is_healthy(&self) -> bool {
        !self.is_stopped && !self.is_paused && self.group == 0 && !self.is_byzantine()
    }

    pub fn is_byzantine(&self) -> bool {
        self.mode.or(self.mixing_mode).is_some()
    }
}

impl ClusterFaults {
    pub fn new(server_count: usize) -> Self {
        let servers = vec![ServerFaults::default(); server_count];
        Self { servers, last_leader: None, isolation_count: 0 }
    }

    /// Returns the servers that `fault` names, or `None` if the leader must be looked up.
    pub fn list_targets(&self, fault: &Fault) -> Option<Vec<usize>> {
        match &fault.nodes {
            None => Some((0..self.servers.len()).collect()),
            Some(Target::Indexes(indexes)) => Some(indexes.clone()),
            Some(Target::Role(_)) if is_onset(fault.action) => None,
            Some(Target::Role(_)) => Some(Vec::from_iter(self.last_leader)),
        }
    }

    pub fn apply_fault(&mut self, fault: &Fault, targets: &[usize]) {
        if matches!(fault.nodes, Some(Target::Role(_))) {
            self.last_leader = targets.first().copied();
        }
        self.isolation_count += usize::from(fault.action == Action::Isolate);
        for &index in targets {
            let server = &mut self.servers[index];
            server.was_faulty |= is_onset(fault.action);
            match fault.action {
                Action::Kill => (server.is_stopped, server.is_paused) = (true, false),
                Action::Restart => server.is_stopped = false,
                Action::Pause => server.is_paused = !server.is_stopped,
                Action::Resume => server.is_paused = false,
                Action::Isolate => server.group = self.isolation_count,
                Action::Heal => server.group = 0,
                Action::Byzantine
                    if fault.mode.is_some_and(|mode| Mode::OF_MIXING.contains(&mode)) =>
                {
                    server.mixing_mode = fault.mode
                }
                Action::Byzantine => server.mode = fault.mode,
                Action::Wipe | Action::Rollback => {}
            }
        }
    }

    /// Returns the servers that `index` cannot reach.
    pub fn list_unreachable(&self, index: usize) -> BTreeSet<usize> {
        let is_unreachable =
            |other: &usize| self.servers[*other].group != self.servers[index].group;
        (0..self.servers.len()).filter(is_unreachable).collect()
    }

    pub fn list_byzantine(&self) -> BTreeSet<usize> {
        (0..self.servers.len()).filter(|index| self.servers[*index].is_byzantine()).collect()
    }

    /// Returns the server whose view of the leader counts: the one least likely to lag.
    pub fn select_witness(&self) -> usize {
        let rank = |index: &usize| {
            let server = &self.servers[*index];
            (server.is_stopped || server.is_paused, !server.is_healthy(), server.was_faulty)
        };
        (0..self.servers.len()).min_by_key(rank).unwrap_or(0)
    }

    /// Returns the servers that "leader" may mean, given the faults that follow it.
    pub fn list_leader_candidates(&self, later_faults: &[(u64, Fault)]) -> Vec<usize> {
        let mut reserved = BTreeSet::<usize>::new();
        for (_, fault) in later_faults.iter().filter(|(_, fault)| is_onset(fault.action)) {
            if let Some(Target::Indexes(indexes)) = &fault.nodes {
                reserved.extend(indexes);
            }
        }
        if reserved.len() > get_fault_limit(self.servers.len()) {
            reserved.clear();
        }
        let is_candidate =
            |index: &usize| self.servers[*index].is_healthy() && !reserved.contains(index);
        (0..self.servers.len()).filter(is_candidate).collect()
    }
}

/// Returns the indexes of the kills after which `server` may be rolled back.
pub fn list_kills_before_rollback(faults: &[(u64, Fault)], server: usize) -> Vec<usize> {
    let is_listed = |fault: &Fault| matches!(&fault.nodes, Some(Target::Indexes(indexes)) if indexes.contains(&server));
    let may_apply = |fault: &Fault, action| {
        fault.action == action && (is_listed(fault) || matches!(fault.nodes, Some(Target::Role(_))))
    };
    let is_followed_by_rollback = |index: &usize| {
        let later = faults[index + 1..].iter().map(|(_, fault)| fault);
        later
            .take_while(|fault| fault.action != Action::Restart || !is_listed(fault))
            .any(|fault| may_apply(fault, Action::Rollback))
    };
    let kills = (0..faults.len()).filter(|index| may_apply(&faults[*index].1, Action::Kill));
    kills.filter(is_followed_by_rollback).collect()
}

/// Returns whether `action` starts a fault on a working server.
fn is_onset(action: Action) -> bool {
    matches!(action, Action::Kill | Action::Pause | Action::Isolate | Action::Byzantine)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::Role;

    fn create_fault(action: Action, indexes: &[usize]) -> Fault {
        let target = match indexes {
            [] => Target::Role(Role::Leader),
            _ => Target::Indexes(indexes.to_vec()),
        };
        Fault { action, nodes: Some(target), mode: None }
    }

    #[test]
    fn leader_is_neither_faulty_nor_named_by_a_later_fault() {
        let mut faults = ClusterFaults::new(7);
        faults.apply_fault(&create_fault(Action::Kill, &[]), &[0]);
        faults.apply_fault(&create_fault(Action::Isolate, &[1, 2]), &[1, 2]);
        assert_eq!(faults.select_witness(), 3);
        assert_eq!(faults.list_unreachable(1), BTreeSet::from([0, 3, 4, 5, 6]));
        let later = [(0, create_fault(Action::Pause, &[4])), (0, create_fault(Action::Heal, &[5]))];
        assert_eq!(faults.list_leader_candidates(&later), [3, 5, 6]);
        assert_eq!(faults.list_targets(&create_fault(Action::Pause, &[])), None);
        assert_eq!(faults.list_targets(&create_fault(Action::Restart, &[])), Some(vec![0]));
    }

    #[test]
    fn only_kills_that_a_rollback_follows_need_a_snapshot() {
        let faults = [
            create_fault(Action::Kill, &[]),
            create_fault(Action::Restart, &[0, 1, 2, 3]),
            create_fault(Action::Kill, &[1, 2]),
            create_fault(Action::Rollback, &[1]),
        ]
        .map(|fault| (0, fault));
        assert_eq!(list_kills_before_rollback(&faults, 1), [2]);
        assert!(list_kills_before_rollback(&faults, 2).is_empty());
    }
}
