//! The subscriptions to the desk mailbox that a listing within a period adds.
//!
//! They follow from the chain of epochs and the address alone. Every transaction that stores an epoch or
//! a registration updates them, so no check of the own mailbox is stored without them.

use qcf_protocol::{Network, listing::ListingWindow};

use super::{Mailbox, Subscription};
use crate::profile::{Identity, SnapshotRows, StorageResult, Transaction};

/// The due time of a subscription that has every request of its listing. Its row keeps the cursor, since
/// the address may be listed again in that period.
pub(super) const DORMANT_DUE_TIME_MS: u64 = u64::MAX;

impl SnapshotRows {
    /// Returns whether the operators list the registered address, which is public.
    pub(super) fn is_desk(&self, network: &Network) -> bool {
        let mut layouts = network.get_config().parameters.layouts.iter();
        self.identity
            .as_ref()
            .is_some_and(|identity| layouts.any(|it| it.desks.contains(&identity.address)))
    }

    /// Returns the subscriptions to the desk mailbox that need a read under `network`, which may be later
    /// than the stored one.
    pub(super) fn list_desk_subscriptions(&self, network: &Network) -> Vec<Subscription> {
        let Some(identity) = &self.identity else { return Vec::new() };
        let mut subscriptions = derive_subscriptions(network, identity, &self.subscriptions);
        subscriptions.retain(|subscription| !subscription.is_dormant());
        subscriptions
    }
}

impl Transaction<'_> {
    /// Adds, wakes, ends and deletes the subscriptions to the desk mailbox. `network` has every stored epoch.
    pub(crate) fn update_desk_subscriptions(&self, network: &Network) -> StorageResult<()> {
        let Some(identity) = self.get::<Identity>(&())? else { return Ok(()) };
        if network.list_listing_windows(&identity.address).is_empty() {
            return Ok(());
        }
        let stored = self.list::<Subscription>()?;
        let own = stored.iter().find(|it| it.mailbox == Mailbox::Own);
        let first_open_period = own.map_or(0, |own| own.first_open_period);
        for subscription in derive_subscriptions(network, &identity, &stored) {
            let is_closed =
                matches!(subscription.mailbox, Mailbox::Desk(it) if it < first_open_period);
            if is_closed && subscription.is_dormant() {
                self.delete::<Subscription>(&subscription.mailbox)?;
            } else if !stored.contains(&subscription) {
                self.put(&subscription)?;
            }
        }
        Ok(())
    }
}

/// Returns the subscription of each listing, as it follows from the `stored` ones.
///
/// A period of the own mailbox closes only under a checkpoint that is later than its listings. So a closed
/// period without a stored subscription has been read.
fn derive_subscriptions(
    network: &Network,
    identity: &Identity,
    stored: &[Subscription],
) -> Vec<Subscription> {
    let find_stored = |mailbox| stored.iter().find(|it| it.mailbox == mailbox);
    let Some(own) = find_stored(Mailbox::Own) else { return Vec::new() };
    let derive_subscription = |(period, window): (u32, ListingWindow)| {
        let mailbox = Mailbox::Desk(period);
        let create_subscription = || {
            (own.first_open_period..=identity.last_period).contains(&period).then(|| Subscription {
                first_promised_period: own.first_promised_period,
                ..Subscription::new(mailbox, period)
            })
        };
        let subscription = find_stored(mailbox).cloned().or_else(create_subscription)?;
        let is_finished = subscription.first_open_period > period
            || window.end_ms.is_some_and(|end_ms| subscription.checked_time_ms > Some(end_ms));
        let due_time_ms = match is_finished {
            true => Some(DORMANT_DUE_TIME_MS),
            false => subscription.due_time_ms.filter(|it| *it != DORMANT_DUE_TIME_MS),
        };
        Some(Subscription { due_time_ms, ..subscription })
    };
    let windows = network.list_listing_windows(&identity.address);
    windows.into_iter().filter_map(derive_subscription).collect()
}

#[cfg(test)]
mod tests {
    use crate::{
        profile::Snapshot,
        tests::{
            simulation::Simulation,
            user::{User, get_ada, get_bob},
        },
    };

    #[test]
    fn only_a_listed_address_may_download_three_days_of_the_desk_mailbox_at_once() {
        let simulation = Simulation::new(4);
        simulation.change_parameters(|parameters| parameters.layouts[0].desks.insert(get_ada()));
        let record_counts = [get_ada(), get_bob()].map(|address| {
            let user = User::register(&simulation, &address);
            let snapshot =
                Snapshot { max_file_size: 1 << 40, ..user.get_profile().get_snapshot().unwrap() };
            let is_desk = snapshot.rows.is_desk(&simulation.lock().ledger.network);
            snapshot.get_queue_allowance(0, is_desk).record_count
        });
        assert_eq!(record_counts, [3_273_603, 818_400]);
    }
}
