//! Real clients, relays and gateways over loopback sockets.

mod certificates;
mod combined_faults;
mod failover;
mod forwarding;
mod harness;
mod hidden_servers;
mod http_proxy;
mod https;
mod keys;
mod metrics;
mod node;
mod overload;
mod roster;
mod route_change;
mod slow_upstream;
mod socks5;
mod stalling;
mod streams;
#[cfg(feature = "interop-tests")]
mod web_software;
