//! What one call reads, fixed by one snapshot of the profile before it connects.

use std::{sync::Arc, time::SystemTime};

use qcf_protocol::{MailboxSelector, Network, archive::get_archive, registration::Claim};
use rand::Rng;

use super::{
    Subscription, deferral::FirstOperation, page_queue::QueueAllowance, schedule::draw_due_delay,
    subscription::DownloadScope,
};
use crate::{
    Client, Error, InputError, Mailbox,
    core::FetchPlan,
    profile::{SnapshotRows, StorageResult, Transaction},
};

/// The mailboxes that a call reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Selection {
    All,
    /// The own mailbox, and the reply mailboxes that are due.
    Due,
    One(Mailbox),
}

pub(super) struct ReadPlan {
    pub selection: Selection,
    /// That of the first target, or of the request whose messages the call only has to report.
    pub first_mailbox: Mailbox,
    /// The own mailbox, and then the least recently checked first.
    pub targets: Vec<Target>,
    pub allowance: QueueAllowance,
    /// Whether a relay may defer the call.
    pub is_deferrable: bool,
    pub first_operation: FirstOperation,
    /// What the plan was made from.
    pub rows: Arc<SnapshotRows>,
}

/// What one download reads.
pub(super) struct Target {
    pub scope: DownloadScope,
    pub fetch_plan: FetchPlan,
    /// If present, the mailbox is read only if the call finds that this agreed time has passed.
    pub due_time_ms: Option<u64>,
    /// A record of the first period that had expired at this time has been downloaded before, and so
    /// has every record that precedes it.
    pub downloaded_time_ms: Option<u64>,
    /// Whether a person waits for it, which is worth the relay's padding.
    pub is_interactive: bool,
    /// Whether each period starts at the chunk of its last downloaded record, as a read without a cursor does.
    pub repeats_last_record: bool,
    /// That of the registration whose keys open the requests in the mailbox.
    pub claim: Option<Claim>,
}

impl Selection {
    fn may_include(self, mailbox: Mailbox) -> bool {
        !matches!(self, Self::One(selected) if selected != mailbox)
    }

    fn describe_missing_mailbox(self) -> InputError {
        match self {
            Self::All | Self::Due => InputError::NoMailbox,
            Self::One(Mailbox::Own | Mailbox::NoticeArchive) => InputError::NotRegistered,
            Self::One(
                Mailbox::Reply(_) | Mailbox::Desk(_) | Mailbox::Random(_) | Mailbox::Shared(_),
            ) => InputError::NotPolled,
        }
    }
}

impl Client {
    /// `credit_count` is that of [`get_queue_allowance`](crate::profile::Snapshot::get_queue_allowance).
    pub(super) async fn plan_read(
        &self,
        selection: Selection,
        credit_count: u64,
    ) -> Result<ReadPlan, Error> {
        let client = self.clone();
        self.profile.run_blocking(move |_| client.create_plan(selection, credit_count)).await
    }

    fn create_plan(&self, mut selection: Selection, credit_count: u64) -> Result<ReadPlan, Error> {
        let snapshot = self.profile.get_snapshot()?;
        self.profile.load_snapshot_network(&snapshot, &self.core)?;
        let rows = &*snapshot.rows;
        // The replies to a request may arrive in the own mailbox, the random one or a shared one.
        if let Selection::One(mailbox) = selection
            && let Some(request) = rows.get_polled_request(mailbox)
        {
            selection = Selection::One(request.mailbox);
        }
        let (network, mut rng) = (self.core.get_network(), self.core.create_schedule_rng());
        let sync_time = rows.agreed_time.filter(|_| selection == Selection::Due);
        let (start_inputs, mut targets) =
            (rows.get_start_inputs(network.get_schedule()), Vec::new());
        for stored in rows.list_subscriptions() {
            let subscription = start_inputs.derive_start(stored);
            if selection.may_include(subscription.mailbox) {
                // The random mailbox stands for the own one, unless the profile has got an address.
                let is_first =
                    rows.identity.is_none() && matches!(subscription.mailbox, Mailbox::Random(_));
                let sync_time = sync_time.filter(|_| !is_first);
                let due_time_ms = sync_time.and_then(|time| subscription.get_sync_time_ms(time));
                let target = create_target(rows, &network, subscription, &mut rng);
                let repeats_last_record = selection == Selection::Due;
                targets.extend(target.map(|it| Target { due_time_ms, repeats_last_record, ..it }));
            }
        }
        // The own mailbox's checkpoint shows whether the servers have deleted unread notices.
        if !matches!(selection, Selection::One(_))
            && let Some(own) = rows.get_subscription(Mailbox::Own)
            && let Some(archive) =
                rows.get_subscription(Mailbox::NoticeArchive).filter(|it| it.is_dormant())
        {
            let due_time_ms = Some(match rows.agreed_time {
                Some(time) => time.get_deadline_ms(own.first_open_period),
                None => network.get_schedule().get_period_end_ms(own.first_open_period + 1),
            });
            let target = create_target(rows, &network, archive.clone(), &mut rng);
            targets.extend(target.map(|target| Target { due_time_ms, ..target }));
        }
        let first_mailbox = match targets.first() {
            Some(target) => Some(target.scope.mailbox),
            None => self.profile.read(|it| find_unreported_mailbox(it, selection))?,
        };
        let Some(first_mailbox) = first_mailbox else {
            // A search can find a receipt after the last fetch that had a mailbox.
            if !matches!(selection, Selection::One(_))
                && let Some(time) = rows.agreed_time
            {
                self.profile.write(|it| it.erase_expired_notes(time.time_ms))?;
            }
            return Err(selection.describe_missing_mailbox().into());
        };
        let allowance = snapshot.get_queue_allowance(credit_count, rows.is_desk(&network));
        let is_deferrable = selection == Selection::Due
            && !targets.is_empty()
            && rows.allows_deferral(SystemTime::now())
            && !rows.has_urgent_first_read(network.get_schedule());
        let first_operation = Ok(None);
        Ok(ReadPlan {
            selection,
            first_mailbox,
            targets,
            allowance,
            is_deferrable,
            first_operation,
            rows: snapshot.rows.clone(),
        })
    }

