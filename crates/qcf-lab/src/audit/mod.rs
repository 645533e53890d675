//! `qcf-lab audit`: measures what servers, relays and sources learn. docs/reference/privacy.md has the
//! method.

mod classifier;
mod crafted;
mod cursors;
mod experiment;
mod link_tap;
mod linkability;
mod observers;
mod plot;
mod registration;
mod report;
mod rows;
mod seizure;
mod syncs;
mod tap;
mod traffic;
mod upload_attacks;
mod volume;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use qcf::outcome::print_diagnostic;
use qcf_client::{Core, Timing};
use qcf_protocol::Parameters;
use rand::{SeedableRng, rngs::StdRng};

use self::{
    experiment::{Experiment, Results},
    linkability::Linkability,
    report::Question,
    tap::Tap,
    traffic::Phone,
    volume::ExtraRequest,
};
pub use self::{
    plot::draw_linkability,
    report::{Audit, SyncAudit},
};
use crate::{reference, send::FREE_SETTINGS, temporary_cluster::TemporaryCluster};

/// One hour at the reference peak is 1.8 million sends, for 10,000 pairs.
const SKEWED_SENDS_PER_PAIR: usize = 180;
/// A control's leak is larger than the tolerance, so fewer pairs show it.
const PAIRS_PER_CONTROL_PAIR: usize = 25;
const MIN_CONTROL_PAIR_COUNT: usize = 50;

pub struct AuditOptions {
    pub pair_count: usize,
    pub registration_pair_count: usize,
    pub crafted_pair_count: usize,
    pub crafted_record_count: usize,
    pub observer_pair_count: usize,
    pub sync_pair_count: usize,
    pub skipped_parts: Vec<AuditPart>,
    pub base_port: Option<u16>,
}

/// An experiment that no other depends on.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum AuditPart {
    Syncs,
    Crafted,
    Observers,
}

pub fn run_audit(options: &AuditOptions) -> Result<Audit> {
    let start = Instant::now();
    let report_progress =
        |step: &str| print_diagnostic(&format!("{:4} s  {step}", start.elapsed().as_secs()));
    let runtime = tokio::runtime::Runtime::new()?;
    report_progress("Scanning a cluster that logs at trace level");
    let seizure = seizure::audit_seizure(&runtime, options.base_port)?;

    let cluster = start_cluster(options.base_port)?;
    let (questions, has_identical_sizes) =
        runtime.block_on(run_experiments(&cluster, options, &report_progress))?;
    let network = cluster.network.clone();
    drop(cluster);
    let mut observers = Vec::new();
    if !options.skipped_parts.contains(&AuditPart::Observers) {
        report_progress("Watching sources");
        observers = observers::measure_observers(options.observer_pair_count, options.base_port)?;
    }

    report_progress("Simulating 40 servers");
    let (pair_count, rng) = (options.pair_count, &mut StdRng::seed_from_u64(1));
    let mut audit = Audit {
        failures: Vec::new(),
        questions,
        has_identical_sizes,
        observers,
        seizure,
        linkability: Linkability::simulate(pair_count.max(classifier::REFERENCE_PAIR_COUNT), rng),
        cursor_linkage: cursors::simulate_cursor_linkage(2 * pair_count, rng),
        extra_requests: [(1, 0.1), (24, 0.02)]
            .map(|(hours, goal)| ExtraRequest::simulate(hours, goal, 10 * pair_count, rng))
            .into(),
        desk_lists: volume::compare_desk_lists(&network, SKEWED_SENDS_PER_PAIR * pair_count, rng),
    };
    audit.failures = audit.list_failures();
    Ok(audit)
}

/// Returns the results of the real code with their controls, and whether the sizes were identical.
async fn run_experiments(
    cluster: &TemporaryCluster,
    options: &AuditOptions,
    report_progress: &impl Fn(&str),
) -> Result<(Vec<Question>, bool)> {
    let real = create_experiment(cluster, options.pair_count);
    let control_pair_count =
        (options.pair_count / PAIRS_PER_CONTROL_PAIR).max(MIN_CONTROL_PAIR_COUNT);
    let leaky = Experiment { pair_count: control_pair_count, is_leaky: true, ..real.clone() };

    // A send waits several seconds for its slot and its hops.
    let phones = real.create_phones((options.pair_count / 4).clamp(16, 600)).await?;
    let (mut results, has_identical_sizes) =
        run_variant(&real, &phones, options.registration_pair_count, report_progress).await?;
    let (mut controls, _) =
        run_variant(&leaky, &phones, MIN_CONTROL_PAIR_COUNT, report_progress).await?;
    let mut sync_questions = Vec::new();
    if !options.skipped_parts.contains(&AuditPart::Syncs) {
        report_progress("Recording syncs");
        sync_questions = ask_sync_questions(cluster, options.sync_pair_count)?;
    }
    if !options.skipped_parts.contains(&AuditPart::Crafted) {
        report_progress("Recording fetches of crafted records");
        let crafted = Experiment { pair_count: options.crafted_pair_count, ..real };
        let [result, control] =
            crafted.observe_crafted_records(options.crafted_record_count).await?;
        results.0.extend(result.0);
        controls.0.extend(control.0);
    }
    Ok((pair_results(results, controls).chain(sync_questions).collect(), has_identical_sizes))
}

