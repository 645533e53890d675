//! Prints the time of each group operation and of each step of a batch, beside what
//! `qcf_crypto::meter` charges, and the sum for one row over all servers. It fails if a proof or the slice check does.
//!
//! `cargo run --release -p qcf-mixnet --example mixing_costs [ROWS [THREADS [THRESHOLD]]]`

use std::{
    env,
    error::Error,
    hint::black_box,
    num::NonZeroU32,
    time::{Duration, Instant},
};

use curve25519_dalek::{
    RistrettoPoint, Scalar,
    traits::{MultiscalarMul, VartimeMultiscalarMul},
};
use qcf_crypto::{Digest, ibe::Ephemeral, meter};
use qcf_mixnet::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const BATCH: BatchContext =
    BatchContext { network_id: Digest([0; 32]), key_number: 0, slot: 0, index: 0 };
const LOG_COUNT: NonZeroU32 = NonZeroU32::new(2049).unwrap();
const SEND_COUNT: usize = 256;
/// A step is repeated until it has taken this long, and the median is printed.
const MIN_DURATION: Duration = Duration::from_millis(300);

fn main() -> Result<()> {
    let parse_argument =
        |index, default: usize| env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (row_count, threshold) =
        (parse_argument(1, 16_384)?, u16::try_from(parse_argument(3, 14)?)?);
    rayon::ThreadPoolBuilder::new().num_threads(parse_argument(2, 1)?).build_global()?;
    let rng = &mut StdRng::seed_from_u64(1);
    println!("{:<44}{:>12}{:>12}", "step", "measured", "charged");
    measure_group(rng);
    let (key_set, key_shares) = measure_dkg(threshold, rng)?;
    let rows = measure_envelopes(&key_set, row_count.min(SEND_COUNT), rng)?;
    let (output, [input_time, hop_time]) = measure_hop(&key_set, &rows, row_count, rng)?;
    let other_time = input_time + measure_slice(&key_set, &key_shares, &output, rng)?;
    for hop_count in [threshold.div_ceil(2), threshold] {
        let name = format!("row: all servers, with {hop_count} hops");
        println!("{name:<44}{:>12.2?}", other_time + hop_time * hop_count.into());
    }
    Ok(())
}

fn measure_step<T>(name: &str, item_count: usize, step: impl FnMut() -> T) -> T {
    time_step(name, item_count, step).0
}

/// Prints the time of `step` divided by `item_count`, and returns its last result with that time.
fn time_step<T>(name: &str, item_count: usize, mut step: impl FnMut() -> T) -> (T, Duration) {
    let mut times = Vec::new();
    loop {
        let start = Instant::now();
        let (result, charged) = meter::measure(|| black_box(step()));
        times.push(start.elapsed());
        if times.iter().sum::<Duration>() >= MIN_DURATION {
            times.sort();
            let [measured, charged] =
                [times[times.len() / 2], charged].map(|time| time / item_count as u32);
            println!("{name:<44}{measured:>12.2?}{charged:>12.2?}");
            return (result, measured);
        }
    }
}

fn measure_group(rng: &mut StdRng) {
    const COUNT: usize = 8192;
    let points: Vec<_> = (0..COUNT).map(|_| RistrettoPoint::random(rng)).collect();
    let scalars: Vec<_> = (0..COUNT).map(|_| Scalar::random(rng)).collect();
    let weights: Vec<_> = (0..COUNT).map(|_| Scalar::from(rng.random::<u128>())).collect();
    let bytes = measure_step("compress", 1, || points[0].compress());
    measure_step("decompress", 1, || bytes.decompress());
    measure_step("compress a double, among 256", 256, || {
        RistrettoPoint::double_and_compress_batch(&points[..256])
    });
    measure_step("hash to the curve", 1, || RistrettoPoint::from_uniform_bytes(&[1; 64]));
    measure_step("multiply a fixed base", 1, || RistrettoPoint::mul_base(&scalars[0]));
    measure_step("multiply any base", 1, || points[0] * scalars[0]);
    measure_step("secret term, among 128", 128, || {
        RistrettoPoint::multiscalar_mul(&scalars[..128], &points[..128])
    });
    for (bits, scalars) in [(253, &scalars), (128, &weights)] {
        for count in [1, 14, 1024, COUNT] {
            measure_step(&format!("public term of {bits} bits, among {count}"), count, || {
                RistrettoPoint::vartime_multiscalar_mul(&scalars[..count], &points[..count])
            });
        }
    }
}

