//! When each separate mix of a history before version 4 was stopped, and which sends that can affect.

use std::ops::Range;

use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::Network;

use super::timeline::{RESUME_TIMEOUT_US, SKEW_MARGIN_US};
use crate::{
    history::{MixFaultSpan, MixRole, Run},
    replay::convert_ms_to_us,
};

pub struct MixTimeline(Vec<Stop>);

struct Stop {
    /// `None` if the history does not name the mix, which may then be any.
    mix: Option<PublicKey>,
    times: Range<i64>,
}

impl MixTimeline {
    pub fn new(run: &Run, network: &Network) -> Self {
        let first_slot = network.get_slot_at(run.start_unix_ms).ok();
        let create_stop = |fault: &MixFaultSpan| Stop {
            mix: fault.mix.zip(first_slot).map(|(role, slot)| match role {
                MixRole::Entry => slot.entry,
                MixRole::Exit => slot.exit,
            }),
            times: convert_ms_to_us(fault.start)..convert_ms_to_us(fault.end),
        };
        Self(run.mix_faults_ms.iter().map(create_stop).collect())
    }

    /// Returns whether a mix was stopped during `times`, or shortly before.
    pub fn has_stopped_mix(&self, times: &Range<i64>) -> bool {
        self.0.iter().any(|stop| affects_times(&stop.times, times))
    }

    /// Returns whether two mixes were stopped at once during `times`, or shortly before.
    pub fn has_two_stopped_mixes(&self, times: &Range<i64>) -> bool {
        self.0.iter().enumerate().any(|(index, left)| {
            self.0[..index].iter().any(|right| {
                let both =
                    left.times.start.max(right.times.start)..left.times.end.min(right.times.end);
                (left.mix.is_none() || left.mix != right.mix)
                    && !both.is_empty()
                    && affects_times(&both, times)
            })
        })
    }

    /// Returns by when `mixes` must work again, if one was stopped during `times` or shortly before.
    pub fn find_recovery_us(&self, mixes: &[PublicKey], times: &Range<i64>) -> Option<i64> {
        (self.0.iter().filter(|stop| stop.mix.is_none_or(|mix| mixes.contains(&mix))))
            .filter(|stop| affects_times(&stop.times, times))
            .map(|stop| stop.times.end.saturating_add(RESUME_TIMEOUT_US))
            .max()
    }
}

fn affects_times(stop: &Range<i64>, times: &Range<i64>) -> bool {
    stop.start - SKEW_MARGIN_US <= times.end
        && times.start < stop.end.saturating_add(RESUME_TIMEOUT_US)
}
