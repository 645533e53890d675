//! The offline half of a fetch: from verified pages in the profile to messages in the inbox.

use std::{collections::BTreeMap, time::Duration};

use qcf_protocol::{LogId, constants::PAGE_RECORD_COUNT};

use super::QueuedPage;
use crate::{
    Client, Completeness, Content, Error, Keyring, Mailbox, Message, ProfileError, WarningCause,
    profile::{Identity, OpenRequest, StorageResult, Transaction},
};

/// A batch takes about 0.35 s on a server core and 1 s on a phone, and ends in one transaction.
const BATCH_PAGES_PER_THREAD: usize = 2;
/// The time that a phone's core is assumed to need for the costliest record: a notice or a named
/// request, which adds a signature check to the decryption.
const MAX_RECORD_TIME: Duration = Duration::from_millis(15);

/// The state of a profile after a run of batches.
pub(super) struct Summary {
    /// The messages that no fetch or watch has reported yet.
    pub messages: Vec<Message>,
    pub completeness: Completeness,
}

/// A page after its trial decryption.
struct TriedPage {
    page: QueuedPage,
    contents: Vec<(usize, Content)>,
    is_key_missing: bool,
}

impl Client {
    /// Returns the number of records that are decrypted within `duration`, whatever they hold.
    pub(super) fn count_assured_decryptions(&self, duration: Duration) -> Result<u64, Error> {
        let thread_count = self.get_decryptor()?.get_thread_count() as f64;
        Ok((duration.div_duration_f64(MAX_RECORD_TIME) * thread_count) as u64)
    }

    /// Like [`Self::count_assured_decryptions`] for a fetch, which runs one batch at least.
    pub(super) fn count_fetch_decryptions(&self, time_budget: Duration) -> Result<u64, Error> {
        let min_count = BATCH_PAGES_PER_THREAD as u64 * PAGE_RECORD_COUNT;
        Ok(self.count_assured_decryptions(time_budget)?.max(min_count))
    }

    /// Trial-decrypts the oldest queued pages, and returns their number of records, or `None` if
    /// there are none.
    pub(super) async fn decrypt_batch(&self) -> Result<Option<u64>, Error> {
        let client = self.clone();
        self.profile.run_blocking(move |_| client.run_batch()).await
    }

    /// Takes the unreported messages. If the page queue is empty, also erases unneeded keys and
    /// shrinks the file. If it is not and `needs_empty_queue`, does nothing.
    pub(super) async fn summarize_profile(
        &self,
        needs_empty_queue: bool,
    ) -> Result<Option<Summary>, Error> {
        let reports_messages = self.reports_messages;
        let summary = self.profile.run_blocking(move |profile| {
            if !profile.has_undecrypted_records()? {
                profile.release_free_pages()?;
            }
            profile.write(|transaction| {
                if transaction.count_untried_records()? == 0 {
                    transaction.erase_unneeded_keys()?;
                } else if needs_empty_queue {
                    return Ok(None);
                }
                let messages = match reports_messages {
                    true => transaction.take_unreported_messages()?,
                    false => Vec::new(),
                };
                Ok(Some(Summary { messages, completeness: transaction.get_completeness()? }))
            })
        });
        Ok(summary.await?)
    }

    /// The blocking form of [`Self::decrypt_batch`].
    pub(super) fn run_batch(&self) -> Result<Option<u64>, Error> {
        let decryptor = self.get_decryptor()?;
        let page_count = (BATCH_PAGES_PER_THREAD * decryptor.get_thread_count()) as u32;
        let (pages, keyrings) = self.profile.read(|transaction| {
            let pages = transaction.list_first::<QueuedPage>(page_count)?;
            let keyrings = self.load_keyrings(transaction, &pages)?;
            Ok((pages, keyrings))
        })?;
        if pages.is_empty() {
            return Ok(None);
        }
        let record_count = pages.iter().map(|page| page.records.len() as u64).sum();
        let tried_pages = decryptor.map_in_parallel(pages, |page| {
            let keyring = &keyrings[&(page.mailbox, page.log)];
            TriedPage {
                contents: decryptor.decrypt_records(keyring, page.log, &page.records),
                is_key_missing: page.mailbox == Mailbox::Own
                    && !keyring.has_identity_key(page.log.period),
                page,
            }
        });
        match self.store_results(&tried_pages) {
            // The rollback journal takes as much disk as the pages that a transaction deletes.
            Err(error) if error.is_io_error() => {
                tried_pages.chunks(1).try_for_each(|page| self.store_results(page))?
            }
            result => result?,
        }
        Ok(Some(record_count))
    }

    fn store_results(&self, tried_pages: &[TriedPage]) -> Result<(), ProfileError> {
        let schedule = *self.core.get_network().get_schedule();
        self.profile.write(|transaction| {
            let mut message_ids = Vec::new();
            for TriedPage { page, contents, is_key_missing } in tried_pages {
                // A concurrent fetch may have finished this page, and the user may have deleted its
                // messages.
                if !transaction.dequeue_page(page)? {
                    continue;
                }
                if *is_key_missing {
                    let (cause, period) = (WarningCause::MissingKey, page.log.period);
                    transaction.add_warning(page.mailbox, cause, period..period + 1, &schedule)?;
                }
                for (index, content) in contents {
                    message_ids.extend(transaction.add_message(
                        page.log,
                        page.start + *index as u64,
                        &page.records[*index],
                        content.clone(),
                    )?);
                }
            }
            transaction.add_unreported_messages(message_ids)
        })
    }

    /// Reads the keys for each batch, because a concurrent command may have added some.
    fn load_keyrings(
        &self,
        transaction: &Transaction,
        pages: &[QueuedPage],
    ) -> StorageResult<BTreeMap<(Mailbox, LogId), Keyring>> {
        transaction.load_network(&self.core)?;
        let mut keyrings = BTreeMap::new();
        for &QueuedPage { mailbox, log, .. } in pages {
            if keyrings.contains_key(&(mailbox, log)) {
                continue;
            }
            let mut keyring = Keyring::new(&self.core.get_network());
            if mailbox == Mailbox::Own
                && let Some(identity) = transaction.get::<Identity>(&())?
                && let Some(key) = identity.get_identity_key(log.period)?
            {
                keyring.add_identity_key(&identity.address, log.period, &key);
            }
            for request in transaction
                .list::<OpenRequest>()?
                .into_iter()
                .filter(|request| request.mailbox == mailbox)
            {
                keyring.add_reply_key(request.id, request.key);
            }
            keyrings.insert((mailbox, log), keyring);
        }
        Ok(keyrings)
    }
}
