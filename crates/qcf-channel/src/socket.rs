//! TCP sockets and their options.

use std::{io, net::SocketAddr, os::fd::AsFd};

use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Holds about a second of the connections of a reconnect storm. The kernel may lower it.
const LISTEN_BACKLOG: u32 = 8192;

/// Binds a listener with a backlog for bursts of connections. Needs a Tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Connects to `address`, which has the form `host:port`.
pub async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    let stream = qcf_io::dial::connect_endpoint(address).await?;
    configure_stream(&stream)?;
    // A sandbox may refuse the option, which costs only speed.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let _ = grow_receive_buffer(&stream);
    Ok(stream)
}

/// Linux sizes the buffer by what the process reads, which a lost packet holds up, so the window would
/// close during a slow link's first recoveries. A high low-water mark grows the buffer for good. Unlike
/// `SO_RCVBUF`, it lets the kernel grow it further.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn grow_receive_buffer(stream: &TcpStream) -> io::Result<()> {
    const INITIAL_WINDOW_BYTES: u32 = 512 << 10;
    crate::socket_options::set_option(stream, libc::SO_RCVLOWAT, INITIAL_WINDOW_BYTES)?;
    crate::socket_options::set_option(stream, libc::SO_RCVLOWAT, 1)
}

pub fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    // A backlog stays in HTTP/2, where streams are interleaved, can be canceled and count against
    // the memory budget, instead of in the kernel's first-in, first-out queue.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(128 << 10)?;
    stream.set_nodelay(true)
}

/// Selects BBR for what `socket` sends. CUBIC, the usual default, takes a lost packet on a radio
/// link for congestion, and starts slowly again after every pause on a pooled connection.
#[cfg(target_os = "linux")]
pub fn select_bbr(socket: &impl AsFd) -> io::Result<()> {
    socket2::SockRef::from(socket).set_tcp_congestion(b"bbr")
}

#[cfg(not(target_os = "linux"))]
pub fn select_bbr(_socket: &impl AsFd) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
