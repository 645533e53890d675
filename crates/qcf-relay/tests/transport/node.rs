//! A thread with its own runtime and port, which can be paused and killed like a process.

use std::{
    net::SocketAddr,
    sync::mpsc,
    thread::{self, JoinHandle},
};

use tokio::{
    net::{TcpListener, TcpSocket},
    runtime::{Builder, Handle},
    sync::oneshot,
};

pub struct Node {
    /// Bound but not listening: it refuses connections and keeps the port across restarts.
    reservation: TcpSocket,
    running: Option<Running>,
}

struct Running {
    runtime: Handle,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

/// Resumes the node on drop.
pub struct Pause {
    _resume: mpsc::Sender<()>,
}

impl Node {
    pub fn reserve_port() -> Self {
        let reservation = TcpSocket::new_v4().unwrap();
        reservation.set_reuseaddr(true).unwrap();
        reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
        Self { reservation, running: None }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.reservation.local_addr().unwrap()
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.running.as_ref().expect("the node is running").runtime
    }

    /// Kills the node if it is running, and starts `serve` on its port.
    pub fn start<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        serve: impl FnOnce(TcpListener) -> F,
    ) {
        self.kill();
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let handle = runtime.handle().clone();
        let _context = handle.enter();
        handle.spawn(serve(qcf_channel::bind_listener(self.get_address()).unwrap()));
        let (stop, stopped) = oneshot::channel();
        let thread = thread::spawn(move || drop(runtime.block_on(stopped)));
        self.running = Some(Running { runtime: handle.clone(), stop, thread });
    }

    pub fn kill(&mut self) {
        if let Some(Running { stop, thread, .. }) = self.running.take() {
            drop(stop);
            thread.join().unwrap();
        }
    }

    /// Blocks the node's thread. Its sockets stay open, as they do after SIGSTOP.
    pub async fn pause(&self) -> Pause {
        let (resume, resumed) = mpsc::channel();
        let (report_paused, paused) = oneshot::channel();
        self.get_runtime().spawn(async move {
            report_paused.send(()).unwrap();
            resumed.recv().unwrap_err();
        });
        paused.await.unwrap();
        Pause { _resume: resume }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}
