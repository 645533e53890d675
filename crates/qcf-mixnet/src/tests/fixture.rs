//! Honest parties for each step.

use std::num::NonZeroU32;

use qcf_crypto::{Digest, ibe::Ephemeral};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    group::{Point, Scalar, decode_point},
    *,
};

pub(crate) const LOG_COUNT: NonZeroU32 = NonZeroU32::new(2049).unwrap();
pub(crate) const BATCH: BatchContext =
    BatchContext { network_id: Digest([7; 32]), key_number: 3, slot: 1_500_000, index: 1 };

/// The servers after a DKG, with the generator of the test.
pub(crate) struct Servers {
    pub(crate) rng: StdRng,
    pub(crate) key_set: DecodedKeySet,
    pub(crate) key_shares: Vec<KeyShares>,
}

pub(crate) fn create_rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

pub(crate) fn create_dkg_context(threshold: u16, server_count: u16) -> DkgContext {
    DkgContext { network_id: BATCH.network_id, number: BATCH.key_number, threshold, server_count }
}

/// Returns the DKG, and a secret for each server, of which those in `absent` have no key.
pub(crate) fn start_dkg(
    context: DkgContext,
    absent: &[u16],
    rng: &mut StdRng,
) -> (Dkg, Vec<ReceiverSecret>) {
    let secrets: Vec<_> =
        (0..context.server_count).map(|_| ReceiverSecret::generate(rng)).collect();
    let keys = (0..).zip(&secrets).map(|(server, secret)| {
        (!absent.contains(&server)).then(|| secret.create_key(&context, server, rng))
    });
    (Dkg::new(context, keys.collect()).unwrap(), secrets)
}

pub(crate) fn create_dealings(dkg: &Dkg, rng: &mut StdRng) -> Vec<VerifiedDealing> {
    let deal = |dealer| dkg.verify_dealing(&dkg.deal(dealer, rng).unwrap()).unwrap();
    (0..dkg.get_context().threshold).map(deal).collect()
}

pub(crate) fn open_shares(
    dkg: &Dkg,
    dealings: &[VerifiedDealing],
    server: u16,
    secret: &ReceiverSecret,
) -> Vec<DealtShares> {
    let open = |dealing| match dkg.open_dealing(dealing, server, secret, &mut create_rng(0)) {
        Ok(Opening::Shares(shares)) => *shares,
        other => panic!("expected shares for server {server}, got {other:?}"),
    };
    dealings.iter().map(open).collect()
}

pub(crate) fn draw_record(rng: &mut StdRng) -> RecordParts {
    RecordParts {
        mailbox: rng.random_range(0..LOG_COUNT.get()),
        point: Ephemeral::generate(rng).get_point(),
        ciphertext: rng.random(),
        tag: rng.random(),
    }
}

impl Servers {
    pub(crate) fn new(threshold: u16, server_count: u16, seed: u64) -> Self {
        let mut rng = create_rng(seed);
        let (dkg, secrets) = start_dkg(create_dkg_context(threshold, server_count), &[], &mut rng);
        let dealings = create_dealings(&dkg, &mut rng);
        let key_set = dkg.aggregate_dealings(&dealings).unwrap().decode().unwrap();
        let key_shares = (0..).zip(&secrets).map(|(server, secret)| {
            let shares = open_shares(&dkg, &dealings, server, secret);
            dkg.aggregate_shares(&key_set, server, &shares).unwrap()
        });
        Self { key_shares: key_shares.collect(), key_set, rng }
    }

    pub(crate) fn get_key(&self) -> DecodedKey {
        self.key_set.get_encryption_key().clone()
    }

    pub(crate) fn get_envelope_context(&self) -> EnvelopeContext {
        let BatchContext { network_id, key_number, slot, .. } = BATCH;
        let (submission, key) = (Digest([9; 32]), *self.get_key().get_bytes());
        EnvelopeContext { network_id, key_number, slot, submission, key }
    }

    pub(crate) fn seal_record(&mut self, record: &RecordParts) -> SealedRow {
        let plaintext = RowPlaintext::encode(record, LOG_COUNT, &mut self.rng).unwrap();
        self.seal_plaintext(&plaintext)
    }

    pub(crate) fn seal_plaintext(&mut self, plaintext: &RowPlaintext) -> SealedRow {
        let context = self.get_envelope_context();
        SealingSecret::generate(&mut self.rng).seal(&context, plaintext, &mut self.rng).unwrap()
    }

