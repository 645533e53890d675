//! Faulty senders.

use qcf_crypto::{Digest, meter};

use super::fixture::*;
use crate::{
    group::{Scalar, decode_point},
    *,
};

fn seal_rows(count: usize) -> (Servers, EnvelopeContext, Vec<SealedRow>) {
    let mut servers = Servers::new(2, 4, 1);
    let rows = (0..count).map(|_| servers.seal_plaintext(&RowPlaintext([0; 330]))).collect();
    let context = servers.get_envelope_context();
    (servers, context, rows)
}

/// Checks that both ways to verify agree.
fn verify_row(context: &EnvelopeContext, row: &SealedRow) -> Result<VerifiedRow, MixnetError> {
    let result = row.verify(context);
    assert_eq!(SealedRow::verify_each([(context, row)]), std::slice::from_ref(&result));
    result
}

#[test]
fn ephemeral_point_is_known_before_sealing() {
    let (mut servers, context, _) = seal_rows(0);
    let secret = SealingSecret::generate(&mut servers.rng);
    let point = secret.get_point();
    let sealed = secret.seal(&context, &RowPlaintext([1; 330]), &mut servers.rng).unwrap();
    assert_eq!(verify_row(&context, &sealed).unwrap().get_row().get_ephemeral_point(), point);
    assert_eq!(borsh::to_vec(&sealed).unwrap().len(), 448);
}

#[test]
fn proof_is_valid_for_only_one_network_key_slot_and_submission() {
    let (_, context, rows) = seal_rows(1);
    for other in [
        EnvelopeContext { network_id: Digest([0; 32]), ..context },
        EnvelopeContext { key_number: 0, ..context },
        EnvelopeContext { slot: 0, ..context },
        EnvelopeContext { submission: Digest([0; 32]), ..context },
        Servers::new(2, 4, 2).get_envelope_context(),
    ] {
        assert_eq!(verify_row(&other, &rows[0]), Err(MixnetError::InvalidProof));
    }
}

#[test]
fn copy_with_any_altered_point_is_refused() {
    let (_, context, rows) = seal_rows(1);
    for column in 0..COLUMN_COUNT {
        let mut copy = rows[0].clone();
        shift_point(&mut copy.row.0.as_chunks_mut().0[column], 1);
        assert_eq!(verify_row(&context, &copy), Err(MixnetError::InvalidProof));
    }
}

#[test]
fn rerandomized_copy_with_an_adjusted_proof_is_refused() {
    let (servers, context, mut rows) = seal_rows(1);
    let SealedRow { row, proof } = &mut rows[0];
    let (message, point) = (context.hash_row(row), row.get_ephemeral_point());
    let challenge = SchnorrProof::derive_challenge(&message, &point, &proof.announcement);
    for (bytes, base) in row.0.as_chunks_mut().0.iter_mut().zip(servers.get_key().get_bases()) {
        *bytes = (decode_point(bytes).unwrap() + base).compress().0;
    }
    // The randomizer is now r + 1, so this response fits the old challenge.
    proof.response = ScalarBytes::encode(&(proof.response.decode().unwrap() + challenge));
    assert_eq!(verify_row(&context, &rows[0]), Err(MixnetError::InvalidProof));
}

#[test]
fn cover_row_cannot_be_submitted() {
    let (mut servers, context, _) = seal_rows(0);
    let row = BATCH.derive_cover_row(0);
    let proof = SchnorrProof::create(&context.hash_row(&row), &Scalar::ONE, &mut servers.rng);
    assert_eq!(verify_row(&context, &SealedRow { row, proof }), Err(MixnetError::InvalidProof));
}

