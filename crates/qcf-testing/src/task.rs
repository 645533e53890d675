//! Charges a server's tasks simulated time for what they compute, read and write.
//!
//! A poll runs in an instant. The primitives' meter and the disk's counters then tell what it cost,
//! and the task is not polled again before it has had a core and the disk for that long. Whatever
//! the poll did to others, a wakeup or a message, takes effect only once the cost up to that point
//! has passed. The server declares nothing.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::task::AtomicWaker;
use qcf_crypto::meter::{self, Meter};
use qcf_store::fault_injection::{Counters, FaultyDisk};
use rustix::time::{ClockId, clock_gettime};

use crate::machine::Machine;

/// The scheduler's and the task's own bookkeeping.
const POLL_COST: Duration = Duration::from_micros(5);
/// A system call that the page cache serves.
const DISK_CALL_COST: Duration = Duration::from_micros(2);
/// Copying and checksumming 1 KiB.
const DISK_KIB_COST: Duration = Duration::from_nanos(300);
/// A smaller cost is carried over, because the runtime's clock moves in steps of 50 µs.
const MIN_CHARGE: Duration = Duration::from_micros(200);

thread_local! {
    static CURRENT_POLL: RefCell<Option<PollRecorder>> = const { RefCell::new(None) };
}

type Effect = Box<dyn FnOnce() + Send>;

struct PollRecorder {
    meter: Meter,
    disk: Arc<FaultyDisk>,
    counters: Counters,
    steps: Steps,
}

/// What a poll did, in order. An aborted task still has its effects, or a wakeup would be lost.
#[derive(Default)]
struct Steps(VecDeque<(Cost, Effect)>);

#[derive(Clone, Copy)]
struct Cost {
    cpu_time: Duration,
    read_count: u64,
    sync_count: u64,
}

#[derive(Default)]
struct TaskWaker {
    is_woken: AtomicBool,
    runtime_waker: AtomicWaker,
}

/// Returns `future` as a task of `machine`. One that `is_blocking` needs a blocking thread.
pub fn charge_task<F: Future + Send>(
    machine: Arc<Machine>,
    is_blocking: bool,
    future: F,
) -> impl Future<Output = F::Output> + Send
where
    F::Output: Send,
{
    let task_waker = Arc::<TaskWaker>::default();
    let waker = Waker::from(task_waker.clone());
    // The task starts when its parent has got this far.
    waker.wake_by_ref();
    async move {
        let (mut future, mut unpaid_time) = (pin!(future), Duration::ZERO);
        task_waker.wait_for_wakeup(false).await;
        let _thread =
            if is_blocking { machine.blocking_threads.acquire().await.ok() } else { None };
        loop {
            machine.wait_until_running().await;
            let (result, mut steps) = record_poll(&machine, future.as_mut(), &waker);
            let mut has_waited = false;
            while let Some(&(cost, _)) = steps.0.front() {
                unpaid_time += cost.cpu_time;
                if unpaid_time >= MIN_CHARGE {
                    machine.use_core(std::mem::take(&mut unpaid_time)).await;
                    has_waited = true;
                }
                machine.use_disk(machine.disk_latency.read, cost.read_count).await;
                machine.use_disk(machine.disk_latency.sync, cost.sync_count).await;
                steps.run_next_effect();
            }
            if let Poll::Ready(output) = result {
                machine.reserve_core(unpaid_time);
                return output;
            }
            task_waker.wait_for_wakeup(!has_waited).await;
        }
    }
}

/// Runs `effect` once the current task has paid for its work so far, or at once outside a task.
pub fn defer_effect(effect: impl FnOnce() + Send + 'static) {
    if CURRENT_POLL.with_borrow(Option::is_none) {
        return effect();
    }
    CURRENT_POLL.with_borrow_mut(|recorder| recorder.as_mut().unwrap().add_step(Box::new(effect)));
}

/// Returns the CPU time that the current poll has cost so far.
pub fn get_poll_cost() -> Duration {
    CURRENT_POLL.with_borrow(|recorder| {
        recorder.as_ref().map_or(Duration::ZERO, |recorder| {
            recorder.steps.get_cpu_time() + recorder.meter.get_cost()
        })
    })
}

fn record_poll<F: Future>(
    machine: &Machine,
    future: Pin<&mut F>,
    waker: &Waker,
) -> (Poll<F::Output>, Steps) {
    CURRENT_POLL.set(Some(PollRecorder {
        meter: Meter::start(),
        disk: machine.disk.clone(),
        counters: machine.disk.get_counters(),
        steps: Steps::default(),
    }));
    meter::add(POLL_COST);
    let host_start = read_host_cpu_time();
    let result = machine.heap.track(|| future.poll(&mut Context::from_waker(waker)));
    let host_cpu_time = read_host_cpu_time() - host_start;
    let mut recorder = CURRENT_POLL.take().unwrap();
    recorder.add_step(Box::new(|| ()));
    let mut usage = machine.usage.lock();
    usage.host_cpu_time += host_cpu_time;
    usage.charged_cpu_time += recorder.steps.get_cpu_time();
    usage.peak_heap_size = usage.peak_heap_size.max(machine.heap.get_live_size());
    (result, recorder.steps)
}

fn read_host_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

impl PollRecorder {
    fn add_step(&mut self, effect: Effect) {
        let (old, new) = (self.counters, self.disk.get_counters());
        let read_count = new.read_count - old.read_count;
        let call_count = read_count + new.write_count - old.write_count;
        let size = new.read_size - old.read_size + new.written_size - old.written_size;
        let cpu_time = self.meter.get_cost()
            + DISK_CALL_COST * call_count as u32
            + DISK_KIB_COST * (size / 1024) as u32;
        let cost = Cost { cpu_time, read_count, sync_count: new.sync_count - old.sync_count };
        self.steps.0.push_back((cost, effect));
        (self.meter, self.counters) = (Meter::start(), new);
    }
}

impl Steps {
    fn get_cpu_time(&self) -> Duration {
        self.0.iter().map(|(cost, _)| cost.cpu_time).sum()
    }

    fn run_next_effect(&mut self) {
        self.0.pop_front().into_iter().for_each(|(_, effect)| effect());
    }
}

impl Drop for Steps {
    fn drop(&mut self) {
        while !self.0.is_empty() && !std::thread::panicking() {
            self.run_next_effect();
        }
    }
}

impl TaskWaker {
    /// With `must_yield`, other tasks run first even if this one has woken itself.
    async fn wait_for_wakeup(&self, mut must_yield: bool) {
        poll_fn(|context| {
            self.runtime_waker.register(context.waker());
            if std::mem::take(&mut must_yield) {
                if self.is_woken.load(Ordering::Relaxed) {
                    context.waker().wake_by_ref();
                }
                return Poll::Pending;
            }
            if self.is_woken.swap(false, Ordering::Relaxed) {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        })
        .await
    }
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        defer_effect(move || {
            self.is_woken.store(true, Ordering::Relaxed);
            self.runtime_waker.wake();
        });
    }
}
