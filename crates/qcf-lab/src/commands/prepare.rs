//! `qcf-lab prepare`: the directory that every host of a replay starts from.

use std::{net::IpAddr, path::PathBuf};

use qcf::{
    cluster::DEFAULT_USER_COUNT,
    outcome::{CommandResult, OrBadInput, Report},
};

use super::options::PeriodArgument;
use crate::replay::plan::{Hosts, Plan};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to write, and then to copy to every host
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The host of each server, by name or IPv4 address, separated by commas. Hosts may repeat
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true, value_parser = parse_host)]
    server_hosts: Vec<String>,
    /// The host of each relay
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true, value_parser = parse_host)]
    relay_hosts: Vec<String>,
    /// The host of each load shard
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true, value_parser = parse_host)]
    load_hosts: Vec<String>,
    /// The host that runs the mail sink and writes the results [default: the first load host]
    #[arg(long, value_name = "HOST", value_parser = parse_host)]
    collector_host: Option<String>,
    /// The address that every host listens on, such as 0.0.0.0 on a private network
    #[arg(long, value_name = "IP")]
    listen: IpAddr,
    /// The first of the ports, of which 40 servers use 193
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    base_port: u16,
    /// Must equal `users` in the header of every trace
    #[arg(long, default_value_t = DEFAULT_USER_COUNT)]
    users: u64,
    #[command(flatten)]
    period: PeriodArgument,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let hosts = Hosts {
        collector: arguments.collector_host.unwrap_or_else(|| arguments.load_hosts[0].clone()),
        servers: arguments.server_hosts,
        relays: arguments.relay_hosts,
        shards: arguments.load_hosts,
    };
    let plan = Plan::new(hosts, arguments.listen, arguments.base_port, arguments.users);
    plan.create_directory(&arguments.directory, arguments.period.get_period_ms()).or_bad_input()?;
    let (directory, count) = (arguments.directory.display(), plan.list_hosts().len());
    Ok(Report::new(
        &plan,
        format!("Copy {directory} to all {count} hosts, and run `qcf-lab host` on each."),
    ))
}

fn parse_host(text: &str) -> Result<String, &'static str> {
    let host = text.trim().to_ascii_lowercase();
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    if host.is_empty() || !host.bytes().all(is_allowed) {
        return Err("expected a host name or an IPv4 address, without a port");
    }
    Ok(host)
}
