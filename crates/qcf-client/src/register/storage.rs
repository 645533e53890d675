//! Keeps a running registration and its stored attempt in step. Other calls may work on the same
//! attempt, or replace it.

use std::{collections::BTreeSet, time::Duration};

use qcf_protocol::{
    ServerIndex,
    registration::{Claim, CodeMac},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    Attempt,
    attempt::AttemptStatus,
    state::{State, wait_until},
};
use crate::{Profile, ProfileError, ProfileErrorKind};

/// How often a call looks for codes that another has stored.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a call waits for its own source after another call has finished its registration.
const SOURCE_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// Saves each change of the attempt, and takes the codes of other calls, until the registration is
/// finished. `base` is the attempt as it was loaded. Returns false, and writes nothing more, once the
/// profile no longer holds it.
pub(super) async fn synchronize_attempt(
    profile: &Profile,
    mut base: Attempt,
    state: &watch::Sender<State>,
) -> Result<bool, ProfileError> {
    loop {
        let _ =
            timeout(POLL_INTERVAL, wait_until(state, |it| it.is_unsaved || it.is_finished)).await;
        let is_unsaved = state.borrow().is_unsaved;
        let stored = if is_unsaved {
            state.send_modify(|state| state.is_unsaved = false);
            let current = state.borrow().attempt.clone();
            let previous = std::mem::replace(&mut base, current.clone());
            Attempt::update(profile, move |stored| current.merge_into(stored, &previous)).await?
        } else if state.borrow().is_finished {
            return Ok(true);
        } else {
            match Attempt::load(profile).await {
                Ok(stored) => stored,
                Err(error) if matches!(error.kind, ProfileErrorKind::Removed) => return Err(error),
                // Nothing depends on a poll, and the next write reports a failing profile.
                Err(_) => continue,
            }
        };
        let Some(stored) = stored.filter(|it| it.claim == base.claim) else { return Ok(false) };
        let new_codes = &list_codes(&stored) - &list_codes(&base);
        state.send_if_modified(|state| {
            for attempt in [&mut base, &mut state.attempt] {
                for (index, code) in &new_codes {
                    attempt.codes.entry(*index).or_default().insert(*code);
                }
            }
            !new_codes.is_empty()
        });
    }
}

/// Returns once another call has discarded the attempt of `claim`, whose codes must then not work.
/// Ends the wait for codes if another call has finished that attempt, which deletes the stored ones.
pub(super) async fn wait_until_discarded(
    profile: &Profile,
    claim: &Claim,
    state: &watch::Sender<State>,
) {
    let mut finish_time = None;
    loop {
        sleep(POLL_INTERVAL).await;
        match Attempt::get_status(profile, claim.clone()).await {
            Ok(AttemptStatus::Discarded) => return,
            Ok(AttemptStatus::Registered) if !state.borrow().uses_email => {
                let wait = finish_time.get_or_insert_with(Instant::now).elapsed();
                state.send_modify(|state| state.is_source_exhausted |= wait >= SOURCE_GRACE_PERIOD);
            }
            _ => {}
        }
    }
}

impl Attempt {
    /// Applies what has changed since `base` to `stored`, unless that is another attempt.
    fn merge_into(self, stored: &mut Self, base: &Self) {
        if stored.claim != self.claim {
            return;
        }
        for (index, code) in &list_codes(base) - &list_codes(&self) {
            stored.codes.entry(index).or_default().remove(&code);
        }
        for (index, codes) in self.codes {
            stored.codes.entry(index).or_default().extend(codes);
        }
        let (responses, earlier) = (&mut stored.responses, &base.responses);
        responses.emails.retain(|email| !earlier.emails.contains(email));
        responses.emails.extend(self.responses.emails);
        if self.is_challenged != base.is_challenged {
            stored.is_challenged = self.is_challenged;
        }
        stored.device_name = self.device_name;
        if self.delegate_key.is_some() {
            return;
        }
        if responses.roster_version < self.responses.roster_version {
            responses.roster_version = self.responses.roster_version;
            responses.tokens.clear();
        }
        if responses.roster_version == self.responses.roster_version {
            responses.tokens.retain(|index, token| earlier.tokens.get(index) != Some(token));
            responses.tokens.extend(self.responses.tokens);
        }
        // A notice that another call has posted or paid for serves as well.
        if self.notice.is_some() || base.notice.is_some() {
            stored.notice = self.notice;
        }
        if self.pending_notice.is_some() || base.pending_notice.is_some() {
            stored.pending_notice = self.pending_notice;
        }
    }
}

fn list_codes(attempt: &Attempt) -> BTreeSet<(ServerIndex, CodeMac)> {
    attempt
        .codes
        .iter()
        .flat_map(|(index, codes)| codes.iter().map(|code| (*index, *code)))
        .collect()
}
