//! The trial decryption of pages in the background, with a profile's keys.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use qcf_protocol::{
    Digest, Network, Record,
    registration::{Generation, RevocationList},
};

use super::QueuedPage;
use crate::{
    Client, Content, Core, Decryptor, Keyring, Mailbox, PartPosition,
    profile::{Identity, InboxEntry, OpenRequest, StorageResult, Transaction},
};

/// The records that are handed to the threads at once, for each thread. They take about 0.35 s on a
/// server core, which outlasts a commit, and 1 s on a phone.
pub(super) const BATCH_RECORDS_PER_THREAD: usize = 512;
/// The time that a phone's core is assumed to need for the costliest record: a notice or a named
/// request, which adds a signature check to the decryption.
const MAX_RECORD_TIME: Duration = Duration::from_millis(15);

/// A profile's keys as of one transaction.
#[derive(Clone, Default)]
pub(super) struct ProfileKeys(BTreeMap<Mailbox, Arc<MailboxKeys>>);

struct MailboxKeys {
    ids: KeyIds,
    keyring: Keyring,
}

#[derive(Default, PartialEq, Eq)]
struct KeyIds {
    periods: Vec<u32>,
    generations: Vec<(u32, Generation)>,
    request_ids: Vec<Digest>,
}

/// The decryption of one page. Dropping it cancels the work that has not started.
pub(super) struct Trial {
    task: Arc<TrialTask>,
    update_index: Option<u64>,
    contents: mpsc::Receiver<(usize, Content)>,
}

/// What the threads that work on one page share.
struct TrialTask {
    page: Arc<QueuedPage>,
    keys: Option<Arc<MailboxKeys>>,
    network: Arc<Network>,
    revocations: RevocationList,
    next_index: AtomicUsize,
    tried_count: AtomicUsize,
}

/// A page after its trial decryption.
pub(super) struct TriedPage {
    pub page: Arc<QueuedPage>,
    /// Present if the page came from a download's update, and not from the page queue.
    pub update_index: Option<u64>,
    keys: Option<Arc<MailboxKeys>>,
    /// By index in `page`, with the network under which they verified.
    contents: BTreeMap<usize, (Content, Arc<Network>)>,
}

/// A record that has decrypted.
pub(super) struct DecryptedRecord<'a> {
    pub record: &'a Record,
    pub part: Option<&'a PartPosition>,
    /// `None` if the inbox holds it, or must not.
    pub entry: Option<InboxEntry>,
}

impl Client {
    /// Returns the number of records that are decrypted within `duration`, whatever they hold.
    pub(super) fn count_assured_decryptions(&self, duration: Duration) -> u64 {
        (duration.div_duration_f64(MAX_RECORD_TIME) * self.get_thread_count() as f64) as u64
    }

    /// Like [`Self::count_assured_decryptions`] for a fetch, which runs one batch at least.
    pub(super) fn count_fetch_decryptions(&self, time_budget: Duration) -> u64 {
        self.count_assured_decryptions(time_budget).max(BATCH_RECORDS_PER_THREAD as u64)
    }
}

impl ProfileKeys {
    /// Returns the keys of `transaction`. Those of a mailbox are prepared again only if they differ.
    pub fn reload(&self, transaction: &Transaction, network: &Network) -> StorageResult<Self> {
        let identity = transaction.get::<Identity>(&())?;
        let mut requests =
            BTreeMap::from([Mailbox::Own, Mailbox::NoticeArchive].map(|it| (it, Vec::new())));
        for request in transaction.list::<OpenRequest>()? {
            requests.entry(request.mailbox).or_default().push(request);
        }
        let generation_keys = transaction.list_generation_keys()?;
        let load_keys = |(mailbox, requests): (Mailbox, Vec<OpenRequest>)| {
            let generation_keys = generation_keys.iter().filter(|_| mailbox == Mailbox::Own);
            let ids = KeyIds {
                generations: generation_keys
                    .clone()
                    .map(|(period, it, _)| (*period, *it))
                    .collect(),
                periods: identity.iter().flat_map(|it| it.list_key_periods(mailbox)).collect(),
                request_ids: requests.iter().map(|request| request.id).collect(),
            };
            if let Some(keys) = self.0.get(&mailbox).filter(|keys| keys.ids == ids) {
                return Ok((mailbox, keys.clone()));
            }
            let mut keyring = Keyring::new(network);
            for (identity, &period) in identity.iter().cycle().zip(&ids.periods) {
                if let Some(key) = identity.get_identity_key(period)? {
                    keyring.add_identity_key(&identity.address, period, &key);
                }
            }
            for (identity, key) in identity.iter().cycle().zip(generation_keys) {
                keyring.add_generation_key(&identity.address, key);
            }
            requests.into_iter().for_each(|request| keyring.add_reply_key(request.id, request.key));
            Ok((mailbox, Arc::new(MailboxKeys { ids, keyring })))
        };
        requests.into_iter().map(load_keys).collect::<StorageResult<_>>().map(Self)
    }
}

