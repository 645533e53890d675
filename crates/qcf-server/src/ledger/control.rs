//! The agreed state of which clients read only the latest beacon.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_consensus::leaders::Penalties;
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{Digest, Network, Slot, beacon::BeaconProof, codec::read_value};

use super::beacons::Beacons;

/// Starts the encoding of a state with pass counts. No allowance has this time, so a state without
/// them keeps the encoding, and so the digest, that earlier releases gave it.
const PASS_COUNTS_MARKER: u64 = u64::MAX;
/// The same for a state with beacons, which the pass counts follow.
const BEACONS_MARKER: u64 = u64::MAX - 1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Control {
    /// Changes only under parameters of version 1.
    pub overall_allowance_full_us: u64,
    pub penalties: Penalties,
    pub beacons: Beacons,
    /// Each unexpired slot with groups and the number of records in them, in order of the slot.
    pass_counts: Vec<(u64, u64)>,
}

impl Control {
    pub fn compute_digest(&self) -> Digest {
        self.prove_beacon()
            .map_or_else(|| self.hash_state(), |proof| proof.compute_control_digest())
    }

    pub fn prove_beacon(&self) -> Option<BeaconProof> {
        Some(BeaconProof {
            beacon: self.beacons.get_latest_digest()?,
            state_digest: self.hash_state(),
        })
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

    fn hash_state(&self) -> Digest {
        hash_labeled("qcf-v1-control", self)
    }

    fn find_slot(&self, slot: u64) -> Result<usize, usize> {
        self.pass_counts.binary_search_by_key(&slot, |&(number, _)| number)
    }
}

impl BorshSerialize for Control {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.beacons.get_latest_digest().is_some() {
            (BEACONS_MARKER, &self.beacons, &self.pass_counts).serialize(writer)?;
        } else if !self.pass_counts.is_empty() {
            (PASS_COUNTS_MARKER, &self.pass_counts).serialize(writer)?;
        }
        (self.overall_allowance_full_us, &self.penalties).serialize(writer)
    }
}

impl BorshDeserialize for Control {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (beacons, (pass_counts, overall_allowance_full_us)) = match read_value(reader)? {
            BEACONS_MARKER => read_value(reader)?,
            PASS_COUNTS_MARKER => (Beacons::default(), read_value(reader)?),
            full_us => (Beacons::default(), (Vec::new(), full_us)),
        };
        Ok(Self { overall_allowance_full_us, penalties: read_value(reader)?, beacons, pass_counts })
    }
}