fn measure_dkg(threshold: u16, rng: &mut StdRng) -> Result<(DecodedKeySet, Vec<KeyShares>)> {
    let server_count = threshold.saturating_mul(3).saturating_sub(2);
    let context = DkgContext { network_id: BATCH.network_id, number: 0, threshold, server_count };
    let secrets: Vec<_> = (0..server_count).map(|_| ReceiverSecret::generate(rng)).collect();
    let keys =
        (0..).zip(&secrets).map(|(server, secret)| Some(secret.create_key(&context, server, rng)));
    let dkg = Dkg::new(context, keys.collect())?;
    let faulty = measure_step("DKG: deal", 1, || dkg.deal_with_invalid_shares(0, &[1], rng))?;
    let faulty = measure_step("DKG: verify a dealing", 1, || dkg.verify_dealing(&faulty))?;
    measure_step("DKG: open a dealing", 1, || dkg.open_dealing(&faulty, 2, &secrets[2], rng))?;
    let Opening::Complaint(complaint) = dkg.open_dealing(&faulty, 1, &secrets[1], rng)? else {
        return Err("server 1 accepted an invalid share".into());
    };
    measure_step("DKG: verify a complaint", 1, || dkg.verify_complaint(&faulty, &complaint))?;
    let dealings = (0..threshold).map(|dealer| Ok(dkg.verify_dealing(&dkg.deal(dealer, rng)?)?));
    let dealings = dealings.collect::<Result<Vec<_>>>()?;
    let key_set = measure_step("DKG: aggregate dealings", 1, || dkg.aggregate_dealings(&dealings))?;
    let key_set = measure_step("DKG: decode the key set", 1, || key_set.decode())?;
    let mut key_shares = Vec::new();
    // Evenly spaced servers would have short Lagrange coefficients, and so combine faster.
    for index in rand::seq::index::sample(rng, secrets.len(), threshold.into()) {
        let (server, secret) = (index as u16, &secrets[index]);
        let mut dealt_shares = Vec::new();
        for dealing in &dealings {
            if let Opening::Shares(shares) = dkg.open_dealing(dealing, server, secret, rng)? {
                dealt_shares.push(*shares);
            }
        }
        key_shares.push(dkg.aggregate_shares(&key_set, server, &dealt_shares)?);
    }
    Ok((key_set, key_shares))
}

fn measure_envelopes(key_set: &DecodedKeySet, count: usize, rng: &mut StdRng) -> Result<Vec<Row>> {
    let (key, BatchContext { network_id, key_number, slot, .. }) =
        (*key_set.get_encryption_key().get_bytes(), BATCH);
    let context = EnvelopeContext { network_id, key_number, slot, submission: network_id, key };
    let draw_record = |mailbox| RecordParts {
        mailbox,
        point: Ephemeral::generate(rng).get_point(),
        ciphertext: rng.random(),
        tag: rng.random(),
    };
    let sent: Vec<_> = (0..count as u32).map(draw_record).collect();
    let plaintexts = measure_step("sender: encode a plaintext", count, || {
        sent.iter()
            .map(|record| Ok(RowPlaintext::encode(record, LOG_COUNT, rng)?))
            .collect::<Result<Vec<_>>>()
    })?;
    let sealed = measure_step("sender: seal", count, || {
        let seal = |plaintext| Ok(SealingSecret::generate(rng).seal(&context, plaintext, rng)?);
        plaintexts.iter().map(seal).collect::<Result<Vec<_>>>()
    })?;
    measure_step("voter: verify an envelope", 1, || sealed[0].verify(&context))?;
    let verified = measure_step("voter: verify an envelope, among many", count, || {
        SealedRow::verify_each(sealed.iter().map(|row| (&context, row)))
    });
    verified.into_iter().map(|row| Ok(*row?.get_row())).collect()
}

