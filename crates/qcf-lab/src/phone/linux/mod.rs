//! Emulates a phone, and the network of its servers, with network namespaces and TUN devices. Both
//! ends of every connection are the kernel's TCP, so handshakes, slow start and loss recovery are
//! real. Nothing outside the new namespaces is configured.

mod cpu;
mod link;
mod namespace;
mod nat;
mod proxy;

use std::{net::Ipv4Addr, ops::Range, process::Command, sync::mpsc, time::Duration};

use anyhow::{Context, Result};
use tun_rs::SyncDevice;

use self::{
    link::{LinkSettings, forward_packets},
    namespace::{Namespace, join_thread},
    nat::Nat,
    proxy::Proxy,
};
use super::{Execution, PhoneLink, ProcessContext};

const BACKBONE_ROUND_TRIP: Duration = Duration::from_millis(100);
/// From the range that RFC 2544 reserves for benchmarks.
const PHONE_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
/// The link outlives a process by this long and a round trip, so that the relay sees its
/// connection close.
const CLOSE_DURATION: Duration = Duration::from_millis(200);

/// A network namespace whose only route is a phone's link.
pub struct Phone {
    namespace: Namespace,
    device: SyncDevice,
    link: PhoneLink,
    is_throttled: bool,
}

/// A network namespace in which the loopback ports of servers are a round trip away.
pub struct Backbone {
    namespace: Namespace,
    /// Dropping it stops the thread that forwards the packets.
    _stop_sender: mpsc::Sender<()>,
}

impl Phone {
    pub fn create(link: PhoneLink) -> Result<Self> {
        cpu::calibrate();
        // Without addresses on `lo`, a relay at 127.0.0.1 is reached through the link too.
        let (namespace, device) = Namespace::create(&format!(
            "address flush dev lo
            address add {PHONE_IP}/32 dev tun0
            route add default dev tun0 congctl cubic"
        ))?;
        Ok(Self { namespace, device, link, is_throttled: true })
    }

    /// Lets processes run at this machine's speed, since stopping them adds to their CPU time.
    pub fn without_throttling(self) -> Self {
        Self { is_throttled: false, ..self }
    }

    /// Runs the client `command`, and `concurrent_task` on a thread that shares its link. It blocks until
    /// both have ended. The link ends in the network namespace of the calling thread.
    pub fn run_command(
        &self,
        mut command: Command,
        concurrent_task: impl FnOnce(ProcessContext) -> Result<()> + Send,
    ) -> Result<Execution> {
        let settings = LinkSettings::from(self.link);
        let (stop_sender, stop) = mpsc::channel();
        std::thread::scope(|scope| {
            let link = scope.spawn(|| {
                forward_packets(&mut [&mut &self.device, &mut Nat::default()], settings, stop)
            });
            let execution = self.namespace.run_inside(|| {
                let round_trip = Duration::from_millis(self.link.proxy_rtt_ms);
                let start_proxy = || Proxy::start(PHONE_IP, round_trip);
                let proxy = (!round_trip.is_zero()).then(start_proxy).transpose()?;
                if let Some(proxy) = &proxy {
                    command.args(["--socks5", &proxy.address.to_string()]);
                }
                let (exit_guard, exit) = tokio::sync::oneshot::channel();
                let proxy_address = proxy.as_ref().map(|proxy| proxy.address);
                std::thread::scope(|scope| {
                    let task =
                        scope.spawn(|| concurrent_task(ProcessContext { proxy_address, exit }));
                    let execution = cpu::run_process(command, self.is_throttled);
                    drop(exit_guard);
                    join_thread(task).and(execution)
                })
            });
            std::thread::sleep(CLOSE_DURATION + 2 * settings.one_way_delay);
            drop(stop_sender);
            let traffic = join_thread(link).context("the phone's link failed")?;
            let mut execution = execution?;
            execution.link_bytes = traffic.sent_bytes;
            execution.host_lag.packet_delay_us = traffic.get_mean_delay_us();
            Ok(execution)
        })
    }
}

