//! Refuses configurations that blocks accept and that would strand the network. These rules apply
//! to new foundings and proposals only, so every stored configuration stays valid.

use qcf_protocol::{
    Descriptor, Layout, MixDescriptor, Parameters, Roster, archive::ARCHIVE_FLAG, codec,
    constants::MAX_CHANGE_SIZE, parameters::compute_cover_limit, slot::get_max_batch_count,
};

use crate::Error;

/// The envelopes of clients that each slot must have room for.
const MIN_ENVELOPE_COUNT: u64 = 16;
/// How many periods ahead a layout may start: 10 years by default.
const MAX_LAYOUT_LEAD: u32 = 120;

/// Relays find a server or a mix by its identity key.
pub(crate) fn check_mix_keys<'a>(
    mixes: &[MixDescriptor],
    servers: impl IntoIterator<Item = &'a Descriptor>,
) -> Result<(), Error> {
    for server in servers {
        if let Some(mix) = mixes.iter().find(|mix| mix.identity_key == server.identity_key) {
            return Err(Error::Invalid(format!(
                "mix {} has the identity key of server {}; each needs a key_directory of its own",
                mix.name, server.name
            )));
        }
    }
    Ok(())
}

/// Both mixes of a slot keep room for their cover under its pass limit.
pub(crate) fn check_envelope_room(parameters: &Parameters) -> Result<(), Error> {
    if parameters.is_legacy() {
        return Ok(());
    }
    let Parameters { slot_s, pass_limit_per_s, cover_per_mailbox_per_hour, .. } = *parameters;
    let mailbox_count = parameters.layouts.iter().map(Layout::get_mailbox_count).max().unwrap_or(0);
    let mean_count = f64::from(slot_s) / 3600.0
        * f64::from(cover_per_mailbox_per_hour)
        * f64::from(mailbox_count);
    let cover_count =
        2 * get_max_batch_count(u64::from(slot_s) * 1000) * compute_cover_limit(mean_count);
    let pass_count = cover_count as u64 + MIN_ENVELOPE_COUNT;
    let min_limit = pass_count.div_ceil(slot_s.into());
    if u64::from(pass_limit_per_s) < min_limit {
        return Err(Error::Invalid(format!(
            "pass_limit_per_s {pass_limit_per_s} leaves a slot of {slot_s} s no room for \
             {MIN_ENVELOPE_COUNT} sends beside its cover; it must be at least {min_limit}"
        )));
    }
    Ok(())
}

/// Checks what an edited file can hold and no option writes. `latest_period` is the last in which the
/// parameters can start to apply.
pub(crate) fn check_layouts_and_domains(
    parameters: &Parameters,
    latest_period: u32,
) -> Result<(), Error> {
    for (index, Layout { first_period, .. }) in parameters.layouts.iter().enumerate() {
        // The first layout also applies before its period. A later one cannot be withdrawn.
        let limit = match index {
            0 => ARCHIVE_FLAG - 1,
            _ => latest_period.saturating_add(MAX_LAYOUT_LEAD).min(ARCHIVE_FLAG - 1),
        };
        if *first_period > limit {
            return Err(Error::Invalid(format!(
                "a layout starts in period {first_period}, and the limit is {limit}"
            )));
        }
    }
    match parameters.dkim_domains.iter().find(|it| !it.chars().all(|c| c.is_ascii_graphic())) {
        Some(domain) => Err(Error::Invalid(format!("invalid DKIM domain {domain:?}"))),
        None => Ok(()),
    }
}

/// A change of the parameters alone does not hold the roster, but its transition does, and must fit
/// one message.
pub(crate) fn check_config_size(parameters: &Parameters, roster: &Roster) -> Result<(), Error> {
    let size = codec::encode(parameters).len() + codec::encode(roster).len();
    if size > MAX_CHANGE_SIZE {
        return Err(Error::Invalid(format!(
            "the configuration with its roster has {size} bytes, and the limit is {MAX_CHANGE_SIZE}; \
             list fewer desks"
        )));
    }
    Ok(())
}
