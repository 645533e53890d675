//! Records that cost the servers and the phones as much as real ones, and the lab almost nothing.

use qcf_client::core::FreshCheckpoint;
use qcf_crypto::ibe::{Ephemeral, G1Bytes};
use qcf_protocol::{LogId, Record, Submission};
use rand::RngExt;

const POINT_COUNT: usize = 256;

/// Valid ephemeral points. A phone pairs each record's point, whether or not it repeats.
pub struct CoverPool(Vec<G1Bytes>);

impl CoverPool {
    pub fn generate() -> Self {
        Self((0..POINT_COUNT).map(|_| Ephemeral::generate(&mut rand::rng()).get_point()).collect())
    }

    pub fn create_submission(&self, checkpoint: &FreshCheckpoint, mailbox: u32) -> Submission {
        let mut rng = rand::rng();
        let point = &self.0[rng.random_range(0..POINT_COUNT)];
        let record = Record::create_cover(point, checkpoint.choose_expiry_s(), &mut rng);
        Submission { log: LogId { period: checkpoint.get_period(), mailbox }, record, work: None }
    }
}
