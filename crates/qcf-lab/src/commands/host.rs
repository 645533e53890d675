//! `qcf-lab host`: this host's part of a replay on several hosts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qcf::outcome::{CommandResult, Exit, OrBadInput, Report};
use serde_json::json;

use super::options::{DelayArguments, check_writable};
use super::replay::{get_exit, write_report};
use crate::replay::files::copy_directory;
use crate::replay::plan::Plan;
use crate::replay::{HostOptions, Job, run_host};
use crate::trace::Trace;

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
    delays: DelayArguments,
    /// Time 0 of the first trace in Unix seconds, if every host is ready by then [default: when they are]
    #[arg(long, value_name = "S")]
    start_at: Option<u32>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let name = arguments.name.to_ascii_lowercase();
    let plan = copy_prepared_directory(&arguments, &name).or_bad_input()?;
    let is_collector = plan.hosts.collector == name;
    let histories = arguments.histories.as_ref().unwrap_or(&arguments.directory);
    let (mut jobs, mut outputs) = (Vec::new(), BTreeMap::new());
    for path in &arguments.traces {
        let stem = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let history_file = histories.join(format!("{stem}.history.jsonl"));
        let report_file = arguments.reports.join(format!("{stem}.report.json"));
        if is_collector {
            check_writable(&history_file)
                .and_then(|()| check_writable(&report_file))
                .or_bad_input()?;
            let previous = outputs.insert(stem.clone(), (history_file.clone(), report_file));
            previous
                .map_or(Ok(()), |_| Err(anyhow::anyhow!("two traces are named {stem}")))
                .or_bad_input()?;
        }
        jobs.push(Job { trace: load_trace(path, &plan).or_bad_input()?, history_file });
    }
    let start_unix_ms = arguments.start_at.map(|start_s| u64::from(start_s) * 1000);
    let options = HostOptions { name, delays: arguments.delays.into(), start_unix_ms };
    run_host(&arguments.directory, options, jobs)?;

    let (mut text, mut violations, mut exit) = (String::new(), BTreeMap::new(), Exit::Done);
    for (stem, (history_file, report_file)) in outputs {
        let report = write_report(&history_file, &report_file)?;
        text += &format!("{stem}\n{report}\n");
        exit = if exit == Exit::Done { get_exit(&report) } else { exit };
        violations.insert(stem, report.violations);
    }
    Ok(Report::new(json!({ "violations": violations }), text).with_exit(exit))
}

fn copy_prepared_directory(arguments: &Arguments, name: &String) -> Result<Plan> {
    let (source, destination) = (&arguments.prepared, &arguments.directory);
    let plan = Plan::load(source)?;
    ensure!(plan.list_hosts().contains(&name), "{} gives host {name} no role", source.display());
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
