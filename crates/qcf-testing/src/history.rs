//! What clients were told, and the checks of each new answer against it.

use std::collections::{BTreeMap, BTreeSet};

use qcf_protocol::{
    Digest, Header, LogId, MailboxQuery, Network, PageRequest, Receipt, Record,
    archive::ARCHIVE_FLAG, mailbox::split_into_pages,
};
use qcf_server::ReplicaHandle;

#[derive(Default)]
pub struct History {
    /// Every header that a server committed, by height.
    pub headers: BTreeMap<u64, Header>,
    /// Each receipted record with the height of its first receipt, by log and position.
    saved: BTreeMap<(LogId, u64), (Record, u64)>,
    positions: BTreeMap<Digest, u64>,
    pub latest_receipt_height: u64,
    /// The digest of each invalid block that was proposed, with the epoch and view.
    pub invalid_blocks: BTreeSet<((u64, u64), Digest)>,
}

impl History {
    pub fn count_saved_records(&self) -> usize {
        self.saved.len()
    }

    pub fn is_saved(&self, record_id: &Digest) -> bool {
        self.positions.contains_key(record_id)
    }

    /// Checks that all committed headers lie on one chain.
    pub fn record_header(&mut self, header: &Header) {
        let known = self.headers.entry(header.height).or_insert_with(|| header.clone());
        assert_eq!(known, header, "two blocks at one height");
        for height in [header.height, header.height + 1] {
            if let (Some(parent), Some(child)) =
                (self.headers.get(&(height - 1)), self.headers.get(&height))
            {
                assert_eq!(child.parent, parent.compute_digest(), "a fork at height {height}");
            }
        }
    }

    /// Checks that a position has one record and a record one position.
    pub fn record_receipt(&mut self, receipt: &Receipt) {
        let (proof, header) = (receipt.get_proof(), receipt.get_checkpoint().get_header());
        self.record_header(header);
        self.latest_receipt_height = self.latest_receipt_height.max(header.height);
        let (record, _) =
            self.saved.entry((proof.log, proof.position)).or_insert((proof.record, header.height));
        assert!(
            *record == proof.record,
            "two records at position {} of {:?}",
            proof.position,
            proof.log
        );
        let position = self.positions.entry(receipt.compute_record_id()).or_insert(proof.position);
        assert_eq!(*position, proof.position, "one record at two positions of {:?}", proof.log);
    }

    /// Reads and verifies the first `mailbox_count` logs of each period and archive of a server. Checks that
    /// they hold each record once, and every record that was saved by then. Returns `None` if
    /// the server declines to answer.
    pub fn audit_server(
        &self,
        network: &Network,
        replica: &ReplicaHandle,
        mailbox_count: u32,
    ) -> Option<()> {
        let tip = replica.get_tip()?;
        let checkpoint = tip.checkpoint.clone().verify(network).unwrap();
        let Header { height, .. } = tip.checkpoint.header;
        let tables = tip.checkpoint.header.list_tables(network.get_schedule());
        for mailbox in 0..mailbox_count {
            let prove_heads =
                |period| tip.prove_heads(&MailboxQuery(vec![LogId { period, mailbox }]));
            let proofs = [prove_heads(0).proofs, prove_heads(ARCHIVE_FLAG).proofs].concat();
            assert_eq!(proofs.len(), tip.checkpoint.header.period_roots.len());
            for (&period, proof) in tables.iter().zip(proofs) {
                let log = LogId { period, mailbox };
                let head = proof.verify(network, &checkpoint, log).unwrap();
                let mut records = Vec::new();
                for positions in split_into_pages(0..head.get_length()) {
                    let (length, start, end) = (head.get_length(), positions.start, positions.end);
                    let page = replica.read_page(&PageRequest { log, length, start, end }).ok()?;
                    records.extend_from_slice(
                        head.verify_page(positions, page).unwrap().get_records(),
                    );
                }
                let leaves: BTreeSet<_> = records.iter().map(Record::hash_leaf).collect();
                assert_eq!(leaves.len(), records.len(), "{log:?} holds a record twice");
                for (&(_, position), (record, saved_height)) in
                    self.saved.range((log, 0)..(log, u64::MAX))
                {
                    let is_right = records
                        .get(position as usize)
                        .map_or(*saved_height > height, |held| held == record);
                    assert!(is_right, "{log:?} lacks the record saved at position {position}");
                }
            }
        }
        Some(())
    }
}
