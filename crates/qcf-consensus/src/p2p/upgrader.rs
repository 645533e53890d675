//! Turns a TCP connection into an authenticated, encrypted one, and exchanges the version frames.

use std::{future::ready, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_runtime::Supervisor;
use commonware_stream::{
    SakeCups, Upgrader as _,
    cups::{self, Cups},
    sake::{self, Sake},
};
use qcf_crypto::{
    ed25519::{PublicKey, SigningKey},
    hash::encode_labeled,
};
use qcf_protocol::Digest;
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout};

use super::{
    PeerNetwork,
    connection::{Connection, ConnectionError, FrameReceiver, MAX_FRAME_SIZE},
    handshakes::Handshake,
    socket::split_socket,
    to_engine_key, to_peer_key,
    versions::encode_version_frame,
};
use crate::{PeerKey, ProcessContext};

/// Covers the name lookup and the first retransmission of a SYN.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A server with any wrong clock must still connect, to learn that it is wrong. A replayed
/// handshake cannot be completed.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_millis(u64::MAX);
/// A dialer sends its key and then a signed message that starts with its time. Each of the two has
/// a length prefix of one byte.
const KEY_RANGE: Range<usize> = 1..33;
const TIME_RANGE: Range<usize> = 34..42;

pub(super) struct Upgrader {
    inner: SakeCups<ed25519::PrivateKey, ChaCha20Poly1305>,
    namespace: Vec<u8>,
    context: ProcessContext,
}

impl Upgrader {
    pub(super) fn new(
        context: &ProcessContext,
        network_id: &Digest,
        identity: &SigningKey,
    ) -> Self {
        let seed = Bytes::from_owner(identity.to_bytes());
        let handshake = Sake {
            signer: ed25519::PrivateKey::decode(seed).expect("every 32 bytes are an Ed25519 seed"),
            synchrony_bound: MAX_CLOCK_DIFFERENCE,
            max_handshake_age: MAX_CLOCK_DIFFERENCE,
            version: sake::Version::V1,
        };
        Self {
            inner: Cups::new(handshake, cups::Version::V1),
            // Every version has this namespace, so that a peer of another one is authenticated too.
            namespace: [&encode_labeled("qcf-v1-peers", network_id)[..], b"_STREAM"].concat(),
            context: context.child("p2p"),
        }
    }

    pub(super) async fn dial_peer(
        &self,
        key: &PeerKey,
        address: &str,
    ) -> Result<Connection, ConnectionError> {
        let key = to_engine_key(key).ok_or(ConnectionError::UnacceptablePeer)?;
        let stream = timeout(DIAL_TIMEOUT, qcf_io::dial::connect_endpoint(address)).await??;
        let (reader, writer) = split_socket(stream, Vec::new())?;
        let (inner, context) = (self.inner.clone(), self.context.child("dial"));
        let upgrade = inner.dial(context, &self.namespace, MAX_FRAME_SIZE, key, reader, writer);
        let (mut sender, receiver) = timeout(HANDSHAKE_TIMEOUT, upgrade).await??;
        // The listener's version is read with its first message, which saves a round trip.
        sender.send(encode_version_frame()).await?;
        Ok(Connection { sender, receiver: FrameReceiver::new(receiver) })
    }

    /// Passes the connection on `stream` to the peer of `network` that has dialed it.
    pub(super) async fn accept_peer(
        &self,
        mut stream: TcpStream,
        handshake: Arc<Handshake>,
        network: &PeerNetwork,
    ) -> Result<(), ConnectionError> {
        let mut prefix = vec![0; TIME_RANGE.end];
        stream.read_exact(&mut prefix).await?;
        let key = PublicKey(prefix[KEY_RANGE].try_into().expect("a key has 32 bytes"));
        let time_ms =
            u64::from_be_bytes(prefix[TIME_RANGE].try_into().expect("a time has 8 bytes"));
        let peer = network.get_peer(&key).filter(|peer| !peer.is_blocked());
        let peer = peer.ok_or(ConnectionError::UnacceptablePeer)?;

        let (reader, mut writer) = split_socket(stream, prefix)?;
        // A listener first writes once it has verified the dialer's signature.
        let signed = handshake.clone();
        writer.on_write = Some(Box::new(move || signed.set_signer(key, time_ms)));
        let (inner, context) = (self.inner.clone(), self.context.child("accept"));
        let is_expected = |signer| ready(to_peer_key(&signer) == key);
        let (_, mut sender, receiver) = inner
            .listen(context, &self.namespace, MAX_FRAME_SIZE, is_expected, reader, writer)
            .await?;
        handshake.set_authenticated(key);

        let mut receiver = FrameReceiver::new(receiver);
        // A dialer that expects no version frame would close the connection before it sent anything.
        let version_check = receiver.check_version(&peer, network).await;
        sender.send(encode_version_frame()).await?;
        version_check?;
        peer.accept_connection(Connection { sender, receiver });
        Ok(())
    }
}
