//! The Borsh and TOML forms of the parameters, by version.
//!
//! Version 1 is frozen: its bytes enter network ids, transitions and approvals. It starts with
//! `overall_allowance_per_s`, which is never 0, so later versions start with 0 and their number.
//! Version 3 is version 2 with a list of relays, and is used only if that list has an entry.
//! Version 4 has the fields of version 3, and its list may be empty.
//! Version 5 is version 4 with `min_key_number`, and is used only if that is above 0.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
    num::NonZeroU32,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Layout, Parameters};
use crate::{
    Address, MixDescriptor, RelayEntry, SlotSettings,
    codec::{read_list, read_value},
    constants::{MAX_MIX_COUNT, MAX_RELAY_COUNT},
};

const VERSION_MARKER: u32 = 0;
const SLOT_VERSION: u8 = 2;
const RELAY_VERSION: u8 = 3;
const SERVER_MIXING_VERSION: u8 = 4;
const ABANDONED_KEYS_VERSION: u8 = 5;

/// The fields of all versions. Version 1 has no `version`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TextFields {
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    overall_allowance_per_s: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    mailbox_allowance_per_s: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    slot_s: Option<u32>,
    record_difficulty: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pass_limit_per_s: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cover_per_mailbox_per_hour: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    min_key_number: Option<NonZeroU32>,
    challenge_difficulty: u32,
    dkim_domains: BTreeSet<String>,
    intake_addresses: Vec<Address>,
    layouts: Vec<Layout>,
    #[serde(skip_serializing_if = "Option::is_none")]
    mixes: Option<Vec<MixDescriptor>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    relays: Vec<RelayEntry>,
}

impl Parameters {
    fn get_version(&self) -> u8 {
        match (self.is_legacy(), self.relays.is_empty()) {
            (true, _) => 1,
            _ if self.has_server_mixing && self.min_key_number > 0 => ABANDONED_KEYS_VERSION,
            _ if self.has_server_mixing => SERVER_MIXING_VERSION,
            (false, true) => SLOT_VERSION,
            (false, false) => RELAY_VERSION,
        }
    }
}

impl BorshSerialize for Parameters {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(allowances) = self.legacy_allowances {
            borsh::to_writer(&mut *writer, &(allowances, self.record_difficulty))?;
        } else {
            let prefix =
                (VERSION_MARKER, self.get_version(), self.get_slot_settings(), &self.mixes);
            borsh::to_writer(&mut *writer, &prefix)?;
            if self.get_version() >= RELAY_VERSION {
                borsh::to_writer(&mut *writer, &self.relays)?;
            }
            if self.get_version() == ABANDONED_KEYS_VERSION {
                borsh::to_writer(&mut *writer, &self.min_key_number)?;
            }
        }
        let Self { challenge_difficulty, dkim_domains, intake_addresses, layouts, .. } = self;
        borsh::to_writer(writer, &(challenge_difficulty, dkim_domains, intake_addresses, layouts))
    }
}

impl BorshDeserialize for Parameters {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = match read_value(reader)? {
            VERSION_MARKER => {
                let version = read_value(reader)?;
                check_version(version).map_err(io::Error::other)?;
                let settings = read_value(reader)?;
                let mixes = read_list::<_, _, MAX_MIX_COUNT>(reader)?;
                let relays = match version {
                    SLOT_VERSION => Vec::new(),
                    _ => read_list::<_, _, MAX_RELAY_COUNT>(reader)?,
                };
                check_relay_version(version, &relays).map_err(io::Error::other)?;
                let min_key_number = match version {
                    ABANDONED_KEYS_VERSION => read_value::<NonZeroU32>(reader)?.get(),
                    _ => 0,
                };
                let has_server_mixing = version >= SERVER_MIXING_VERSION;
                let prefix = Self::new(0).with_mixes(mixes, settings);
                Self { relays, has_server_mixing, min_key_number, ..prefix }
            }
            overall => Self::create_legacy(overall, read_value(reader)?, read_value(reader)?),
        };
        Ok(Self {
            challenge_difficulty: read_value(reader)?,
            dkim_domains: read_value(reader)?,
            intake_addresses: read_value(reader)?,
            layouts: read_value(reader)?,
            ..prefix
        })
    }
}

