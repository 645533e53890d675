//! Finding a free range of loopback ports.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result, anyhow};
use tokio::net::TcpSocket;

/// Ends below the ephemeral ports of Linux, which outgoing connections take at random.
const SEARCH_RANGE: Range<u16> = 29_000..32_750;
const BLOCK_SIZE: usize = 50;

/// Consecutive free ports that no other `PortRange`, in any process, takes until this is dropped.
///
/// The reservation is a UDP socket on the first port of each block, which leaves all TCP ports
/// free and ends with its process.
#[derive(Debug)]
pub struct PortRange {
    base_port: u16,
    _reservations: Vec<UdpSocket>,
}

impl PortRange {
    pub fn reserve(port_count: u16) -> Result<Self> {
        let mut base_ports: Vec<u16> =
            (SEARCH_RANGE.start..=SEARCH_RANGE.end - port_count).step_by(BLOCK_SIZE).collect();
        // A random start makes it unlikely that a stopped cluster finds its ports taken.
        let start_index = rand::random_range(0..base_ports.len());
        base_ports.rotate_left(start_index);
        let reserve_at = |base_port| Self::reserve_at(base_port, port_count);
        base_ports.into_iter().find_map(reserve_at).with_context(|| {
            format!("no {port_count} consecutive ports are free in {SEARCH_RANGE:?}")
        })
    }

    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    fn reserve_at(base_port: u16, port_count: u16) -> Option<Self> {
        let mut addresses =
            (base_port..base_port + port_count).map(|port| (Ipv4Addr::LOCALHOST, port));
        let reservations = addresses.clone().step_by(BLOCK_SIZE).map(UdpSocket::bind);
        let reservations = reservations.collect::<Result<_, _>>().ok()?;
        addresses
            .all(|address| probe_port(address.into()).is_ok())
            .then_some(Self { base_port, _reservations: reservations })
    }
}

pub fn check_port_is_free(address: SocketAddr, process_name: &str) -> Result<()> {
    probe_port(address)
        .map_err(|error| anyhow!("{process_name} cannot listen on {address}: {error}"))
}

/// Binds without listening. A child that another thread forks holds a copy of the socket until its
/// `exec`, and a listening copy would keep the port from its server.
fn probe_port(address: SocketAddr) -> io::Result<()> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn reserved_ports_are_not_reserved_again() {
        let range = PortRange::reserve(60).unwrap();
        assert!(PortRange::reserve_at(range.get_base_port() + 50, 10).is_none());
    }

    #[test]
    fn port_in_use_is_named() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let message = check_port_is_free(address, "relay 1").unwrap_err().to_string();
        assert!(message.contains(&address.to_string()), "{message}");
        assert!(message.contains("in use"), "{message}");
    }
}
