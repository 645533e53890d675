//! Adds the limits of `handshakes` and `flow_control`, and the exchange of `versions`, to the
//! library's encrypted connections.

use std::{convert::Infallible, sync::Arc};

use bytes::Bytes;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_runtime::{Clock, IoBufs, Sink, Stream};
use commonware_stream::{Receiver, SakeCups, Upgrader, cups};
use qcf_protocol::version::VersionMismatch;
use rand::CryptoRng;
use tokio::sync::oneshot;

use super::{
    flow_control::PeerBudgets,
    handshakes::Handshakes,
    to_peer_key,
    versions::{PeerVersions, encode_version_frame},
};
use crate::PeerKey;

type Inner = SakeCups<ed25519::PrivateKey, ChaCha20Poly1305>;

#[derive(Clone)]
pub(super) struct LimitedUpgrader {
    inner: Inner,
    budgets: Arc<PeerBudgets>,
    versions: Arc<PeerVersions>,
    handshakes: Arc<Handshakes>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum UpgradeError {
    #[error(transparent)]
    Failed(#[from] commonware_stream::sake::Error),
    #[error(transparent)]
    Frame(#[from] cups::Error),
    #[error(transparent)]
    Version(#[from] VersionMismatch),
    #[error("a newer handshake displaced this one")]
    Displaced,
}

pub(super) struct LimitedReceiver<R> {
    inner: R,
    peer: PeerKey,
    budgets: Arc<PeerBudgets>,
    /// `None` once the version frame has been read.
    versions: Option<Arc<PeerVersions>>,
}

/// Reports its first write. A listener first writes once it has verified the dialer's signature.
pub(super) struct ObservedSink<O> {
    inner: O,
    first_write: Option<oneshot::Sender<()>>,
}

impl LimitedUpgrader {
    pub(super) fn new(
        inner: Inner,
        budgets: Arc<PeerBudgets>,
        versions: Arc<PeerVersions>,
    ) -> Self {
        Self { inner, budgets, versions, handshakes: Arc::default() }
    }
}

impl Upgrader for LimitedUpgrader {
    const MAX_SIZE: u32 = <Inner as Upgrader>::MAX_SIZE;

    type PublicKey = ed25519::PublicKey;
    type Error = UpgradeError;
    type Sender<I: Stream, O: Sink> = <Inner as Upgrader>::Sender<I, ObservedSink<O>>;
    type Receiver<I: Stream, O: Sink> =
        LimitedReceiver<<Inner as Upgrader>::Receiver<I, ObservedSink<O>>>;

    fn public_key(&self) -> Self::PublicKey {
        self.inner.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        max_message_size: u32,
        peer: Self::PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), UpgradeError> {
        let (key, sink) = (to_peer_key(&peer), ObservedSink { inner: sink, first_write: None });
        let (mut sender, inner) =
            self.inner.dial(context, namespace, max_message_size, peer, stream, sink).await?;
        // The listener's version is read with its first message, which saves a round trip.
        sender.send(encode_version_frame()).await?;
        let (budgets, versions) = (self.budgets, Some(self.versions));
        Ok((sender, LimitedReceiver { inner, peer: key, budgets, versions }))
    }

    async fn listen<C, I, O, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_message_size: u32,
        is_acceptable: B,
        stream: I,
        sink: O,
    ) -> Result<(Self::PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), UpgradeError>
    where
        C: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(Self::PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let (handshake, displaced) = self.handshakes.start_handshake();
        let ((claim_sender, claim), (write_sender, first_write)) =
            (oneshot::channel(), oneshot::channel());
        let is_acceptable = |peer: Self::PublicKey| {
            let _ = claim_sender.send(to_peer_key(&peer));
            is_acceptable(peer)
        };
        let record_signer = async {
            if let (Ok(peer), Ok(())) = (claim.await, first_write.await) {
                handshake.set_signer(peer);
            }
            std::future::pending::<Infallible>().await
        };
        let sink = ObservedSink { inner: sink, first_write: Some(write_sender) };
        let upgrade =
            self.inner.listen(context, namespace, max_message_size, is_acceptable, stream, sink);
        let (peer, mut sender, inner) = tokio::select! {
            biased;
            result = upgrade => result?,
            never = record_signer => match never {},
            _ = displaced => return Err(UpgradeError::Displaced),
        };
        let (budgets, versions) = (self.budgets, Some(self.versions));
        let mut receiver = LimitedReceiver { inner, peer: to_peer_key(&peer), budgets, versions };
        // A dialer that expects no version frame would close the connection before it sent anything.
        let version_check = receiver.check_version().await;
        sender.send(encode_version_frame()).await?;
        version_check?;
        Ok((peer, sender, receiver))
    }
}

impl<R: Receiver<Error = cups::Error>> Receiver for LimitedReceiver<R> {
    type Error = UpgradeError;

    async fn recv(&mut self) -> Result<IoBufs, UpgradeError> {
        self.check_version().await?;
        Ok(self.receive_frame().await?.into())
    }
}

impl<R: Receiver<Error = cups::Error>> LimitedReceiver<R> {
    /// Reads the peer's version frame, unless an earlier call has.
    async fn check_version(&mut self) -> Result<(), UpgradeError> {
        if let Some(versions) = self.versions.take() {
            let frame = self.receive_frame().await?;
            versions.check_frame(&self.peer, &frame)?;
        }
        Ok(())
    }

    async fn receive_frame(&mut self) -> Result<Bytes, cups::Error> {
        // Waiting comes first, so that a new connection reads nothing while the peer is in debt.
        self.budgets.wait_for_balance(self.peer).await;
        let frame = Bytes::from(self.inner.recv().await?.coalesce());
        Ok(self.budgets.charge_receive(self.peer, frame).await)
    }
}

impl<O: Sink> Sink for ObservedSink<O> {
    async fn send(
        &mut self,
        bytes: impl Into<IoBufs> + Send,
    ) -> Result<(), commonware_runtime::Error> {
        if let Some(sender) = self.first_write.take() {
            let _ = sender.send(());
        }
        self.inner.send(bytes).await
    }
}