#[test]
fn row_with_a_valid_proof_and_an_invalid_point_is_refused() {
    let (mut servers, context, _) = seal_rows(0);
    let mut verify = |randomizer: u8, invalid_column: Option<usize>| {
        let mut row = Row([0; ROW_SIZE]);
        shift_point(&mut row.0.as_chunks_mut().0[0], randomizer as i8);
        invalid_column.inspect(|column| row.0[32 * column] = 1);
        let proof =
            SchnorrProof::create(&context.hash_row(&row), &randomizer.into(), &mut servers.rng);
        verify_row(&context, &SealedRow { row, proof }).map(drop)
    };
    assert_eq!(verify(1, None), Ok(()));
    assert_eq!(verify(0, None), Err(MixnetError::IdentityPoint));
    for column in 0..COLUMN_COUNT {
        assert_eq!(verify(1, Some(column)), Err(MixnetError::InvalidPoint));
    }
}

#[test]
fn verifying_many_names_each_invalid_row_even_if_their_errors_cancel() {
    let (_, context, mut rows) = seal_rows(70);
    for (index, error) in [(3, Scalar::ONE), (4, -Scalar::ONE)] {
        let response = &mut rows[index].proof.response;
        *response = ScalarBytes::encode(&(response.decode().unwrap() + error));
    }
    rows[66].proof.response.0 = [0xff; 32];
    let results = SealedRow::verify_each(rows.iter().map(|row| (&context, row)));
    assert_eq!(results, rows.iter().map(|row| row.verify(&context)).collect::<Vec<_>>());
    let invalid_indexes: Vec<_> = (0..70).filter(|index| results[*index].is_err()).collect();
    assert_eq!(invalid_indexes, [3, 4, 66]);
    assert_eq!(SealedRow::verify_each([]), []);
}

#[test]
fn verification_records_its_cost_on_the_calling_thread() {
    let (_, context, mut rows) = seal_rows(70);
    let measure_all = |rows: &[SealedRow]| {
        meter::measure(|| SealedRow::verify_each(rows.iter().map(|row| (&context, row)))).1
    };
    let (single_cost, valid_cost) =
        (meter::measure(|| rows[0].verify(&context)).1, measure_all(&rows));
    assert!(meter::Operation::RistrettoCoding.get_cost(70 * 13) < valid_cost);
    assert!(valid_cost < 70 * single_cost);
    rows[0].proof = rows[1].proof;
    assert!(measure_all(&rows) > valid_cost);
}

#[test]
fn sender_refuses_an_invalid_key_mailbox_or_point() {
    let (mut servers, mut context, _) = seal_rows(0);
    let rng = &mut servers.rng;
    context.key.0[10] = PointBytes([0; 32]);
    let result = SealingSecret::generate(rng).seal(&context, &RowPlaintext([0; 330]), rng);
    assert_eq!(result, Err(MixnetError::IdentityPoint));
    let mut record = RecordParts { mailbox: LOG_COUNT.get(), ..draw_record(rng) };
    let result = RowPlaintext::encode(&record, LOG_COUNT, rng);
    assert!(matches!(result, Err(MixnetError::OutOfRange { name: "mailbox", .. })));
    (record.mailbox, record.point.0) = (0, [0; 48]);
    assert_eq!(RowPlaintext::encode(&record, LOG_COUNT, rng), Err(MixnetError::InvalidRecordPoint));
}

#[test]
fn extreme_plaintexts_are_delivered_as_valid_records() {
    let (mut servers, ..) = seal_rows(0);
    let sent = [0, 0xff].map(|byte| RowPlaintext([byte; 330]));
    let mut rows = sent.each_ref().map(|plaintext| servers.seal_plaintext(plaintext).row).to_vec();
    // A sender need not embed at all. This row has r = 1 and identity points.
    rows.push(Row([0; ROW_SIZE]));
    shift_point(&mut rows[2].0.as_chunks_mut().0[0], 1);
    let output = servers.mix_rows(&rows, 0);
    let plaintexts = servers.decrypt_output(&output);
    assert!(sent.iter().all(|plaintext| plaintexts.extract_plaintexts().contains(plaintext)));
    assert!(
        plaintexts.decode_records(LOG_COUNT).iter().all(|record| record.point.decode().is_ok())
    );
}
