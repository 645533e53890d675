//! The offline half of a fetch: from verified pages in the profile to messages in the inbox.

use std::collections::BTreeMap;

use qcf_protocol::LogId;

use super::{Client, download::Downloaded};
use crate::{
    Error, Keyring, Mailbox, Message,
    profile::{Identity, OpenRequest, SpooledPage, StorageResult, Transaction},
};

/// A batch takes about 0.35 s on a server core and 1 s on a phone, and ends in one transaction.
const BATCH_PAGES_PER_THREAD: usize = 2;

/// One batch of trial decryptions.
pub(super) struct Batch {
    pub record_count: u64,
    /// The messages that are new to the profile.
    pub messages: Vec<Message>,
}

impl Client {
    /// Trial-decrypts the oldest spooled pages. Returns `None` if there are none.
    pub(super) async fn decrypt_batch(&self) -> Result<Option<Batch>, Error> {
        let client = self.clone();
        self.profile.run_blocking(move |_| client.run_batch()).await
    }

    /// Erases the keys that `downloaded` shows to be of no more use. Returns whether the spool is
    /// empty.
    pub(super) async fn erase_unneeded_keys(&self, downloaded: &Downloaded) -> Result<bool, Error> {
        let (mailbox, fetched) = (downloaded.mailbox, downloaded.fetched.clone());
        let schedule = *self.core.get_network().get_schedule();
        let erased = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                let is_spool_empty = transaction.list_first::<SpooledPage>(1)?.is_empty();
                if is_spool_empty {
                    transaction.erase_unneeded_keys(mailbox, &schedule, &fetched)?;
                }
                Ok(is_spool_empty)
            })
        });
        Ok(erased.await?)
    }

    fn run_batch(&self) -> Result<Option<Batch>, Error> {
        let decryptor = self.get_decryptor()?;
        let page_count = (BATCH_PAGES_PER_THREAD * decryptor.get_thread_count()) as u32;
        let (pages, keyrings) = self.profile.read(|transaction| {
            let pages = transaction.list_first::<SpooledPage>(page_count)?;
            let keyrings = self.load_keyrings(transaction, &pages)?;
            Ok((pages, keyrings))
        })?;
        if pages.is_empty() {
            return Ok(None);
        }
        let contents = decryptor.map_in_parallel(&pages, |page| {
            decryptor.decrypt_records(&keyrings[&(page.mailbox, page.log)], page.log, &page.records)
        });

        let messages = self.profile.write(|transaction| {
            let mut messages = Vec::new();
            for (page, contents) in pages.iter().zip(contents) {
                // A concurrent fetch may have finished this page, and the user may have deleted its
                // messages.
                if !transaction.delete::<SpooledPage>(&(page.mailbox, page.log, page.start))? {
                    continue;
                }
                for (index, content) in contents {
                    messages.extend(transaction.add_message(
                        page.log,
                        page.start + index as u64,
                        &page.records[index],
                        content,
                    )?);
                }
            }
            Ok(messages)
        })?;
        Ok(Some(Batch {
            record_count: pages.iter().map(|page| page.records.len() as u64).sum(),
            messages,
        }))
    }

    /// Reads the keys for each batch, because a concurrent command may have added some.
    fn load_keyrings(
        &self,
        transaction: &Transaction,
        pages: &[SpooledPage],
    ) -> StorageResult<BTreeMap<(Mailbox, LogId), Keyring>> {
        transaction.load_network(&self.core)?;
        let mut keyrings = BTreeMap::new();
        for &SpooledPage { mailbox, log, .. } in pages {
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
