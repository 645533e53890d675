//! The part of an unfinished registration that survives the process.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::ed25519;
use qcf_protocol::{
    Address, Schedule, ServerIndex,
    registration::{Claim, CodeMac, PostedNotice, to_seconds},
};
use zeroize::ZeroizeOnDrop;

use crate::{Profile, ProfileError, core::FreshCheckpoint, profile::Entry};

/// A claim is resumed only if it stays valid for this long.
const MIN_REMAINING_LIFETIME_S: u32 = 1800;
/// A device with a roughly correct clock can predict a claim's time at this resolution.
const TIME_STEP_S: u32 = 60;

/// Tokens and shares are not kept: the codes earn them again, under any later roster too.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Attempt {
    pub claim: Claim,
    device_seed: DeviceSeed,
    /// Whether a quorum has accepted the request for a challenge mail.
    pub is_challenged: bool,
    /// The candidates for each server's code that it has not refused.
    pub codes: BTreeMap<ServerIndex, BTreeSet<CodeMac>>,
    pub notice: Option<PostedNotice>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct DeviceSeed([u8; 32]);

impl Entry for Attempt {
    const TABLE: &'static str = "registration";
    type Key = ();

    fn get_key(&self) {}
}

impl Attempt {
    pub fn new(address: &Address, time_s: u32) -> Self {
        let device_key = ed25519::SigningKey::generate(&mut rand::rng());
        Self {
            claim: Claim {
                address: address.clone(),
                device_key: device_key.get_public_key(),
                time_s,
            },
            device_seed: DeviceSeed(*device_key.to_bytes()),
            is_challenged: false,
            codes: BTreeMap::new(),
            notice: None,
        }
    }

    /// Returns whether this attempt is for `address`, and still earns the keys of a future period.
    pub fn is_resumable(&self, address: &Address, fresh: &FreshCheckpoint) -> bool {
        self.claim.address == *address
            && self
                .claim
                .check_time(
                    to_seconds(fresh.get_time_ms()).saturating_add(MIN_REMAINING_LIFETIME_S),
                )
                .is_ok()
            && fresh.get_period() < *self.claim.get_periods(fresh.get_network()).end()
    }

    pub fn get_device_key(&self) -> ed25519::SigningKey {
        ed25519::SigningKey::from_bytes(&self.device_seed.0)
    }

    pub async fn load(profile: &Profile) -> Result<Option<Self>, ProfileError> {
        profile.run_blocking(|profile| profile.read(|transaction| transaction.get(&()))).await
    }

    pub async fn save(self, profile: &Profile) -> Result<(), ProfileError> {
        profile
            .run_blocking(move |profile| profile.write(|transaction| transaction.put(&self)))
            .await
    }

    pub async fn delete(profile: &Profile) -> Result<(), ProfileError> {
        profile
            .run_blocking(|profile| {
                profile.write(|transaction| transaction.delete::<Self>(&()).map(drop))
            })
            .await
    }
}

/// Returns the time of a claim that is made at `time_ms`: the start of its minute, or of its
/// period.
pub(super) fn round_claim_time(schedule: &Schedule, time_ms: u64) -> u32 {
    let period_start_ms = schedule.get_period_start_ms(schedule.get_period(time_ms));
    let minute_start_s = to_seconds(time_ms) / TIME_STEP_S * TIME_STEP_S;
    minute_start_s.max(to_seconds(period_start_ms.saturating_add(999)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_time_stays_in_its_period() {
        let schedule = Schedule { start_ms: 600_500, period_ms: 100_000 };
        for (time_ms, expected_s) in [(600_500, 601), (699_000, 660), (700_500, 701)] {
            assert_eq!(round_claim_time(&schedule, time_ms), expected_s);
        }
        // The device's clock may have any value.
        assert_eq!(round_claim_time(&schedule, 0), 601);
        assert!(round_claim_time(&schedule, u64::MAX) > u32::MAX - TIME_STEP_S);
    }
}
