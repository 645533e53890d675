//! Decides when the messages of a fetch, sync or watch count as reported.

use crate::{Client, Error, FetchReport, Listing, ReportGuard, client::Reporting};

impl Client {
    /// Returns the listing for which one call claims new messages.
    pub(super) fn create_listing(&self) -> Option<Listing> {
        match &self.reporting {
            Reporting::OnReturn => Some(Listing::new(&self.profile)),
            Reporting::OnConfirmation(listing) => Some(listing.clone()),
            Reporting::Never => None,
        }
    }

    /// The last step of a fetch or sync. Nothing may be awaited after it.
    pub(super) async fn return_report(
        &self,
        report: FetchReport,
        listing: Option<Listing>,
    ) -> Result<FetchReport, Error> {
        let Some(listing) = listing.filter(|_| !report.messages.is_empty()) else {
            return Ok(report);
        };
        listing.record_return(&report.messages);
        if !matches!(self.reporting, Reporting::OnReturn) {
            return Ok(report);
        }
        let confirmed = self.profile.run_blocking(move |profile| {
            listing.confirm_messages(&listing.list_returned_ids())?;
            Ok::<_, Error>((ReportGuard::new(profile, &report.messages), report))
        });
        let (guard, report) = confirmed.await?;
        guard.keep();
        Ok(report)
    }

    /// Follows each event of a watch with messages, once its listener has returned.
    pub(super) async fn confirm_events(&self, listing: &Listing) -> Result<(), Error> {
        if matches!(self.reporting, Reporting::OnReturn) {
            let listing = listing.clone();
            let confirm = move |_: &_| listing.confirm_messages(&listing.list_returned_ids());
            self.profile.run_blocking(confirm).await?;
        }
        Ok(())
    }
}