/// Runs only the experiments on syncs, which take a small part of a whole audit's CPU time.
pub fn run_sync_audit(pair_count: usize, base_port: Option<u16>) -> Result<SyncAudit> {
    let (runtime, cluster) = (tokio::runtime::Runtime::new()?, start_cluster(base_port)?);
    let _guard = runtime.enter();
    ask_sync_questions(&cluster, pair_count).map(SyncAudit::new)
}

fn ask_sync_questions(cluster: &TemporaryCluster, pair_count: usize) -> Result<Vec<Question>> {
    let real = create_experiment(cluster, pair_count);
    let leaky = Experiment { pair_count: MIN_CONTROL_PAIR_COUNT, is_leaky: true, ..real.clone() };
    // A sync mostly waits, so each control runs beside its experiment.
    let (runtime, mut questions) = (tokio::runtime::Handle::current(), Vec::new());
    for observe in [
        Experiment::observe_syncs,
        Experiment::observe_held_uploads,
        Experiment::observe_refused_uploads,
    ] {
        let (results, controls) = std::thread::scope(|scope| {
            let controls = scope.spawn(|| {
                let _guard = runtime.enter();
                observe(&leaky)
            });
            (observe(&real), controls.join().unwrap_or_else(|it| std::panic::resume_unwind(it)))
        });
        questions.extend(pair_results(results?, controls?));
    }
    Ok(questions)
}

fn pair_results(results: Results, controls: Results) -> impl Iterator<Item = Question> {
    let pairs = results.0.into_iter().zip(controls.0);
    pairs.map(|((question, result), (_, control))| Question { question, result, control })
}

fn start_cluster(base_port: Option<u16>) -> Result<TemporaryCluster> {
    // Proof of work depends on nothing secret, and would only add noise to the times.
    let parameters =
        Parameters { challenge_difficulty: 4, ..Parameters::new(reference::MAILBOX_BITS) };
    TemporaryCluster::start(parameters, FREE_SETTINGS, "info", base_port)
}

fn create_experiment(cluster: &TemporaryCluster, pair_count: usize) -> Experiment<'_> {
    let tap = Arc::new(Tap::new(cluster.create_transport(), cluster.network.clone()));
    // The cluster is saturated, and an operation that times out would end the audit. A sender picks a slot
    // that stays open for 30 round trips, so each 100 ms of `round_trip` adds 3 s to every send.
    let timing = Timing {
        round_trip: Duration::from_millis(200),
        timeout: Duration::from_secs(60),
        ..Timing::default()
    };
    let core = Core::new(cluster.network.clone(), tap.clone(), timing);
    Experiment { cluster, tap, core, pair_count, is_leaky: false }
}

async fn run_variant(
    experiment: &Experiment<'_>,
    phones: &[Phone],
    registration_pair_count: usize,
    report_progress: &impl Fn(&str),
) -> Result<(Results, bool)> {
    let variant = if experiment.is_leaky { "leaky variant" } else { "real code" };
    report_progress(&format!("Recording sends and probes ({variant})"));
    let (mut results, has_identical_sizes) = experiment.observe_traffic(phones)?;
    report_progress(&format!("Recording fetches ({variant})"));
    results.0.extend(experiment.observe_cursors((phones.len() / 2).min(100)).await?.0);
    report_progress(&format!("Recording registrations ({variant})"));
    let registrations = Experiment { pair_count: registration_pair_count, ..experiment.clone() };
    results.0.extend(
        registrations.observe_registrations((registration_pair_count / 10).clamp(16, 100))?.0,
    );
    report_progress(&format!("Recording challenges ({variant})"));
    results.0.extend(experiment.observe_challenges(&phones[..phones.len().min(32)])?.0);
    Ok((results, has_identical_sizes))
}
