//! A relay's request that reads for which nobody waits come back later.

use std::time::Duration;

use rand::RngExt;

use crate::core::{Operation, TimeoutError};

/// Most of a news alert's phones have come after this long, so the returning ones do not add to them.
const MIN_DEFERRAL_DELAY: Duration = Duration::from_secs(90);

impl Operation {
    /// The read that follows this delay ends within 10 minutes of its deferral.
    pub const MAX_DEFERRAL_DELAY: Duration = Duration::from_secs(570);

    /// Connects, and names no server. Returns a random delay if the relay defers background reads. The
    /// caller then drops this operation, and reads with a new one after the delay without asking again.
    pub async fn check_deferral(&self) -> Result<Option<Duration>, TimeoutError> {
        self.connect("a checkpoint", self.start_stopwatch()).await?;
        let delays = MIN_DEFERRAL_DELAY..Self::MAX_DEFERRAL_DELAY;
        let draw_delay = || self.core.create_schedule_rng().random_range(delays);
        Ok(self.get_context().is_deferred().then(draw_delay))
    }
}
