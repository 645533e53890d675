//! Reads every mailbox log of this server from its disk, and hashes the records again.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result};
use qcf_protocol::{
    Digest, LogId, MailboxQuery, PageRequest, Record,
    mailbox::split_into_pages,
    merkle::compute_root,
    mixing::{ENVELOPE_RECORD_COUNT, ManifestPart, StoredEnvelope, TableKind},
};
use qcf_server::{ReplicaHandle, Tip};

use super::control::DumpRequest;
use crate::history::{BatchEntry, Encoded, Entry, HistoryWriter, LogEntry};

/// Writes a `log` line for each non-empty log under the latest checkpoint, and returns its height.
/// The reference server adds the `batch` lines.
pub fn dump_logs(replica: &ReplicaHandle, request: DumpRequest, path: &Path) -> Result<u64> {
    let tip = replica.get_tip().context("the server has no checkpoint")?;
    let header = &tip.checkpoint.header;
    let writer = HistoryWriter::create(path)?;
    for (index, period) in header.list_periods(tip.network.get_schedule()).into_iter().enumerate() {
        for mailbox in 0..tip.network.get_config().parameters.get_layout(period).get_mailbox_count()
        {
            let log = LogId { period, mailbox };
            let heads = tip.prove_heads(&MailboxQuery(vec![log]));
            let length =
                heads.proofs.get(index).with_context(|| format!("no head of {log:?}"))?.head.length;
            if length > 0 {
                let leaves = read_leaves(replica, log, length)?;
                let (server, root) = (request.server, compute_root(&leaves));
                let leaves = request.has_leaves.then_some(Encoded(leaves));
                writer.write_entry(&Entry::Log(LogEntry { server, log, length, root, leaves }));
            }
        }
    }
    if request.has_leaves {
        read_batches(replica, &tip)?
            .into_iter()
            .for_each(|batch| writer.write_entry(&Entry::Batch(batch)));
    }
    writer.flush()?;
    Ok(header.height)
}

fn read_leaves(replica: &ReplicaHandle, log: LogId, length: u64) -> Result<Vec<Digest>> {
    let mut leaves = Vec::new();
    read_pages(replica, log, length, |records| {
        leaves.extend(records.iter().map(Record::hash_leaf))
    })?;
    Ok(leaves)
}

fn read_batches(replica: &ReplicaHandle, tip: &Tip) -> Result<Vec<BatchEntry>> {
    let mut batches = BTreeMap::<_, (Option<u64>, Vec<_>)>::new();
    let ledger = tip.get_ledger();
    for &(table, _) in ledger.mixing_proof.iter().flat_map(|proof| &proof.view.tables) {
        let kind = TableKind::from_table(table);
        for mailbox in 0..kind.get_log_count().unwrap_or(0) {
            let log = LogId { period: table, mailbox };
            read_pages(replica, log, ledger.get_length(log), |records| {
                if let TableKind::Manifests { .. } = kind {
                    for part in records.iter().map(ManifestPart::decode) {
                        batches.entry(part.batch).or_default().1.extend(part.entries);
                    }
                    return;
                }
                // A page has an even number of records.
                let envelopes = records.chunks(ENVELOPE_RECORD_COUNT as usize);
                for envelope in envelopes.filter_map(StoredEnvelope::decode) {
                    *batches.entry(envelope.batch).or_default().0.get_or_insert(0) += 1;
                }
            })?;
        }
    }
    let mut entries = Vec::new();
    for (id, (envelope_count, manifest)) in batches {
        let (slot, index, period) =
            (id.slot, id.index, tip.network.get_mixing_slot(id.slot)?.period);
        entries.push(BatchEntry {
            slot,
            index,
            envelope_count,
            period,
            manifest: Encoded(manifest),
        });
    }
    Ok(entries)
}

fn read_pages(
    replica: &ReplicaHandle,
    log: LogId,
    length: u64,
    mut add_records: impl FnMut(&[Record]),
) -> Result<()> {
    for range in split_into_pages(0..length) {
        let request = PageRequest { log, length, start: range.start, end: range.end };
        add_records(&replica.read_page(&request).with_context(|| format!("{request:?}"))?.records);
    }
    Ok(())
}
