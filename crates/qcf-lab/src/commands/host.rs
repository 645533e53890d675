//! `qcf-lab host`: this host's part of a replay on several hosts.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use qcf::outcome::{CommandResult, OrBadInput, Report};
use serde_json::json;

use super::{
    get_exit,
    options::{RunArguments, check_writable},
    replay::get_trace_name,
};
use crate::{
    replay::{HostOptions, Job, Outputs, files::copy_directory, plan::Plan, run_host},
    trace::Trace,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The traces to replay in turn. Every host needs the same list
    #[arg(required = true)]
    traces: Vec<PathBuf>,
    /// This host's name, as it was given to `prepare`
    #[arg(long)]
    name: String,
    /// The output of `prepare`, which is only read
    #[arg(long, value_name = "DIRECTORY")]
    prepared: PathBuf,
    /// This host's copy of it, with its keys and data. It is created on the first run
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Where the collector writes NAME.report.json for each trace NAME.jsonl
    #[arg(long, value_name = "DIRECTORY")]
    reports: PathBuf,
    /// Where the collector writes NAME.history.jsonl [default: the value of --dir]
    #[arg(long, value_name = "DIRECTORY")]
    histories: Option<PathBuf>,
    #[command(flatten)]
    run: RunArguments,
    /// Run the reference phones on the last N load hosts, and nothing else there
    #[arg(long, value_name = "N", default_value_t = 0)]
    phone_hosts: usize,
    /// Time 0 of the first trace in Unix seconds, if every host is ready by then [default: when
    /// they are]
    #[arg(long, value_name = "S")]
    start_at: Option<u32>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let name = arguments.name.to_ascii_lowercase();
    let plan = copy_prepared_directory(&arguments, &name).or_bad_input()?;
    let mut outputs: Vec<_> =
        arguments.traces.iter().map(|path| arguments.name_outputs(path)).collect();
    let mut jobs = Vec::new();
    for (path, output) in arguments.traces.iter().zip(&outputs) {
        let trace = load_trace(path, &plan).or_bad_input()?;
        jobs.push(Job { trace, outputs: output.clone() });
    }
    if plan.hosts.collector != name {
        outputs.clear();
    }
    clear_outputs(&outputs).or_bad_input()?;
    let start_unix_ms = arguments.start_at.map(|start_s| u64::from(start_s) * 1000);
    let options = HostOptions {
        phone_shard_count: arguments.phone_hosts,
        ..arguments.run.into_options(name, start_unix_ms)
    };
    let reports = run_host(&arguments.directory, options, jobs)?;

    let (mut text, mut violations) = (String::new(), BTreeMap::new());
    for (Outputs { name, .. }, report) in outputs.iter().zip(&reports) {
        text += &format!("{name}\n{report}\n");
        violations.insert(name, report.violations);
    }
    let exit = get_exit(violations.values().sum());
    Ok(Report::new(json!({ "violations": violations }), text).with_exit(exit))
}

impl Arguments {
    fn name_outputs(&self, trace: &Path) -> Outputs {
        let name = get_trace_name(trace);
        let histories = self.histories.as_ref().unwrap_or(&self.directory);
        Outputs {
            history_file: histories.join(format!("{name}.history.jsonl")),
            report_file: self.reports.join(format!("{name}.report.json")),
            name,
        }
    }
}

/// Removes the results of an earlier run, which could be mistaken for those of this one.
fn clear_outputs(outputs: &[Outputs]) -> Result<()> {
    for (index, Outputs { name, history_file, report_file }) in outputs.iter().enumerate() {
        ensure!(
            outputs[..index].iter().all(|other| other.name != *name),
            "two traces are named {name}"
        );
        for path in [history_file, report_file] {
            check_writable(path)?;
            if path.try_exists()? {
                std::fs::remove_file(path)?;
            }
        }
    }
    Ok(())
}

fn copy_prepared_directory(arguments: &Arguments, name: &String) -> Result<Plan> {
    let (source, destination) = (&arguments.prepared, &arguments.directory);
    let plan = Plan::load(source)?;
    ensure!(plan.list_hosts().contains(&name), "{} gives host {name} no role", source.display());
    let (phone_count, load_count) = (arguments.phone_hosts, plan.hosts.shards.len());
    ensure!(
        phone_count < load_count,
        "--phone-hosts {phone_count} leaves none of the {load_count} load hosts"
    );
    match Plan::load(destination) {
        Ok(own) => {
            ensure!(own.id == plan.id, "{} is from another `prepare`", destination.display())
        }
        Err(_) => copy_directory(source, destination)
            .with_context(|| format!("cannot copy to {}", destination.display()))?,
    }
    Ok(plan)
}

fn load_trace(path: &Path, plan: &Plan) -> Result<Trace> {
    let load = || {
        let trace = Trace::load(path)?;
        plan.check_header(&trace.header).map(|()| trace)
    };
    load().with_context(|| path.display().to_string())
}
