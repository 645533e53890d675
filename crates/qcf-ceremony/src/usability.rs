//! Refuses configurations that blocks accept and that would strand the network. These rules apply
//! to new foundings and proposals only, so every stored configuration stays valid.

use qcf_protocol::{
    Descriptor, Layout, Parameters, Roster, archive::ARCHIVE_FLAG, codec,
    constants::MAX_CHANGE_SIZE,
};

use crate::Error;

/// How many periods ahead a layout may start: 10 years by default.
const MAX_LAYOUT_LEAD: u32 = 120;
/// Bounds what a handover holds for each member beside two copies of its descriptor: its keys, a
/// coefficient, an approval, an endorsement and a readiness statement.
const HANDOVER_BYTES_PER_MEMBER: usize = 512;
/// The other fields of a handover, with slack for longer descriptors and for layouts without desks.
const HANDOVER_FIXED_BYTES: usize = 1024;

/// Checks what an edited file can hold and no option writes. `latest_period` is the last in which the
/// parameters can start to apply. What a proposal keeps of the `current` parameters is not checked.
pub(crate) fn check_layouts_and_domains(
    parameters: &Parameters,
    current: Option<&Parameters>,
    latest_period: u32,
) -> Result<(), Error> {
    for (index, Layout { first_period, .. }) in parameters.layouts.iter().enumerate() {
        // The first layout also applies before its period. A later one cannot be withdrawn.
        let limit = match index {
            0 => ARCHIVE_FLAG - 1,
            _ => latest_period.saturating_add(MAX_LAYOUT_LEAD).min(ARCHIVE_FLAG - 1),
        };
        let is_kept = current.is_some_and(|current| {
            current.layouts.iter().any(|layout| layout.first_period == *first_period)
        });
        if *first_period > limit && !is_kept {
            return Err(Error::Invalid(format!(
                "a layout starts in period {first_period}, and the limit is {limit}"
            )));
        }
    }
    let mut new_domains = (parameters.dkim_domains.iter())
        .filter(|domain| current.is_none_or(|current| !current.dkim_domains.contains(*domain)));
    match new_domains.find(|it| !it.chars().all(|c| c.is_ascii_graphic())) {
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

/// A handover to `members` holds the parameters, and must fit the limit of a change. A proposal that
/// adds no desks to the `current` parameters passes, since the next change can undo all else. A layout
/// without desks does not count, since removing the desks takes one.
pub(crate) fn check_handover_room<'a>(
    parameters: &Parameters,
    current: Option<&Parameters>,
    members: impl IntoIterator<Item = &'a Descriptor>,
) -> Result<(), Error> {
    let measure_layouts = |parameters: &Parameters, has_desks: bool| -> usize {
        let layouts = parameters.layouts.iter().filter(|it| it.desks.is_empty() != has_desks);
        layouts.map(|layout| codec::encode(layout).len()).sum()
    };
    let measure_member = |member| HANDOVER_BYTES_PER_MEMBER + 2 * codec::encode(member).len();
    let handover_size =
        HANDOVER_FIXED_BYTES + members.into_iter().map(measure_member).sum::<usize>();
    let size = codec::encode(parameters).len() - measure_layouts(parameters, false);
    let limit = MAX_CHANGE_SIZE.saturating_sub(handover_size);
    let adds_desks = |current| measure_layouts(parameters, true) > measure_layouts(current, true);
    if size > limit && current.is_none_or(adds_desks) {
        return Err(Error::Invalid(format!(
            "the parameters have {size} bytes, and more than {limit} leave no room for a reshare; \
             list fewer desks"
        )));
    }
    Ok(())
}
