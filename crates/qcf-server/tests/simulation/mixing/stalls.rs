//! What connected servers cost that stall or trickle.

use qcf_mixnet::{RowList, ShuffleProof};
use qcf_server::replica::messages::{Query, QueryResponse, RecoveryMessage, encode_message};
use qcf_testing::{
    byzantine::mixing::{
        BatchStep, FaultyResponder, ResponseFault, StalledMixer, decode_recovery_message,
    },
    cluster::{Cluster, Setup},
};

use super::{byzantine::LIARS, evidence::start_batches};

/// The least timeout of a turn in a small batch.
const MIN_TIMEOUT_MS: u64 = 1500;
/// 2,250 rows of cover make a hop of just over 1 MiB.
const STRIPED_COVER_PER_HOUR: u32 = 1_620_000;

#[test]
fn stalling_servers_delay_the_first_batches_and_few_later_ones() {
    let run_batches = |stalling_servers: &[usize]| {
        let mut durations_ms = Vec::new();
        Setup::for_mixing(7).run(async |cluster| {
            stalling_servers.iter().for_each(|&server| cluster.add_attack(server, StalledMixer));
            for _ in 0..12 {
                durations_ms.push(run_batch(cluster).await);
            }
        });
        println!("{stalling_servers:?}: {durations_ms:?}");
        durations_ms
    };
    let limit_ms = run_batches(&[]).into_iter().max().unwrap() + MIN_TIMEOUT_MS / 3;
    let durations_ms = run_batches(&LIARS);
    assert!(durations_ms[..6].iter().any(|&duration_ms| duration_ms > limit_ms));
    assert!(durations_ms[6..].iter().filter(|&&duration_ms| duration_ms > limit_ms).count() <= 1);
}

/// Each part of the two takes 3.7 s, so asking one holder after the other takes 7.4 s.
#[test]
fn a_server_downloads_an_output_past_slow_and_lying_attesters() {
    // 1,250 rows of cover are two slices.
    Setup { cover_per_mailbox_per_hour: 900_000, ..Setup::for_mixing(7) }.run(async |cluster| {
        start_batches(cluster, 1).await;
        let is_shuffled =
            |it: &Cluster| BatchStep::find_committed(it).is_some_and(|it| it.is_decryption);
        cluster.wait_until("the batch is shuffled", 30_000, is_shuffled).await;
        let batch = cluster.get_mixing_state().batches.pop_first().unwrap().1;
        assert_eq!(batch.count_slices(), 2);
        let output = batch.output.unwrap();
        let faults = [ResponseFault::LateCorruptedBlobs, ResponseFault::LateBlobs];
        for (server, fault) in output.attesters.iter().zip(faults) {
            cluster.add_attack(server.into(), FaultyResponder::new(fault));
        }
        let attesters = Vec::from_iter(output.attesters.iter().map(usize::from));
        let (sender, receiver) = std::sync::mpsc::channel();
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            if !attesters.contains(&message.sender)
                && let Some(RecoveryMessage::Response(_, Some(QueryResponse::Mixing(_)))) =
                    decode_recovery_message(&message)
            {
                _ = sender.send(());
            }
            Some(message)
        }));
        let has_shares = |_: &Cluster| receiver.try_recv().is_ok();
        let duration_ms = cluster.wait_until("another server gives shares", 3500, has_shares).await;
        println!("{duration_ms} ms, and then {} ms", cluster.wait_for_deliveries(60_000).await);
    });
}

/// An author that supplied each of its three attesters would upload 300% of the hop.
#[test]
fn attesters_exchange_the_stripes_of_a_large_hop_and_its_author_replaces_faulty_holders() {
    create_striped_setup().run(async |cluster| {
        start_batches(cluster, 1).await;
        let (sender, receiver) = std::sync::mpsc::channel();
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            if let Some(RecoveryMessage::Response(_, Some(QueryResponse::Blob(Some(part))))) =
                decode_recovery_message(&message)
            {
                _ = sender.send((message.sender, part.len()));
            }
            Some(message)
        }));
        let get_batch = |it: &Cluster| it.get_mixing_state().batches.pop_first().unwrap().1;
        let mut uploads = Vec::new();
        // An author attests the later hops, and so holds one of their stripes.
        let faults = [ResponseFault::CorruptedBlobs, ResponseFault::SilentBlobs];
        for index in 0..3 {
            let is_committed = |it: &Cluster| get_batch(it).authors.len() > index;
            cluster.wait_until("the hop is committed", 6000, is_committed).await;
            let batch = get_batch(cluster);
            let (author, row_count) = (usize::from(batch.authors[index]), batch.count_rows());
            let sizes = receiver.try_iter().filter(|it| it.0 == author).map(|it| it.1);
            let size = RowList::get_size(row_count) + ShuffleProof::get_size(row_count);
            uploads.push(100 * sizes.sum::<usize>() / size);
            if let Some(&fault) = faults.get(index) {
                cluster.add_attack(author, FaultyResponder::new(fault));
            }
        }
        // Two honest attesters each lack one stripe, and then one lacks two.
        assert_eq!(uploads, [100, 166, 166]);
    });
}

