//! `qcf change`: changes of the roster and the parameters.

mod inspect;
mod propose;

use std::{
    cmp::max_by_key,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use clap::{Args, Subcommand};
use qcf_ceremony::{
    Approval, ChangeFile, Document, KeyDirectory, OperatorKey, ShortDigest, load_network,
};
use qcf_client::core::Core;
use qcf_protocol::{Network, RelayEntry, change::readiness::READINESS_LIFETIME_MS};
use qcf_server::config::ServerConfig;
use serde_json::json;

use self::inspect::describe_change;
use super::proxy::ProxyArguments;
use crate::{
    commands::output_file::check_output_file,
    describe::format_time,
    operator::{SubmitError, check_change_relays, connect_with_extra_relays, submit_change},
    outcome::{CommandError, CommandResult, Exit, OrBadInput, Report, print_diagnostic},
    progress::Progress,
    runtime::block_on,
};

#[derive(Subcommand)]
pub enum Command {
    /// Write a change file with a proposal for the next epoch
    Propose(Box<propose::Arguments>),
    /// Verify a change file, and show what it changes and who approved it (offline)
    Inspect(FileArguments),
    /// Sign a proposal as an operator (offline)
    Approve {
        #[command(flatten)]
        file: FileArguments,
        /// The digest of the proposal that you inspected
        #[arg(long)]
        digest: ShortDigest,
        /// The key that `qcf server init` created
        #[arg(long, value_name = "FILE")]
        operator_key: PathBuf,
        /// The approval to write
        #[arg(long, value_name = "FILE", default_value = "approval.toml")]
        output: PathBuf,
    },
    /// Add approvals to a change file (offline)
    Collect {
        #[command(flatten)]
        file: FileArguments,
        /// The files that `qcf change approve` wrote
        #[arg(required = true, value_name = "APPROVAL")]
        approvals: Vec<PathBuf>,
    },
    /// Let this server take part in a reshare that it has abandoned (offline). It needs no command for any other
    Join {
        /// The change file, with a quorum of approvals
        file: PathBuf,
        /// The server's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Scripts for release 0.3 pass it, and the command no longer waits
        #[arg(long, hide = true)]
        timeout_s: Option<u64>,
        /// Where to write a copy of the change file
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Keep this server out of a reshare and of its handover (offline)
    Abandon {
        /// The change file
        file: PathBuf,
        /// The server's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Submit the change, wait for any reshare, and return when its epoch has started
    Submit {
        /// The change file
        file: PathBuf,
        /// Fail if the new roster is not ready after this long [default: when the proposal expires]
        #[arg(long, value_name = "SECONDS")]
        timeout_s: Option<u64>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

#[derive(Args)]
pub struct FileArguments {
    /// The change file
    file: PathBuf,
    /// Your own copy of the network file, of any epoch
    #[arg(long, env = "QCF_NETWORK", value_name = "FILE")]
    network: PathBuf,
}

#[derive(Args)]
pub struct ConnectionArguments {
    /// The network file, of any epoch
    #[arg(long, env = "QCF_NETWORK", value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    proxy: ProxyArguments,
}

pub fn run(command: Command) -> CommandResult {
    crate::runtime::disable_core_dumps()?;
    match command {
        Command::Propose(arguments) => propose::run(*arguments),
        Command::Inspect(arguments) => {
            let (file, network) = arguments.load()?;
            describe_change(&file, &network)
        }
        Command::Approve { file, digest, operator_key, output } => {
            approve_change(&file, &digest, &operator_key, &output)
        }
        Command::Collect { file, approvals } => collect_approvals(&file, &approvals),
        Command::Join { file, config, output, .. } => {
            join_reshare(&file, &config, output.as_deref())
        }
        Command::Abandon { file, config } => abandon_reshare(&file, &config),
        Command::Submit { file, timeout_s, connection } => {
            submit_file(&file, timeout_s.map(Duration::from_secs), &connection)
        }
    }
}

impl FileArguments {
    fn load(&self) -> Result<(ChangeFile, Network), CommandError> {
        let file = ChangeFile::load(&self.file).or_bad_input()?;
        Ok((file, load_network(&self.network).or_bad_input()?))
    }
}

impl ConnectionArguments {
    fn load_network(&self) -> Result<Network, CommandError> {
        load_network(&self.network).or_bad_input()
    }

    fn connect(&self, network: Network, new_relays: &[RelayEntry]) -> Result<Core, CommandError> {
        connect_with_extra_relays(network, new_relays, self.proxy.get_address()).or_bad_input()
    }
}

fn approve_change(
    arguments: &FileArguments,
    digest: &ShortDigest,
    operator_key_file: &Path,
    output: &Path,
) -> CommandResult {
    let (file, network) = arguments.load()?;
    file.compute_short_digest().confirm(digest).or_bad_input()?;
    let operator = OperatorKey::load(operator_key_file).or_bad_input()?;
    check_output_file(output, "approval", |path| Approval::load(path).is_ok()).or_bad_input()?;
    file.approve(&network, &operator).or_bad_input()?.save(output)?;
    let text =
        format!("Approved {digest}.\nSend {} to whoever collects the approvals.", output.display());
    Ok(Report::new(json!({ "digest": digest.to_string(), "approval_file": output }), text))
}

fn collect_approvals(arguments: &FileArguments, paths: &[PathBuf]) -> CommandResult {
    let (mut file, trusted) = arguments.load()?;
    let network = file.verify_proposal(&trusted).or_bad_input()?;
    for path in paths {
        let approval = Approval::load(path).or_bad_input()?;
        file.add_approval(&network, approval)
            .with_context(|| path.display().to_string())
            .or_bad_input()?;
    }
    file.save(&arguments.file)?;
    describe_change(&file, &network)
}

fn join_reshare(path: &Path, config_file: &Path, output: Option<&Path>) -> CommandResult {
    let (file, config, keys) = open_reshare(path, config_file)?;
    let mut network = load_network(&config.network_file).or_bad_input()?;
    network.restore_transitions(keys.load_intact_transitions()?).or_bad_input()?;
    file.build_change(&network).or_bad_input()?;
    if let Some(output) = output {
        check_output_file(output, "change file", |path| ChangeFile::load(path).is_ok())
            .or_bad_input()?;
        file.save(output)?;
    }
    keys.set_abandoned(&file.get_proposal().compute_digest(), false)?;
    let (digest, output) = (file.compute_short_digest().to_string(), output.unwrap_or(path));
    let text = format!(
        "This server takes part in {digest} while `qcf server run` is running.\n\
        Anyone can start that reshare: qcf change submit {}",
        output.display()
    );
    Ok(Report::new(json!({ "digest": digest, "change_file": output }), text))
}

fn abandon_reshare(path: &Path, config_file: &Path) -> CommandResult {
    let (file, _, keys) = open_reshare(path, config_file)?;
    let (digest, proposal_digest) =
        (file.compute_short_digest().to_string(), file.get_proposal().compute_digest());
    if keys.is_abandoned(&proposal_digest)? {
        let error =
            anyhow!("this server does not consent to {digest}: it has abandoned it already");
        return Err(CommandError::bad_input(error));
    }
    keys.set_abandoned(&proposal_digest, true)?;
    let text = format!(
        "This server no longer consents to {digest}. Its earlier statements expire in {} s.",
        READINESS_LIFETIME_MS / 1000
    );
    Ok(Report::new(json!({ "digest": digest }), text))
}

fn open_reshare(
    path: &Path,
    config_file: &Path,
) -> Result<(ChangeFile, ServerConfig, KeyDirectory), CommandError> {
    let file = ChangeFile::load(path).or_bad_input()?;
    if file.get_proposal().descriptors.is_none() {
        let error = anyhow!("the proposal keeps the roster, so it has no reshare");
        return Err(CommandError::bad_input(error));
    }
    let config = ServerConfig::load(config_file).or_bad_input()?;
    let keys = KeyDirectory::open(&config.key_directory).or_bad_input()?;
    Ok((file, config, keys))
}

/// Returns `network` without `epoch` and the later ones, which is what a change to `epoch` verifies against.
fn truncate_network(network: &Network, epoch: u64) -> anyhow::Result<Network> {
    Ok(network.truncate(epoch.saturating_sub(1).min(network.get_config().epoch))?)
}

fn submit_file(
    path: &Path,
    timeout: Option<Duration>,
    connection: &ConnectionArguments,
) -> CommandResult {
    let file = ChangeFile::load(path).or_bad_input()?;
    let trusted = connection.load_network()?;
    let earlier = truncate_network(&trusted, file.get_proposal().epoch)?;
    let network = file.verify_proposal(&earlier).or_bad_input()?;
    let change = file.build_change(&network).or_bad_input()?;
    let latest = max_by_key(trusted, network.clone(), |it| it.get_config().epoch);
    let core = connection.connect(latest, &file.get_proposal().parameters.relays)?;
    let progress = Progress::start("Submitting the change");
    block_on(async { Ok(check_change_relays(&core, &change).await?) })?;
    let (start_time, mut last_line) = (Instant::now(), String::new());
    let observe = |line: &str| {
        if line != last_line {
            progress.suspend(|| print_diagnostic(line));
            last_line = line.into();
        }
        let is_late = timeout.is_some_and(|timeout| start_time.elapsed() > timeout);
        ensure!(!is_late, "timed out before the handover; submitting again continues. {line}");
        Ok(())
    };
    let classify_error = |error: anyhow::Error| match error.downcast_ref() {
        Some(SubmitError::Refused(_)) => CommandError::new(Exit::Refused, error),
        _ => error.into(),
    };
    let submission = submit_change(&core, change, observe);
    let config = block_on(async { submission.await.map_err(classify_error) })?;
    let (epoch, version) = (config.epoch, config.roster.version);
    let mut lines = vec![format!("Epoch {epoch} has started, with roster version {version}.")];
    let history = &config.slot_history;
    if history.first_slot != network.get_config().slot_history.first_slot {
        let time = format_time(network.get_schedule().start_ms + history.offset_ms);
        lines.push(format!("Its slot settings apply from slot {}, at {time}.", history.first_slot));
    }
    if config.parameters.has_server_mixing && !network.get_config().parameters.has_server_mixing {
        lines.push("The servers now mix, and take sends once they have generated a key.".into());
    }
    Ok(Report::new(json!({ "epoch": epoch, "roster_version": version }), lines.join("\n")))
}
