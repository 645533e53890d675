//! `qcf change propose`.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use qcf_ceremony::{
    ChangeFile, DEFAULT_PROPOSAL_LIFETIME, Document, MAX_PROPOSAL_LIFETIME, SignedDescriptor,
};
use qcf_protocol::{Descriptor, Header, Network, Parameters, RelayEntry, SlotSettings};

use super::{ConnectionArguments, describe_change};
use crate::{
    commands::ceremony::{parameters::ParameterArguments, parse_relay},
    commands::output_file::check_output_file,
    outcome::{CommandResult, OrBadInput},
    progress::Progress,
    runtime::block_on,
};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The change file to write
    #[arg(long, value_name = "FILE", default_value = "change.toml")]
    output: PathBuf,
    /// Put another server, or the same one with new addresses, at INDEX
    #[arg(long, value_name = "INDEX=DESCRIPTOR", value_parser = parse_replacement)]
    replace: Vec<(usize, PathBuf)>,
    /// Append a server to the roster
    #[arg(long, value_name = "DESCRIPTOR")]
    add: Vec<PathBuf>,
    /// Remove a server; later servers move down one index
    #[arg(long, value_name = "INDEX")]
    remove: Vec<usize>,
    /// Renew every share and signing key, and repair lost ones, even if no server changes
    #[arg(long)]
    reshare: bool,
    /// Give up this mixing key and all older ones, with their undelivered sends, if too few shares survive
    #[arg(long, value_name = "NUMBER", conflicts_with_all = ["replace", "add", "remove", "reshare"])]
    abandon_key: Option<u32>,
    /// List a relay by its https URL or HOST:PORT, with the key that `qcf relay --init` prints, or update its key
    #[arg(long, value_name = "ADDRESS=KEY", value_parser = parse_relay)]
    relay: Vec<RelayEntry>,
    /// Remove a relay; keep it running until its clients have seen the change
    #[arg(long, value_name = "ADDRESS")]
    remove_relay: Vec<String>,
    /// The first period with the new mailbox bits and desks [default: as early as possible]
    #[arg(long, value_name = "PERIOD")]
    from_period: Option<u32>,
    /// The time from now in which the change must be approved and submitted, 30 days at most
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = DEFAULT_PROPOSAL_LIFETIME.as_secs(),
        value_parser = clap::value_parser!(u64).range(1..=MAX_PROPOSAL_LIFETIME.as_secs())
    )]
    lifetime_s: u64,
    #[command(flatten)]
    parameters: ParameterArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    check_output_file(&arguments.output, "change file", |path| ChangeFile::load(path).is_ok())
        .or_bad_input()?;
    let paths = arguments.replace.iter().map(|(_, path)| path).chain(&arguments.add);
    let new_servers: Vec<_> =
        paths.map(|path| SignedDescriptor::load(path)).collect::<Result<_, _>>().or_bad_input()?;
    let connection = &arguments.connection;
    let operation =
        connection.connect(connection.load_network()?, &arguments.relay)?.start_operation();
    let _progress = Progress::start("Reading the current configuration");
    let checkpoint = block_on(async { Ok(operation.get_fresh_checkpoint().await?) })?;
    let network = checkpoint.get_network();
    let header = checkpoint.get_mailbox_heads().checkpoint.get_header();
    if let Some(number) = arguments.abandon_key {
        let latest = match network.get_config().parameters.has_server_mixing {
            true => {
                block_on(async { Ok(operation.get_send_terms().await?) })?.find_latest_key_number()
            }
            false => None,
        };
        check_abandoned_key(number, &network.get_config().parameters, latest).or_bad_input()?;
    }
    let file = arguments.build_file(network, header, new_servers).or_bad_input()?;
    file.save(&arguments.output)?;
    describe_change(&file, network)
}

