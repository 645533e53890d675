//! The agreed state beside the logs. Clients read only its latest beacon and its view of mixing.

use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_consensus::leaders::Penalties;
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{
    Digest, Network, Slot,
    beacon::BeaconProof,
    codec::read_value,
    mixing::{MixingProof, MixingView},
    registration::RevocationList,
};

use super::{MixingState, beacons::Beacons, reshare::Reshares};

/// Starts the encoding of a state with pass counts. No allowance has this time, so a state without
/// them keeps the encoding, and so the digest, that earlier releases gave it.
const PASS_COUNTS_MARKER: u64 = u64::MAX;
/// The same for a state with beacons, which the pass counts follow.
const BEACONS_MARKER: u64 = u64::MAX - 1;
/// The same for a state with mixing, which the encoding of the other fields follows.
const MIXING_MARKER: u64 = u64::MAX - 2;
/// The same for a state with reshares, which precede everything else.
const RESHARES_MARKER: u64 = u64::MAX - 9;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Control {
    /// Changes only under parameters of version 1.
    pub overall_allowance_full_us: u64,
    pub penalties: Penalties,
    pub beacons: Beacons,
    /// Each unexpired slot with groups and the number of records in them, in order of the slot.
    pass_counts: Vec<(u64, u64)>,
    /// `None` until the first block under parameters of version 4.
    pub mixing: Option<MixingState>,
    pub reshares: Reshares,
}

impl Control {
    pub fn compute_digest(&self) -> Digest {
        let (state_digest, _) = self.hash_state();
        (self.beacons.get_latest_digest()).map_or(state_digest, |beacon| {
            BeaconProof { beacon, state_digest }.compute_control_digest()
        })
    }

    pub fn create_proofs(&self) -> (Option<BeaconProof>, Option<Arc<MixingProof>>) {
        let ((state_digest, view), record_beacon) =
            (self.hash_state(), self.beacons.get_latest_digest());
        (
            record_beacon.map(|beacon| BeaconProof { beacon, state_digest }),
            view.map(|view| Arc::new(MixingProof { record_beacon, view })),
        )
    }

    /// Returns the earliest expiry of a record that a block at `time_ms` or later can append.
    pub fn get_expiry_cutoff_ms(&self, network: &Network, time_ms: u64) -> u64 {
        let batch_expiry_ms = self.mixing.as_ref().and_then(MixingState::find_first_expiry_ms);
        network
            .get_schedule()
            .get_expiry_cutoff_ms(time_ms)
            .min(batch_expiry_ms.unwrap_or(u64::MAX))
    }

    pub fn get_revocations(&self) -> RevocationList {
        self.mixing.as_ref().map(|mixing| mixing.revocations.clone()).unwrap_or_default()
    }

    pub fn get_pass_count(&self, slot: u64) -> u64 {
        self.find_slot(slot).map_or(0, |index| self.pass_counts[index].1)
    }

    pub fn add_passes(&mut self, slot: u64, record_count: u64) {
        match self.find_slot(slot) {
            Ok(index) => self.pass_counts[index].1 += record_count,
            Err(index) => self.pass_counts.insert(index, (slot, record_count)),
        }
    }

    /// Returns whether it removed a count. A later slot never expires earlier.
    pub fn remove_expired_slots(
        &mut self,
        network: &Network,
        is_expired: impl Fn(&Slot) -> bool,
    ) -> bool {
        let is_unexpired =
            |&(slot, _): &(u64, u64)| network.get_slot(slot).is_ok_and(|slot| !is_expired(&slot));
        let expired_count =
            self.pass_counts.iter().take_while(|count| !is_unexpired(count)).count();
        self.pass_counts.drain(..expired_count);
        expired_count > 0
    }

    fn hash_state(&self) -> (Digest, Option<MixingView>) {
        let mut digest = hash_labeled("qcf-v1-control", &WithoutMixing(self));
        if !self.reshares.is_empty() {
            digest =
                hash_labeled("qcf-v3-reshare-control", &(digest, self.reshares.compute_digest()));
        }
        let view = self.mixing.as_ref().map(|mixing| mixing.create_view(digest));
        (view.as_ref().map_or(digest, MixingView::compute_digest), view)
    }

    fn find_slot(&self, slot: u64) -> Result<usize, usize> {
        self.pass_counts.binary_search_by_key(&slot, |&(number, _)| number)
    }
}

impl BorshSerialize for Control {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.reshares.is_empty() {
            (RESHARES_MARKER, &self.reshares).serialize(writer)?;
        }
        if let Some(mixing) = &self.mixing {
            (MIXING_MARKER, mixing).serialize(writer)?;
        }
        WithoutMixing(self).serialize(writer)
    }
}

struct WithoutMixing<'a>(&'a Control);

impl BorshSerialize for WithoutMixing<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Control {
            overall_allowance_full_us,
            penalties,
            beacons,
            pass_counts,
            mixing: _,
            reshares: _,
        } = self.0;
        if beacons.get_latest_digest().is_some() {
            (BEACONS_MARKER, beacons, pass_counts).serialize(writer)?;
        } else if !pass_counts.is_empty() {
            (PASS_COUNTS_MARKER, pass_counts).serialize(writer)?;
        }
        (overall_allowance_full_us, penalties).serialize(writer)
    }
}

impl BorshDeserialize for Control {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (reshares, prefix) = match read_value(reader)? {
            RESHARES_MARKER => (read_value(reader)?, read_value(reader)?),
            prefix => (Reshares::default(), prefix),
        };
        let (mixing, prefix) = match prefix {
            MIXING_MARKER => (Some(read_value(reader)?), read_value(reader)?),
            prefix => (None, prefix),
        };
        let (beacons, (pass_counts, overall_allowance_full_us)) = match prefix {
            BEACONS_MARKER => read_value(reader)?,
            PASS_COUNTS_MARKER => (Beacons::default(), read_value(reader)?),
            full_us => (Beacons::default(), (Vec::new(), full_us)),
        };
        Ok(Self {
            overall_allowance_full_us,
            penalties: read_value(reader)?,
            beacons,
            pass_counts,
            mixing,
            reshares,
        })
    }
}
