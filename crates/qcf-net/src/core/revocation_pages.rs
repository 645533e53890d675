//! The download of many revocations in pages, which a later call or process continues.
//!
//! The pages form a *partial list*. Nothing is judged by it: it only shortens the next request for the list,
//! whose result is verified against a checkpoint as a whole.

use qcf_protocol::{
    Header, Rejection, Request, ServerIndex,
    mixing::{MixingRequest, MixingResponse},
    registration::RevocationList,
};

use super::{
    Core, Fault, Operation, TimeoutError,
    envelope_upload::to_mixing_response,
    hedge::{COMMIT_DELAY, READ_DELAY},
};

/// Up to this many missing revocations, which are 5 kB, come in one response of several servers each.
pub(super) const MAX_UNPAGED_COUNT: u32 = 256;

#[derive(Default)]
pub(super) struct PartialRevocations {
    list: Option<RevocationList>,
    /// Whether `list` has changed since [`Core::exchange_partial_revocations`].
    is_changed: bool,
}

/// Returns whether `list` lacks more than [`MAX_UNPAGED_COUNT`] revocations of `header`.
pub(super) fn needs_pages(list: &RevocationList, header: &Header) -> bool {
    header.get_revocation_count().saturating_sub(list.get_suffix_start()) > MAX_UNPAGED_COUNT
}

impl Core {
    /// Returns the partial list that must replace `stored`. Adopts `stored` if this client has no other.
    pub fn exchange_partial_revocations(
        &self,
        stored: Option<RevocationList>,
    ) -> Option<RevocationList> {
        let mut partial = self.0.revocations.partial.lock();
        if !std::mem::take(&mut partial.is_changed) {
            partial.list = stored;
        }
        partial.list.clone()
    }

    pub(super) fn get_partial_revocations(&self) -> Option<RevocationList> {
        self.0.revocations.partial.lock().list.clone()
    }

    pub(super) fn set_partial_revocations(&self, list: Option<RevocationList>) {
        let mut partial = self.0.revocations.partial.lock();
        partial.is_changed |= partial.list != list;
        partial.list = list;
    }
}

impl Operation {
    /// Returns `list` with the pages that it lacks of `header`. One false page spoils them all, so they come
    /// from one server for as long as it answers.
    pub(super) async fn download_pages(
        &self,
        mut list: RevocationList,
        header: &Header,
    ) -> Result<RevocationList, TimeoutError> {
        let (operation, mut server) = (self.with_hedge_width(1), None);
        while needs_pages(&list, header) {
            let request_page = |server| operation.request_page(server, &list, header);
            let mut result = None;
            if let Some(server) = server {
                let get_timeout = || self.get_delay(COMMIT_DELAY);
                let page = self.run_with_timeout(
                    self.start_stopwatch(),
                    get_timeout,
                    request_page(server),
                );
                result = page.await.and_then(Result::ok).map(|list| (server, list));
            }
            let (page_server, longer_list) = match result {
                Some(result) => result,
                None => {
                    operation
                        .run_hedged("the list of revocations", READ_DELAY, request_page)
                        .await?
                }
            };
            (server, list) = (Some(page_server), longer_list);
            self.core.set_partial_revocations(Some(list.clone()));
        }
        Ok(list)
    }

    async fn request_page(
        &self,
        server: ServerIndex,
        list: &RevocationList,
        header: &Header,
    ) -> Result<RevocationList, Fault> {
        let request =
            Request::Mixing(Box::new(MixingRequest::RevocationPage(list.get_page_start(header))));
        let MixingResponse::RevocationPage(page) =
            to_mixing_response(self.call(server, &request).await?)?
        else {
            return Err(Fault::UNEXPECTED_RESPONSE);
        };
        // An honest server may lag.
        list.append_page(&page, header).ok_or(Rejection::Unavailable.into())
    }
}
