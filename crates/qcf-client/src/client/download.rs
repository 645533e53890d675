//! The network half of a fetch: from a mailbox's cursors to verified pages in the profile.

use std::{ops::Range, time::Duration};

use qcf_protocol::VerifiedPage;
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use super::Client;
use crate::{
    Error, InputError, Mailbox,
    core::{FetchEvent, FetchPlan, Fetched, Operation, Traffic, Unanswered},
    profile::{Identity, OpenRequest, StorageResult, Transaction},
};

/// The pages that may wait in memory for the disk: 86 MB. The download never waits for the disk.
const MAX_QUEUED_PAGE_COUNT: usize = 1024;
/// The pages that one transaction stores.
const SPOOL_BATCH_SIZE: usize = 64;

/// The result of [`Client::download_mailbox`].
#[derive(Clone)]
pub(super) struct Downloaded {
    pub mailbox: Mailbox,
    pub fetched: Fetched,
    pub missed_periods: Range<u32>,
    /// The last period whose key the profile holds, for [`Mailbox::Own`].
    pub last_key_period: Option<u32>,
    pub traffic: Traffic,
}

struct Target {
    mailbox: Mailbox,
    plan: FetchPlan,
    /// The day boundary at which a reply mailbox starts, if it has no cursor yet.
    start_time_ms: Option<u64>,
}

impl Client {
    /// Downloads `mailbox`, or the default one, and notifies `spooled` after each stored batch of
    /// pages.
    pub(super) async fn download_mailbox(
        &self,
        mailbox: Option<Mailbox>,
        deadline: Option<Instant>,
        spooled: &Notify,
        mut on_event: impl FnMut(&FetchEvent),
    ) -> Result<Downloaded, Error> {
        let client = self.clone();
        let target = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| client.select_target(transaction, mailbox))
        });
        let Target { mailbox, mut plan, start_time_ms } = target.await??;
        let operation = self.core.start_operation();
        if let Some(time_ms) = start_time_ms {
            self.initialize_cursor(&operation, mailbox, &mut plan, time_ms, deadline).await?;
        }
        plan.time_budget =
            deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));

        let (sender, receiver) = mpsc::channel(MAX_QUEUED_PAGE_COUNT);
        let download = async {
            let (sender, mut has_overflowed) = (sender, false);
            let fetched = operation.fetch(&plan, |event| {
                on_event(&event);
                if let FetchEvent::Page(page) = event {
                    has_overflowed |= sender.try_send(page).is_err();
                }
            });
            Ok((fetched.await?, has_overflowed))
        };
        let ((fetched, has_overflowed), ()) =
            tokio::try_join!(download, self.spool_pages(mailbox, receiver, spooled))?;
        if has_overflowed {
            return Err(Error::StorageTooSlow);
        }

        let network = self.core.get_network();
        let finished = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                transaction.store_network(&network)?;
                Ok((
                    transaction.finish_download(mailbox, network.get_schedule(), &fetched)?,
                    fetched,
                ))
            })
        });
        let (missed_periods, fetched) = finished.await?;
        let last_key_period = (mailbox == Mailbox::Own).then_some(*plan.periods.end());
        Ok(Downloaded {
            mailbox,
            fetched,
            missed_periods,
            last_key_period,
            traffic: operation.get_traffic(),
        })
    }

    fn select_target(
        &self,
        transaction: &Transaction,
        requested: Option<Mailbox>,
    ) -> StorageResult<Result<Target, InputError>> {
        transaction.load_network(&self.core)?;
        // The replies to a named request arrive in the profile's own mailbox.
        let requested = match requested {
            Some(Mailbox::Reply(id)) => {
                transaction.get::<OpenRequest>(&id)?.map(|request| request.mailbox).or(requested)
            }
            _ => requested,
        };
        let subscriptions = transaction.list_subscriptions()?;
        let last_poll_number =
            subscriptions.iter().map(|subscription| subscription.poll_number).max();
        let subscription = subscriptions
            .into_iter()
            .find(|subscription| requested.is_none_or(|mailbox| mailbox == subscription.mailbox));
        let Some(mut subscription) = subscription else {
            return Ok(Err(match requested {
                None => InputError::NoMailbox,
                Some(Mailbox::Own) => InputError::NotRegistered,
                Some(Mailbox::Reply(_)) => InputError::NotPolled,
            }));
        };

        let (selector, last_period, start_time_ms) = match subscription.mailbox {
            Mailbox::Own => {
                let Some(identity) = transaction.get::<Identity>(&())? else {
                    return Ok(Err(InputError::NotRegistered));
                };
                (
                    self.core.get_network().select_mailbox(&identity.address),
                    identity.last_period,
                    None,
                )
            }
            Mailbox::Reply(id) => {
                let Some(request) = transaction.get::<OpenRequest>(&id)? else {
                    return Ok(Err(InputError::NotPolled));
                };
                subscription.poll_number = last_poll_number.unwrap_or_default() + 1;
                transaction.put(&subscription)?;
                let ticket = request.key.get_ticket();
                (
                    ticket.select_mailbox(),
                    u32::MAX,
                    subscription.cursors.is_empty().then(|| ticket.get_polling_window().start),
                )
            }
        };
        let periods = subscription.first_open_period..=last_period;
        let plan = FetchPlan { periods, cursors: subscription.cursors, ..FetchPlan::new(selector) };
        Ok(Ok(Target { mailbox: subscription.mailbox, plan, start_time_ms }))
    }

    async fn initialize_cursor(
        &self,
        operation: &Operation,
        mailbox: Mailbox,
        plan: &mut FetchPlan,
        time_ms: u64,
        deadline: Option<Instant>,
    ) -> Result<(), Error> {
        let period = *plan.periods.start();
        let budget = deadline
            .map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()));
        let position =
            tokio::time::timeout(budget, operation.find_position(&plan.selector, period, time_ms))
                .await;
        let position = position.unwrap_or(Err(Unanswered {
            subject: "the start of the mailbox",
            timeout: budget,
            last_fault: None,
        }))?;
        let stored = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| transaction.initialize_cursor(mailbox, period, position))
        });
        plan.cursors.insert(period, stored.await?);
        Ok(())
    }

    async fn spool_pages(
        &self,
        mailbox: Mailbox,
        mut receiver: mpsc::Receiver<VerifiedPage>,
        spooled: &Notify,
    ) -> Result<(), Error> {
        loop {
            let mut pages = Vec::new();
            if receiver.recv_many(&mut pages, SPOOL_BATCH_SIZE).await == 0 {
                return Ok(());
            }
            let network = self.core.get_network();
            let stored = self.profile.run_blocking(move |profile| {
                profile.write(|transaction| {
                    // Names and notices in these pages may be signed by the latest roster.
                    transaction.store_network(&network)?;
                    transaction.spool_pages(mailbox, &pages)
                })
            });
            stored.await?;
            spooled.notify_one();
        }
    }
}