impl Backbone {
    /// Connections to `server_ports` start with windows of 1,000 segments, as if they were busy.
    /// Every socket uses CUBIC, the default of Linux, unless it selects another algorithm.
    pub fn start(server_ports: Range<u16>, mtu: u16) -> Result<Self> {
        let ports = format!("{}-{}", server_ports.start, server_ports.end - 1);
        // A packet that returns from `tun0` matches no rule for `iif lo`, and is delivered.
        let (namespace, device) = Namespace::create(&format!(
            "link set tun0 mtu {mtu}
            route replace local 127.0.0.1 dev lo table local congctl cubic
            route add default dev tun0 src 127.0.0.1 table 1 congctl cubic initcwnd 1000 initrwnd 1000
            rule add priority 1 iif lo sport {ports} table 1
            rule add priority 2 iif lo dport {ports} table 1
            rule add priority 3 table local
            rule delete priority 0"
        ))?;
        // The default receive buffer of 128 kB would limit the initial window.
        namespace.set_parameter("tcp_rmem", "4096 4194304 16777216")?;
        let (stop_sender, stop) = mpsc::channel();
        let settings = LinkSettings {
            one_way_delay: BACKBONE_ROUND_TRIP / 2,
            bits_per_s: f64::INFINITY,
            loss_probability: 0.0,
        };
        std::thread::spawn(move || {
            if let Err(error) = forward_packets(&mut [&mut &device], settings, stop) {
                tracing::error!("The link between the servers failed: {error}");
            }
        });
        Ok(Self { namespace, _stop_sender: stop_sender })
    }

    pub fn run_inside<T: Send>(&self, action: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.namespace.run_inside(action)
    }
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, time::Instant};

    use super::*;

    /// Sends `count` datagrams of `size` bytes, `interval` apart. Returns the transit time and the
    /// time of arrival of each that arrives.
    fn send_datagrams(
        from: &UdpSocket,
        to: &UdpSocket,
        (count, size): (u32, usize),
        interval: Duration,
    ) -> Vec<(Duration, Duration)> {
        let start = Instant::now();
        to.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for index in 0..count {
                    std::thread::sleep(start + interval * index - Instant::now());
                    let mut datagram = (start.elapsed().as_micros() as u64).to_le_bytes().to_vec();
                    datagram.resize(size, 0);
                    from.send_to(&datagram, to.local_addr().unwrap()).unwrap();
                }
            });
            let (mut arrivals, mut sent_us) = (Vec::new(), [0; 8]);
            while to.recv(&mut sent_us).is_ok() {
                let (arrival, sent_us) = (start.elapsed(), u64::from_le_bytes(sent_us));
                arrivals.push((arrival - Duration::from_micros(sent_us), arrival));
            }
            arrivals
        })
    }

    #[test]
    fn the_slow_link_has_its_rate_round_trip_and_loss() {
        // Without root, no link exists.
        let Ok(phone) = Phone::create(PhoneLink::SLOW) else { return };
        let (remote, device) = Namespace::create("address add 198.18.0.1/24 dev tun0").unwrap();
        let bind = |namespace: &Namespace, ip| {
            namespace.run_inside(|| Ok(UdpSocket::bind((ip, 0))?)).unwrap()
        };
        let (near, far) =
            (bind(&phone.namespace, PHONE_IP), bind(&remote, Ipv4Addr::new(198, 18, 0, 1)));
        let [up, down, saturated] = std::thread::scope(|scope| {
            let (_stop_sender, stop) = mpsc::channel();
            scope.spawn(|| {
                forward_packets(&mut [&mut &phone.device, &mut &device], phone.link.into(), stop)
            });
            let interval = Duration::from_millis(1);
            let up =
                scope.spawn(|| send_datagrams(&near, &far, (3000, 8), Duration::from_millis(1)));
            let down = send_datagrams(&far, &near, (3000, 8), interval);
            [up.join().unwrap(), down, send_datagrams(&far, &near, (1000, 1472), 4 * interval)]
        });
        let get_transit = |arrivals: &[(Duration, _)]| {
            arrivals.iter().map(|(transit, _)| *transit).min().unwrap()
        };
        let round_trip = get_transit(&up) + get_transit(&down);
        let loss_percent = [&up, &down].map(|arrivals| (3000 - arrivals.len()) as f64 / 30.0);
        let duration = saturated[saturated.len() - 1].1 - saturated[0].1;
        let mbit_s = (saturated.len() - 1) as f64 * 1500.0 * 8e-6 / duration.as_secs_f64();
        let result = format!("{round_trip:?}, {loss_percent:.2?}% loss, {mbit_s:.3} Mbit/s");
        println!("{result}");
        assert!((600..620).contains(&round_trip.as_millis()), "{result}");
        // Five standard deviations.
        assert!(loss_percent.iter().all(|percent| (0.7..3.3).contains(percent)), "{result}");
        assert!((0.9..1.05).contains(&mbit_s), "{result}");
    }
}
