//! Accepting connections, within the listener's limits of connections and CPU time.

use std::{
    collections::HashMap,
    convert::Infallible,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use qcf_io::panics::catch_future_panic;
use tokio::{
    net::{TcpListener, TcpStream},
    task::{AbortHandle, Id, JoinError, JoinSet},
    time::sleep,
};

use super::{Listener, accept_pacer::AcceptPacer, repoll::repoll_on_wake};
use crate::{ChannelError, socket::select_bbr};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

impl Listener {
    /// Serves `socket` until the future is dropped, which closes every connection.
    pub async fn accept_connections(self: Arc<Self>, socket: TcpListener) -> Infallible {
        if let Err(error) = select_bbr(&socket) {
            tracing::warn!(
                %error,
                "the kernel refuses the congestion control BBR, so fetches are slower; on Linux, run \
                     `modprobe tcp_bbr` and list bbr in net.ipv4.tcp_allowed_congestion_control"
            );
        }
        let (mut connections, mut pacer) = (Connections::default(), AcceptPacer::new());
        loop {
            while let Some(stream) = pacer.take_connection() {
                connections.start_connection(&self, stream).await;
            }
            let waiting_count = pacer.get_waiting_count();
            let has_room = waiting_count + connections.tasks.len() < self.limits.max_connections;
            tokio::select! {
                biased;
                was_saturated = pacer.finish_pause() => {
                    self.accept_pause_count.fetch_add(was_saturated.into(), Ordering::Relaxed);
                }
                accepted = socket.accept(), if has_room || waiting_count == 0 => match accepted {
                    // The remote address is discarded here, so no later code can log or forward it.
                    Ok((stream, _)) => pacer.add_connection(stream),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }
}

#[derive(Default)]
struct Connections {
    tasks: JoinSet<Option<Result<(), ChannelError>>>,
    handles: HashMap<Id, AbortHandle>,
}

impl Connections {
    async fn start_connection(&mut self, listener: &Arc<Listener>, stream: TcpStream) {
        if !self.evict_idle_connection_if_full(listener).await {
            return tracing::debug!(
                listener.limits.max_connections,
                "closed a connection beyond the limit"
            );
        }
        let listener = listener.clone();
        let serve = async move { repoll_on_wake(pin!(listener.serve_connection(stream))).await };
        let task = self.tasks.spawn(catch_future_panic(serve));
        self.handles.insert(task.id(), task);
    }

    /// Returns whether another connection fits, after closing an idle one if that is needed.
    async fn evict_idle_connection_if_full(&mut self, listener: &Listener) -> bool {
        while let Some(result) = self.tasks.try_join_next_with_id() {
            self.remove_handle(result);
        }
        if self.tasks.len() < listener.limits.max_connections {
            return true;
        }
        let Some(task) = listener.idle.pop_oldest().and_then(|id| self.handles.get(&id)) else {
            return false;
        };
        task.abort();
        let result = self.tasks.join_next_with_id().await;
        result.map(|result| self.remove_handle(result)).is_some()
    }

    fn remove_handle<T>(&mut self, result: Result<(Id, T), JoinError>) {
        self.handles.remove(&result.map_or_else(|error| error.id(), |(id, _)| id));
    }
}
