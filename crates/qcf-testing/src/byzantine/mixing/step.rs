//! Computes hops and slices outside a replica, for an attack to alter.

use qcf_mixnet::{
    BatchContext, CheckShare, DecodedKeySet, DecodedRows, HopContext, KeyShares, RowList, Shuffle,
    ShuffleSecret, Slice, SliceContext, SlicePlaintexts,
};
use qcf_protocol::{
    PageRequest, ServerIndex,
    mailbox::split_into_pages,
    mixing::{
        Attestations, ENVELOPE_RECORD_COUNT, HopId, HopStatement, SliceCertificate, SliceResult,
        StoredEnvelope, get_threshold,
    },
};
use qcf_server::MixingState;

use crate::{cluster::Cluster, disk::list_tree};

/// The next hop or the decryption of the oldest batch, which is closed.
pub struct BatchStep {
    pub hop: HopId,
    pub is_decryption: bool,
    pub(super) state: MixingState,
    context: BatchContext,
    key_set: DecodedKeySet,
}

impl BatchStep {
    pub fn find(cluster: &Cluster, state: MixingState) -> Option<Self> {
        let (&id, batch) = state.batches.first_key_value()?;
        batch.closing_ms?;
        Some(Self {
            hop: batch.get_next_hop(id),
            is_decryption: batch.is_shuffled(&cluster.network),
            context: id.create_context(&cluster.network, batch.key_number),
            key_set: state.keys.find_key(batch.key_number)?.public.decode().unwrap(),
            state,
        })
    }

    pub fn find_committed(cluster: &Cluster) -> Option<Self> {
        Self::find(cluster, cluster.get_mixing_state())
    }

    pub(super) fn get_key_set_digest(&self) -> qcf_protocol::Digest {
        self.key_set.get_digest()
    }

    /// Returns `None` if no server has the rows.
    pub(super) fn read_input(&self, cluster: &Cluster) -> Option<DecodedRows> {
        let batch = &self.state.batches[&self.hop.batch];
        if batch.output.is_some() {
            return self.read_output(cluster)?.decode().ok();
        }
        let replica = cluster.get_replica(*cluster.list_honest_members().first()?)?;
        let (log, positions) = (batch.slot.get_envelope_log(), batch.get_positions());
        let (length, mut records) = (positions.end, Vec::new());
        for page in split_into_pages(positions) {
            let request = PageRequest { log, length, start: page.start, end: page.end };
            records.extend(replica.read_page(&request).ok()?.records);
        }
        let envelopes = records.chunks(ENVELOPE_RECORD_COUNT as usize);
        let rows = envelopes.map(|records| StoredEnvelope::decode(records).unwrap().sealed.row);
        DecodedRows::create_first_input(
            &self.context,
            &Vec::from_iter(rows),
            batch.slot.cover_count,
        )
        .ok()
    }

    /// Returns as many rows as the batch has, all of which are cover.
    pub(super) fn create_cover_input(&self) -> DecodedRows {
        let row_count = self.state.batches[&self.hop.batch].count_rows();
        DecodedRows::create_first_input(&self.context, &[], row_count as u32).unwrap()
    }

    pub(super) fn shuffle_rows(
        &self,
        cluster: &mut Cluster,
        author: ServerIndex,
        input: &DecodedRows,
    ) -> (HopStatement, Shuffle) {
        let (key, rng) = (self.key_set.get_encryption_key(), &mut cluster.rng);
        let context = HopContext { batch: self.context, hop: self.hop.index, author };
        let secret = ShuffleSecret::generate(key, input.get_row_count(), rng).unwrap();
        let shuffle = secret.shuffle(&context, input, rng).unwrap();
        let statement = HopStatement {
            key_number: self.context.key_number,
            hop: self.hop,
            author,
            input_digest: input.get_digest(),
            output_digest: shuffle.output.get_digest(),
            proof_digest: shuffle.proof.compute_digest(),
        };
        (statement, shuffle)
    }

