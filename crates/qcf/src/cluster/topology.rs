//! The addresses of a cluster's processes.

use std::{
    net::{Ipv4Addr, SocketAddr},
    ops::RangeInclusive,
};

use anyhow::{Result, ensure};
use qcf_protocol::constants::{MAX_SERVER_COUNT, MIN_SERVER_COUNT};
use serde::{Deserialize, Serialize};

use super::ports::PortRange;

/// A cluster uses at most this many ports from its base port.
const MAX_PORT_COUNT: u16 = 400;
const SERVER_COUNT_RANGE: RangeInclusive<usize> = MIN_SERVER_COUNT..=MAX_SERVER_COUNT;
const RELAY_COUNT_RANGE: RangeInclusive<usize> = 1..=8;

/// Offset 0 is the UDP reservation of `PortRange`, which the sink's DNS server must avoid.
const SINK_SMTP_OFFSET: u16 = 0;
const SINK_DNS_OFFSET: u16 = 1;
const FIRST_INTAKE_OFFSET: u16 = 4;
const INTAKE_COUNT: usize = 4;
const FIRST_RELAY_OFFSET: u16 = 8;
const FIRST_SERVER_OFFSET: u16 = 16;
/// When four ports for each server do not fit, the admin endpoints move to this address.
const SECOND_LOOPBACK_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Where every process listens. Edit the fields to place processes on other hosts.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Topology {
    pub servers: Vec<ServerEndpoints>,
    pub relays: Vec<Endpoint>,
    /// The separate mixes of a cluster of release 0.2 or 0.3, until its upgrade.
    #[serde(default)]
    pub mixes: Vec<MixEndpoints>,
    pub sink_smtp: Endpoint,
    pub sink_dns: Endpoint,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ServerEndpoints {
    pub peer: Endpoint,
    pub gateway: Endpoint,
    pub ceremony: Endpoint,
    pub admin: SocketAddr,
    /// The SMTP listener for DKIM proofs, which only some servers have.
    pub intake: Option<Endpoint>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct MixEndpoints {
    pub gateway: Endpoint,
    pub admin: SocketAddr,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Endpoint {
    pub listen: SocketAddr,
    /// The `host:port` that other processes connect to.
    pub advertised: String,
}

impl Topology {
    /// Like [`Self::on_loopback`], but without `base_port` it reserves a free range. Keep the
    /// reservation until the processes listen.
    pub fn allocate(
        base_port: Option<u16>,
        server_count: usize,
        relay_count: usize,
    ) -> Result<(Self, Option<PortRange>)> {
        if let Some(base_port) = base_port {
            return Ok((Self::on_loopback(base_port, server_count, relay_count)?, None));
        }
        let ports = PortRange::reserve(Self::count_ports(server_count))?;
        Ok((Self::on_loopback(ports.get_base_port(), server_count, relay_count)?, Some(ports)))
    }

    pub fn on_loopback(base_port: u16, server_count: usize, relay_count: usize) -> Result<Self> {
        ensure!(
            SERVER_COUNT_RANGE.contains(&server_count),
            "server count {server_count} is not in {SERVER_COUNT_RANGE:?}"
        );
        ensure!(
            RELAY_COUNT_RANGE.contains(&relay_count),
            "relay count {relay_count} is not in {RELAY_COUNT_RANGE:?}"
        );
        check_port_range(base_port, Self::count_ports(server_count))?;
        let get_endpoint = |offset: u16| {
            let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, base_port + offset));
            Endpoint { listen, advertised: listen.to_string() }
        };
        let stride = count_ports_per_server(server_count);
        let get_server = |index: u16| {
            let offset = FIRST_SERVER_OFFSET + index * stride;
            ServerEndpoints {
                peer: get_endpoint(offset),
                gateway: get_endpoint(offset + 1),
                ceremony: get_endpoint(offset + 2),
                admin: match stride {
                    4 => get_endpoint(offset + 3).listen,
                    _ => SocketAddr::from((SECOND_LOOPBACK_IP, base_port + offset)),
                },
                intake: (usize::from(index) < INTAKE_COUNT)
                    .then(|| get_endpoint(FIRST_INTAKE_OFFSET + index)),
            }
        };
        Ok(Self {
            servers: (0..).take(server_count).map(get_server).collect(),
            relays: (FIRST_RELAY_OFFSET..).take(relay_count).map(get_endpoint).collect(),
            mixes: Vec::new(),
            sink_smtp: get_endpoint(SINK_SMTP_OFFSET),
            sink_dns: get_endpoint(SINK_DNS_OFFSET),
        })
    }

    pub fn get_base_port(&self) -> u16 {
        self.sink_smtp.listen.port() - SINK_SMTP_OFFSET
    }

    /// Returns the length of the port range that [`Self::on_loopback`] uses.
    pub fn count_ports(server_count: usize) -> u16 {
        let bounded_count = server_count.min(*SERVER_COUNT_RANGE.end());
        FIRST_SERVER_OFFSET + bounded_count as u16 * count_ports_per_server(bounded_count)
    }

    /// Returns every listening address with the name of its process.
    pub fn list_listeners(&self) -> Vec<(String, SocketAddr)> {
        let sink = [&self.sink_smtp, &self.sink_dns];
        let mut listeners = Vec::from(sink.map(|sink| ("the mail sink".to_owned(), sink.listen)));
        for (index, relay) in self.relays.iter().enumerate() {
            listeners.push((format!("relay {index}"), relay.listen));
        }
        for (index, server) in self.servers.iter().enumerate() {
            let endpoints = [&server.peer, &server.gateway, &server.ceremony];
            let addresses = endpoints.into_iter().chain(&server.intake).map(|end| end.listen);
            let addresses = addresses.chain([server.admin]);
            listeners.extend(addresses.map(|address| (format!("server {index}"), address)));
        }
        listeners
    }
}

fn check_port_range(base_port: u16, port_count: u16) -> Result<()> {
    ensure!(
        base_port > 0 && base_port.checked_add(port_count - 1).is_some(),
        "base port {base_port} does not start a range of {port_count} ports in 1..=65535"
    );
    Ok(())
}

fn count_ports_per_server(server_count: usize) -> u16 {
    if server_count <= usize::from((MAX_PORT_COUNT - FIRST_SERVER_OFFSET) / 4) { 4 } else { 3 }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn every_size_fits_in_400_distinct_loopback_ports() {
        for server_count in SERVER_COUNT_RANGE {
            let topology = Topology::on_loopback(1000, server_count, 8).unwrap();
            let listeners = topology.list_listeners();
            let addresses: HashSet<_> = listeners.iter().map(|(_, address)| *address).collect();
            let port_count = Topology::count_ports(server_count);
            assert_eq!(addresses.len(), listeners.len());
            assert!(port_count <= MAX_PORT_COUNT);
            for address in addresses {
                assert!(address.ip().is_loopback());
                assert!((1000..1000 + port_count).contains(&address.port()));
            }
        }
    }

    #[test]
    fn range_must_end_at_a_valid_port() {
        assert!(Topology::on_loopback(65_504, 4, 2).is_ok());
        assert!(Topology::on_loopback(65_505, 4, 2).is_err());
        assert!(Topology::on_loopback(0, 4, 2).is_err());
    }
}
