//! The collected emails, and which of them each server is shown next.
//!
//! Any server can supply a false one, and only the servers can tell. Each upload takes up to a minute
//! on a slow link, so the email that they have refused least goes first.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use qcf_protocol::{ServerIndex, registration::ProofError};

#[derive(Default)]
pub(super) struct Emails {
    pub candidates: Vec<Candidate>,
    fault_limit: usize,
}

pub(super) struct Candidate {
    /// The message, after its attestations.
    pub bytes: Arc<[u8]>,
    /// The servers that have answered it with a token.
    pub acceptance_count: usize,
    pub refusals: BTreeMap<ServerIndex, ProofError>,
    /// The servers that have refused it, also if they are shown it again after a DNS failure. Each
    /// has the number of emails that it had refused before.
    refusing_servers: BTreeMap<ServerIndex, usize>,
    /// The intake servers that have handed it over in this session. 0 for a stored email.
    pub copy_count: usize,
}

impl Emails {
    pub fn new<'a>(emails: impl IntoIterator<Item = &'a Vec<u8>>, fault_limit: usize) -> Self {
        Self { candidates: emails.into_iter().map(|it| Candidate::new(it)).collect(), fault_limit }
    }

    /// Returns the best email that the server at `index` has not refused.
    ///
    /// A change of it cancels that server's upload. So it ignores a refusal by a server that had already
    /// refused more emails than it has, or else one faulty server could cancel the upload of every copy.
    pub fn select_candidate(&self, index: ServerIndex) -> Option<&Candidate> {
        let untried = self.list_viable().filter(|it| !it.refusals.contains_key(&index));
        let own_count = self.count_refusals_from(index);
        untried.min_by_key(|it| {
            let refusals = it.refusing_servers.values().filter(|&&count| count <= own_count);
            (refusals.count().saturating_sub(it.acceptance_count), it.bytes.len())
        })
    }

    /// Returns the number of emails that the server at `index` has refused.
    pub fn count_refusals_from(&self, index: ServerIndex) -> usize {
        self.candidates.iter().filter(|it| it.refusing_servers.contains_key(&index)).count()
    }

    /// Returns the number of servers that have refused any email.
    pub fn count_refusing_servers(&self) -> usize {
        BTreeSet::from_iter(self.candidates.iter().flat_map(|it| it.refusing_servers.keys())).len()
    }

    /// Returns the emails that a quorum may still accept.
    pub fn list_viable(&self) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().filter(|it| it.refusals.len() <= self.fault_limit)
    }

    /// Returns the emails that are probably true, so that any other is probably a copy. Each token and
    /// each further copy offsets one refusal, so a false refusal costs one download at most. Tokens may be
    /// false too, so each refusal does cause one download.
    pub fn list_plausible(&self) -> impl Iterator<Item = &Candidate> {
        let download_count: usize = self.candidates.iter().map(|it| it.copy_count.max(1)).sum();
        self.list_viable().filter(move |it| {
            it.count_excess_refusals() < it.copy_count.max(1)
                && it.refusing_servers.len() < download_count
        })
    }

    /// Returns the reason for each email that an honest server has refused.
    pub fn list_refusals(&self) -> impl Iterator<Item = ProofError> {
        let refused = self.candidates.iter().filter(|it| it.refusals.len() > self.fault_limit);
        refused.filter_map(|it| find_most_common(it.refusals.values().copied()))
    }

    pub fn record_acceptance(&mut self, email: &Arc<[u8]>, index: ServerIndex) {
        if let Some(candidate) = self.find_candidate(email) {
            candidate.acceptance_count += 1;
            candidate.refusing_servers.remove(&index);
        }
    }

    /// Records a refusal after which the server at `index` may be shown `email` again.
    pub fn record_retryable_refusal(&mut self, email: &Arc<[u8]>, index: ServerIndex) {
        let earlier_count = self.count_refusals_from(index);
        if let Some(candidate) = self.find_candidate(email) {
            candidate.refusing_servers.entry(index).or_insert(earlier_count);
        }
    }

    /// Returns whether an honest server has now refused `email` for a reason that will last.
    pub fn record_refusal(
        &mut self,
        email: &Arc<[u8]>,
        index: ServerIndex,
        reason: ProofError,
    ) -> bool {
        let fault_limit = self.fault_limit;
        self.record_retryable_refusal(email, index);
        self.find_candidate(email).is_some_and(|candidate| {
            candidate.refusals.insert(index, reason);
            candidate.refusals.values().filter(|it| !it.is_temporary()).count() > fault_limit
        })
    }

    fn find_candidate(&mut self, email: &Arc<[u8]>) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|it| Arc::ptr_eq(&it.bytes, email))
    }
}