impl Arguments {
    fn build_file(
        &self,
        network: &Network,
        header: &Header,
        new_servers: Vec<SignedDescriptor>,
    ) -> Result<ChangeFile> {
        let time_ms = header.time_ms;
        let current = &network.get_config().parameters;
        let mut parameters = current.clone();
        let schedule = network.get_schedule();
        if !current.has_server_mixing {
            parameters = parameters.with_server_mixing(match current.is_legacy() {
                true => SlotSettings::get_default(schedule.period_ms),
                false => current.get_slot_settings().upgrade_cover(schedule.period_ms),
            });
        }
        let first_period = schedule.get_period(network.get_offer_horizon_ms(time_ms)) + 1;
        let [first_bits_period, first_desk_period] =
            [first_period, 0].map(|period| self.from_period.unwrap_or(period));
        self.parameters.apply(&mut parameters, first_bits_period, first_desk_period)?;
        if !self.relay.is_empty() || !self.remove_relay.is_empty() {
            if parameters.relays.is_empty() {
                parameters.relays = network.get_relays().to_vec();
            }
            self.edit_relays(&mut parameters.relays)?;
        }
        if let Some(number) = self.abandon_key {
            parameters.min_key_number = number.saturating_add(1);
        }
        let descriptors = self.edit_roster(network, &new_servers)?;
        ensure!(descriptors.is_some() || parameters != *current, "the options change nothing");
        remove_expired_layouts(&mut parameters, header.get_first_period(schedule));
        let expiry_ms = time_ms + 1000 * self.lifetime_s;
        let file = ChangeFile::propose(network, expiry_ms, parameters, descriptors, new_servers)?;
        file.get_proposal().check_time(network, time_ms)?;
        Ok(file)
    }

    fn edit_relays(&self, relays: &mut Vec<RelayEntry>) -> Result<()> {
        let addresses = Vec::from_iter(relays.iter().map(|relay| &relay.address));
        for address in &self.remove_relay {
            ensure!(
                addresses.contains(&address),
                "cannot remove relay {address:?}: the listed relays are {addresses:?}"
            );
        }
        relays.retain(|listed| {
            !self.remove_relay.contains(&listed.address)
                && self.relay.iter().all(|added| added.address != listed.address)
        });
        relays.extend(self.relay.iter().cloned());
        ensure!(!relays.is_empty(), "cannot remove the last relay; add its successor with --relay");
        Ok(())
    }

    /// `new_servers` holds the descriptors of `--replace` and then those of `--add`.
    fn edit_roster(
        &self,
        network: &Network,
        new_servers: &[SignedDescriptor],
    ) -> Result<Option<Vec<Descriptor>>> {
        if !self.reshare && new_servers.is_empty() && self.remove.is_empty() {
            return Ok(None);
        }
        let members = &network.get_config().roster.members;
        let mut slots: Vec<_> = members.iter().map(|member| Some(&member.descriptor)).collect();
        let mut new_descriptors = new_servers.iter().map(|server| &server.descriptor);
        let replacements = self.replace.iter().map(|(index, _)| (*index, new_descriptors.next()));
        let mut edited_indexes = BTreeSet::new();
        for (index, descriptor) in
            replacements.chain(self.remove.iter().map(|&index| (index, None)))
        {
            ensure!(edited_indexes.insert(index), "server index {index} is given twice");
            *slots.get_mut(index).with_context(|| {
                format!("server index {index} is out of range: there are {} servers", members.len())
            })? = descriptor;
        }
        Ok(Some(slots.into_iter().flatten().chain(new_descriptors).cloned().collect()))
    }
}

fn check_abandoned_key(number: u32, current: &Parameters, latest: Option<u64>) -> Result<()> {
    ensure!(number >= current.min_key_number, "mixing key {number} is abandoned already");
    let latest =
        latest.with_context(|| format!("cannot abandon mixing key {number}: there is no key"))?;
    ensure!(
        u64::from(number) <= latest,
        "cannot abandon mixing key {number}: the latest one is {latest}"
    );
    Ok(())
}

/// The number of layouts is limited, so those that only deleted periods used must go.
fn remove_expired_layouts(parameters: &mut Parameters, first_retained_period: u32) {
    let oldest_needed = parameters.get_layout(first_retained_period).first_period;
    parameters.layouts.retain(|layout| layout.first_period >= oldest_needed);
}

fn parse_replacement(text: &str) -> Result<(usize, PathBuf)> {
    let (index, path) = text.split_once('=').context("expected INDEX=DESCRIPTOR")?;
    Ok((
        index.trim().parse().context("INDEX is not a number")?,
        qcf_io::files::expand_home(path.into())?,
    ))
}
