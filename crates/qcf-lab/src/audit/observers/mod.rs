//! The experiments on P9: did this watched source just write to the reporter whom he suspects?
//!
//! Each source has her own suspect, in a mailbox that no other source writes to. So many sources
//! share a slot, and each trial is as if she were its only sender.

mod advantage;
mod flood;
mod servers;
mod trials;

use std::{collections::HashSet, sync::Arc};

use anyhow::{Context, Result, ensure};
use qcf::cluster::Topology;
use qcf_client::{Client, Core, Timing};
use qcf_protocol::{Address, Parameters, SlotSettings};
use serde::Serialize;

use self::{advantage::Advantage, flood::Flood, servers::Servers};
use super::{tap::Tap, traffic::list_addresses};
use crate::{
    send::FREE_SETTINGS,
    serve::control::KnownHops,
    temporary_cluster::{SERVER_COUNT, TemporaryCluster},
};

const GOAL: f64 = 0.15;
/// A slot of one second with the cover of a default slot.
const COVERED_SETTINGS: SlotSettings = SlotSettings {
    cover_per_mailbox_per_hour: SlotSettings::DEFAULT.cover_per_mailbox_per_hour
        * SlotSettings::DEFAULT.slot_s,
    ..FREE_SETTINGS
};
/// A control's advantage is near 1, so few pairs show it.
const CONTROL_PAIR_COUNT: usize = 40;
/// One mailbox takes the sends that go to no suspect, and each of the others has one source.
const MAILBOX_BITS_RANGE: (u32, u32) = (5, 8);

/// Each holds the source's link, her relay, f servers and the logs, and floods the suspect's mailbox.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Observer {
    /// He knows no hop's permutation. Its control has almost no cover.
    Link,
    /// He knows the permutations of f hops of every batch. In its control he knows all f + 1.
    Hops,
}

#[derive(Serialize)]
pub struct ObserverResult {
    pub observer: Observer,
    pub goal: f64,
    pub result: Advantage,
    pub control: Advantage,
}

/// The sources of one cluster, and what watches them.
struct Setup<'a> {
    cluster: &'a TemporaryCluster,
    tap: Arc<Tap>,
    /// The observers' own, which is not tapped.
    core: Core,
    flood: Flood,
    servers: Servers,
    sources: Vec<Source>,
    unsuspected: Address,
}

struct Source {
    client: Client,
    suspect: Address,
}

/// Runs two clusters, whose ports follow each other from `base_port`.
pub fn measure_observers(pair_count: usize, base_port: Option<u16>) -> Result<Vec<ObserverResult>> {
    let second_port =
        base_port.map(|port| port.saturating_add(Topology::count_ports(SERVER_COUNT)));
    let (results, controls) = std::thread::scope(|scope| {
        let control = [(KnownHops::None, CONTROL_PAIR_COUNT)];
        let controls = scope.spawn(move || measure_phases(FREE_SETTINGS, &control, second_port));
        let phases = [
            (KnownHops::None, pair_count),
            (KnownHops::AllButOne, pair_count),
            (KnownHops::All, CONTROL_PAIR_COUNT),
        ];
        let results = measure_phases(COVERED_SETTINGS, &phases, base_port);
        (results, controls.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    });
    let (results, controls) = (results?, controls?);
    Ok(vec![
        ObserverResult {
            observer: Observer::Link,
            goal: GOAL,
            result: results[0],
            control: controls[0],
        },
        ObserverResult {
            observer: Observer::Hops,
            goal: GOAL,
            result: results[1],
            control: results[2],
        },
    ])
}

/// Starts a cluster, and returns the advantage in each of `phases`, which have their pair counts.
fn measure_phases(
    settings: SlotSettings,
    phases: &[(KnownHops, usize)],
    base_port: Option<u16>,
) -> Result<Vec<Advantage>> {
    let mailbox_bits = (phases[0].1 / 8).ilog2().clamp(MAILBOX_BITS_RANGE.0, MAILBOX_BITS_RANGE.1);
    let parameters = Parameters::new(mailbox_bits as u8);
    let cluster = TemporaryCluster::start_with_hooks(parameters, settings, base_port)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let _runtime = runtime.enter();
    let setup = Setup::new(&cluster, (1 << mailbox_bits) - 1)?;
    let measure = |&(known_hops, pair_count): &_| setup.measure_advantage(known_hops, pair_count);
    let advantages = phases.iter().map(measure).collect::<Result<_>>()?;
    ensure!(setup.servers.count_lies() > 0, "the observers' server told no lie");
    Ok(advantages)
}

impl ObserverResult {
    pub fn get_subject(&self) -> &'static str {
        match self.observer {
            Observer::Link => "Her link, relay, f servers, logs",
            Observer::Hops => "The same with f of the f + 1 hops",
        }
    }
}

impl<'a> Setup<'a> {
    fn new(cluster: &'a TemporaryCluster, source_count: usize) -> Result<Self> {
        let (network, transport) = (&cluster.network, cluster.create_transport());
        let tap = Arc::new(Tap::new(transport.clone(), network.clone()).with_interference());
        let tapped_core = Core::new(network.clone(), tap.clone(), Timing::default());
        let mut used_mailboxes = HashSet::new();
        let mut addresses = list_addresses("suspect")
            .filter(|address| used_mailboxes.insert(cluster.get_mailbox(address)));
        let unsuspected = addresses.next().context("the list is infinite")?;
        let create_source = |(index, suspect)| {
            Ok(Source {
                client: cluster.create_client(&tapped_core, &format!("watched-{index}"))?,
                suspect,
            })
        };
        let sources: Vec<_> =
            (0..source_count).zip(addresses).map(create_source).collect::<Result<_>>()?;
        let core = Core::new(network.clone(), transport, Timing::default());
        Ok(Self {
            cluster,
            tap,
            flood: Flood::new(core.clone()),
            core,
            servers: Servers::new(cluster),
            sources,
            unsuspected,
        })
    }
}