    pub(crate) fn shuffle_rows(&mut self, context: &HopContext, input: &DecodedRows) -> Shuffle {
        let secret = ShuffleSecret::generate(&self.get_key(), input.get_row_count(), &mut self.rng);
        secret.unwrap().shuffle(context, input, &mut self.rng).unwrap()
    }

    /// Runs and verifies threshold many hops, and returns the last output.
    pub(crate) fn mix_rows(&mut self, rows: &[Row], cover_count: u32) -> RowList {
        let mut input = DecodedRows::create_first_input(&BATCH, rows, cover_count).unwrap();
        let outputs = (0..self.key_set.get_threshold()).map(|hop| {
            let context = HopContext { batch: BATCH, hop, author: hop };
            let Shuffle { output, proof, .. } = self.shuffle_rows(&context, &input);
            input = proof.verify(&self.get_key(), &context, &input, &output).unwrap();
            output
        });
        outputs.collect::<Vec<_>>().pop().unwrap()
    }

    pub(crate) fn create_shares(&mut self, slice: &Slice, server: usize) -> ShareList {
        slice.create_shares(&self.key_set, &self.key_shares[server], &mut self.rng).unwrap()
    }

    pub(crate) fn decrypt_slice(&mut self, slice: &Slice, servers: &[usize]) -> SlicePlaintexts {
        let lists: Vec<_> =
            servers.iter().map(|server| self.create_shares(slice, *server)).collect();
        let verify = |list| slice.verify_shares(&self.key_set, list).unwrap();
        slice.combine_shares(&self.key_set, &lists.iter().map(verify).collect::<Vec<_>>()).unwrap()
    }

    pub(crate) fn attest_slice(
        &mut self,
        slice: &Slice,
        plaintexts: &SlicePlaintexts,
        servers: &[usize],
    ) -> (SliceStatement, Vec<CheckShare>) {
        let statement = slice.compute_statement(&self.key_set, plaintexts).unwrap();
        let attest = |server: &usize| {
            let key_shares = &self.key_shares[*server];
            let attested =
                slice.attest(&self.key_set, key_shares, plaintexts, &mut self.rng).unwrap();
            assert_eq!(attested.0, statement);
            attested.1
        };
        (statement, servers.iter().map(attest).collect())
    }

    /// Decrypts each slice with the first servers, and checks it with the last ones.
    pub(crate) fn decrypt_output(&mut self, output: &RowList) -> SlicePlaintexts {
        let servers: Vec<usize> = (0..self.key_shares.len()).collect();
        let threshold = usize::from(self.key_set.get_threshold());
        let rows = (0..output.get_slice_digests().len() as u32).flat_map(|index| {
            let slice = decode_slice(output, index);
            let plaintexts = self.decrypt_slice(&slice, &servers[..threshold]);
            let attesters = &servers[servers.len() - threshold..];
            let (statement, shares) = self.attest_slice(&slice, &plaintexts, attesters);
            statement.verify(&self.key_set, &shares).unwrap();
            plaintexts.0
        });
        SlicePlaintexts(rows.collect())
    }
}

pub(crate) fn decode_slice(output: &RowList, index: u32) -> Slice {
    let context = SliceContext { batch: BATCH, output_digest: output.get_digest(), index };
    Slice::decode(&context, output).unwrap()
}

/// Adds `multiple * G` to an encoded point.
pub(crate) fn shift_point(bytes: &mut [u8; 32], multiple: i8) {
    let shift = Point::mul_base(&Scalar::from(multiple.unsigned_abs()));
    *bytes =
        (decode_point(bytes).unwrap() + if multiple < 0 { -shift } else { shift }).compress().0;
}

/// Returns `row_count` cover rows as a hop's output.
pub(crate) fn create_row_list(row_count: u32) -> RowList {
    RowList::encode(&DecodedRows::create_first_input(&BATCH, &[], row_count).unwrap().points)
        .unwrap()
}

/// Returns a batch context that differs from [`BATCH`] in one field, for each field.
pub(crate) fn list_other_batches() -> [BatchContext; 4] {
    [
        BatchContext { network_id: Digest([8; 32]), ..BATCH },
        BatchContext { key_number: BATCH.key_number + 1, ..BATCH },
        BatchContext { slot: BATCH.slot + 1, ..BATCH },
        BatchContext { index: BATCH.index + 1, ..BATCH },
    ]
}
