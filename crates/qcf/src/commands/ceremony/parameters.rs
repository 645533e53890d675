//! The options that set network parameters, at the founding and in a change.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::Args;
use qcf_protocol::{Address, Layout, MixDescriptor, Parameters, address::canonicalize_domain};

#[derive(Args)]
#[command(next_help_heading = "Parameters")]
pub struct ParameterArguments {
    /// There are 2^BITS mailboxes
    #[arg(long, value_name = "BITS")]
    mailbox_bits: Option<u8>,
    /// List a public tip desk; its requests go to the desk mailbox once the change applies
    #[arg(long, value_name = "ADDRESS")]
    desk: Vec<Address>,
    /// Remove a tip desk: at once if it was listed in this period, and otherwise from the next
    #[arg(long, value_name = "ADDRESS")]
    remove_desk: Vec<Address>,
    /// Let this domain's users register with one DKIM-signed email
    #[arg(long, value_name = "DOMAIN", value_parser = canonicalize_domain)]
    dkim_domain: Vec<String>,
    /// Remove a DKIM domain
    #[arg(long, value_name = "DOMAIN", value_parser = canonicalize_domain)]
    remove_dkim_domain: Vec<String>,
    /// Add an address to which users send that email
    #[arg(long, value_name = "ADDRESS")]
    intake_address: Vec<Address>,
    /// Remove an intake address
    #[arg(long, value_name = "ADDRESS")]
    remove_intake_address: Vec<Address>,
    /// The length of a slot [default at the founding: 1200]
    #[arg(long, value_name = "SECONDS")]
    slot_s: Option<u32>,
    /// The envelopes that may wait for delivery, for each second of a slot (or of 1,200 s, if longer)
    #[arg(long, value_name = "N")]
    pass_limit_per_s: Option<u32>,
    /// The mean cover of each mailbox, while slots have sends [default at the founding: 24]
    #[arg(long, value_name = "N")]
    cover_per_mailbox_per_hour: Option<u32>,
    /// The mean number of hash evaluations for a request, a reply or a notice
    #[arg(long, value_name = "N")]
    record_difficulty: Option<u32>,
    /// The mean number of hash evaluations for the challenge mails of one registration
    #[arg(long, value_name = "N")]
    challenge_difficulty: Option<u32>,
}

impl ParameterArguments {
    pub fn get_mailbox_bits(&self) -> Option<u8> {
        self.mailbox_bits
    }

    /// Edits `parameters`. Mailbox bits change from `first_bits_period` on, and desks from
    /// `first_desk_period` on.
    pub fn apply(
        &self,
        parameters: &mut Parameters,
        first_bits_period: u32,
        first_desk_period: u32,
    ) -> Result<()> {
        for (field, value) in [
            (&mut parameters.slot_s, self.slot_s),
            (&mut parameters.pass_limit_per_s, self.pass_limit_per_s),
            (&mut parameters.cover_per_mailbox_per_hour, self.cover_per_mailbox_per_hour),
            (&mut parameters.record_difficulty, self.record_difficulty),
            (&mut parameters.challenge_difficulty, self.challenge_difficulty),
        ] {
            *field = value.unwrap_or(*field);
        }
        let domains = &mut parameters.dkim_domains;
        edit_set(domains, &self.dkim_domain, &self.remove_dkim_domain, String::as_str)?;
        if !self.intake_address.is_empty() || !self.remove_intake_address.is_empty() {
            let mut intakes = parameters.intake_addresses.drain(..).collect();
            let (added, removed) = (&self.intake_address, &self.remove_intake_address);
            edit_set(&mut intakes, added, removed, Address::as_str)?;
            parameters.intake_addresses.extend(intakes);
        }
        if let Some(mailbox_bits) = self.mailbox_bits {
            for layout in split_layouts(parameters, first_bits_period) {
                layout.mailbox_bits = mailbox_bits;
            }
        }
        if !self.desk.is_empty() || !self.remove_desk.is_empty() {
            self.edit_desks(split_layouts(parameters, first_desk_period))?;
        }
        Ok(())
    }

