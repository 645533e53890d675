//! `qcf-lab phone`: one reference phone on an idle cluster.

use std::path::Path;

use clap::value_parser;
use qcf::outcome::{CommandResult, OrBadInput, Report};

use super::options::{parse_executable, parse_server_count};
use crate::{
    phone::{
        LinkOptions, PhoneLink,
        idle::{Series, measure_idle_fetches},
    },
    statistics::get_percentile,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The `qcf` executables, of any release. Each runs its own cluster, and they are timed in turn
    #[arg(required = true, value_name = "QCF", value_parser = parse_executable)]
    executables: Vec<Box<Path>>,
    /// The new records in the phone's mailbox, separated by commas
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', default_value = "560,970", value_parser = value_parser!(u64).range(1..=100_000))]
    records: Vec<u64>,
    /// The fetches for each executable and record count
    #[arg(long, default_value_t = 9, value_parser = value_parser!(u16).range(1..))]
    runs: u16,
    #[arg(long, default_value_t = 7, value_parser = parse_server_count())]
    servers: u16,
    #[command(flatten)]
    link: LinkOptions,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { executables, records, runs, servers, link } = arguments;
    let link = link.apply_to(PhoneLink::REFERENCE);
    link.validate().or_bad_input()?;
    let series = measure_idle_fetches(&executables, &records, (servers, runs), link)?;
    Ok(create_wait_report(&series))
}

pub fn create_wait_report(series: &[Series]) -> Report {
    let mut text = "records   min ms   p50 ms   max ms  executable".to_owned();
    for series in series {
        let mut waits_ms = series.waits_ms.clone();
        waits_ms.sort_unstable();
        let [min, p50, max] = [0, 50, 100].map(|percent| get_percentile(&waits_ms, percent));
        let (count, executable) = (series.record_count, series.executable.display());
        text += &format!("\n{count:>7}{min:>9}{p50:>9}{max:>9}  {executable}");
    }
    Report::new(serde_json::json!({ "series": series }), text)
}