    /// Returns the reads of the desk mailbox that a call for `planned_mailboxes` lacks, because it has
    /// learned of a listing since it took `rows`. It reads nothing from the profile.
    pub(super) fn plan_desk_reads(
        &self,
        rows: &SnapshotRows,
        planned_mailboxes: &[Mailbox],
    ) -> Vec<Target> {
        let network = self.core.get_network();
        let subscriptions = rows.list_desk_subscriptions(&network).into_iter();
        subscriptions
            .filter(|subscription| !planned_mailboxes.contains(&subscription.mailbox))
            .filter_map(|it| {
                create_target(rows, &network, it, &mut self.core.create_schedule_rng())
            })
            .collect()
    }
}

/// Returns `None` if the profile has no key for the mailbox of `subscription`.
fn create_target(
    rows: &SnapshotRows,
    network: &Network,
    subscription: Subscription,
    rng: &mut impl Rng,
) -> Option<Target> {
    let mailbox = subscription.mailbox;
    let (selector, last_period, start_time_ms) = match mailbox {
        Mailbox::Own => {
            let identity = rows.identity.as_ref()?;
            (network.select_mailbox(&identity.address), identity.last_period, None)
        }
        Mailbox::NoticeArchive => {
            let identity = rows.identity.as_ref()?;
            let selector = network.select_mailbox(&identity.address);
            (
                MailboxSelector { is_for_archives: true, ..selector },
                get_archive(identity.last_period),
                None,
            )
        }
        Mailbox::Desk(period) => {
            let address = &rows.identity.as_ref()?.address;
            let window = network.list_listing_windows(address).remove(&period)?;
            let selector =
                MailboxSelector { is_for_desks: true, ..network.select_mailbox(address) };
            (selector, period, Some(window.start_ms))
        }
        Mailbox::Random(prefix) => {
            let start_time_ms = rows.get_random_start_ms(&subscription, network);
            (prefix.to_selector(), u32::MAX, Some(start_time_ms))
        }
        Mailbox::Reply(_) | Mailbox::Shared(_) => {
            let request = rows.get_polled_request(mailbox)?;
            let capability = request.key.get_capability();
            (
                capability.select_mailbox(),
                request.get_last_period(network.get_schedule()),
                Some(capability.get_polling_window().start),
            )
        }
    };
    let scope = DownloadScope {
        mailbox,
        last_period,
        previous_due_time_ms: subscription.due_time_ms,
        pending_due_time_ms: None,
        due_delay_ms: draw_due_delay(mailbox, rng).as_millis() as u64,
    };
    let (schedule, first_period) = (network.get_schedule(), subscription.first_open_period);
    let period_start_ms = schedule.get_period_start_ms(first_period);
    // A period that the upgrade from format version 4 has reopened has a check, and no cursor.
    let checked_end_ms = Some(schedule.get_period_end_ms(first_period))
        .filter(|end_ms| subscription.checked_time_ms >= Some(*end_ms));
    // Only a record with the period's last expiry can be agreed after its expiry.
    let downloaded_time_ms = (checked_end_ms.and(subscription.checked_time_ms))
        .map(|time_ms| time_ms.min(schedule.get_last_expiry_ms(first_period) / 1000 * 1000));
    let is_guess = subscription.is_unstarted() && rows.list_requests_of(mailbox).next().is_none();
    let fetch_plan = FetchPlan {
        periods: first_period..=if is_guess { first_period } else { last_period },
        cursors: subscription.cursors,
        start_time_ms: start_time_ms
            .filter(|time_ms| *time_ms > period_start_ms)
            .max(checked_end_ms),
        ..FetchPlan::new(selector)
    };
    let identity = rows.identity.as_ref().filter(|_| mailbox.to_canonical() == Mailbox::Own);
    let claim = identity.map(|identity| identity.certificate.get_claim(&identity.address));
    Some(Target {
        claim,
        scope,
        fetch_plan,
        due_time_ms: None,
        downloaded_time_ms,
        is_interactive: false,
        repeats_last_record: false,
    })
}

/// Returns a mailbox whose polling has ended, and whose records or messages no call has reported.
fn find_unreported_mailbox(
    transaction: &Transaction,
    selection: Selection,
) -> StorageResult<Option<Mailbox>> {
    let requests = transaction.list_finished_requests()?;
    let replies = transaction.list_unreported_messages()?;
    let request_mailboxes = requests.iter().map(|request| request.mailbox);
    let reply_mailboxes = replies.iter().filter_map(|it| it.get_request_id().map(Mailbox::Reply));
    Ok(request_mailboxes.chain(reply_mailboxes).find(|mailbox| selection.may_include(*mailbox)))
}
