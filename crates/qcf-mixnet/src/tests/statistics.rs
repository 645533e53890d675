//! Seeded tests that real rows and cover decrypt to bytes of one distribution. Each has a control
//! that it must detect. `qcf-crypto` tests the structure of u.

use std::{num::NonZeroU32, sync::LazyLock};

use super::fixture::*;
use crate::*;

const SAMPLE_COUNT: usize = 500;
/// A chi-square value this many standard deviations above its mean counts as a difference.
const MAX_DEVIATION: f64 = 4.0;

type PlaintextPoints = [[u8; 32]; KEY_COUNT];

/// The decrypted rows of one mixed batch.
struct Samples {
    sent: Vec<RecordParts>,
    real: Vec<PlaintextPoints>,
    cover: Vec<PlaintextPoints>,
}

static SAMPLES: LazyLock<Samples> = LazyLock::new(|| {
    let mut servers = Servers::new(2, 4, 1);
    let sent: Vec<_> = (0..SAMPLE_COUNT)
        .map(|_| RecordParts { mailbox: 5, ..draw_record(&mut servers.rng) })
        .collect();
    let rows: Vec<Row> = sent.iter().map(|record| servers.seal_record(record).row).collect();
    let output = servers.mix_rows(&rows, SAMPLE_COUNT as u32);
    let is_real =
        |points: &PlaintextPoints| sent.contains(&RowPlaintext::extract(points).decode(LOG_COUNT));
    let (real, cover): (Vec<_>, Vec<_>) =
        servers.decrypt_output(&output).0.into_iter().partition(is_real);
    assert_eq!((real.len(), cover.len()), (SAMPLE_COUNT, SAMPLE_COUNT));
    Samples { sent, real, cover }
});

/// Returns by how many standard deviations `chi_square` exceeds its mean.
fn normalize_chi_square(chi_square: f64, degree_count: usize) -> f64 {
    (chi_square - degree_count as f64) / (2.0 * degree_count as f64).sqrt()
}

/// Compares the frequency of each bit that is not constant in `rows` and in the cover. Returns the
/// deviation of all bits together, and the largest z-score of one.
fn compare_bits_with_cover(rows: &[PlaintextPoints]) -> (f64, f64) {
    let scores = (0..KEY_COUNT * 256).filter_map(|bit| {
        let [first, second] = [rows, &SAMPLES.cover].map(|rows| {
            rows.iter().filter(|row| row.as_flattened()[bit / 8] >> (bit % 8) & 1 == 1).count()
                as f64
        });
        let frequency = (first + second) / (2 * SAMPLE_COUNT) as f64;
        let variance = (2 * SAMPLE_COUNT) as f64 * frequency * (1.0 - frequency);
        (variance > 0.0).then(|| (first - second).abs() / variance.sqrt())
    });
    let scores: Vec<f64> = scores.collect();
    let chi_square = scores.iter().map(|score| score * score).sum();
    (normalize_chi_square(chi_square, scores.len()), scores.into_iter().fold(0.0, f64::max))
}

#[test]
fn real_and_cover_points_have_the_same_bit_frequencies() {
    let look_alike = |rows: &[PlaintextPoints]| {
        let (deviation, max_score) = compare_bits_with_cover(rows);
        // The largest of 2,794 z-scores exceeds 5 with probability 0.002.
        deviation < MAX_DEVIATION && max_score < 5.0
    };
    assert!(look_alike(&SAMPLES.real), "{:?}", compare_bits_with_cover(&SAMPLES.real));

    let controls: [fn(&mut PlaintextPoints, &RecordParts); 3] = [
        // The start of a compressed U in place of that of u.
        |points, record| points[0][7..31].copy_from_slice(&record.point.0[..24]),
        // The mailbox in place of a drawn selector.
        |points, record| {
            points[0][1..7].copy_from_slice(&u64::from(record.mailbox).to_le_bytes()[..6])
        },
        // An embedding that counts up from zero, and so leaves the last byte zero.
        |points, _| points[10][31] = 0,
    ];
    for alter in controls {
        let mut rows = SAMPLES.real.clone();
        rows.iter_mut().zip(&SAMPLES.sent).for_each(|(points, record)| alter(points, record));
        assert!(!look_alike(&rows));
    }
}

#[test]
fn cover_is_spread_uniformly_over_the_mailboxes() {
    let compute_deviation = |rows: &[PlaintextPoints], log_count: u32| {
        let mut counts = vec![0.0; log_count as usize];
        let records =
            SlicePlaintexts(rows.to_vec()).decode_records(NonZeroU32::new(log_count).unwrap());
        records.iter().for_each(|record| counts[record.mailbox as usize] += 1.0);
        let mean = rows.len() as f64 / f64::from(log_count);
        let chi_square = counts.iter().map(|count: &f64| (count - mean).powi(2) / mean).sum();
        normalize_chi_square(chi_square, counts.len() - 1)
    };
    // A variance that is too small would also help an observer, so the test has two sides.
    for log_count in [64, 65, 2049] {
        assert!(compute_deviation(&SAMPLES.cover, log_count).abs() < MAX_DEVIATION);
    }
    assert!(compute_deviation(&SAMPLES.real, 2049) > MAX_DEVIATION);
}

#[test]
fn hop_moves_a_row_to_each_index_equally_often() {
    let (mut servers, hop) =
        (Servers::new(2, 4, 1), HopContext { batch: BATCH, hop: 0, author: 0 });
    let plaintext = RowPlaintext([1; 330]);
    let input =
        DecodedRows::create_first_input(&BATCH, &[servers.seal_plaintext(&plaintext).row], 2)
            .unwrap();
    let mut counts = [0; 3];
    for _ in 0..90 {
        let slice = decode_slice(&servers.shuffle_rows(&hop, &input).output, 0);
        let plaintexts = servers.decrypt_slice(&slice, &[0, 1]).extract_plaintexts();
        counts[plaintexts.iter().position(|other| *other == plaintext).unwrap()] += 1;
    }
    // Each count has mean 30 and standard deviation 4.5.
    assert!(counts.iter().all(|count| (12..=48).contains(count)), "{counts:?}");
}

#[test]
fn batch_that_restarts_delivers_the_same_records_and_another_batch_has_other_cover() {
    let mut servers = Servers::new(2, 4, 1);
    let rows = [servers.seal_plaintext(&RowPlaintext([1; 330])).row];
    let [first, second] = [(); 2].map(|()| {
        let output = servers.mix_rows(&rows, 6);
        std::collections::BTreeSet::from_iter(servers.decrypt_output(&output).0)
    });
    assert_eq!((first.len(), &first), (7, &second));
    let row = BATCH.derive_cover_row(5);
    assert_eq!(create_row_list(6).as_bytes()[5 * ROW_SIZE..], row.0);
    assert!(list_other_batches().iter().all(|batch| batch.derive_cover_row(5) != row));
}

#[test]
fn selector_gives_its_mailbox_for_any_log_count() {
    let mut rng = create_rng(1);
    for log_count in [1, 2, 2049, u32::MAX].map(|count| NonZeroU32::new(count).unwrap()) {
        for mailbox in [0, log_count.get() - 1] {
            let record = RecordParts { mailbox, ..draw_record(&mut rng) };
            assert_eq!(
                RowPlaintext::encode(&record, log_count, &mut rng).unwrap().decode(log_count),
                record
            );
        }
    }
}
