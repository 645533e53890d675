//! `qcf ceremony`: the founding of a network.

pub(super) mod member;
pub(super) mod parameters;

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use clap::{Args, Subcommand, value_parser};
use qcf_ceremony::{Document, Founding, ShortDigest, SignedDescriptor, save_network};
use qcf_protocol::{
    Descriptor, Parameters, RelayEntry, Schedule, SlotSettings,
    constants::{DEFAULT_PERIOD_MS, MAX_MAILBOX_BITS},
    parameters::get_default_mailbox_bits,
    roster::{get_fault_limit, get_quorum},
};
use serde_json::json;

use self::{
    member::{MemberArguments, classify_error},
    parameters::{ParameterArguments, describe_parameters},
};
use crate::{
    commands::output_file::check_output_file,
    outcome::{CommandError, CommandResult, OrBadInput, Report},
    runtime::get_unix_time_ms,
};

/// By default, later changes may follow a growth of the user count by a factor of 16.
const DEFAULT_SPARE_MAILBOX_BITS: u8 = 4;

#[derive(Subcommand)]
pub enum Command {
    /// Combine the operators' descriptors into a founding file
    Assemble(Box<AssembleArguments>),
    /// Verify a founding file, and show its content and digest
    Inspect {
        /// The founding file
        file: PathBuf,
    },
    /// Generate the master key with the other servers, and write the network file
    Join {
        /// The founding file
        file: PathBuf,
        /// The digest that the other operators confirmed
        #[arg(long)]
        digest: ShortDigest,
        #[command(flatten)]
        member: MemberArguments,
    },
}

#[derive(Args)]
pub struct AssembleArguments {
    /// The descriptors, in roster order
    #[arg(required = true, value_name = "DESCRIPTOR")]
    descriptors: Vec<PathBuf>,
    /// A relay by its https URL or HOST:PORT, with the key that `qcf relay --init` prints
    #[arg(long, value_name = "ADDRESS=KEY", value_parser = parse_relay)]
    relay: Vec<RelayEntry>,
    /// The expected number of users, which sizes the mailboxes
    #[arg(
        long,
        value_name = "N",
        required_unless_present = "mailbox_bits",
        conflicts_with = "mailbox_bits"
    )]
    users: Option<u64>,
    /// The limit for all later changes [default: 4 more than the first mailbox bits]
    #[arg(long, value_name = "BITS")]
    max_mailbox_bits: Option<u8>,
    /// The length of a period
    #[arg(long, value_name = "SECONDS", default_value_t = (DEFAULT_PERIOD_MS / 1000) as u32, value_parser = value_parser!(u32).range(1..))]
    period_s: u32,
    /// The founding file to write
    #[arg(long, value_name = "FILE", default_value = "founding.toml")]
    output: PathBuf,
    #[command(flatten)]
    parameters: ParameterArguments,
}

pub fn run(command: Command) -> CommandResult {
    crate::runtime::disable_core_dumps()?;
    match command {
        Command::Assemble(arguments) => assemble_founding(*arguments),
        Command::Inspect { file } => Ok(describe_founding(&load_new_founding(&file)?)),
        Command::Join { file, digest, member } => {
            let founding = load_new_founding(&file)?;
            founding.compute_short_digest().confirm(&digest).or_bad_input()?;
            join_founding(&founding, &member)
        }
    }
}

/// Returns every field of `descriptor`, on several lines.
pub(super) fn describe_server(descriptor: &Descriptor) -> String {
    let Descriptor {
        name,
        identity_key,
        operator_key,
        peer_address,
        gateway_address,
        ceremony_address,
    } = descriptor;
    format!(
        "{name}\n    peer {peer_address}, gateway {gateway_address}, ceremony {ceremony_address}\n    \
        identity key {identity_key}\n    operator key {operator_key}"
    )
}

fn load_new_founding(file: &Path) -> Result<Founding, CommandError> {
    Founding::load(file).and_then(|it| it.check_usability().map(|()| it)).or_bad_input()
}

fn assemble_founding(arguments: AssembleArguments) -> CommandResult {
    let servers = arguments.descriptors.iter().map(|path| SignedDescriptor::load(path));
    let mailbox_bits = (arguments.parameters.get_mailbox_bits())
        .unwrap_or_else(|| get_default_mailbox_bits(arguments.users.unwrap_or_default()));
    let period_ms = u64::from(arguments.period_s) * 1000;
    let mut parameters =
        Parameters::new(mailbox_bits).with_server_mixing(SlotSettings::get_default(period_ms));
    arguments.parameters.apply(&mut parameters, 0, 0).or_bad_input()?;
    let default_limit =
        mailbox_bits.saturating_add(DEFAULT_SPARE_MAILBOX_BITS).min(MAX_MAILBOX_BITS);
    let founding = Founding {
        max_mailbox_bits: arguments.max_mailbox_bits.unwrap_or(default_limit),
        schedule: Schedule { start_ms: get_unix_time_ms(), period_ms },
        parameters,
        relays: arguments.relay,
        servers: servers.collect::<Result<_, _>>().or_bad_input()?,
    };
    founding.validate().and_then(|()| founding.check_usability()).or_bad_input()?;
    check_output_file(&arguments.output, "founding file", |path| Founding::load(path).is_ok())
        .or_bad_input()?;
    founding.save(&arguments.output)?;
    Ok(describe_founding(&founding))
}

fn describe_founding(founding: &Founding) -> Report {
    let Founding { max_mailbox_bits, schedule, parameters, relays, .. } = founding;
    let (servers, digest) = (founding.list_descriptors(), founding.compute_short_digest());
    let count = servers.len();
    let mut lines: Vec<_> = (servers.iter().enumerate())
        .map(|(index, server)| format!("server {index}: {}", describe_server(server)))
        .collect();
    lines.extend(relays.iter().map(|relay| format!("relay: {} key {}", relay.address, relay.key)));
    lines.extend(describe_parameters(parameters));
    lines.extend([
        format!("maximum mailbox bits: {max_mailbox_bits}"),
        format!(
            "period: {} s, from Unix time {}",
            schedule.period_ms / 1000,
            schedule.start_ms / 1000
        ),
        format!(
            "{count} servers, quorum {}, {} may fail",
            get_quorum(count),
            get_fault_limit(count)
        ),
        format!("\nDigest: {digest}"),
    ]);
    let json = json!({
        "digest": digest.to_string(), "servers": servers, "relays": relays,
        "parameters": parameters, "schedule": schedule, "max_mailbox_bits": max_mailbox_bits,
    });
    Report::new(json, lines.join("\n"))
}

fn join_founding(founding: &Founding, arguments: &MemberArguments) -> CommandResult {
    let member = arguments.open()?;
    let network_file = member.config.network_file.clone();
    if network_file.try_exists()? {
        let message = anyhow!("{} exists, so this server has a network", network_file.display());
        return Err(CommandError::bad_input(message));
    }
    let (network, linger) =
        founding.join(&member.keys, member.build_options()).map_err(classify_error)?;
    save_network(&network_file, &network)?;
    member.finish(linger);
    let text =
        format!("Founded network {}.\nNetwork file: {}", network.get_id(), network_file.display());
    Ok(Report::new(json!({ "network_id": network.get_id(), "network_file": network_file }), text))
}

pub fn parse_relay(text: &str) -> anyhow::Result<RelayEntry> {
    let (address, key) = text.trim().split_once('=').context("expected ADDRESS=KEY")?;
    let key = key.parse().context("the key is not 64 hexadecimal digits")?;
    let relay = RelayEntry { address: address.into(), key };
    relay.validate()?;
    Ok(relay)
}
