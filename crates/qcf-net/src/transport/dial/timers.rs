//! Every timer of dialing, and those of an open connection that depend on its route.

use std::time::Duration;

use qcf_channel::MAX_ROUND_TRIP;
use qcf_protocol::oblivious::MAX_SEALED_STREAM_SIZE;

/// A stage of a dial takes one round trip, which is not yet measured.
pub const IDLE_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_mul(2);
/// An anonymity network builds a circuit and opens a stream on it, in about four round trips.
pub const TUNNEL_TIMEOUT: Duration = Duration::from_secs(30);
/// The deadline of a race.
pub const RACE_TIMEOUT: Duration = Duration::from_secs(60);
/// The deadline of a race whose operation can return to a relay that it has left, plus
/// [`REPLACEMENT_ROUND_TRIP_COUNT`] measured round trips.
pub const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
pub const REPLACEMENT_ROUND_TRIP_COUNT: u32 = 5;
/// Added to the delay before the next dial, by the number of late dials, since the link may be the cause.
pub const STAGGER_BACKOFF: [Duration; 3] =
    [Duration::ZERO, Duration::from_millis(400), Duration::from_millis(1200)];
/// A later dial on a new circuit would only prolong the failure of an outage.
pub const MAX_REDIAL_DELAY: Duration = Duration::from_secs(30);
/// A proxy that serves one connection at a time may stay busy for this long after the end of one.
pub const PROXY_RELEASE_TIME: Duration = Duration::from_secs(2);
/// The delay before the repeat of a dial that the proxy has not served.
pub const PROXY_RETRY_DELAY: Duration = Duration::from_millis(250);

/// The timing of the path from the device to the relays.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// A dial is late after this long, plus two round trips if they are measured.
    pub dial_delay: Duration,
    /// If present, it replaces `dial_delay` once the handshake starts: that is late if it takes this much
    /// longer than the earlier stages did.
    pub handshake_delay: Option<Duration>,
    /// Whether a second connection to one relay takes another path.
    pub has_circuits: bool,
    /// Outside an outage, the wait for late dials takes this much of a step's timeout at most.
    pub max_counted_wait: Duration,
    /// See [`qcf_channel::ConnectionOptions::silence_timeout`].
    pub silence_timeout: Duration,
    /// A connection may lag for this long, plus twice the duration of its handshake.
    pub lag_timeout: Duration,
    /// Replaces the default of [`qcf_channel::ConnectionOptions::stream_window_bytes`].
    pub stream_window_bytes: Option<u32>,
}

impl Route {
    pub const DIRECT: Self = Self {
        dial_delay: Duration::from_millis(400),
        handshake_delay: None,
        has_circuits: false,
        max_counted_wait: Duration::from_secs(3),
        silence_timeout: Duration::from_millis(600),
        lag_timeout: Duration::from_secs(2),
        // No window update is sent while a lost packet holds up what has arrived behind it.
        stream_window_bytes: Some(MAX_SEALED_STREAM_SIZE as u32),
    };

    /// The proxy's own connection and name lookup add to a dial.
    pub const HTTP_PROXY: Self = Self { dial_delay: Duration::from_millis(800), ..Self::DIRECT };

    /// A circuit takes one round trip to connect once it is built, and often pauses for a few seconds.
    pub const ANONYMITY_NETWORK: Self = Self {
        dial_delay: MAX_ROUND_TRIP.saturating_add(Duration::from_secs(2)),
        handshake_delay: Some(Duration::from_secs(2)),
        has_circuits: true,
        // A stalled circuit looks like a paused relay, and the step needs its time for further ones.
        max_counted_wait: Duration::ZERO,
        silence_timeout: Duration::from_secs(5),
        lag_timeout: Duration::from_secs(5),
        // A circuit's buffers may hold a whole window of a forged stream.
        stream_window_bytes: None,
    };
}
