use std::convert::Infallible;

use proptest::prelude::*;
use qcf_crypto::ibe::G1Bytes;
use qcf_protocol::{
    Digest, LogId, ReadChunk, Record, VerifiedHead,
    merkle::list_proof_subtrees,
    read::{
        CHUNK_RECORD_COUNT, Index, MAX_CHUNK_SIZE, MAX_STREAM_CHUNK_COUNT, MAX_STREAM_RECORD_COUNT,
        Origin, RangeRequest, StreamProgress, find_start,
    },
    testing::TestNetwork,
};

use crate::create_filled_network;

fn create_range(
    test: &TestNetwork,
    head: &VerifiedHead,
    start: u64,
    end: u64,
) -> (RangeRequest, Index, Vec<Vec<Record>>) {
    let range = RangeRequest { log: head.get_log(), length: head.get_length(), start, end };
    let mut chunks = test.create_range(&range).into_iter();
    let Some(ReadChunk::Index(index)) = chunks.next() else { panic!("expected an index") };
    let get_records = |chunk| match chunk {
        ReadChunk::Records(records) => records,
        chunk => panic!("expected records, not {chunk:?}"),
    };
    (range, index, chunks.map(get_records).collect())
}

#[test]
fn each_chunk_verifies_and_proves_its_records() {
    for (length, start, end) in
        [(1, 0, 1), (32, 0, 32), (33, 32, 33), (300, 64, 192), (300, 32, 300)]
    {
        let (test, head) = create_filled_network(length);
        let (range, index, chunks) = create_range(&test, &head, start, end);
        let index = index.verify(&head, range).unwrap();
        for (position, records) in (start..).step_by(CHUNK_RECORD_COUNT as usize).zip(chunks) {
            let last_position = position + records.len() as u64 - 1;
            let page = index.verify_chunk(position, records).unwrap().skip_to(last_position);
            let record = test.logs[&range.log][last_position as usize];
            assert_eq!(page.get_records(), [record]);
            let receipt = page.find_receipt(&record).unwrap().verify(&test.network).unwrap();
            assert_eq!(receipt.get_proof().position, last_position);
        }
    }
}

#[test]
fn altered_index_or_chunk_is_refused() {
    let (test, head) = create_filled_network(300);
    let (range, index, chunks) = create_range(&test, &head, 64, 192);
    let index_edits: [fn(&mut Index); 4] = [
        |index| index.roots.swap(0, 1),
        |index| index.proof[0].0[0] ^= 1,
        |index| index.proof.truncate(1),
        // The same tree, with the range's last chunk moved to the proof.
        |index| index.proof.insert(1, index.roots.pop().unwrap()),
    ];
    for edit in index_edits {
        let mut forged = index.clone();
        edit(&mut forged);
        assert!(forged.verify(&head, range).is_err());
    }
    assert!(index.clone().verify(&head, RangeRequest { start: 96, end: 224, ..range }).is_err());

    let index = index.verify(&head, range).unwrap();
    let chunk_edits: [fn(&mut Vec<Record>); 4] = [
        |records| records.swap(0, 1),
        |records| records[5].0[100] ^= 1,
        |records| records.truncate(31),
        Vec::clear,
    ];
    for edit in chunk_edits {
        let mut forged = chunks[0].clone();
        edit(&mut forged);
        assert!(index.verify_chunk(64, forged).is_err());
    }
    for position in [32, 65, 96, 192] {
        assert!(index.verify_chunk(position, chunks[0].clone()).is_err(), "{position}");
    }
}

#[test]
fn sizes_show_neither_a_record_count_nor_a_position() {
    let (test, head) = create_filled_network(33);
    let (_, index, chunks) = create_range(&test, &head, 0, 33);
    for chunk in chunks.into_iter().map(ReadChunk::Records) {
        assert_eq!(chunk.encode().len(), MAX_CHUNK_SIZE);
        assert_eq!(ReadChunk::decode(&chunk.encode()), Ok(chunk));
    }
    // The longest proof is that of a range around the middle of the longest log.
    let start = (1 << 35) - CHUNK_RECORD_COUNT;
    let proof_length =
        list_proof_subtrees(1 << 36, &(start..start + MAX_STREAM_RECORD_COUNT)).len();
    let [roots, proof] = [64, proof_length].map(|count| vec![Digest([1; 32]); count]);
    assert_eq!(
        ReadChunk::Index(Index { roots, proof }).encode().len(),
        ReadChunk::Index(index).encode().len()
    );
}

/// Further padding would keep a client's link busy, which never makes a stream late.
#[test]
fn chunk_with_excess_padding_is_refused() {
    let (test, head) = create_filled_network(1);
    let (_, index, mut chunks) = create_range(&test, &head, 0, 1);
    for chunk in [ReadChunk::Index(index), ReadChunk::Records(chunks.remove(0))] {
        assert!(ReadChunk::decode(&[chunk.encode(), vec![0]].concat()).is_err());
        assert_eq!(ReadChunk::decode(&chunk.encode()), Ok(chunk));
    }
}

proptest! {
    #![proptest_config(crate::get_seeded_config())]

    #[test]
    fn ranges_of_any_request_are_valid_and_fit_in_one_stream(
        cursors in prop::collection::btree_map(0..3u32, prop_oneof![0..1500u64, any::<u64>()], 0..3),
        lengths in prop::array::uniform6(0..1500u64),
    ) {
        let mut progress = StreamProgress::new(&Origin { cursors, ..Origin::default() }, 0);
        // Two checkpoints and a rejection.
        let mut chunk_count = 3;
        for (index, length) in (0..).zip(lengths) {
            if let Some(range) = progress.take_range(LogId { period: index % 3, mailbox: 0 }, length) {
                prop_assert!(range.is_valid(), "{range:?}");
                chunk_count += 1 + (range.end - range.start).div_ceil(CHUNK_RECORD_COUNT) as usize;
            }
        }
        prop_assert!(chunk_count <= MAX_STREAM_CHUNK_COUNT);
    }

    /// Expiries are not sorted in a log, because records wait for their blocks.
    #[test]
    fn start_is_between_an_expired_and_an_unexpired_chunk(expiries_s in prop::collection::vec(0..10u32, 0..400)) {
        let read_record = |position: u64| {
            Record::create_cover(&G1Bytes([0; 48]), expiries_s[position as usize], &mut rand::rng())
        };
        let length = expiries_s.len() as u64;
        let Ok(start) = find_start(length, 5000, |position| Ok::<_, Infallible>(read_record(position)));
        let next = start + CHUNK_RECORD_COUNT;
        prop_assert!(start.is_multiple_of(CHUNK_RECORD_COUNT));
        prop_assert!(start == 0 || read_record(start).is_expired(5000));
        prop_assert!(next >= length || !read_record(next).is_expired(5000));
    }
}
