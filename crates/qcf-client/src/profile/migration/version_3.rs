//! The upgrade from format version 3, in which each message and each packed table was one row.

use std::{
    collections::{HashMap, HashSet},
    io,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, reply::ReplyCapability, thread::compute_thread_id};

use crate::profile::{
    DeviceLabel, Entry, Identity, InboxEntry, Message, MessageKind, SentRequest, StorageResult,
    Transaction, listing::ReportMark, message_store::Marks,
};

/// Its `thread_id` is the digest of the thread's token, or else the id of the answered request.
#[derive(BorshSerialize)]
struct InboxRow(InboxEntry);

#[derive(BorshSerialize, BorshDeserialize)]
struct NoticeId(Digest);

#[derive(BorshSerialize, BorshDeserialize)]
struct ReadMark(Digest);

#[derive(BorshSerialize, BorshDeserialize)]
struct UnreportedIds(Vec<Digest>);

/// Its `Progress` is a [`Bisection`] in version 3, and an optional cursor in version 4.
#[derive(BorshSerialize, BorshDeserialize)]
struct OutcomeSearch<Progress> {
    id: Digest,
    progress: Progress,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Bisection {
    position: u64,
    /// `Some(0)` once it has finished.
    step: Option<u64>,
}

impl<Progress: BorshSerialize + BorshDeserialize> Entry for OutcomeSearch<Progress> {
    const TABLE: &'static str = "outcome search";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SendAttempt {
    id: Digest,
    lock_file_name: String,
}

macro_rules! declare_table {
    ($row:ty, $table:literal, $key:ty, $get_key:expr) => {
        impl Entry for $row {
            const TABLE: &'static str = $table;
            type Key = $key;

            fn get_key(&self) -> $key {
                ($get_key as fn(&Self) -> $key)(self)
            }
        }
    };
}

declare_table!(InboxRow, "inbox", Digest, |row| row.0.message.id);
declare_table!(NoticeId, "notice", Digest, |row| row.0);
declare_table!(ReadMark, "read_mark", Digest, |row| row.0);
declare_table!(UnreportedIds, "unreported", Option<Digest>, |row| row.0.first().copied());
declare_table!(SendAttempt, "send_attempt", Digest, |row| row.id);

impl BorshDeserialize for InboxRow {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut message, capability) =
            <(Message, Option<ReplyCapability>)>::deserialize_reader(reader)?;
        // A row that format version 1 or 2 wrote ends here.
        let mut extension = Vec::new();
        reader.read_to_end(&mut extension)?;
        if !extension.is_empty() {
            (message.time_ms, message.thread_id, message.is_follow_up, message.device) =
                borsh::from_slice(&extension)?;
        } else if let MessageKind::Notice { time_s, .. } = message.kind {
            message.time_ms = Some(u64::from(time_s) * 1000);
            message.device = Some(DeviceLabel::from_id(message.id));
        } else {
            let token = capability.as_ref().map(ReplyCapability::derive_thread_token);
            message.thread_id = token.map(|it| it.compute_digest()).or(message.get_request_id());
        }
        Ok(Self(InboxEntry::new(message, capability)))
    }
}

pub(super) fn list_notices(transaction: &Transaction) -> StorageResult<Vec<Message>> {
    let ids = transaction.list::<NoticeId>()?;
    let rows = ids.iter().filter_map(|id| transaction.get::<InboxRow>(&id.0).transpose());
    rows.map(|row| Ok(row?.0.message)).collect()
}

pub(super) fn upgrade_rows(transaction: &Transaction) -> StorageResult<()> {
    for attempt in take_rows::<SendAttempt>(transaction)? {
        // The file is missing unless its send was killed.
        let _ = std::fs::remove_file(transaction.get_directory().join(attempt.lock_file_name));
    }
    for OutcomeSearch { id, progress } in take_rows::<OutcomeSearch<Bisection>>(transaction)? {
        let cursor = (progress.step == Some(0)).then_some(progress.position);
        transaction.put(&OutcomeSearch { id, progress: cursor })?;
    }
    transaction.clear_table::<NoticeId>()?;
    let read_ids: HashSet<_> = take_rows(transaction)?.into_iter().map(|ReadMark(id)| id).collect();
    let unreported_ids: HashSet<_> =
        take_rows(transaction)?.into_iter().flat_map(|UnreportedIds(ids)| ids).collect();
    let own_address = transaction.get::<Identity>(&())?.map(|identity| identity.address.clone());
    let sent_thread_ids: HashMap<_, _> = (transaction.list::<SentRequest>()?.iter())
        .flat_map(|it| [it.id, it.token.compute_digest()].map(|id| (id, it.get_thread_id())))
        .collect();
    for InboxRow(mut entry) in take_rows(transaction)? {
        let Message { id, kind, thread_id, .. } = &mut entry.message;
        *thread_id = thread_id.map(|old_id| match (kind, &own_address) {
            (MessageKind::Request { .. }, Some(address)) => compute_thread_id(&old_id, address),
            _ => sent_thread_ids.get(&old_id).copied().unwrap_or(old_id),
        });
        let report =
            if unreported_ids.contains(id) { ReportMark::UNREPORTED } else { ReportMark::REPORTED };
        let marks = Marks { is_read: read_ids.contains(id), report };
        entry.message.is_follow_up = transaction.is_follow_up(&entry)?;
        transaction.append_entry(&entry, marks)?;
    }
    Ok(())
}

fn take_rows<E: Entry>(transaction: &Transaction) -> StorageResult<Vec<E>> {
    let rows = transaction.list()?;
    transaction.clear_table::<E>().map(|()| rows)
}
