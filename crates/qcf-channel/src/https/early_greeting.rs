//! The greeting as an HTTP/2 extension frame, which a relay that ends the TLS itself sends with its
//! handshake, after its SETTINGS frame. That saves the round trip of a request. Other clients ignore
//! the frame (RFC 9113, section 5.5).

use bytes::Bytes;
use tokio::sync::oneshot;

const FRAME_TYPE: u8 = 0xf3;
/// The length (3 bytes), the type, the flags and the stream id (4 bytes).
const FRAME_HEADER_BYTES: usize = 9;
/// The limit until the client's settings are known. It holds the keys of 150 servers.
const MAX_PAYLOAD_BYTES: usize = 16 << 10;

/// Returns `None` if `greeting` exceeds a frame.
pub fn encode_early_greeting(greeting: &[u8]) -> Option<Vec<u8>> {
    let length = (greeting.len() as u32).to_be_bytes();
    (greeting.len() <= MAX_PAYLOAD_BYTES)
        .then(|| [&length[1..], &[FRAME_TYPE, 0, 0, 0, 0, 0], greeting].concat())
}

/// Returns the function to call with the plaintext of each read, and the receiver of the early
/// greeting. That closes if the listener's second frame is none.
pub fn create_observer() -> (impl FnMut(&[u8]) + use<>, oneshot::Receiver<Bytes>) {
    let (sender, receiver) = oneshot::channel();
    let mut state = Some((sender, Vec::new()));
    let observe = move |bytes: &[u8]| {
        let Some((_, buffer)) = &mut state else { return };
        buffer.extend_from_slice(bytes);
        let second_frame = split_frame(buffer).and_then(|(_, _, rest)| split_frame(rest));
        match second_frame {
            Some((FRAME_TYPE, payload, _)) => {
                let greeting = Bytes::copy_from_slice(payload);
                state.take().map(|(sender, _)| sender.send(greeting));
            }
            None if buffer.len() < 2 * (FRAME_HEADER_BYTES + MAX_PAYLOAD_BYTES) => {}
            _ => state = None,
        }
    };
    (observe, receiver)
}

/// Returns the type and the payload of the first frame, and the bytes after it.
fn split_frame(bytes: &[u8]) -> Option<(u8, &[u8], &[u8])> {
    let (header, rest) = bytes.split_first_chunk::<FRAME_HEADER_BYTES>()?;
    let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
    let (payload, rest) = rest.split_at_checked(length as usize)?;
    Some((header[3], payload, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_second_frame_is_a_greeting_whatever_the_size_of_the_reads() {
        let settings = [0, 0, 0, 4, 0, 0, 0, 0, 0];
        let frame = encode_early_greeting(&[7; 300]).unwrap();
        for read_bytes in 1..400 {
            for settings_count in [1, 2] {
                let (mut observe, mut receiver) = create_observer();
                let bytes = [settings.repeat(settings_count), frame.clone()].concat();
                bytes.chunks(read_bytes).for_each(&mut observe);
                let expected = (settings_count == 1).then(|| Bytes::from(vec![7; 300]));
                assert_eq!(receiver.try_recv().ok(), expected);
            }
        }
    }
}
