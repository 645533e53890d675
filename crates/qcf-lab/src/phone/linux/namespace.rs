//! An unnamed network namespace. The kernel deletes it with its last descriptor and process.

use std::{
    fs::File,
    io::{Seek, Write},
    process::Command,
    thread::ScopedJoinHandle,
};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::phone::describe_failure;

pub struct Namespace(File);

impl Namespace {
    /// Returns a namespace with the devices `lo` and `tun0`, and the latter. Each line of
    /// `ip_commands` holds the arguments of one `ip` command that configures them.
    pub fn create(ip_commands: &str) -> Result<(Self, SyncDevice)> {
        let create = || {
            unshare(CloneFlags::CLONE_NEWNET).context("cannot create a network namespace")?;
            let device =
                DeviceBuilder::new().name("tun0").mtu(super::link::MTU as u16).build_sync();
            let device = device.context("cannot create a TUN device")?;
            device.set_nonblocking(true)?;
            run_ip(&format!("link set lo up\nlink set tun0 txqueuelen 16384 up\n{ip_commands}\n"))?;
            let namespace = Self(File::open("/proc/thread-self/ns/net")?);
            namespace.set_parameter("conf/tun0/route_localnet", "1")?;
            namespace.set_parameter("conf/tun0/accept_local", "1")?;
            namespace.set_parameter("conf/tun0/rp_filter", "0")?;
            namespace.set_parameter("conf/all/rp_filter", "0")?;
            // Every connection starts cold.
            namespace.set_parameter("tcp_no_metrics_save", "1")?;
            anyhow::Ok((namespace, device))
        };
        let result = std::thread::scope(|scope| join_thread(scope.spawn(create)));
        result.context("a reference phone needs root, /dev/net/tun and iproute2")
    }

    /// Runs `action` on a new thread. Its sockets, threads and processes belong to this namespace.
    pub fn run_inside<T: Send>(&self, action: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        std::thread::scope(|scope| {
            join_thread(scope.spawn(|| {
                setns(&self.0, CloneFlags::CLONE_NEWNET)
                    .context("cannot enter a network namespace")?;
                action()
            }))
        })
    }

    /// Sets the kernel parameter `net/ipv4/NAME` of this namespace.
    pub fn set_parameter(&self, name: &str, value: &str) -> Result<()> {
        let path = format!("/proc/sys/net/ipv4/{name}");
        self.run_inside(|| {
            std::fs::write(&path, value).with_context(|| format!("cannot write {path}"))
        })
    }
}

/// Returns the thread's result, and passes on its panic.
pub fn join_thread<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn run_ip(commands: &str) -> Result<()> {
    let mut input = tempfile::tempfile()?;
    input.write_all(commands.as_bytes())?;
    input.rewind()?;
    let output = Command::new("ip").args(["-batch", "-"]).stdin(input).output();
    let output = output.context("cannot run `ip`")?;
    ensure!(output.status.success(), "`ip` ended with {}", describe_failure(&output));
    Ok(())
}
