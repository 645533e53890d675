//! The stages of one dial, and its idle timeout.

use std::{fmt, pin::pin, time::Duration};

use tokio::{sync::watch, time::sleep};

use super::timers::{IDLE_TIMEOUT, RACE_TIMEOUT, TUNNEL_TIMEOUT};

/// What a dial waits for. It only advances, so a peer that trickles gains no time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// A TCP connection to the relay or to the proxy.
    #[default]
    Tcp,
    /// The proxy's first answer.
    ProxyGreeting,
    /// The proxy's connection to the relay.
    Tunnel,
    /// The TLS handshake.
    Handshake,
    /// The same, from a relay that has said that it is overloaded.
    Queue,
    /// The relay's greeting, which proves its key.
    Greeting,
}

/// The stage of a dial, which every call that shares the dial can follow.
#[derive(Clone, Default)]
pub struct DialProgress(watch::Sender<Stage>);

/// A dial has stayed in this stage for its idle timeout.
pub struct StageTimeout(pub Stage);

impl Stage {
    pub fn get_idle_timeout(self) -> Duration {
        match self {
            Self::Tcp | Self::ProxyGreeting | Self::Handshake | Self::Greeting => IDLE_TIMEOUT,
            Self::Tunnel => TUNNEL_TIMEOUT,
            Self::Queue => RACE_TIMEOUT - IDLE_TIMEOUT,
        }
    }
}

impl DialProgress {
    pub fn get_stage(&self) -> Stage {
        *self.0.borrow()
    }

    /// Restarts the idle timeout, unless the dial has already reached `stage`.
    pub fn advance_to(&self, stage: Stage) {
        self.0.send_if_modified(|current| std::mem::replace(current, stage.max(*current)) < stage);
    }

    /// Advances to `stage`, and runs `future` under the idle timeout.
    pub async fn run_stage<F: Future>(
        &self,
        stage: Stage,
        future: F,
    ) -> Result<F::Output, StageTimeout> {
        self.advance_to(stage);
        let (mut future, mut stages) = (pin!(future), self.0.subscribe());
        loop {
            let stage = *stages.borrow_and_update();
            tokio::select! {
                biased;
                output = &mut future => return Ok(output),
                _ = stages.changed() => {}
                () = sleep(stage.get_idle_timeout()) => return Err(StageTimeout(stage)),
            }
        }
    }

    /// Runs `dial`, and reports each later stage.
    pub async fn follow_dial<F: Future>(&self, dial: F, on_stage: impl Fn(Stage)) -> F::Output {
        let (mut dial, mut stages) = (pin!(dial), self.0.subscribe());
        loop {
            tokio::select! {
                biased;
                output = &mut dial => return output,
                _ = stages.changed() => on_stage(*stages.borrow_and_update()),
            }
        }
    }
}

impl fmt::Display for StageTimeout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let subject = match self.0 {
            Stage::Tcp => "TCP handshake",
            Stage::ProxyGreeting => "answer",
            Stage::Tunnel => "connection",
            Stage::Handshake => "TLS handshake",
            Stage::Queue => "admission to the TLS handshake",
            Stage::Greeting => "greeting",
        };
        write!(formatter, "no {subject} within {:?}", self.0.get_idle_timeout())
    }
}
