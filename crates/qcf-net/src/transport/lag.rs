//! Tells a relay that trickles from a slow link.
//!
//! Both keep a connection from being silent, and both stop its timeouts. But a link that clients
//! support delivers 32 kbit/s to all connections together, and its bytes belong to messages. A relay
//! cannot lengthen its handshake either, since the next relay's dial would overtake it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use qcf_channel::Connection;
use qcf_protocol::oblivious::MAX_SEALED_SIZE;
use tokio::time::sleep;

use super::pool::Pool;

pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Half of the lowest supported bandwidth.
const MIN_BYTES_PER_S: f64 = 2000.0;

/// The bytes within which an honest relay completes some message, by what the call expects.
#[derive(Clone, Copy)]
pub enum MessageLimit {
    /// A few responses of 3 kB, as in a send.
    Small = 16 << 10,
    /// The padding, and a segment of each of two streams.
    Stream = 96 << 10,
    Transitions = 2 * MAX_SEALED_SIZE as isize,
}

/// Returns once `connection` lags although the link does not explain it.
pub async fn wait_until_trickling(pool: &Pool, connection: &Connection, limit: MessageLimit) {
    let timeout = pool.get_route().lag_timeout + 2 * connection.get_handshake_time();
    let read_totals = || (connection.get_lag().duration, pool.received_bytes.load(Relaxed));
    let (mut start_lag, mut start_bytes) = read_totals();
    loop {
        sleep(POLL_INTERVAL).await;
        let (lag, bytes) = read_totals();
        if lag < start_lag || lag.is_zero() {
            (start_lag, start_bytes) = (lag, bytes);
        } else if lag - start_lag >= timeout {
            let rate = (bytes - start_bytes) as f64 / (lag - start_lag).as_secs_f64();
            if rate < MIN_BYTES_PER_S || connection.get_lag().byte_count > limit as u64 {
                return;
            }
            (start_lag, start_bytes) = (lag, bytes);
        }
    }
}
