//! `qcf-lab audit`: what each party learns.

use std::path::PathBuf;

use anyhow::Context;
use qcf::outcome::{CommandResult, Exit, Report};

use crate::audit::{AuditOptions, AuditPart, draw_linkability, run_audit, run_sync_audit};

#[derive(clap::Args)]
pub struct Arguments {
    /// The pairs of observations for each question
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(50..=100_000))]
    pairs: u32,
    /// The pairs of whole registrations, each of which costs as much as 20 sends [default: PAIRS /
    /// 10]
    #[arg(long, value_name = "PAIRS", value_parser = clap::value_parser!(u32).range(50..=100_000))]
    registration_pairs: Option<u32>,
    /// The pairs of fetches after crafted records, each a process of its own [default: PAIRS / 10]
    #[arg(long, value_name = "PAIRS", value_parser = clap::value_parser!(u32).range(50..=100_000))]
    crafted_pairs: Option<u32>,
    /// The pairs of watched sends, for each observer of a source's link [default: 2 PAIRS]
    #[arg(long, value_name = "PAIRS", value_parser = clap::value_parser!(u32).range(40..=100_000))]
    observer_pairs: Option<u32>,
    /// The pairs of syncs for each question. A pair takes six syncs of about 5 s [default: PAIRS]
    #[arg(long, value_name = "PAIRS", value_parser = clap::value_parser!(u32).range(50..=100_000))]
    sync_pairs: Option<u32>,
    /// Ask only the two questions on syncs
    #[arg(long, conflicts_with_all = ["plot", "skip"])]
    only_syncs: bool,
    /// Leave out these long experiments, so that other processes can run them at the same time
    #[arg(long, value_name = "PARTS", value_delimiter = ',')]
    skip: Vec<AuditPart>,
    /// The records that are crafted for one address
    #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(3..=10_000))]
    crafted_records: u32,
    /// Write the plot of linkability against relay delay and load
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
    /// The first port of the two clusters, which use 96 [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let sync_pair_count = arguments.sync_pairs.unwrap_or(arguments.pairs) as usize;
    let select_exit =
        |failures: &[String]| if failures.is_empty() { Exit::Done } else { Exit::Failed };
    if arguments.only_syncs {
        let audit = run_sync_audit(sync_pair_count, arguments.base_port)?;
        return Ok(Report::new(&audit, audit.to_string()).with_exit(select_exit(&audit.failures)));
    }
    let get_costly_pair_count =
        |count: Option<u32>| count.unwrap_or(arguments.pairs / 10).max(50) as usize;
    let audit = run_audit(&AuditOptions {
        pair_count: arguments.pairs as usize,
        registration_pair_count: get_costly_pair_count(arguments.registration_pairs),
        crafted_pair_count: get_costly_pair_count(arguments.crafted_pairs),
        crafted_record_count: arguments.crafted_records as usize,
        // The goal is only 0.01 above the exact advantage, and 20,000 pairs give a margin of 0.01.
        observer_pair_count: arguments.observer_pairs.unwrap_or(2 * arguments.pairs) as usize,
        sync_pair_count,
        skipped_parts: arguments.skip,
        base_port: arguments.base_port,
    })?;
    if let Some(path) = &arguments.plot {
        std::fs::write(path, draw_linkability(&audit.linkability.points))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(Report::new(&audit, audit.to_string()).with_exit(select_exit(&audit.failures)))
}
