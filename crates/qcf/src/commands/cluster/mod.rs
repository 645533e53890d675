//! `qcf cluster`.

mod replace;
mod status;
mod up;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;

use crate::{
    cluster::{Cleanup, Cluster, Layout, count_running, run_guard, stop_processes},
    outcome::{CommandError, CommandResult, OrBadInput, Report},
    progress::Progress,
};

#[derive(Subcommand)]
pub enum Command {
    /// Create a cluster or restart a stopped one, and return when it serves
    Up(up::Arguments),
    /// Show the state of every process
    Status(Directory),
    /// Restart stopped servers, and return once they are spawned
    Start {
        #[command(flatten)]
        directory: Directory,
        /// The servers' indexes
        #[arg(required = true, value_name = "INDEX", value_delimiter = ',')]
        indexes: Vec<usize>,
    },
    /// Give servers new keys and empty disks, by resharing the master key
    Replace {
        #[command(flatten)]
        directory: Directory,
        /// The servers' indexes, at most a third of all
        #[arg(required = true, value_name = "INDEX", value_delimiter = ',')]
        indexes: Vec<usize>,
    },
    /// Stop every process and keep the directory
    Down(Directory),
    /// Clean up the cluster when standard input ends without data
    #[command(hide = true)]
    Guard {
        #[command(flatten)]
        directory: Directory,
        #[arg(long)]
        cleanup: Cleanup,
    },
}

#[derive(Args)]
pub struct Directory {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR")]
    path: PathBuf,
}

pub fn run(command: Command) -> CommandResult {
    match command {
        Command::Up(arguments) => up::run(arguments),
        Command::Status(directory) => status::run(&directory.open()?),
        Command::Start { directory, indexes } => start_servers(&directory.open()?, &indexes),
        Command::Replace { directory, indexes } => replace::run(&directory.open()?, &indexes),
        Command::Down(directory) => stop_cluster(&directory),
        Command::Guard { directory, cleanup } => {
            run_guard(&directory.path, cleanup)?;
            Ok(Report::new(json!({}), ""))
        }
    }
}

impl Directory {
    fn open(&self) -> Result<Cluster, CommandError> {
        Cluster::open(&self.path).or_bad_input()
    }
}

fn start_servers(cluster: &Cluster, indexes: &[usize]) -> CommandResult {
    indexes.iter().try_for_each(|&index| cluster.get_server(index).map(drop)).or_bad_input()?;
    let (mut started, mut already_running, mut lines) = (Vec::new(), Vec::new(), Vec::new());
    for &index in indexes {
        if cluster.start_server(index)? {
            started.push(index);
            lines.push(format!("Started server {index}."));
        } else {
            already_running.push(index);
            lines.push(format!("Server {index} is already running."));
        }
    }
    cluster.start_services_if_stopped()?;
    let json = json!({ "started": started, "already_running": already_running });
    Ok(Report::new(json, lines.join("\n")))
}

fn stop_cluster(directory: &Directory) -> CommandResult {
    let processes = Layout::new(&directory.path)?.list_processes();
    if processes.is_empty() {
        directory.open()?;
    }
    let running_count = count_running(&processes)?;
    let _progress = Progress::start("Stopping the cluster");
    stop_processes(&processes)?;
    let text = format!("Processes stopped: {running_count}.");
    Ok(Report::new(json!({ "stopped": running_count }), text))
}
