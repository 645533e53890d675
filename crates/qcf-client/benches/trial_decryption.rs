//! Compares trial decryption with bare blst pairings on precomputed lines, and scales it over
//! cores.
//!
//! `cargo bench -p qcf-client --bench trial_decryption`

use std::{hint::black_box, time::Instant};

use qcf_client::{Address, Decryptor, Keyring};
use qcf_crypto::ibe::{Ephemeral, hash_identity};
use qcf_protocol::{LogId, Record, testing::TestNetwork};

const LOG: LogId = LogId { period: 0, mailbox: 0 };
/// Rounds are short and alternate, and the best one counts, so that other load cancels out.
const ROUND_COUNT: usize = 400;
const RECORDS_PER_ROUND: usize = 4;
/// The 99th percentile of the reference backlog.
const BACKLOG_RECORD_COUNT: usize = 5500;

fn main() {
    let ledger = TestNetwork::new(4, 0, 1);
    let address = Address::parse("ada@news.example").unwrap();
    let mut keyring = Keyring::new(&ledger.network);
    keyring.add_identity_key(&address, LOG.period, &ledger.extract_key(LOG.period, &address));
    let mut rng = rand::rng();
    let mut create_cover =
        |_| Record::create_cover(&Ephemeral::generate(&mut rng).get_point(), 0, &mut rng);
    let records: Vec<_> = (0..BACKLOG_RECORD_COUNT).map(&mut create_cover).collect();

    let lines = precompute_lines(hash_identity(b"any identity").as_ref());
    let (mut bare_s, mut trial_s) = (f64::MAX, f64::MAX);
    for round in records.chunks_exact(RECORDS_PER_ROUND).take(ROUND_COUNT) {
        let points: Vec<_> =
            round.iter().map(|record| record.get_point().decode().unwrap()).collect();
        bare_s = bare_s
            .min(measure_seconds(|| points.iter().for_each(|point| pair(&lines, point.as_ref()))));
        trial_s = trial_s.min(measure_seconds(|| {
            assert!(round.iter().all(|record| keyring.decrypt_record(LOG, record).is_none()))
        }));
    }
    let to_ms = |round_s: f64| round_s * 1000.0 / RECORDS_PER_ROUND as f64;
    println!(
        "bare pairing {:.3} ms, trial decryption {:.3} ms: {:.3}x",
        to_ms(bare_s),
        to_ms(trial_s),
        bare_s / trial_s
    );

    let core_count = std::thread::available_parallelism().unwrap().get();
    for thread_count in (0..=core_count.ilog2()).map(|exponent| 1 << exponent) {
        let decryptor = Decryptor::new(thread_count).unwrap();
        let seconds = measure_seconds(|| drop(decryptor.decrypt_records(&keyring, LOG, &records)));
        println!("{thread_count} threads: {BACKLOG_RECORD_COUNT} records in {seconds:.2} s");
    }
}

fn measure_seconds(task: impl FnOnce()) -> f64 {
    let start = Instant::now();
    task();
    start.elapsed().as_secs_f64()
}

#[allow(unsafe_code)]
fn precompute_lines(point: &blst::blst_p2_affine) -> [blst::blst_fp6; 68] {
    let mut lines = [blst::blst_fp6::default(); 68];
    // SAFETY: blst writes exactly 68 lines.
    unsafe { blst::blst_precompute_lines(lines.as_mut_ptr(), point) };
    lines
}

#[allow(unsafe_code)]
fn pair(lines: &[blst::blst_fp6; 68], point: &blst::blst_p1_affine) {
    let mut value = blst::blst_fp12::default();
    // SAFETY: blst reads exactly 68 lines.
    unsafe { blst::blst_miller_loop_lines(&mut value, lines.as_ptr(), point) };
    black_box(value.final_exp());
}