    fn edit_desks(&self, layouts: &mut [Layout]) -> Result<()> {
        for address in &self.remove_desk {
            let removals =
                layouts.iter_mut().filter_map(|it| it.desks.remove(address).then_some(()));
            ensure!(removals.count() > 0, "cannot remove {}: it is not listed", address.as_str());
        }
        layouts.iter_mut().for_each(|layout| layout.desks.extend(self.desk.iter().cloned()));
        Ok(())
    }
}

/// Returns the layouts from `first_period` on, and adds one that starts there if an earlier one covers it.
fn split_layouts(parameters: &mut Parameters, first_period: u32) -> &mut [Layout] {
    let inherited = Layout { first_period, ..parameters.get_layout(first_period).clone() };
    let layouts = &mut parameters.layouts;
    let start = layouts.partition_point(|layout| layout.first_period < first_period);
    if start > 0 && layouts.get(start).is_none_or(|layout| layout.first_period > first_period) {
        layouts.insert(start, inherited);
    }
    &mut layouts[start..]
}

/// Returns one line for each setting and each list entry, so that two lists can be compared.
pub fn describe_parameters(parameters: &Parameters) -> Vec<String> {
    let Parameters {
        legacy_allowances,
        slot_s,
        record_difficulty,
        pass_limit_per_s,
        cover_per_mailbox_per_hour,
        mixes,
        has_server_mixing,
        min_key_number,
        relays,
        challenge_difficulty,
        dkim_domains,
        intake_addresses,
        layouts,
    } = parameters;
    let mut lines = match legacy_allowances {
        Some(allowances) => vec![
            format!("overall allowance: {} records/s", allowances.overall_per_s),
            format!("mailbox allowance: {} records/s", allowances.mailbox_per_s),
        ],
        None if *has_server_mixing => vec![
            "mixing: by the servers".into(),
            format!("slot: {slot_s} s"),
            format!("pass limit: {pass_limit_per_s} records/s"),
            format!("cover: {cover_per_mailbox_per_hour} records/h in each mailbox"),
        ],
        None => vec![
            format!("slot: {slot_s} s"),
            format!("pass limit: {pass_limit_per_s} records/s"),
            format!("cover of each mix: {cover_per_mailbox_per_hour} records/h in each mailbox"),
        ],
    };
    lines.extend(min_key_number.checked_sub(1).map(|number| {
        format!("abandoned mixing keys, with their undelivered sends: up to {number}")
    }));
    lines.extend(mixes.iter().enumerate().map(
        |(index, MixDescriptor { name, identity_key, address })| {
            format!("mix {index}: {name} at {address} key {identity_key}")
        },
    ));
    lines.extend(relays.iter().map(|relay| format!("relay: {} key {}", relay.address, relay.key)));
    lines.extend([
        format!("record difficulty: {record_difficulty}"),
        format!("challenge difficulty: {challenge_difficulty}"),
    ]);
    lines.extend(dkim_domains.iter().map(|domain| format!("DKIM domain: {domain}")));
    lines.extend(intake_addresses.iter().map(|intake| format!("intake: {}", intake.as_str())));
    for Layout { first_period, mailbox_bits, desks } in layouts {
        let prefix = format!("from period {first_period}");
        lines.push(format!("{prefix}, mailbox bits: {mailbox_bits}"));
        lines.extend(desks.iter().map(|desk| format!("{prefix}, desk: {}", desk.as_str())));
    }
    lines
}

fn edit_set<T: Ord + Clone>(
    set: &mut BTreeSet<T>,
    added: &[T],
    removed: &[T],
    get_text: impl Fn(&T) -> &str,
) -> Result<()> {
    for entry in removed {
        ensure!(set.remove(entry), "cannot remove {}: it is not listed", get_text(entry));
    }
    set.extend(added.iter().cloned());
    Ok(())
}
