//! `qcf-lab flood`: what proof of work costs honest senders and a flooder.

use qcf::outcome::{CommandResult, Exit, Report};

use crate::flood::{FloodOptions, measure_floods};

#[derive(clap::Args)]
pub struct Arguments {
    /// The duration of each phase
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=100))]
    seconds: u32,
    /// Divides the honest senders' rates and the difficulty
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=25))]
    divisor: u32,
    /// The flooder's threads
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=256))]
    cores: u32,
    /// The first port of the cluster [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { seconds, divisor, cores, base_port } = arguments;
    let report = measure_floods(&FloodOptions {
        duration_s: seconds,
        divisor,
        core_count: cores,
        base_port,
    })?;
    let exit = if report.count_unsaved() > 0 { Exit::Failed } else { Exit::Done };
    Ok(Report::new(&report, report.to_string()).with_exit(exit))
}
