//! The replica's part of a snapshot, from which a start gets its state without reading a record.

use std::sync::Arc;

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    CompactTransition, Digest, EpochTransition, Network, Transition, codec::encode,
};
use qcf_store::Store;

use super::{IndexLog, Recovered, has_deleted_period, is_corrupt, read_state, split_version};
use crate::{
    ledger::{IndexChecksum, Ledger, RecordIndex, Summary},
    replica::Tip,
};

/// The first byte. Version 1 ends before the [`DerivedState`]. Versions 1 and 2 hold whole configurations.
const VERSION: u8 = 3;

#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot<T> {
    network_id: Digest,
    transitions: Vec<T>,
    summary: Summary,
}

/// What follows from the logs, and is slow to read from them.
#[derive(BorshSerialize, BorshDeserialize)]
struct DerivedState {
    peaks: Vec<Digest>,
    index_checksum: IndexChecksum,
}

pub fn encode_snapshot(tip: &Tip, index_checksum: IndexChecksum) -> Vec<u8> {
    let snapshot = Snapshot {
        network_id: *tip.network.get_id(),
        transitions: tip.network.list_transitions(),
        summary: Summary::new(&tip.checkpoint, &tip.ledger),
    };
    encode(&(VERSION, snapshot, DerivedState { peaks: tip.ledger.list_peaks(), index_checksum }))
}

/// `metadata` is from [`encode_snapshot`], or `None` in a new store.
pub fn recover_snapshot(
    store: &Store,
    index_log: &mut IndexLog,
    metadata: Option<&[u8]>,
    network: Network,
) -> anyhow::Result<Recovered> {
    let mut recovered = Recovered {
        checkpoint: None,
        ledger: Ledger::create_genesis(&network),
        index: RecordIndex::default(),
        unrestored_summary: None,
        unchecked_heads: Vec::new(),
        entries: Vec::new(),
        network,
    };
    let Some(metadata) = metadata else {
        index_log.clear()?;
        return Ok(recovered);
    };
    let (Snapshot { network_id, transitions, summary }, derived) = decode_snapshot(metadata)?;
    let network = &mut recovered.network;
    ensure!(network_id == *network.get_id(), "the data belongs to network {network_id}");
    network.restore_transitions(transitions)?;
    summary.verify(network)?;
    let header = &summary.checkpoint.header;
    let cutoff_ms = summary.get_expiry_cutoff_ms(network);
    let state = if let Some(DerivedState { peaks, index_checksum }) = derived
        && let Some(index) = index_log.take_index(header.height, header.time_ms, cutoff_ms, index_checksum)
        // Release 0.2, which wrote version 2, dropped the records with a period's last expiry before its closing.
        && (metadata[0] > 2
            || cutoff_ms == header.time_ms
            || index.has_expiry((cutoff_ms / 1000) as u32))
    {
        recovered.unchecked_heads =
            summary.list_heads(network).map(|(log, head)| (log, *head)).collect();
        summary.restore_ledger(network, &peaks).map(|ledger| (ledger, index))
    } else {
        tracing::info!("building the replay index from the mailbox logs");
        index_log.clear()?;
        if has_deleted_period(network, store, &summary) {
            recovered.unrestored_summary = Some(Arc::new(summary));
            return Ok(recovered);
        }
        read_state(network, store, &recovered.ledger, &summary)
    };
    match state {
        Err(error) if is_corrupt(&error) => recovered.unrestored_summary = Some(Arc::new(summary)),
        state => {
            (recovered.ledger, recovered.index) = state?;
            recovered.checkpoint = Some(summary.checkpoint);
        }
    }
    Ok(recovered)
}

pub(super) fn decode_network_id(metadata: &[u8]) -> anyhow::Result<qcf_crypto::Digest> {
    Ok(decode_snapshot(metadata)?.0.network_id)
}

fn decode_snapshot(
    metadata: &[u8],
) -> anyhow::Result<(Snapshot<Transition>, Option<DerivedState>)> {
    let (version, mut content) = split_version(metadata, VERSION)?;
    let snapshot = match version {
        1 | 2 => read_snapshot::<EpochTransition>(&mut content)?,
        _ => read_snapshot::<CompactTransition>(&mut content)?,
    };
    Ok((snapshot, (version > 1).then(|| borsh::from_slice(content)).transpose()?))
}

fn read_snapshot<T: BorshDeserialize + Into<Transition>>(
    content: &mut &[u8],
) -> anyhow::Result<Snapshot<Transition>> {
    let Snapshot::<T> { network_id, transitions, summary } = Snapshot::deserialize(content)?;
    Ok(Snapshot {
        network_id,
        transitions: transitions.into_iter().map(T::into).collect(),
        summary,
    })
}
