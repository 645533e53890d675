//! Bounds the inbound handshakes, so that idle connections neither exhaust the file descriptors nor
//! keep a peer out.
//!
//! A peer's signed first message arrives with its connection. Until then a connection is anonymous,
//! and the oldest anonymous one makes room for a new one. After it, only a newer handshake of the
//! same peer displaces it.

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
    /// The signer of each handshake, and a sender whose drop cancels it.
    entries: BTreeMap<u64, (Option<PeerKey>, oneshot::Sender<()>)>,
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
    /// Records that the first message has a valid signature of `peer`.
    pub(super) fn set_signer(&self, peer: PeerKey) {
        let entries = &mut self.handshakes.0.lock().entries;
        entries.retain(|_, (signer, _)| *signer != Some(peer));
        entries.entry(self.id).and_modify(|(signer, _)| *signer = Some(peer));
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
    fn signed_handshake_is_displaced_only_by_its_own_signer() {
        let handshakes = Arc::new(Handshakes::default());
        let start_signed = |peer| {
            let (handshake, displaced) = handshakes.start_handshake();
            handshake.set_signer(PublicKey([peer; 32]));
            (handshake, displaced)
        };
        let is_open = |(_, displaced): &mut (Handshake, oneshot::Receiver<()>)| {
            displaced.try_recv() == Err(TryRecvError::Empty)
        };
        let mut honest = start_signed(1);
        let mut anonymous = Vec::from_iter((0..1000).map(|_| handshakes.start_handshake()));
        assert_eq!(anonymous.iter_mut().position(is_open), Some(1000 - MAX_ANONYMOUS_COUNT));
        let mut repeated = Vec::from_iter((0..1000).map(|_| start_signed(2)));
        assert_eq!(repeated.iter_mut().position(is_open), Some(999));
        assert!(is_open(&mut honest));
    }
}