/// An attester of 19 servers asks five holders, four at a time. Two full waits take over 2 s.
#[test]
fn holders_that_withhold_their_stripes_cost_an_attester_one_full_wait() {
    let setup =
        Setup { cover_per_mailbox_per_hour: STRIPED_COVER_PER_HOUR, ..Setup::for_mixing(19) };
    setup.run(async |cluster| {
        start_batches(cluster, 1).await;
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut first_query = None;
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            let Some(RecoveryMessage::Query(_, Query::Blob { offset, .. })) =
                decode_recovery_message(&message)
            else {
                return Some(message);
            };
            // The first query is an attester's, for the author's list.
            let (attester, author) =
                *first_query.get_or_insert((message.sender, message.recipient));
            if (message.sender, message.recipient, offset) == (attester, author, 0) {
                _ = sender.send(());
            }
            (message.sender != attester || message.recipient == author).then_some(message)
        }));
        let has_query = |_: &Cluster| receiver.try_recv().is_ok();
        cluster.wait_until("the query for the list", 6000, has_query).await;
        let mut gaps_ms = Vec::new();
        for _ in 0..6 {
            gaps_ms.push(cluster.wait_until("the query for a stripe", 3000, has_query).await);
        }
        // Each wait includes the time of the attester's own stripe, which varies.
        let [own_ms, first_wait_ms, 0, 0, 0, later_wait_ms] = gaps_ms[..] else {
            panic!("the first four holders were not awaited together: {gaps_ms:?}");
        };
        assert!(own_ms < 150 && (1000..1300).contains(&first_wait_ms), "{gaps_ms:?}");
        assert!(later_wait_ms + 740 < first_wait_ms, "{gaps_ms:?}");
    });
}

/// See `journal/bugs/fixed/mixing/stripe-1.md`.
#[test]
fn a_forged_list_of_stripes_makes_no_attester_download_another_blob_from_an_honest_server() {
    create_striped_setup().run(async |cluster| {
        start_batches(cluster, 1).await;
        let get_batch = |it: &Cluster| it.get_mixing_state().batches.pop_first().unwrap().1;
        let is_committed = |it: &Cluster| !get_batch(it).authors.is_empty();
        cluster.wait_until("the first hop is committed", 6000, is_committed).await;
        let batch = get_batch(cluster);
        let (holder, input_digest) = (batch.authors[0], batch.output.unwrap().digest);
        // Each of the three stripes names the hop's input, which the first author holds.
        let list = qcf_protocol::codec::encode(&[(holder, input_digest); 3]);
        let (sender, receiver) = std::sync::mpsc::channel();
        cluster.peers.lock().conditions.filter = Some(Box::new(move |mut message| {
            if let Some(RecoveryMessage::Response(id, Some(QueryResponse::Blob(Some(part))))) =
                decode_recovery_message(&message)
            {
                if part.len() == list.len() {
                    let response = Some(QueryResponse::Blob(Some(list.clone())));
                    message.bytes = encode_message(&RecoveryMessage::Response(id, response));
                    _ = sender.send(None);
                } else if message.sender == usize::from(holder) {
                    _ = sender.send(Some((message.recipient, part.len())));
                }
            }
            Some(message)
        }));
        cluster.run_for(2500).await;
        let (mut forged_count, mut sizes) = (0, [0; 10]);
        for event in receiver.try_iter() {
            match event {
                None => forged_count += 1,
                Some((recipient, size)) => sizes[recipient] += size,
            }
        }
        assert!(forged_count >= 3, "{forged_count} lists were forged");
        // A server may download the input itself, and a slice of it twice.
        let max_size = 2 * RowList::get_size(batch.count_rows());
        assert!(sizes.iter().all(|&size| size <= max_size), "{sizes:?} exceed {max_size} bytes");
    });
}

#[test]
fn batches_of_consecutive_short_slots_build_no_backlog() {
    check_backlog(50);
}

/// A decryption takes longer than a slot at this round trip.
#[test]
fn decrypting_ahead_prevents_a_backlog_on_slow_links() {
    check_backlog(100);
}

fn check_backlog(delay_ms: u64) {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        cluster.peers.lock().conditions.delay_ms = delay_ms - 2..=delay_ms;
        start_batches(cluster, 30).await;
        let mut max_count = 0;
        while let batches = cluster.get_mixing_state().batches
            && !batches.is_empty()
        {
            let count = batches.values().filter(|it| it.is_shuffled(&cluster.network)).count();
            max_count = max_count.max(count);
            assert!(max_count <= 3, "{max_count} shuffled batches wait");
            cluster.run_for(100).await;
        }
        println!("{max_count} shuffled batches waited at most");
        cluster.wait_for_deliveries(1000).await;
    });
}

fn create_striped_setup() -> Setup {
    Setup { cover_per_mailbox_per_hour: STRIPED_COVER_PER_HOUR, ..Setup::for_mixing(10) }
}

/// Returns the time from the close of a new batch to its last slice.
async fn run_batch(cluster: &mut Cluster) -> u64 {
    start_batches(cluster, 1).await;
    let is_closed = |cluster: &Cluster| BatchStep::find_committed(cluster).is_some();
    cluster.wait_until("the batch is closed", 5000, is_closed).await;
    cluster.wait_for_deliveries(120_000).await
}
