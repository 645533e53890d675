//! The regions of a trace's servers, and the round trips between them.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

const MAX_ROUND_TRIP_MS: u64 = 5000;

/// Both fields are empty in a trace without regions. The relays are in the first region.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Regions {
    /// The server indexes of each region.
    #[serde(rename = "regions", default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<Vec<usize>>,
    /// By two region indexes. The diagonal holds the round trip within a region.
    #[serde(rename = "region_rtt_ms", default, skip_serializing_if = "Vec::is_empty")]
    pub round_trips_ms: Vec<Vec<u64>>,
}

impl Regions {
    pub fn validate(&self, server_count: usize) -> Result<()> {
        let (count, matrix) = (self.members.len(), &self.round_trips_ms);
        ensure!(
            matrix.len() == count && matrix.iter().all(|row| row.len() == count),
            "region_rtt_ms must have {count} rows and {count} columns, one for each of `regions`"
        );
        for (row, column) in (0..count).flat_map(|row| (0..=row).map(move |column| (row, column))) {
            let (round_trip_ms, reverse_ms) = (matrix[row][column], matrix[column][row]);
            let name = format!("region_rtt_ms[{row}][{column}] is {round_trip_ms}");
            ensure!(round_trip_ms == reverse_ms, "{name}, but [{column}][{row}] is {reverse_ms}");
            ensure!(round_trip_ms <= MAX_ROUND_TRIP_MS, "{name}, above {MAX_ROUND_TRIP_MS}");
        }
        let mut servers = self.members.concat();
        servers.sort_unstable();
        ensure!(
            count == 0 || servers.into_iter().eq(0..server_count),
            "`regions` must list each server index below {server_count} exactly once"
        );
        Ok(())
    }

    /// Returns `None` without regions, as do the methods below.
    pub fn get_round_trip_ms(&self, server: usize, peer: usize) -> Option<u64> {
        Some(self.round_trips_ms[self.find_region(server)?][self.find_region(peer)?])
    }

    pub fn get_relay_round_trip_ms(&self, server: usize) -> Option<u64> {
        Some(self.round_trips_ms.first()?[self.find_region(server)?])
    }

    pub fn get_longest_round_trip_ms(&self) -> Option<u64> {
        self.round_trips_ms.iter().flatten().copied().max()
    }

    fn find_region(&self, server: usize) -> Option<usize> {
        self.members.iter().position(|members| members.contains(&server))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_regions(members: [&[usize]; 2], matrix: [&[u64]; 2]) -> Regions {
        Regions {
            members: members.map(Vec::from).into(),
            round_trips_ms: matrix.map(Vec::from).into(),
        }
    }

    #[test]
    fn round_trips_follow_the_matrix() {
        let regions = create_regions([&[3, 1], &[0, 2]], [&[20, 300], &[300, 40]]);
        regions.validate(4).unwrap();
        assert_eq!([1, 2].map(|peer| regions.get_round_trip_ms(0, peer)), [Some(300), Some(40)]);
        assert_eq!(
            [0, 1].map(|server| regions.get_relay_round_trip_ms(server)),
            [Some(300), Some(20)]
        );
        assert_eq!(Regions::default().get_round_trip_ms(0, 1), None);
    }

    #[test]
    fn errors_name_the_field() {
        for (regions, expected) in [
            (create_regions([&[0, 1], &[2, 3]], [&[20, 30], &[30]]), "2 columns"),
            (create_regions([&[0, 1], &[2, 3]], [&[20, 30], &[31, 20]]), "[0][1] is 30"),
            (create_regions([&[0, 1], &[2, 3]], [&[20, 30], &[30, 5001]]), "above 5000"),
            (create_regions([&[0, 1], &[1, 3]], [&[20, 30], &[30, 20]]), "exactly once"),
        ] {
            let message = regions.validate(4).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
