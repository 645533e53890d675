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

/// A descriptor with a name of 20 characters and three addresses of 30, rounded up.
const TYPICAL_DESCRIPTOR_BYTES: usize = 200;
/// An address of 27 characters, with its length.
const TYPICAL_DESK_BYTES: usize = 31;
/// The settings, relays, intakes and DKIM domains.
const TYPICAL_OTHER_PARAMETER_BYTES: usize = 4096;

/// Returns how many desks of a typical length fit in all layouts together.
pub fn estimate_desk_limit(server_count: usize) -> usize {
    let capacity =
        compute_parameter_capacity(std::iter::repeat_n(TYPICAL_DESCRIPTOR_BYTES, server_count));
    capacity.saturating_sub(TYPICAL_OTHER_PARAMETER_BYTES) / TYPICAL_DESK_BYTES
}

/// Returns the bytes that a handover to members with `descriptor_sizes` leaves to the parameters.
fn compute_parameter_capacity(descriptor_sizes: impl Iterator<Item = usize>) -> usize {
    let member_sizes = descriptor_sizes.map(|size| HANDOVER_BYTES_PER_MEMBER + 2 * size);
    MAX_CHANGE_SIZE.saturating_sub(HANDOVER_FIXED_BYTES + member_sizes.sum::<usize>())
}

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
pub(crate) fn check_handover_capacity<'a>(
    parameters: &Parameters,
    current: Option<&Parameters>,
    members: impl IntoIterator<Item = &'a Descriptor>,
) -> Result<(), Error> {
    let measure_layouts = |parameters: &Parameters, has_desks: bool| -> usize {
        let layouts = parameters.layouts.iter().filter(|it| it.desks.is_empty() != has_desks);
        layouts.map(|layout| codec::encode(layout).len()).sum()
    };
    let size = codec::encode(parameters).len() - measure_layouts(parameters, false);
    let limit = compute_parameter_capacity(members.into_iter().map(|it| codec::encode(it).len()));
    let adds_desks = |current| measure_layouts(parameters, true) > measure_layouts(current, true);
    if size > limit && current.is_none_or(adds_desks) {
        return Err(Error::Invalid(format!(
            "the parameters have {size} bytes, and more than {limit} leave no room for a reshare; \
             list fewer desks"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use qcf_protocol::{Address, constants::MAX_LAYOUT_COUNT, testing::TestNetwork};

    use super::*;

    #[test]
    fn the_estimated_desks_fit_beside_40_servers_and_1000_fit_in_every_layout() {
        let network = TestNetwork::new(4, 0, 1).network;
        let address = format!("{:025}:7400", 0);
        let descriptor = Descriptor {
            name: "n".repeat(20),
            peer_address: address.clone(),
            gateway_address: address.clone(),
            ceremony_address: address,
            ..network.get_config().roster.members[0].descriptor.clone()
        };
        let has_capacity = |desk_count: usize, layout_count: usize| {
            let create_desk = |index| Address::parse(&format!("{index:014}@news.example")).unwrap();
            let desks = (0..desk_count).map(create_desk).collect();
            let layouts = vec![Layout { first_period: 0, mailbox_bits: 13, desks }; layout_count];
            let parameters = Parameters { layouts, ..Parameters::new(13) };
            check_handover_capacity(&parameters, None, [&descriptor; 40]).is_ok()
        };
        let limit = estimate_desk_limit(40);
        assert!(
            has_capacity(limit, 1) && has_capacity(limit / 2, 2) && !has_capacity(limit + 200, 1)
        );
        assert!(has_capacity(1000, MAX_LAYOUT_COUNT));
    }
}
