//! Whole batches, from the DKG to the records.

use super::fixture::*;
use crate::*;

/// Returns the sent records and the delivered ones.
fn run_batch(
    servers: &mut Servers,
    send_count: usize,
    cover_count: u32,
) -> (Vec<RecordParts>, Vec<RecordParts>) {
    let sent: Vec<_> = (0..send_count).map(|_| draw_record(&mut servers.rng)).collect();
    let context = servers.get_envelope_context();
    let seal = |record| *servers.seal_record(record).verify(&context).unwrap().get_row();
    let rows: Vec<Row> = sent.iter().map(seal).collect();
    let output = servers.mix_rows(&rows, cover_count);
    let delivered = servers.decrypt_output(&output).decode_records(LOG_COUNT);
    assert_eq!(delivered.len(), send_count + cover_count as usize);
    for record in &sent {
        assert_eq!(delivered.iter().filter(|other| *other == record).count(), 1);
    }
    (sent, delivered)
}

#[test]
fn batch_of_two_slices_delivers_each_send_once_and_gives_only_valid_records() {
    let (sent, delivered) = run_batch(&mut Servers::new(2, 4, 1), 10, 1020);
    assert_ne!(sent, delivered[..10]);
    for record in delivered {
        assert!(record.mailbox < LOG_COUNT.get());
        record.point.decode().unwrap();
    }
}

#[test]
fn batch_of_40_servers_delivers_each_send_once() {
    run_batch(&mut Servers::new(14, 40, 2), 3, 5);
}

#[test]
fn batch_of_one_row_is_delivered() {
    run_batch(&mut Servers::new(2, 4, 3), 1, 0);
}

#[test]
fn results_and_metered_costs_do_not_depend_on_the_thread_count() {
    let run_with_threads = |thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| {
            qcf_crypto::meter::measure(|| run_batch(&mut Servers::new(2, 4, 4), 2, 300))
        })
    };
    assert_eq!(run_with_threads(1), run_with_threads(3));
}
