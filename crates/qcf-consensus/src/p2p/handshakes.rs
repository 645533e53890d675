//! Bounds the inbound handshakes, so that idle connections neither exhaust the file descriptors nor
//! keep a peer out.
//!
//! A peer's signed first message arrives with its connection. Until then a connection is anonymous,
//! and the oldest anonymous one makes room for a new one. After it, only a handshake that the
//! same peer signed at a later time displaces it. A recorded one is earlier, and stays anonymous.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::PeerKey;

pub(super) const MAX_ANONYMOUS_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Handshakes(Mutex<Table>);

#[derive(Default)]
struct Table {
    next_id: u64,
    /// Each with a sender whose drop cancels the handshake.
    entries: BTreeMap<u64, (Option<Signer>, oneshot::Sender<()>)>,
}

#[derive(Clone, Copy)]
struct Signer {
    peer: PeerKey,
    time_ms: u64,
}

/// An entry in [`Handshakes`], which is removed on drop.
pub(super) struct Handshake {
    handshakes: Arc<Handshakes>,
    id: u64,
}

impl Handshakes {
    /// The receiver completes when the handshake is displaced.
    pub(super) fn start_handshake(self: &Arc<Self>) -> (Handshake, oneshot::Receiver<()>) {
        let (sender, displaced) = oneshot::channel();
        let table = &mut *self.0.lock();
        table.next_id += 1;
        table.entries.insert(table.next_id, (None, sender));
        let mut anonymous = table.entries.iter().rev().filter(|(_, (signer, _))| signer.is_none());
        if let Some((&oldest_id, _)) = anonymous.nth(MAX_ANONYMOUS_COUNT) {
            table.entries.remove(&oldest_id);
        }
        (Handshake { handshakes: self.clone(), id: table.next_id }, displaced)
    }
}

impl Handshake {
    /// Records that the first message has a valid signature of `peer`, and the time `time_ms`.
    pub(super) fn set_signer(&self, peer: PeerKey, time_ms: u64) {
        let entries = &mut self.handshakes.0.lock().entries;
        let is_of_peer = |signer: &Signer| signer.peer == peer;
        entries.retain(|_, (signer, _)| {
            signer.filter(is_of_peer).is_none_or(|signer| signer.time_ms >= time_ms)
        });
        if !entries.values().filter_map(|(signer, _)| signer.as_ref()).any(is_of_peer) {
            entries
                .entry(self.id)
                .and_modify(|(signer, _)| *signer = Some(Signer { peer, time_ms }));
        }
    }

    /// Records that `peer` has completed the handshake, and displaces its other one. A peer can so
    /// make this server wait for the first frame of one connection only.
    pub(super) fn set_authenticated(&self, peer: PeerKey) {
        let entries = &mut self.handshakes.0.lock().entries;
        entries.retain(|&id, (signer, _)| {
            id == self.id || signer.is_none_or(|signer| signer.peer != peer)
        });
        entries
            .entry(self.id)
            .and_modify(|(signer, _)| _ = signer.get_or_insert(Signer { peer, time_ms: u64::MAX }));
    }
}

impl Drop for Handshake {
    fn drop(&mut self) {
        self.handshakes.0.lock().entries.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use qcf_crypto::ed25519::PublicKey;
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn signed_handshake_is_displaced_only_by_a_later_one_of_its_own_signer() {
        let handshakes = Arc::new(Handshakes::default());
        let start_signed = |peer, time_ms| {
            let (handshake, displaced) = handshakes.start_handshake();
            handshake.set_signer(PublicKey([peer; 32]), time_ms);
            (handshake, displaced)
        };
        let is_open = |(_, displaced): &mut (Handshake, oneshot::Receiver<()>)| {
            displaced.try_recv() == Err(TryRecvError::Empty)
        };
        let mut honest = start_signed(1, 500);
        let _replayed = Vec::from_iter((0..=500).map(|time_ms| start_signed(1, time_ms)));
        let mut anonymous = Vec::from_iter((0..1000).map(|_| handshakes.start_handshake()));
        assert_eq!(anonymous.iter_mut().position(is_open), Some(1000 - MAX_ANONYMOUS_COUNT));
        let mut repeated = Vec::from_iter((0..1000).map(|time_ms| start_signed(2, time_ms)));
        assert_eq!(repeated.iter_mut().position(is_open), Some(999));
        assert!(is_open(&mut honest));
        let mut completed = start_signed(2, 0);
        completed.0.set_authenticated(PublicKey([2; 32]));
        assert_eq!([&mut completed, &mut repeated[999]].map(is_open), [true, false]);
    }
}