impl From<Parameters> for TextFields {
    fn from(parameters: Parameters) -> Self {
        let (is_legacy, allowances) = (parameters.is_legacy(), parameters.legacy_allowances);
        Self {
            version: (!is_legacy).then_some(parameters.get_version()),
            overall_allowance_per_s: allowances.map(|allowances| allowances.overall_per_s),
            mailbox_allowance_per_s: allowances.map(|allowances| allowances.mailbox_per_s),
            slot_s: (!is_legacy).then_some(parameters.slot_s),
            record_difficulty: parameters.record_difficulty,
            pass_limit_per_s: (!is_legacy).then_some(parameters.pass_limit_per_s),
            cover_per_mailbox_per_hour: (!is_legacy)
                .then_some(parameters.cover_per_mailbox_per_hour),
            min_key_number: NonZeroU32::new(parameters.min_key_number),
            challenge_difficulty: parameters.challenge_difficulty,
            dkim_domains: parameters.dkim_domains,
            intake_addresses: parameters.intake_addresses,
            layouts: parameters.layouts,
            mixes: (!is_legacy).then_some(parameters.mixes),
            relays: parameters.relays,
        }
    }
}

impl TryFrom<TextFields> for Parameters {
    type Error = String;

    fn try_from(fields: TextFields) -> Result<Self, String> {
        fields.version.map(check_version).transpose()?;
        let version = fields.version.unwrap_or(1);
        check_relay_version(version, &fields.relays)?;
        for (name, is_present, field_version) in [
            ("overall_allowance_per_s", fields.overall_allowance_per_s.is_some(), 1),
            ("mailbox_allowance_per_s", fields.mailbox_allowance_per_s.is_some(), 1),
            ("slot_s", fields.slot_s.is_some(), SLOT_VERSION),
            ("pass_limit_per_s", fields.pass_limit_per_s.is_some(), SLOT_VERSION),
            (
                "cover_per_mailbox_per_hour",
                fields.cover_per_mailbox_per_hour.is_some(),
                SLOT_VERSION,
            ),
            ("mixes", fields.mixes.is_some(), SLOT_VERSION),
        ] {
            if is_present != (field_version == version.min(SLOT_VERSION)) {
                let verb = if is_present { "have no field" } else { "need the field" };
                return Err(format!("parameters of version {version} {verb} `{name}`"));
            }
        }
        let min_key_number = fields.min_key_number.map_or(0, NonZeroU32::get);
        if (min_key_number > 0) != (version == ABANDONED_KEYS_VERSION) {
            return Err(format!(
                "parameters of version {version} cannot have a `min_key_number` of {min_key_number}"
            ));
        }
        let record_difficulty = fields.record_difficulty;
        let prefix = match fields.overall_allowance_per_s.zip(fields.mailbox_allowance_per_s) {
            Some((overall, mailbox)) => Self::create_legacy(overall, mailbox, record_difficulty),
            None => Self::new(0).with_mixes(
                fields.mixes.unwrap_or_default(),
                SlotSettings {
                    slot_s: fields.slot_s.unwrap_or_default(),
                    record_difficulty,
                    pass_limit_per_s: fields.pass_limit_per_s.unwrap_or_default(),
                    cover_per_mailbox_per_hour: fields
                        .cover_per_mailbox_per_hour
                        .unwrap_or_default(),
                },
            ),
        };
        let TextFields {
            challenge_difficulty,
            dkim_domains,
            intake_addresses,
            layouts,
            relays,
            ..
        } = fields;
        let has_server_mixing = version >= SERVER_MIXING_VERSION;
        Ok(Self {
            challenge_difficulty,
            dkim_domains,
            intake_addresses,
            layouts,
            relays,
            has_server_mixing,
            min_key_number,
            ..prefix
        })
    }
}

fn check_version(version: u8) -> Result<(), String> {
    match version {
        SLOT_VERSION..=ABANDONED_KEYS_VERSION => Ok(()),
        _ => Err(format!("parameters of version {version} are not supported by this release")),
    }
}

fn check_relay_version(version: u8, relays: &[RelayEntry]) -> Result<(), String> {
    if version < SERVER_MIXING_VERSION && relays.is_empty() == (version == RELAY_VERSION) {
        return Err(format!("parameters of version {version} cannot list {} relays", relays.len()));
    }
    Ok(())
}