impl Trial {
    /// Every thread takes single records of the oldest page, so that pages finish in order and the
    /// last one uses all cores. Names and notices verify against what `core` knows.
    pub fn start(
        decryptor: &Decryptor,
        keys: &ProfileKeys,
        core: &Core,
        page: Arc<QueuedPage>,
        update_index: Option<u64>,
    ) -> Self {
        let job_count = decryptor.get_thread_count().min(page.records.len());
        let task = Arc::new(TrialTask {
            keys: keys.0.get(&page.mailbox.to_canonical()).cloned(),
            page,
            network: core.get_network(),
            revocations: core.get_revocations(),
            next_index: AtomicUsize::new(0),
            tried_count: AtomicUsize::new(0),
        });
        let (sender, contents) = mpsc::channel();
        for sender in std::iter::repeat_n(sender, job_count) {
            let task = Arc::downgrade(&task);
            decryptor.spawn_job(move || try_records(&task, &sender));
        }
        Self { task, update_index, contents }
    }

    pub fn is_finished(&self) -> bool {
        self.task.tried_count.load(Relaxed) == self.task.page.records.len()
    }

    /// Blocks until every record has been tried.
    pub fn wait_for_result(self) -> TriedPage {
        let TrialTask { page, keys, network, .. } = &*self.task;
        let add_network = |(index, content)| (index, (content, network.clone()));
        let contents = self.contents.iter().map(add_network).collect();
        assert!(self.is_finished(), "a decryption thread has panicked");
        TriedPage {
            page: page.clone(),
            update_index: self.update_index,
            keys: keys.clone(),
            contents,
        }
    }
}

impl TriedPage {
    #[cfg(test)]
    pub fn create_empty(page: Arc<QueuedPage>, update_index: Option<u64>) -> Self {
        Self { page, update_index, keys: None, contents: BTreeMap::new() }
    }

    /// Returns whether the result stands under the current `keys`.
    ///
    /// A concurrent send, restore or registration may have added the key of one of its records.
    pub fn is_valid(&self, keys: &ProfileKeys) -> bool {
        let current_ids = keys.0.get(&self.page.mailbox.to_canonical()).map(|keys| &keys.ids);
        self.keys.as_ref().map(|keys| &keys.ids) == current_ids
    }

    pub fn is_key_missing(&self) -> bool {
        let has_key = |keys: &Arc<MailboxKeys>| keys.keyring.has_identity_key(self.page.log.period);
        self.page.mailbox.to_canonical() == Mailbox::Own && !self.keys.as_ref().is_some_and(has_key)
    }

    pub fn has_messages(&self) -> bool {
        !self.contents.is_empty()
    }

    /// Returns the decrypted records from `start` on. Each entry is created when the iterator reaches it.
    pub fn iterate_decrypted_records(
        &self,
        transaction: &Transaction,
        start: u64,
    ) -> impl Iterator<Item = StorageResult<DecryptedRecord<'_>>> {
        let contents = self.contents.range(start.saturating_sub(self.page.start) as usize..);
        contents.map(move |(&index, (content, network))| {
            let QueuedPage { log, start, records, .. } = &*self.page;
            let (position, record) = (start + index as u64, &records[index]);
            let entry =
                transaction.create_inbox_entry(*log, position, record, content.clone(), network);
            Ok(DecryptedRecord { record, part: content.get_part(), entry: entry? })
        })
    }
}

fn try_records(task: &Weak<TrialTask>, contents: &mpsc::Sender<(usize, Content)>) {
    let Some(task) = task.upgrade() else { return };
    let TrialTask { page, keys, network, revocations, next_index, tried_count } = &*task;
    loop {
        let index = next_index.fetch_add(1, Relaxed);
        let Some(record) = page.records.get(index) else { return };
        if let Some(keys) = keys
            && let Some(content) =
                keys.keyring.decrypt_with_network(network, revocations, page.log, record)
        {
            // Only a cancelled trial has no receiver.
            let _ = contents.send((index, content));
        }
        tried_count.fetch_add(1, Relaxed);
    }
}
