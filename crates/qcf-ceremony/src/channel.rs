//! An authenticated, encrypted, forward-secret channel between two identity keys.
//!
//! The dialer sends its identity key in the clear, and both sides run Commonware's SAKE handshake.
//! Each later frame is a big-endian `u32` length, a ChaCha20-Poly1305 ciphertext and its tag.

use std::io;

use commonware_codec::{Copying, DecodeExt, Encode, FixedSize, Read};
use commonware_cryptography::{
    ChaCha20Poly1305, Cipher, Signer,
    ed25519::{PrivateKey, PublicKey},
    handshake::sake,
    transcript::Transcript,
};
use commonware_math::algebra::Random;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};
use zeroize::Zeroizing;

/// Upper bound on a frame. The largest message, an echo, takes about 220 bytes a member.
const MAX_FRAME_BYTES: usize = 256 * 1024;
const NAMESPACE: &[u8] = b"qcf ceremony channel v1";
const DIALER_TO_LISTENER: &[u8] = b"dialer to listener";
const LISTENER_TO_DIALER: &[u8] = b"listener to dialer";

pub(crate) struct Channel {
    pub sender: FrameSender,
    pub receiver: FrameReceiver,
}

pub(crate) struct FrameSender {
    stream: OwnedWriteHalf,
    /// `None` after a failure.
    cipher: Option<ChaCha20Poly1305>,
}

pub(crate) struct FrameReceiver {
    stream: OwnedReadHalf,
    /// `None` after a failure.
    cipher: Option<ChaCha20Poly1305>,
}

impl Channel {
    /// Runs the dialer's side of the handshake. Fails unless the listener holds `peer`.
    pub async fn dial(
        mut stream: TcpStream,
        identity: &PrivateKey,
        peer: &PublicKey,
    ) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let (state, syn) = sake::dial_start(rand::rng(), build_context(identity, peer));
        stream.write_all(&(identity.public_key(), syn).encode()).await?;
        let syn_ack = read_fixed(&mut stream).await?;
        let (ack, transcript) = sake::dial_end(state, syn_ack).map_err(io::Error::other)?;
        stream.write_all(&ack.encode()).await?;
        Ok(Self::new(stream, &transcript, DIALER_TO_LISTENER, LISTENER_TO_DIALER))
    }

    /// Runs the listener's side of the handshake. Returns the dialer's index in `members`.
    pub async fn accept(
        mut stream: TcpStream,
        identity: &PrivateKey,
        members: &[PublicKey],
    ) -> io::Result<(usize, Self)> {
        stream.set_nodelay(true)?;
        let peer: PublicKey = read_fixed(&mut stream).await?;
        let index = members
            .iter()
            .position(|member| *member == peer)
            .ok_or_else(|| io::Error::other("the dialer is not a member of this ceremony"))?;
        let syn = read_fixed(&mut stream).await?;
        let (state, syn_ack) = sake::listen_start(rand::rng(), build_context(identity, &peer), syn)
            .map_err(io::Error::other)?;
        stream.write_all(&syn_ack.encode()).await?;
        let ack = read_fixed(&mut stream).await?;
        let transcript = sake::listen_end(state, ack).map_err(io::Error::other)?;
        Ok((index, Self::new(stream, &transcript, LISTENER_TO_DIALER, DIALER_TO_LISTENER)))
    }

    fn new(
        stream: TcpStream,
        transcript: &Transcript,
        send_label: &'static [u8],
        receive_label: &'static [u8],
    ) -> Self {
        let derive_cipher = |label| Some(ChaCha20Poly1305::random(transcript.noise(label)));
        let (read_half, write_half) = stream.into_split();
        Self {
            sender: FrameSender { stream: write_half, cipher: derive_cipher(send_label) },
            receiver: FrameReceiver { stream: read_half, cipher: derive_cipher(receive_label) },
        }
    }
}

