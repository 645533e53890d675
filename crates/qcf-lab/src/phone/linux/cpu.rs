//! Slows a process to the CPU of a phone: it is pinned to 4 cores, and stopped for a part of every
//! few milliseconds.

use std::{
    collections::HashMap,
    ffi::OsString,
    fs::File,
    hint::black_box,
    io::{Read, Seek},
    os::{fd::AsFd, unix::process::CommandExt},
    process::{Child, Command, Output},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, ppoll},
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use parking_lot::Mutex;
use qcf_crypto::ibe::{Ephemeral, IdentityKey, hash_identity};
use qcf_protocol::{LogId, Record};
use rustix::{
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal, setpriority_process},
    time::{ClockId, clock_gettime},
};

use crate::phone::{Execution, HostLag};

const CORE_COUNT: usize = 4;
/// One trial decryption on one core.
const RECORD_DURATION: Duration = Duration::from_millis(2);
const RUN_SLICE: Duration = Duration::from_millis(1);
const CPU_WAIT_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const CALIBRATION_RECORD_COUNT: usize = 11;
/// The weight of a new measurement. The speed of a virtual machine follows the load on its host.
const CALIBRATION_GAIN: f64 = 0.1;
/// A process that runs longer is killed.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(240);
const HIGHEST_PRIORITY: i32 = -20;
const CALLING_THREAD: nix::unistd::Pid = nix::unistd::Pid::from_raw(0);

/// How many times as long as this machine a phone takes.
static SLOWDOWN: LazyLock<Mutex<f64>> = LazyLock::new(|| measure_slowdown().into());
/// Disjoint sets of cores. Each running process holds a reference to its set.
static CORE_SETS: LazyLock<Vec<Arc<[usize]>>> = LazyLock::new(list_core_sets);

/// Measures this machine, which takes about 10 ms.
pub fn calibrate() {
    let (measured, mut slowdown) = (measure_slowdown(), SLOWDOWN.lock());
    *slowdown = ((1.0 - CALIBRATION_GAIN) / *slowdown + CALIBRATION_GAIN / measured).recip();
    LazyLock::force(&CORE_SETS);
}

/// Lets the calling thread and its children preempt the load generator. Where a container forbids
/// that, a phone can only be slower.
pub fn raise_priority() {
    let _ = setpriority_process(None, HIGHEST_PRIORITY);
}

/// Changes the priority and the affinity of the calling thread.
pub fn run_process(mut command: Command, is_throttled: bool) -> Result<Execution> {
    let cores = CORE_SETS.iter().min_by_key(|cores| Arc::strong_count(cores));
    let cores = cores.context("cannot read this process's CPU affinity")?.clone();
    let (previous_affinity, mut affinity) = (sched_getaffinity(CALLING_THREAD)?, CpuSet::new());
    cores.iter().try_for_each(|core| affinity.set(*core))?;
    let (stdout, stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
    // If this process dies, the kernel ends a stopped process whose group it has orphaned.
    command.stdout(stdout.try_clone()?).stderr(stderr.try_clone()?).process_group(0);
    raise_priority();
    sched_setaffinity(CALLING_THREAD, &affinity)?;

    let slowdown = if is_throttled { *SLOWDOWN.lock() } else { 1.0 };
    let start = Instant::now();
    let mut child = command
        .spawn()
        .with_context(|| format!("cannot run {}", command.get_program().display()))?;
    let mut waits_ns = HashMap::new();
    let result = sched_setaffinity(CALLING_THREAD, &previous_affinity)
        .map_err(Into::into)
        .and_then(|()| throttle_process(&child, start, slowdown, &mut waits_ns));
    let end = Instant::now();
    calibrate();
    child.kill()?;
    // The clock of a process exists until it is reaped.
    let pid = nix::unistd::Pid::from_raw(child.id().cast_signed());
    let cpu_time = nix::time::clock_getcpuclockid(pid).and_then(|clock| clock.now());
    let status = child.wait()?;
    result?;
    let output = Output { status, stdout: read_file(stdout)?, stderr: read_file(stderr)? };
    let cpu_time = Duration::from(cpu_time?).mul_f64(*SLOWDOWN.lock());
    let cpu_wait_us = waits_ns.into_values().max().unwrap_or(0) / 1000;
    let host_lag = HostLag { cpu_wait_us, is_cpu_slower: slowdown < 1.0, ..HostLag::default() };
    Ok(Execution { start, end, output, cpu_time, link_bytes: 0, host_lag })
}

/// Returns when `child` has exited, or at the timeout. Each stop is in proportion to the time that
/// the process has really run, so late timers do not change its speed.
fn throttle_process(
    child: &Child,
    start: Instant,
    slowdown: f64,
    waits_ns: &mut HashMap<OsString, u64>,
) -> Result<()> {
    let descriptor = pidfd_open(Pid::from_child(child), PidfdFlags::empty())?;
    let (mut slice_start, mut run_duration) = (start, Duration::ZERO);
    let mut sample_time = start;
    while start.elapsed() < PROCESS_TIMEOUT {
        if sample_time.elapsed() >= CPU_WAIT_SAMPLE_INTERVAL {
            waits_ns.extend(read_cpu_waits_ns(child.id()));
            sample_time = Instant::now();
        }
        let mut descriptors = [PollFd::new(descriptor.as_fd(), PollFlags::POLLIN)];
        match ppoll(&mut descriptors, Some(RUN_SLICE.into()), None) {
            Ok(0) | Err(Errno::EINTR) => {}
            result => return Ok(result.map(drop)?),
        }
        run_duration += slice_start.elapsed();
        let stop_duration = run_duration.mul_f64(slowdown).saturating_sub(start.elapsed());
        if !stop_duration.is_zero() {
            pidfd_send_signal(&descriptor, Signal::STOP)?;
            std::thread::sleep(stop_duration);
        }
        slice_start = Instant::now();
        pidfd_send_signal(&descriptor, Signal::CONT)?;
    }
    Ok(())
}

/// Returns the id of each running thread of `pid`, and its total time in a run queue.
fn read_cpu_waits_ns(pid: u32) -> impl Iterator<Item = (OsString, u64)> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| {
        let text = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        Some((thread.file_name(), text.split(' ').nth(1)?.parse().ok()?))
    })
}

fn read_file(mut file: File) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes).map(|_| bytes)
}

fn measure_slowdown() -> f64 {
    let key = IdentityKey::from_bytes(&hash_identity(b"calibration").to_compressed());
    let (key, mut rng) = (key.expect("a hash is in the subgroup").prepare(b""), rand::rng());
    let record = Record::create_cover(&Ephemeral::generate(&mut rng).get_point(), 0, &mut rng);
    let read_cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let mut durations = [(); CALIBRATION_RECORD_COUNT].map(|()| {
        let start = read_cpu_time();
        black_box(record.decrypt(&key, LogId { period: 0, mailbox: 0 }));
        read_cpu_time() - start
    });
    let median = *durations.select_nth_unstable(CALIBRATION_RECORD_COUNT / 2).1;
    RECORD_DURATION.div_duration_f64(median.max(Duration::from_micros(1)))
}

fn list_core_sets() -> Vec<Arc<[usize]>> {
    let affinity = sched_getaffinity(CALLING_THREAD).unwrap_or_default();
    let cores =
        Vec::from_iter((0..CpuSet::count()).filter(|core| affinity.is_set(*core) == Ok(true)));
    cores.rchunks_exact(cores.len().clamp(1, CORE_COUNT)).map(Arc::from).collect()
}
