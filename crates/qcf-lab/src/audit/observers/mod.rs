//! The experiments on P9: did this watched source just write to the reporter whom he suspects?
//!
//! Each source has her own suspect, in a mailbox that no other source writes to. So many sources
//! share a slot, and each trial is as if she were its only sender.

mod advantage;
mod flood;
mod lying_mix;
mod lying_server;
mod trials;

use std::{collections::HashSet, sync::Arc};

use anyhow::{Context, Result, ensure};
use qcf_client::{Client, Core, Timing};
use qcf_protocol::{Address, Parameters, SlotSettings};
use serde::Serialize;
use tokio::task::JoinSet;

use self::{
    advantage::Advantage, flood::Flood, lying_mix::LyingMix, lying_server::LyingServer,
    trials::Phase,
};
use super::{tap::Tap, traffic::list_addresses};
use crate::{send::FREE_SETTINGS, temporary_cluster::TemporaryCluster};

/// A slot of one second with the cover of a default slot.
const COVERED_SETTINGS: SlotSettings = SlotSettings {
    cover_per_mailbox_per_hour: SlotSettings::SEPARATE_MIXES.cover_per_mailbox_per_hour
        * SlotSettings::SEPARATE_MIXES.slot_s,
    ..FREE_SETTINGS
};
/// A control's advantage is near 1, so few pairs show it.
const CONTROL_PAIR_COUNT: usize = 40;
/// One mailbox takes the sends that go to no suspect, and each of the others has one source.
const MAILBOX_BITS_RANGE: (u32, u32) = (5, 8);

/// Each holds the source's link, her relay, f servers and the logs, and floods the suspect's mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Observer {
    Link,
    LyingEntry,
    LyingExit,
}

#[derive(Serialize)]
pub struct ObserverResult {
    pub observer: Observer,
    pub goal: f64,
    pub result: Advantage,
    /// The honest mixes add almost no cover.
    pub control: Advantage,
    /// For the lying exit: a client that sends again when it gets no receipt.
    pub resend_control: Option<Advantage>,
}

/// The sources of one cluster, and what watches them.
struct Setup<'a> {
    cluster: &'a TemporaryCluster,
    tap: Arc<Tap>,
    /// The observers' own, which is not tapped.
    core: Core,
    flood: Arc<Flood>,
    lying_server: LyingServer,
    sources: Vec<Source>,
    unsuspected: Address,
}

struct Source {
    client: Client,
    suspect: Address,
}

/// `bare_cluster` has [`FREE_SETTINGS`], and runs the controls. Its first mix is stopped afterwards.
pub fn measure_observers(
    bare_cluster: &TemporaryCluster,
    [link_pair_count, pair_count]: [usize; 2],
    base_port: Option<u16>,
) -> Result<Vec<ObserverResult>> {
    let mailbox_bits = (pair_count / 8).ilog2().clamp(MAILBOX_BITS_RANGE.0, MAILBOX_BITS_RANGE.1);
    let source_count = (1 << mailbox_bits) - 1;
    let cluster = TemporaryCluster::start_with_hooks(
        Parameters { has_server_mixing: false, ..Parameters::new(mailbox_bits as u8) },
        COVERED_SETTINGS,
        base_port,
    )?;
    let runtime = tokio::runtime::Runtime::new()?;
    let measure = |cluster,
                   [link_pair_count, pair_count]: [usize; 2],
                   has_resend_phase: bool|
     -> Result<_> {
        let _runtime = runtime.enter();
        let setup = Setup::new(cluster, source_count)?;
        let phase = Phase {
            observers: &[Observer::Link],
            pair_count: link_pair_count,
            lying_mix: None,
            is_resending: false,
        };
        let _flood = JoinSet::from_iter([setup.flood.clone().upload_envelopes(setup.core.clone())]);
        let _lies = JoinSet::from_iter([setup.lying_server.clone().cycle_modes()]);
        let mut advantages = setup.run_phase(&phase)?;

        let (lying_mix, _tasks) =
            LyingMix::replace_first_mix(cluster, setup.core.clone(), setup.flood.clone())?;
        let observers = &[Observer::LyingEntry, Observer::LyingExit];
        let phase = Phase { observers, pair_count, lying_mix: Some(&lying_mix), ..phase };
        advantages.extend(setup.run_phase(&phase)?);
        let phase = Phase {
            observers: &observers[1..],
            pair_count: CONTROL_PAIR_COUNT,
            is_resending: true,
            ..phase
        };
        let resend_control = if has_resend_phase { setup.run_phase(&phase)?.pop() } else { None };
        Ok((advantages, resend_control))
    };
    let (results, controls) = std::thread::scope(|scope| {
        let controls = scope.spawn(|| measure(bare_cluster, [CONTROL_PAIR_COUNT; 2], false));
        let results = measure(&cluster, [link_pair_count, pair_count], true);
        (results, controls.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    });
    let ((results, resend_control), (controls, _)) = (results?, controls?);
    ensure!(LyingServer::new(&cluster).count_lies() > 0, "the observers' server told no lie");
    let goals = [(Observer::Link, 0.15), (Observer::LyingEntry, 0.25), (Observer::LyingExit, 0.25)];
    let create_row = |((observer, goal), (result, control))| ObserverResult {
        observer,
        goal,
        result,
        control,
        resend_control: resend_control.filter(|_| observer == Observer::LyingExit),
    };
    Ok(goals.into_iter().zip(results.into_iter().zip(controls)).map(create_row).collect())
}

impl ObserverResult {
    pub fn get_subject(&self) -> &'static str {
        match self.observer {
            Observer::Link => "Her link, relay, f servers, logs",
            Observer::LyingEntry => "The same with a lying entry",
            Observer::LyingExit => "The same with a lying exit",
        }
    }

    pub fn list_controls(&self) -> impl Iterator<Item = &Advantage> {
        [&self.control].into_iter().chain(&self.resend_control)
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
        let flood =
            Flood::new(sources.iter().map(|source| cluster.get_mailbox(&source.suspect)).collect());
        let core = Core::new(network.clone(), transport, Timing::default());
        Ok(Self {
            cluster,
            tap,
            core,
            flood: Arc::new(flood),
            lying_server: LyingServer::new(cluster),
            sources,
            unsuspected,
        })
    }
}
