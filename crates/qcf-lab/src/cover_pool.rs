//! Records that nobody can decrypt.

use qcf_crypto::ibe::{Ephemeral, G1Bytes};
use qcf_protocol::{LogId, Record};
use rand::seq::IndexedRandom;

const POINT_COUNT: usize = 256;

/// Valid ephemeral points, for records that cost the servers and the phones as much as real ones,
/// and the lab almost nothing. A phone pairs each record's point, whether or not it repeats.
pub struct CoverPool(Vec<G1Bytes>);

impl CoverPool {
    pub fn generate() -> Self {
        Self((0..POINT_COUNT).map(|_| Ephemeral::generate(&mut rand::rng()).get_point()).collect())
    }

    pub fn create_record(&self, period: u32, expiry_s: u32, mailbox: u32) -> (LogId, Record) {
        let rng = &mut rand::rng();
        let point = self.0.choose(rng).expect("the pool is not empty");
        (LogId { period, mailbox }, Record::create_cover(point, expiry_s, rng))
    }
}
