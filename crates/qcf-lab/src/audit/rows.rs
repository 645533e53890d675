//! The experiment on decrypted rows: can a server that sees a row's points tell a real one from cover?
//!
//! Those points hold more than the record: its selector, the bytes that decode to U, and the spare bits
//! of each point. A hop changes none of them, so the audit decrypts a batch's input with a key of its own.

use anyhow::{Result, bail};
use qcf_crypto::ibe::G1Bytes;
use qcf_mixnet::{
    DecodedKeySet, Dkg, DkgContext, KEY_COUNT, KeyShares, Opening, PLAINTEXT_SIZE, ReceiverSecret,
    Row, RowList, SLICE_ROW_COUNT, SealingSecret, Slice, SliceContext, SlicePlaintexts,
};
use qcf_protocol::{
    LogId, Network, Record,
    mixing::{BatchId, EnvelopeContent, EnvelopeSubmission, MixingSlot, SlotKey, get_threshold},
};
use rayon::prelude::*;

use super::classifier::Samples;
use crate::send::FREE_WORK;

/// The bytes of a plaintext that decode to U (docs/reference/mixing-proofs.md).
const POINT_RANGE: std::ops::Range<usize> = 6..54;

/// The points of each row of cover, and then of each real row.
pub struct DecryptedRows([SlicePlaintexts; 2]);

impl DecryptedRows {
    /// Seals `records` as a sender does, derives as many rows of cover, and decrypts both.
    pub fn create(network: &Network, records: &[(LogId, Record)]) -> Result<Self> {
        let (key_set, shares) = generate_key(network)?;
        let (key, slot) = (*key_set.get_encryption_key().get_bytes(), network.get_mixing_slot(0)?);
        let seal_row = |&(LogId { mailbox, .. }, record): &(LogId, Record)| {
            let rng = &mut rand::rng();
            let slot = MixingSlot { expiry_s: record.get_expiry_s(), ..slot };
            let (slot_key, secret) =
                (SlotKey { slot, key_number: 0, key }, SealingSecret::generate(rng));
            let content = EnvelopeContent { slot_key, secret, work: FREE_WORK, mailbox, record };
            let mut submission = EnvelopeSubmission::seal(network, 0, vec![content], rng)?;
            Ok(submission.envelopes.remove(0).sealed.row)
        };
        let batch = BatchId::default().create_context(network, 0);
        let decrypt_rows = |rows: Vec<Row>| {
            let (row_count, rows) = (rows.len(), borsh::to_vec(&rows)?.split_off(size_of::<u32>()));
            let (rows, mut points) = (RowList::from_bytes(rows)?, Vec::new());
            for index in 0..row_count.div_ceil(SLICE_ROW_COUNT) as u32 {
                let context = SliceContext { batch, output_digest: rows.get_digest(), index };
                let slice = Slice::decode(&context, &rows)?;
                let create_list = |shares| {
                    slice.verify_shares(
                        &key_set,
                        &slice.create_shares(&key_set, shares, &mut rand::rng())?,
                    )
                };
                let lists = shares.iter().map(create_list).collect::<Result<Vec<_>, _>>()?;
                points.extend(slice.combine_shares(&key_set, &lists)?.0);
            }
            anyhow::Ok(SlicePlaintexts(points))
        };
        let cover = (0..records.len() as u32).map(|index| batch.derive_cover_row(index)).collect();
        let real = records.par_iter().map(seal_row).collect::<Result<_>>()?;
        Ok(Self([decrypt_rows(cover)?, decrypt_rows(real)?]))
    }

    /// Returns the records of the cover, each with the expiry of one of `records`.
    pub fn list_cover_records(&self, network: &Network, records: &[Record]) -> Result<Vec<Record>> {
        let slot = network.get_mixing_slot(0)?;
        let create_record = |(parts, record): (_, &Record)| {
            MixingSlot { expiry_s: record.get_expiry_s(), ..slot }.create_record(&parts).1
        };
        let parts = self.0[0].decode_records(slot.get_log_count());
        Ok(parts.into_iter().zip(records).map(create_record).collect())
    }

    /// `has_plain_points` is the control: a real row holds U as an ordinary compressed point.
    pub fn extract_samples(&self, has_plain_points: bool) -> Samples {
        [(&self.0[0], false), (&self.0[1], has_plain_points)].map(|(rows, has_plain_point)| {
            let rows = rows.0.par_iter().zip(rows.extract_plaintexts());
            let extract =
                |(points, mut plaintext): (&[[u8; 32]; KEY_COUNT], qcf_mixnet::RowPlaintext)| {
                    if has_plain_point {
                        let point = plaintext.decode(std::num::NonZero::<u32>::MIN).point;
                        plaintext.0[POINT_RANGE].copy_from_slice(&point.0);
                    }
                    extract_features(points, &plaintext.0)
                };
            rows.map(extract).collect()
        })
    }
}

/// Returns every bit of the plaintext and of the points' other bytes, and statistics of the plaintext.
fn extract_features(points: &[[u8; 32]; KEY_COUNT], plaintext: &[u8; PLAINTEXT_SIZE]) -> Vec<f32> {
    let spare_bytes = points.iter().flat_map(|point| [point[0], point[31]]);
    let bytes = plaintext.iter().copied().chain(spare_bytes);
    let bits = bytes.clone().flat_map(|byte| (0..8).map(move |index| byte >> index & 1));
    let point = G1Bytes(plaintext[POINT_RANGE].try_into().expect("the range has a point's size"));
    let statistics = [point.decode().is_ok().into(), bits.clone().map(u16::from).sum()];
    (bits.chain(bytes).map(f32::from)).chain(statistics.map(|value: u16| value.into())).collect()
}

/// Returns a key, with the shares of as many servers as decrypt.
fn generate_key(network: &Network) -> Result<(DecodedKeySet, Vec<KeyShares>)> {
    let (rng, server_count) = (&mut rand::rng(), network.get_config().roster.members.len());
    let (threshold, server_count) = (get_threshold(server_count) as u16, server_count as u16);
    let context = DkgContext { network_id: *network.get_id(), number: 0, threshold, server_count };
    let secrets = Vec::from_iter((0..server_count).map(|_| ReceiverSecret::generate(rng)));
    let keys = secrets
        .iter()
        .zip(0..)
        .map(|(secret, server)| Some(secret.create_key(&context, server, rng)));
    let dkg = Dkg::new(context, keys.collect())?;
    let dealings = (0..threshold).map(|dealer| dkg.verify_dealing(&dkg.deal(dealer, rng)?));
    let dealings = dealings.collect::<Result<Vec<_>, _>>()?;
    let (key_set, mut shares) = (dkg.aggregate_dealings(&dealings)?.decode()?, Vec::new());
    for (server, secret) in (0..threshold).zip(&secrets) {
        let open = |dealing| match dkg.open_dealing(dealing, server, secret, rng)? {
            Opening::Shares(dealt) => Ok(*dealt),
            Opening::Complaint(_) => bail!("the audit's own dealing has invalid shares"),
        };
        let dealt = dealings.iter().map(open).collect::<Result<Vec<_>>>()?;
        shares.push(dkg.aggregate_shares(&key_set, server, &dealt)?);
    }
    Ok((key_set, shares))
}
