//! Accepting connections, within the listener's limits of connections and CPU time.

use std::{
    collections::HashMap,
    convert::Infallible,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::OptionFuture;
use qcf_io::panics::catch_future_panic;
use tokio::{
    net::TcpListener,
    task::{AbortHandle, Id, JoinError, JoinSet},
    time::sleep,
};

use super::{Listener, accept_pacer::AcceptPacer, repoll::repoll_on_wake};
use crate::{ChannelError, socket::select_bbr};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

impl Listener {
    /// Serves `socket` until the future is dropped, which closes every connection. A relay's
    /// `web_server_socket` takes HTTP/1 without TLS.
    pub async fn accept_connections(
        self: Arc<Self>,
        socket: TcpListener,
        web_server_socket: Option<TcpListener>,
    ) -> Infallible {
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
                connections.start_connection(&self, self.clone().serve_connection(stream)).await;
            }
            let waiting_count = pacer.get_waiting_count();
            let has_capacity =
                waiting_count + connections.tasks.len() < self.limits.max_connections;
            let web_server =
                OptionFuture::from(web_server_socket.as_ref().map(TcpListener::accept));
            tokio::select! {
                biased;
                was_saturated = pacer.finish_pause() => {
                    self.accept_pause_count.fetch_add(was_saturated.into(), Ordering::Relaxed);
                }
                // These need no handshake, and may belong to an operation that has been admitted.
                Some(accepted) = web_server => match accepted {
                    Ok((stream, _)) => {
                        let serve = self.clone().serve_web_server(stream);
                        connections.start_connection(&self, serve).await;
                    }
                    Err(error) => report_accept_error(error).await,
                },
                accepted = socket.accept(), if has_capacity || waiting_count == 0 => match accepted {
                    // The remote address is discarded here, so no later code can log or forward it.
                    Ok((stream, _)) => pacer.add_connection(stream),
                    Err(error) => report_accept_error(error).await,
                },
            }
        }
    }
}

async fn report_accept_error(error: std::io::Error) {
    tracing::warn!(%error, "cannot accept a connection");
    sleep(ACCEPT_RETRY_DELAY).await;
}

#[derive(Default)]
struct Connections {
    tasks: JoinSet<Option<Result<(), ChannelError>>>,
    handles: HashMap<Id, AbortHandle>,
}

impl Connections {
    async fn start_connection(
        &mut self,
        listener: &Listener,
        serve: impl Future<Output = Result<(), ChannelError>> + Send + 'static,
    ) {
        if !self.evict_idle_connection_if_full(listener).await {
            return tracing::debug!(
                listener.limits.max_connections,
                "closed a connection beyond the limit"
            );
        }
        let serve = async move { repoll_on_wake(pin!(serve)).await };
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
