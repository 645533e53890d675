//! Finding a record in a mailbox log.
//!
//! A block holds a record no earlier than one maximum lifetime before its expiry, and one with work of its
//! own no later than that expiry. The expiries in verified pages therefore bound the search for it. A mixed
//! record waits for its batch, however long that takes, so its search ends only with the log.

use std::ops::ControlFlow;

use qcf_crypto::Digest;
use qcf_protocol::{LogId, MailboxSelector, Network, Submission};

use super::{FetchEvent, FetchPlan, Freshness, run_session};
use crate::core::{Operation, Outcome, Refusal, TimeoutError};

impl Operation {
    /// Reads the part of the log that can hold the record. Returns `None` if it is not there and
    /// has not expired.
    ///
    /// It passes `on_progress` each position before which the record is not. That stays valid as the log
    /// grows, so a later call can take it as `cursor`. Without one it starts from the record's time.
    pub async fn search_log(
        &self,
        submission: &Submission,
        cursor: Option<u64>,
        mut on_progress: impl FnMut(u64),
    ) -> Result<Option<Outcome>, TimeoutError> {
        let (log, record) = (submission.log, &submission.record);
        let selector = select_log(&self.get_network(), log);
        let (_, (mailbox_heads, _)) = self.get_fresh_heads(Some(&selector)).await?;
        // Only a log that is read after the deadline can show that the record will never appear.
        let deadline_ms =
            self.get_network().get_schedule().get_record_deadline_ms(record.get_expiry_s());
        let is_expired = mailbox_heads.get_time_ms() > deadline_ms;
        if mailbox_heads.heads.iter().all(|head| head.get_log() != log) {
            return Ok(is_expired.then_some(Outcome::Unresolvable));
        }

        let lifetime_ms = self.get_network().get_max_record_lifetime_ms();
        let expiry_ms = u64::from(record.get_expiry_s()) * 1000;
        let plan = FetchPlan {
            periods: log.period..=log.period,
            cursors: cursor.into_iter().map(|position| (log.period, position)).collect(),
            start_time_ms: Some(expiry_ms.saturating_sub(lifetime_ms)),
            ..FetchPlan::new(selector)
        };
        let (mut receipt, mut has_passed_expiry) = (None, false);
        let search_page = |event| {
            let FetchEvent::Page(page) = event else { return ControlFlow::Continue(()) };
            receipt = page.find_receipt(record);
            // Such a record was agreed after the expiry, and so was every record behind it.
            has_passed_expiry = submission.work.is_some()
                && page
                    .get_records()
                    .iter()
                    .any(|other| !other.is_expired(expiry_ms + lifetime_ms + 1));
            if receipt.is_some() || has_passed_expiry {
                return ControlFlow::Break(());
            }
            on_progress(page.get_positions().end);
            ControlFlow::Continue(())
        };
        let fetched = run_session(self, &plan, search_page).await?;
        let has_read_log = fetched.freshness == Freshness::Fresh
            && fetched.logs.iter().any(|range| range.log == log);
        match receipt.map(|proof| proof.verify(&self.get_network())) {
            Some(Ok(receipt)) => Ok(Some(Outcome::Saved(Box::new(receipt)))),
            None if has_passed_expiry || has_read_log => {
                let refusal = Refusal::Expired(Box::new(mailbox_heads));
                Ok(is_expired.then_some(Outcome::Refused(refusal)))
            }
            _ => Err(self.describe_timeout("the mailbox's records")),
        }
    }
}

/// Returns a selector that maps to `log`, and that says nothing more about the recipient.
fn select_log(network: &Network, log: LogId) -> MailboxSelector {
    let layout = network.get_latest_layout(log.period);
    let mut hash = Digest([0; 32]);
    hash.0[..4].copy_from_slice(
        &log.mailbox.unbounded_shl(32 - u32::from(layout.mailbox_bits)).to_be_bytes(),
    );
    let is_for_desks = log.mailbox == layout.get_desk_mailbox();
    MailboxSelector { is_for_desks, ..MailboxSelector::from_hash(hash) }
}
