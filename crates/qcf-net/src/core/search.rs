//! Finding a time, or a record, in a mailbox log.
//!
//! A block holds a record no later than its expiry, and no earlier than one maximum lifetime before
//! it. The expiries in verified pages therefore bound the time of each position.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;
use qcf_protocol::{
    LogId, MailboxSelector, Network, Submission, VerifiedHead,
    constants::{CURSOR_ALIGNMENT, PAGE_RECORD_COUNT},
};

use super::{Operation, Outcome, Refusal, TimeoutError, download::Download, hedge::READ_DELAY};

/// The state of a search for a time or a record in one log. It stays valid as the log grows, so a later call
/// can resume from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionSearch {
    /// No earlier position holds what is searched for.
    position: u64,
    /// The distance from `position` to the next probe, a power of two. `None` before the first head.
    step: Option<u64>,
}

impl PositionSearch {
    /// Returns the position once the search has finished.
    pub fn get_result(&self) -> Option<u64> {
        self.step.filter(|step| *step < CURSOR_ALIGNMENT).map(|_| self.position)
    }

    fn finish_at(position: u64) -> Self {
        Self { position, step: Some(0) }
    }
}

impl Operation {
    /// Returns an aligned position in the log of `selector` in `period`, shortly before every
    /// record that was agreed at `time_ms` or later. The calls reveal nothing finer than
    /// `time_ms`.
    ///
    /// It continues `search`, and passes each new state to `on_step` with the agreed time of its
    /// checkpoint. `on_step` must return at once.
    pub async fn find_position(
        &self,
        selector: &MailboxSelector,
        period: u32,
        time_ms: u64,
        search: PositionSearch,
        mut on_step: impl FnMut(PositionSearch, u64),
    ) -> Result<u64, TimeoutError> {
        if time_ms <= self.get_network().get_schedule().get_period_start_ms(period) {
            return Ok(0);
        }
        let attempt = |server| self.request_head(server, selector);
        let (server, mailbox_heads) = self.run_hedged("a checkpoint", READ_DELAY, attempt).await?;
        let mut on_step = |search| on_step(search, mailbox_heads.get_time_ms());
        let Some(head) = mailbox_heads.heads.iter().find(|head| head.get_log().period == period)
        else {
            on_step(PositionSearch::finish_at(0));
            return Ok(0);
        };
        let mut download = Download::new(self);
        download.add_source(server);
        bisect_log(&mut download, head, time_ms, search, on_step).await
    }

    /// Reads the part of the log that can hold the record. Returns `None` if it has not expired.
    ///
    /// It continues `search`, and passes each new state to `on_step`.
    pub(super) async fn search_log(
        &self,
        submission: &Submission,
        search: PositionSearch,
        mut on_step: impl FnMut(PositionSearch),
    ) -> Result<Option<Outcome>, TimeoutError> {
        let record = &submission.record;
        let selector = select_log(&self.get_network(), submission.log);
        let (server, mailbox_heads) = self.get_fresh_heads(Some(&selector)).await?;
        if !record.is_expired(mailbox_heads.get_time_ms()) {
            return Ok(None);
        }
        let Some(head) = mailbox_heads.heads.iter().find(|head| head.get_log() == submission.log)
        else {
            return Ok(Some(Outcome::Unresolvable));
        };

        let network = self.get_network();
        let lifetime_ms = network.get_schedule().get_max_lifetime_ms();
        let expiry_ms = u64::from(record.get_expiry_s()) * 1000;
        let mut download = Download::new(self);
        download.add_source(server);
        let time_ms = expiry_ms.saturating_sub(lifetime_ms);
        let start = bisect_log(&mut download, head, time_ms, search, &mut on_step).await?;
        download.enqueue(head, start..head.get_length());
        while !download.is_idle() {
            let page = download.wait_for_page().await?;
            let receipt = page
                .find_receipt(record)
                .map(|proof| proof.verify_under(&network, mailbox_heads.checkpoint.clone()));
            match receipt {
                Some(Ok(receipt)) => return Ok(Some(Outcome::Saved(Box::new(receipt)))),
                Some(Err(_)) => return Err(self.describe_timeout("a receipt")),
                None => {}
            }
            // Such a record was agreed after the expiry, and so was every record behind it.
            if page.get_records().iter().any(|other| !other.is_expired(expiry_ms + lifetime_ms + 1))
            {
                break;
            }
            on_step(PositionSearch::finish_at(page.get_positions().end));
        }
        Ok(Some(Outcome::Refused(Refusal::Expired(Box::new(mailbox_heads)))))
    }
}

/// Returns 0, or an aligned position whose predecessor had expired by `time_ms`.
async fn bisect_log(
    download: &mut Download<'_>,
    head: &VerifiedHead,
    time_ms: u64,
    search: PositionSearch,
    mut on_step: impl FnMut(PositionSearch),
) -> Result<u64, TimeoutError> {
    let length = head.get_length();
    let first_step = if length > PAGE_RECORD_COUNT { 1 << length.ilog2() } else { 0 };
    let (mut position, mut step) = (search.position, search.step.unwrap_or(first_step));
    loop {
        on_step(PositionSearch { position, step: Some(step) });
        if step < CURSOR_ALIGNMENT {
            return Ok(position);
        }
        let candidate = position + step;
        if candidate <= length {
            download.enqueue(head, candidate - 1..candidate);
            let page = download.wait_for_page().await?;
            if page.get_records().iter().all(|record| record.is_expired(time_ms)) {
                position = candidate;
            }
        }
        step /= 2;
    }
}

/// Returns a selector that maps to `log`, and that says nothing more about the recipient.
fn select_log(network: &Network, log: LogId) -> MailboxSelector {
    let layout = network.get_config().parameters.get_layout(log.period);
    let mut hash = Digest([0; 32]);
    hash.0[..4].copy_from_slice(
        &log.mailbox.unbounded_shl(32 - u32::from(layout.mailbox_bits)).to_be_bytes(),
    );
    let address =
        layout.desks.first().filter(|_| log.mailbox == layout.get_desk_mailbox()).cloned();
    MailboxSelector { hash, address }
}
