//! Name lookups and outgoing TCP connections for every qcf process.
//!
//! Pass no host name to `TcpStream::connect`. It tries the addresses one after another, and runs
//! `getaddrinfo`, which cannot be canceled, on the threads that also write to the disk.

mod happy_eyeballs;
mod resolver;

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::LazyLock,
};

use happy_eyeballs::race_connections;
use resolver::{Family, Resolver};
use tokio::net::TcpStream;

/// On a network without IPv4, these systems translate an IPv4 address only in `getaddrinfo`.
const NEEDS_NAT64_LOOKUP: bool = cfg!(target_vendor = "apple");

static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| Resolver::new(resolver::call_getaddrinfo));

/// Connects to `endpoint`, which has the form `host:port`.
pub async fn connect_endpoint(endpoint: &str) -> io::Result<TcpStream> {
    let parts = endpoint.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts.ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidInput, "expected an address of the form HOST:PORT")
    })?;
    connect_host(host, port).await
}

/// Connects to `host`, which is a name or an IP address. The caller sets the timeout.
pub async fn connect_host(host: &str, port: u16) -> io::Result<TcpStream> {
    connect_with(host, port, TcpStream::connect).await
}

/// Like [`connect_host`], and opens each candidate connection with `connect`.
pub async fn connect_with<T, F: Future<Output = io::Result<T>>>(
    host: &str,
    port: u16,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let literal = host.parse().map(|ip| SocketAddr::new(ip, port));
    if let Ok(address) = literal.or_else(|_| format!("{host}:{port}").parse()) {
        return match address.ip() {
            IpAddr::V4(ip) if NEEDS_NAT64_LOOKUP && !ip.is_loopback() => {
                connect_through_nat64(&RESOLVER, ip, |ip| connect((ip, port).into())).await
            }
            _ => connect(address).await,
        };
    }
    let (host, connect) = (host.to_ascii_lowercase(), |ip: IpAddr| connect((ip, port).into()));
    // RFC 6761, section 6.3: a hosts file without `::1` must not cause a DNS query. IPv4 is first,
    // because Tor listens only there, and any local user could take the same port of `::1`.
    if host == "localhost" {
        return match connect(Ipv4Addr::LOCALHOST.into()).await {
            Err(error) => connect(Ipv6Addr::LOCALHOST.into()).await.map_err(|_| error),
            connected => connected,
        };
    }
    let (ipv6, ipv4) =
        (RESOLVER.resolve_host(&host, Family::Ipv6), RESOLVER.resolve_host(&host, Family::Ipv4));
    race_connections(ipv6, ipv4, connect).await
}

/// Races `ip` against the IPv6 addresses that the system synthesizes for it, if any.
async fn connect_through_nat64<T, F: Future<Output = io::Result<T>>>(
    resolver: &Resolver,
    ip: Ipv4Addr,
    connect: impl Fn(IpAddr) -> F,
) -> io::Result<T> {
    let synthesize_addresses = async {
        let addresses = resolver.resolve_host(&ip.to_string(), Family::Any).await?;
        Ok(addresses.into_iter().filter(IpAddr::is_ipv6).collect())
    };
    race_connections(synthesize_addresses, async { Ok(vec![ip.into()]) }, connect).await
}

#[cfg(test)]
mod tests {
    use futures::future::ok;

    use super::*;

    /// `connect` is a mock, so no packet is sent.
    #[tokio::test]
    async fn ipv4_literal_connects_with_and_without_nat64() {
        let ip = Ipv4Addr::new(192, 0, 2, 1);
        let translator = Resolver::new(|host, family| {
            assert_eq!(family, Family::Any);
            Ok(vec![format!("64:ff9b::{host}").parse().unwrap()])
        });
        let connect_ipv6 = async |ip: IpAddr| match ip {
            IpAddr::V6(_) => Ok(ip.to_string()),
            IpAddr::V4(_) => Err(io::ErrorKind::NetworkUnreachable.into()),
        };
        let address = connect_through_nat64(&translator, ip, connect_ipv6).await.unwrap();
        assert_eq!(address, "64:ff9b::c000:201");
        let failing_resolver = Resolver::new(|_, _| Err(io::Error::other("no name server")));
        assert_eq!(connect_through_nat64(&failing_resolver, ip, ok).await.unwrap(), ip);
    }

    #[tokio::test]
    async fn literal_address_is_used_as_it_is() {
        for (host, expected) in [
            ("127.0.0.2", "127.0.0.2:7"),
            ("::1", "[::1]:7"),
            ("[::1]", "[::1]:7"),
            ("[fe80::1%3]", "[fe80::1%3]:7"),
            ("LocalHost", "127.0.0.1:7"),
        ] {
            assert_eq!(connect_with(host, 7, ok).await.unwrap().to_string(), expected);
        }
    }
}