impl Candidate {
    pub fn new(bytes: &[u8]) -> Self {
        Self {
            bytes: bytes.into(),
            acceptance_count: 0,
            refusals: BTreeMap::new(),
            refusing_servers: BTreeMap::new(),
            copy_count: 0,
        }
    }

    pub fn is_mostly_accepted(&self) -> bool {
        self.acceptance_count > self.refusing_servers.len()
    }

    fn count_excess_refusals(&self) -> usize {
        self.refusing_servers.len().saturating_sub(self.acceptance_count)
    }
}

/// Of equally common `reasons`, returns the last.
pub(super) fn find_most_common(reasons: impl Iterator<Item = ProofError>) -> Option<ProofError> {
    let reasons: Vec<_> = reasons.collect();
    reasons.iter().copied().max_by_key(|reason| reasons.iter().filter(|it| *it == reason).count())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_offset_no_refusal_before_it_has_caused_a_download() {
        let mut emails = Emails::new(&[vec![1]], 13);
        let email = emails.candidates[0].bytes.clone();
        emails.candidates[0].copy_count = 1;
        (0..13).for_each(|index| emails.record_acceptance(&email, index));
        assert_eq!(emails.list_plausible().count(), 1);
        emails.record_refusal(&email, 13, ProofError::MissingAttestation);
        assert_eq!(emails.list_plausible().count(), 0);

        // A liar that refuses every copy causes no second download.
        emails.candidates.push(Candidate { copy_count: 1, ..Candidate::new(&[2]) });
        let copy = emails.candidates[1].bytes.clone();
        emails.record_refusal(&copy, 13, ProofError::MissingAttestation);
        assert_eq!(emails.list_plausible().count(), 1);
    }

    /// The 13 false emails are smaller than the true one.
    #[test]
    fn false_email_costs_one_upload_after_every_server_has_refused_one() {
        let mut emails = Emails::new(&Vec::from_iter((1..=14).map(|size| vec![0; size])), 13);
        let smallest = emails.candidates[0].bytes.clone();
        for index in 13..40 {
            emails.record_refusal(&smallest, index, ProofError::InvalidSignature);
        }
        let mut upload_count = 0;
        for index in (13..40).cycle() {
            let email = emails.select_candidate(index).unwrap().bytes.clone();
            if email.len() == 14 {
                break;
            }
            emails.record_refusal(&email, index, ProofError::InvalidSignature);
            upload_count += 1;
        }
        assert_eq!(upload_count, 12);
    }

    /// A change of a server's candidate cancels its upload. See `journal/bugs/fixed/transport/remail-3.md`.
    #[test]
    fn server_that_refuses_every_copy_cancels_another_servers_upload_once_at_most() {
        let copies = Vec::from_iter((0..9).map(|index| vec![index]));
        let mut emails = Emails::new(&copies, 4);
        let select_email =
            |emails: &Emails, index| Some(emails.select_candidate(index)?.bytes.clone());
        let mut cancellation_count = 0;
        while let Some(email) = select_email(&emails, 0) {
            let upload = select_email(&emails, 4);
            emails.record_refusal(&email, 0, ProofError::MissingAttestation);
            cancellation_count += usize::from(select_email(&emails, 4) != upload);
        }
        assert!(
            cancellation_count <= 1,
            "one refusing server cancelled {cancellation_count} uploads"
        );
    }
}
