//! Splits the large messages of a connection into fragments, between which other messages pass, and joins
//! those of the peer. Each fragment is acknowledged, which drives the [`SendWindow`].

use std::sync::{
    Arc, Weak,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    connection::{ConnectionError, MAX_FRAME_SIZE},
    send_window::{SendWindow, UplinkLoad},
};
use crate::Channel;

/// The first byte of a frame with the next bytes of a larger frame.
const FRAGMENT_TAG: u8 = 0x80;
const LAST_FRAGMENT_TAG: u8 = 0x81;
/// Its one further byte counts the fragments that have arrived since the last acknowledgement.
const ACKNOWLEDGEMENT_TAG: u8 = 0x82;

/// The window sizes of the connections of a server that have a message in fragments on its way.
#[derive(Clone, Default)]
pub(super) struct Uplink(Arc<Mutex<Vec<Weak<AtomicUsize>>>>);

pub(super) struct Fragments {
    window: SendWindow,
    start_time: Instant,
    /// The rest of the outgoing frame.
    outgoing: Option<bytes::buf::Chain<Bytes, Bytes>>,
    /// Held while this connection counts as sending, with its entry there.
    uplink: Option<(Uplink, Arc<AtomicUsize>)>,
    /// The start of the incoming frame.
    incoming: Vec<u8>,
    /// The incoming fragments that are not yet acknowledged.
    arrival_count: usize,
}

pub(super) fn is_fragment(frame: &[u8]) -> bool {
    matches!(frame, [FRAGMENT_TAG | LAST_FRAGMENT_TAG, ..])
}

/// Returns the number of fragments that `frame` acknowledges, if it is an acknowledgement.
pub(super) fn decode_acknowledgement(frame: &[u8]) -> Option<usize> {
    let &[ACKNOWLEDGEMENT_TAG, count] = frame else { return None };
    Some(count.into())
}

impl Uplink {
    fn add_connection(&self) -> Arc<AtomicUsize> {
        let window_size = Arc::default();
        self.0.lock().push(Arc::downgrade(&window_size));
        window_size
    }

    fn get_load(&self) -> UplinkLoad {
        let mut sizes = self.0.lock();
        sizes.retain(|size| size.strong_count() > 0);
        let max_size = sizes.iter().filter_map(Weak::upgrade).map(|it| it.load(Relaxed)).max();
        UplinkLoad { connection_count: sizes.len().max(1), max_window_size: max_size.unwrap_or(0) }
    }
}

impl Fragments {
    pub(super) fn new() -> Self {
        let (window, outgoing, uplink, incoming) = Default::default();
        Self { window, start_time: Instant::now(), outgoing, uplink, incoming, arrival_count: 0 }
    }

    pub(super) fn has_outgoing_message(&self) -> bool {
        self.outgoing.is_some()
    }

    /// No message is outgoing.
    pub(super) fn start_message(&mut self, channel: Channel, bytes: Bytes, uplink: &Uplink) {
        self.outgoing = Some(Bytes::from(vec![channel as u8]).chain(bytes));
        self.uplink.get_or_insert_with(|| (uplink.clone(), uplink.add_connection()));
    }

    /// Returns the next fragment of the outgoing message, if the window admits it.
    pub(super) fn take_fragment(&mut self) -> Option<Vec<u8>> {
        let (rest, (uplink, window_size)) = (self.outgoing.as_mut()?, self.uplink.as_ref()?);
        window_size.store(self.window.get_size(uplink.get_load().connection_count), Relaxed);
        let load = uplink.get_load();
        let now = self.start_time.elapsed();
        let size = self.window.start_fragment(rest.remaining(), load, now)?;
        let mut frame = vec![FRAGMENT_TAG; 1 + size];
        rest.copy_to_slice(&mut frame[1..]);
        if !rest.has_remaining() {
            (frame[0], self.outgoing) = (LAST_FRAGMENT_TAG, None);
        }
        Some(frame)
    }

    pub(super) fn receive_acknowledgement(&mut self, count: usize) -> Result<(), ConnectionError> {
        if !(1..=self.window.count_unacknowledged()).contains(&count) {
            return Err(ConnectionError::WrongAcknowledgement(count));
        }
        (0..count).for_each(|_| self.window.finish_fragment(self.start_time.elapsed()));
        if self.outgoing.is_none() && self.window.count_unacknowledged() == 0 {
            self.uplink = None;
        }
        Ok(())
    }

    /// Returns the frame that `fragment` completes.
    pub(super) fn receive_fragment(
        &mut self,
        fragment: &[u8],
    ) -> Result<Option<Bytes>, ConnectionError> {
        if self.incoming.len() + fragment[1..].len() > MAX_FRAME_SIZE as usize {
            return Err(ConnectionError::OversizedFragments);
        }
        self.incoming.extend_from_slice(&fragment[1..]);
        self.arrival_count += 1;
        // The budget of the peer counts no spare capacity.
        let take_frame = || std::mem::take(&mut self.incoming).into_boxed_slice().into();
        Ok((fragment[0] == LAST_FRAGMENT_TAG).then(take_frame))
    }

    pub(super) fn take_acknowledgement(&mut self) -> Option<Vec<u8>> {
        let count = u8::try_from(self.arrival_count).unwrap_or(u8::MAX);
        self.arrival_count -= usize::from(count);
        (count > 0).then(|| vec![ACKNOWLEDGEMENT_TAG, count])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_message_stops_at_the_window_and_arrives_whole() {
        let (mut sender, mut receiver, uplink) =
            (Fragments::new(), Fragments::new(), Uplink::default());
        let message = Bytes::from_iter((0..=250).cycle().take(1 << 20));
        sender.start_message(Channel::Recovery, message.clone(), &uplink);
        let (mut frame, mut round_count) = (None, 0);
        while frame.is_none() {
            while let Some(fragment) = sender.take_fragment() {
                frame = receiver.receive_fragment(&fragment).unwrap();
            }
            assert_eq!(Arc::strong_count(&uplink.0), 2);
            let count = decode_acknowledgement(&receiver.take_acknowledgement().unwrap());
            sender.receive_acknowledgement(count.unwrap()).unwrap();
            round_count += 1;
        }
        assert_eq!(frame.unwrap(), [&[Channel::Recovery as u8], &message[..]].concat());
        assert_eq!((round_count, Arc::strong_count(&uplink.0)), (8, 1));
    }

    #[tokio::test]
    async fn false_acknowledgements_and_endless_fragments_are_errors() {
        let mut fragments = Fragments::new();
        assert!([0, 1].into_iter().all(|count| fragments.receive_acknowledgement(count).is_err()));
        let fragment = vec![FRAGMENT_TAG; 1 + MAX_FRAME_SIZE as usize];
        assert!(matches!(fragments.receive_fragment(&fragment), Ok(None)));
        assert!(fragments.receive_fragment(&fragment[..2]).is_err());
    }
}