/// Also returns what all servers spend on a row of the first input, and on a row of one hop.
fn measure_hop(
    key_set: &DecodedKeySet,
    rows: &[Row],
    row_count: usize,
    rng: &mut StdRng,
) -> Result<(RowList, [Duration; 2])> {
    let (key, threshold) = (key_set.get_encryption_key(), u32::from(key_set.get_threshold()));
    let (context, cover_count) =
        (HopContext { batch: BATCH, hop: 0, author: 0 }, row_count - rows.len());
    let (input, input_time) = time_step("row: derive the first input", row_count, || {
        DecodedRows::create_first_input(&BATCH, rows, cover_count as u32)
    });
    let input = input?;
    measure_step("row: precompute a hop", row_count, || {
        ShuffleSecret::generate(key, row_count, rng)
    })?;
    let (shuffle, author_time) = time_step("row: precompute, shuffle and prove", row_count, || {
        ShuffleSecret::generate(key, row_count, rng)?.shuffle(&context, &input, rng)
    });
    let Shuffle { output, proof, .. } = shuffle?;
    measure_step("row: decode an input", row_count, || output.decode())?;
    let (verified, attester_time) =
        time_step("row: verify a hop", row_count, || proof.verify(key, &context, &input, &output));
    verified?;
    Ok((output, [input_time * threshold, author_time + attester_time * (threshold - 1)]))
}

/// Returns what all servers spend on the decryption of a row.
fn measure_slice(
    key_set: &DecodedKeySet,
    key_shares: &[KeyShares],
    output: &RowList,
    rng: &mut StdRng,
) -> Result<Duration> {
    let count = output.get_row_count().min(SLICE_ROW_COUNT);
    let (slice, slice_time) =
        time_step("row: decode a slice", count, || decode_first_slice(output));
    let slice = slice?;
    let (list, shares_time) = time_step("row: create shares", count, || {
        slice.create_shares(key_set, &key_shares[0], rng)
    });
    let list = list?;
    let (verified, list_time) =
        time_step("row: verify one share list", count, || slice.verify_shares(key_set, &list));
    verified?;
    let lists = create_share_lists(&slice, key_set, key_shares, rng)?;
    let (plaintexts, combination_time) =
        time_step("row: combine share lists", count, || slice.combine_shares(key_set, &lists));
    let plaintexts = plaintexts?;
    let (attestation, attestation_time) =
        time_step("row: attest", count, || slice.attest(key_set, &key_shares[0], &plaintexts, rng));
    let (statement, _) = attestation?;
    let (_, record_time) =
        time_step("row: decode the record", count, || plaintexts.decode_records(LOG_COUNT));
    let shares =
        key_shares.iter().map(|shares| Ok(slice.attest(key_set, shares, &plaintexts, rng)?.1));
    let shares = shares.collect::<Result<Vec<_>>>()?;
    measure_step("voter: verify a slice", 1, || statement.verify(key_set, &shares))?;
    let server_time = slice_time + shares_time + list_time + attestation_time + record_time;
    Ok(server_time * key_set.get_threshold().into() + combination_time)
}

fn create_share_lists(
    slice: &Slice,
    key_set: &DecodedKeySet,
    key_shares: &[KeyShares],
    rng: &mut StdRng,
) -> Result<Vec<VerifiedShareList>> {
    let create_list =
        |shares| Ok(slice.verify_shares(key_set, &slice.create_shares(key_set, shares, rng)?)?);
    key_shares.iter().map(create_list).collect()
}

fn decode_first_slice(output: &RowList) -> Result<Slice> {
    let context = SliceContext { batch: BATCH, output_digest: output.get_digest(), index: 0 };
    Ok(Slice::decode(&context, output)?)
}
