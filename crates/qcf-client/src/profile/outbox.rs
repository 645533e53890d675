//! The requests that may still get a reply.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, reply::ReplyKey};

use super::{
    Entry, Mailbox, StorageResult, Subscription, Transaction, message_store::get_thread_tag,
};
use crate::codename::{RestoredRequest, SavedBackup};

/// A request whose replies this profile still looks for.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenRequest {
    pub id: Digest,
    /// Where the replies arrive.
    pub mailbox: Mailbox,
    pub key: ReplyKey,
}

impl Entry for OpenRequest {
    const TABLE: &'static str = "request";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Transaction<'_> {
    /// Starts to look for replies to a request that was created in `period`.
    pub(crate) fn open_request(&self, request: &OpenRequest, period: u32) -> StorageResult<()> {
        if request.mailbox == Mailbox::Own || self.get::<Subscription>(&request.mailbox)?.is_some()
        {
            return self.put(request);
        }
        // That includes a request whose random mailbox has ended since it was selected.
        let mailbox = Mailbox::Reply(request.id);
        self.put(&Subscription::new(mailbox, period))?;
        self.put(&OpenRequest { mailbox, ..request.clone() })
    }

    /// Stops looking for replies to request `id`, and erases the key that reads them.
    pub(crate) fn close_request(&self, id: &Digest) -> StorageResult<()> {
        let mailbox = self.get::<OpenRequest>(id)?.map(|request| request.mailbox);
        if mailbox.is_some() {
            let thread_tag = get_thread_tag(&self.get_reply_thread_id(id)?);
            let mut replies = self.select_replies(|_, tag| *tag == thread_tag)?;
            replies.retain(|(_, request_id)| request_id == id);
            self.add_reply_tombstones(&replies)?;
        }
        self.delete::<OpenRequest>(id)?;
        match mailbox {
            Some(Mailbox::Random(_)) => self.reveal_random_mailbox()?,
            Some(shared @ Mailbox::Shared(_)) if self.get_polled_request(shared)?.is_none() => {
                self.delete::<Subscription>(&shared)?;
            }
            _ => {}
        }
        self.delete::<SavedBackup>(id)?;
        self.erase_scans_of_request(id)?;
        self.delete_pending_backups(id)?;
        self.delete_reply_parts(id)?;
        if let Some(restored) = self.get(id)? {
            self.put(&RestoredRequest { note: String::new(), ..restored })?;
        }
        self.delete::<Subscription>(&Mailbox::Reply(*id)).map(drop)
    }
}
