//! The client's copy of the list of revocations, and the call that adds one.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use qcf_protocol::{
    Header, Rejection, Request, ServerIndex, VerifiedCheckpoint,
    mixing::{MixingRequest, MixingResponse},
    registration::{Revocation, RevocationError, RevocationList},
};

use super::{
    Core, Fault, Operation, TimeoutError,
    envelope_upload::to_mixing_response,
    hedge::{COMMIT_DELAY, READ_DELAY},
    revocation_pages::PartialRevocations,
};

/// The latest list that a read or a registration has verified. A send adds nothing to it, or the next read
/// would show that send.
#[derive(Default)]
pub(super) struct RevocationCache {
    list: Mutex<RevocationList>,
    pub partial: Mutex<PartialRevocations>,
    /// Concurrent operations download one list.
    download: tokio::sync::Mutex<()>,
}

impl Core {
    pub fn get_revocations(&self) -> RevocationList {
        self.0.revocations.list.lock().clone()
    }

    /// Adopts `list` if it is later. It has been verified, here or before this party stored it.
    pub fn adopt_revocations(&self, list: RevocationList) {
        let mut known = self.0.revocations.list.lock();
        let get_version =
            |it: &RevocationList| (it.get_count(), std::cmp::Reverse(it.get_entries().len()));
        if get_version(&list) > get_version(&known) {
            *known = list;
        }
    }
}

impl Operation {
    /// Returns a list with every revocation up to the verified `header`. It may still have expired ones.
    /// Calls a server only if the client lacks one.
    pub async fn update_revocations(
        &self,
        header: &Header,
    ) -> Result<RevocationList, TimeoutError> {
        let is_current = |it: &RevocationList| it.get_count() >= header.get_revocation_count();
        self.download_revocations(header, is_current).await
    }

    /// Returns the list of the verified `header`, or that of a later block.
    pub async fn get_exact_revocations(
        &self,
        header: &Header,
    ) -> Result<RevocationList, TimeoutError> {
        let is_current = |it: &RevocationList| {
            it.verify(header).is_ok() || it.get_count() > header.get_revocation_count()
        };
        self.download_revocations(header, is_current).await
    }

    /// Like [`Self::get_exact_revocations`], with the calls of a client that has no list.
    pub async fn get_whole_revocations(
        &self,
        header: &Header,
    ) -> Result<RevocationList, TimeoutError> {
        if header.get_revocation_count() > 0 {
            self.extend_revocations(RevocationList::default(), header).await?;
        }
        self.get_exact_revocations(header).await
    }

    /// Returns the list of a checkpoint from `header` on that no longer takes `revocation`, with the
    /// reason. If it holds the revocation, that is [`RevocationError::OtherGeneration`].
    pub async fn submit_revocation(
        &self,
        revocation: &Revocation,
        header: &Header,
    ) -> Result<(RevocationList, RevocationError), TimeoutError> {
        let attempt = |server| async move {
            let create_request =
                |start| MixingRequest::Revoke { revocation: Box::new(revocation.clone()), start };
            let (list, checkpoint) = self
                .request_revocations(server, &self.core.get_revocations(), header, create_request)
                .await?;
            let time_ms = checkpoint.get_header().time_ms;
            let error = list.check_revocation(&self.get_network(), time_ms, revocation).err();
            Ok((list, error.ok_or(Fault::UNEXPECTED_RESPONSE)?))
        };
        Ok(self.run_hedged("a block with the revocation", COMMIT_DELAY, attempt).await?.1)
    }

    async fn download_revocations(
        &self,
        header: &Header,
        is_current: impl Fn(&RevocationList) -> bool,
    ) -> Result<RevocationList, TimeoutError> {
        if let Some(list) = Some(self.core.get_revocations()).filter(&is_current) {
            return Ok(list);
        }
        let _turn = self.core.0.revocations.download.lock().await;
        if !is_current(&self.core.get_revocations()) {
            self.extend_revocations(self.core.get_revocations(), header).await?;
        }
        Ok(self.core.get_revocations())
    }

    /// Downloads what the verified list `known` lacks of `header`, and adopts the result.
    async fn extend_revocations(
        &self,
        known: RevocationList,
        header: &Header,
    ) -> Result<(), TimeoutError> {
        let partial =
            self.core.get_partial_revocations().filter(|it| it.get_count() > known.get_count());
        let paged = self.download_pages(partial.unwrap_or_else(|| known.clone()), header).await?;
        let (known, paged, is_spoiled) = (&known, &paged, &AtomicBool::new(paged == known));
        let attempt = |server| async move {
            let request = |list| {
                self.request_revocations(server, list, header, MixingRequest::ListRevocations)
            };
            if is_spoiled.load(Relaxed) {
                return request(known).await;
            }
            match request(paged).await {
                // This server may be honest, and a page false. The further attempts do without the pages.
                Err(Fault::Invalid(_)) => {
                    is_spoiled.store(true, Relaxed);
                    self.core.set_partial_revocations(None);
                    Err(Rejection::Unavailable.into())
                }
                result => result,
            }
        };
        self.run_hedged("the list of revocations", READ_DELAY, attempt).await?;
        if paged != known {
            self.core.set_partial_revocations(None);
        }
        Ok(())
    }

    /// Adopts and returns the list of a checkpoint that is no earlier than `header`.
    async fn request_revocations(
        &self,
        server: ServerIndex,
        known: &RevocationList,
        header: &Header,
        create_request: impl FnOnce(u32) -> MixingRequest,
    ) -> Result<(RevocationList, VerifiedCheckpoint), Fault> {
        let request = Request::Mixing(Box::new(create_request(known.get_suffix_start())));
        let MixingResponse::Revocations(checkpoint, suffix) =
            to_mixing_response(self.call(server, &request).await?)?
        else {
            return Err(Fault::UNEXPECTED_RESPONSE);
        };
        // An honest server may lag.
        if checkpoint.header.height < header.height {
            return Err(Rejection::Unavailable.into());
        }
        let checkpoint = self.verify_checkpoint(server, &checkpoint).await?;
        let list = known.join_suffix(&suffix, checkpoint.get_header())?;
        self.core.adopt_revocations(list.clone());
        Ok((list, checkpoint))
    }
}