impl FrameSender {
    pub async fn send_frame(&mut self, plaintext: &[u8]) -> io::Result<()> {
        let length = u32::try_from(plaintext.len()).map_err(io::Error::other)?.to_be_bytes();
        let mut frame = Zeroizing::new([&length, plaintext].concat());
        let (cipher, tag) = (self.cipher.take())
            .and_then(|cipher| cipher.seal(&[], &mut frame[length.len()..]))
            .ok_or_else(|| io::Error::other("frame encryption failed"))?;
        self.cipher = Some(cipher);
        frame.extend_from_slice(&tag);
        self.stream.write_all(&frame).await
    }
}

impl FrameReceiver {
    pub async fn receive_frame(&mut self) -> io::Result<Zeroizing<Vec<u8>>> {
        let length = self.stream.read_u32().await? as usize;
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other(format!(
                "a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}"
            )));
        }
        let mut frame = Zeroizing::new(vec![0; length]);
        self.stream.read_exact(&mut frame).await?;
        let tag = read_fixed(&mut self.stream).await?;
        self.cipher = self.cipher.take().and_then(|cipher| cipher.open(&[], &mut frame, &tag));
        match self.cipher {
            Some(_) => Ok(frame),
            None => Err(io::Error::other("frame authentication failed")),
        }
    }
}

/// The timestamp is constant, so a skewed clock cannot stop a ceremony. A replayed first message
/// costs the listener one signature and then fails key confirmation.
fn build_context(identity: &PrivateKey, peer: &PublicKey) -> sake::Context<PrivateKey, PublicKey> {
    sake::Context::new(NAMESPACE, 0, 0..1, identity.clone(), peer.clone(), sake::Version::V1)
}

async fn read_fixed<T: Read<Cfg = ()> + FixedSize>(
    stream: &mut (impl AsyncReadExt + Unpin),
) -> io::Result<T> {
    let mut bytes = vec![0; T::SIZE];
    stream.read_exact(&mut bytes).await?;
    T::decode(Copying(&bytes)).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Member 0 listens and admits members 0 and 1. The keys are given by their seeds.
    async fn connect(dialer: u64, expected_listener: u64) -> io::Result<(Channel, Channel)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let stream = TcpStream::connect(listener.local_addr()?).await?;
        let members = [0, 1].map(|seed| PrivateKey::from_seed(seed).public_key());
        let [dialer, expected, identity] =
            [dialer, expected_listener, 0].map(PrivateKey::from_seed);
        let (accepted, _) = listener.accept().await?;
        let expected_key = expected.public_key();
        let (dialed, (index, accepted)) = tokio::try_join!(
            Channel::dial(stream, &dialer, &expected_key),
            Channel::accept(accepted, &identity, &members)
        )?;
        assert_eq!(index, 1);
        Ok((dialed, accepted))
    }

    #[tokio::test]
    async fn both_sides_are_authenticated() {
        assert!(connect(1, 0).await.is_ok());
        assert!(connect(2, 0).await.is_err());
        assert!(connect(1, 2).await.is_err());
    }

    #[tokio::test]
    async fn frames_are_encrypted_and_cannot_be_reflected() {
        let (mut dialed, mut accepted) = connect(1, 0).await.unwrap();
        dialed.sender.send_frame(&[7; 32]).await.unwrap();
        let mut frame = [0; 4 + 32 + 16];
        accepted.receiver.stream.read_exact(&mut frame).await.unwrap();
        assert_ne!(frame[4..36], [7; 32]);
        dialed.sender.stream.write_all(&frame).await.unwrap();
        assert_eq!(*accepted.receiver.receive_frame().await.unwrap(), [7; 32]);
        accepted.sender.stream.write_all(&frame).await.unwrap();
        assert!(dialed.receiver.receive_frame().await.is_err());
    }

    #[tokio::test]
    async fn oversized_frame_is_refused_before_it_is_read() {
        let (mut dialed, mut accepted) = connect(1, 0).await.unwrap();
        dialed.sender.stream.write_u32(u32::MAX).await.unwrap();
        let error = accepted.receiver.receive_frame().await.unwrap_err();
        assert!(error.to_string().contains("exceeds the limit"), "{error}");
    }
}