    /// Returns the committed output of the last hop, from any server's disk.
    pub(super) fn read_output(&self, cluster: &Cluster) -> Option<RowList> {
        let digest = self.state.batches[&self.hop.batch].output?.digest;
        let directories = cluster.servers.iter().map(|it| it.disk.data.path().join("mixing"));
        directories
            .filter(|directory| directory.try_exists().unwrap())
            .flat_map(|directory| list_tree(&directory))
            .filter_map(|path| RowList::from_bytes(std::fs::read(path).ok()?).ok())
            .find(|rows| rows.get_digest() == digest)
    }

    pub(super) fn decode_slice(&self, rows: &RowList, index: u32) -> Slice {
        let context = SliceContext { batch: self.context, output_digest: rows.get_digest(), index };
        Slice::decode(&context, rows).unwrap()
    }

    /// Uses the key shares of the first f + 1 members, as no attack can.
    pub(super) fn decrypt_slice(&self, cluster: &mut Cluster, slice: &Slice) -> SlicePlaintexts {
        let members = cluster.list_members();
        let create_list = |&server: &usize| {
            let shares = self.find_key_shares(cluster, server).unwrap();
            let list = slice.create_shares(&self.key_set, &shares, &mut cluster.rng).unwrap();
            slice.verify_shares(&self.key_set, &list).unwrap()
        };
        let lists = Vec::from_iter(members[..get_threshold(members.len())].iter().map(create_list));
        slice.combine_shares(&self.key_set, &lists).unwrap()
    }

    pub(super) fn create_result(&self, slice: &Slice, plaintexts: &SlicePlaintexts) -> SliceResult {
        let slot = self.state.batches[&self.hop.batch].slot;
        let parts = plaintexts.decode_records(slot.get_log_count());
        SliceResult {
            statement: slice.compute_statement(&self.key_set, plaintexts).unwrap(),
            records: parts.iter().map(|parts| slot.create_record(parts)).collect(),
        }
    }

    /// Returns `None` if `server` has no shares of the key.
    pub(super) fn create_check_share(
        &self,
        cluster: &mut Cluster,
        server: usize,
        slice: &Slice,
        plaintexts: &SlicePlaintexts,
    ) -> Option<CheckShare> {
        let shares = self.find_key_shares(cluster, server)?;
        Some(slice.attest(&self.key_set, &shares, plaintexts, &mut cluster.rng).ok()?.1)
    }

    /// The first f + 1 members attest, as no attack can make them.
    pub(super) fn certify_slice(
        &self,
        cluster: &mut Cluster,
        slice: &Slice,
        plaintexts: &SlicePlaintexts,
    ) -> SliceCertificate {
        let (result, members) = (self.create_result(slice, plaintexts), cluster.list_members());
        let threshold = get_threshold(members.len());
        let shares = members[..threshold]
            .iter()
            .map(|&server| self.create_check_share(cluster, server, slice, plaintexts).unwrap())
            .collect();
        let attestations = attest_message(cluster, threshold, &result.encode_attestation());
        SliceCertificate { result, attestations, shares }
    }

    fn find_key_shares(&self, cluster: &Cluster, server: usize) -> Option<KeyShares> {
        cluster.servers[server]
            .disk
            .keys
            .lock()
            .mixing_shares
            .get(&self.context.key_number)
            .cloned()
    }
}

/// Returns the signatures of the first `signer_count` members.
pub(super) fn attest_message(
    cluster: &Cluster,
    signer_count: usize,
    message: &[u8],
) -> Attestations {
    let keys = cluster.list_members().into_iter().map(|it| &cluster.keys.servers[it].signing_key);
    Attestations::aggregate((0..).zip(keys.take(signer_count).map(|key| key.sign(message))))
        .unwrap()
}

/// Returns valid points that are not the decryption of the first slice of `rows`.
pub(super) fn invent_plaintexts(rows: &RowList) -> SlicePlaintexts {
    let points = rows.get_slice_bytes(0).unwrap().as_chunks::<32>().0;
    let rows = points.chunks(qcf_mixnet::COLUMN_COUNT);
    SlicePlaintexts(rows.map(|row| row[1..].try_into().unwrap()).collect())
}
