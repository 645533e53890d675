//! The role that plays the sources and phones of every mailbox whose index is its own modulo the
//! shard count.

pub(super) mod backlog;
mod fetch;
mod phone;
mod positions;
mod preload;
mod ramp;
mod register;
mod send;
mod upload;
mod workload;

use std::{
    collections::HashMap,
    num::NonZero,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, ready},
};
use parking_lot::Mutex;
use qcf_channel::get_spare_descriptor_count;
use qcf_client::{
    Credential,
    core::{Core, Fault, Operation},
};
use qcf_protocol::{Address, Network};
use tokio::{sync::Semaphore, task::JoinSet};

use self::{
    phone::{ReferencePhone, prepare_phones},
    positions::Positions,
    preload::Preloader,
    ramp::RampGovernor,
    workload::{FetchTask, Task, TaskKind, Workload},
};
use super::{
    Host, Job,
    clock::Clock,
    exchange::{Exchange, Topic},
    sampler::read_usage,
};
use crate::{
    cover_pool::CoverPool,
    history::{Call, Entry, HistoryWriter, InvalidAnswer, SendEntry, ShardEntry},
    send::{PendingSend, Sender},
};

/// Under overload a fetch dials a second relay, and so does an upload, which takes a permit of its own.
const DESCRIPTORS_PER_FETCH: usize = 2;

/// What the operations of one trace share.
struct Shard {
    index: usize,
    core: Core,
    sender: Sender,
    fetch_core: Core,
    /// A fetch beyond the limit of open files waits, which counts in its latency and start delay.
    fetch_permits: Semaphore,
    clock: Clock,
    exchange: Exchange,
    writer: Arc<HistoryWriter>,
    positions: Positions,
    ramp: Option<RampGovernor>,
    /// Present for a `ramp` trace and a compressed slot, whose sends are cover so that encryption
    /// does not limit the rate.
    cover: Option<Arc<CoverPool>>,
    /// A send counts as unknown once no batch has finished for this long after its slot's end.
    delivery_timeout: Duration,
    /// Written once they are resolved.
    unknown_sends: Mutex<Vec<(SendEntry, PendingSend)>>,
}

/// The keys of a phone, once its latest registration has ended.
type PendingCredential = Shared<BoxFuture<'static, Option<Arc<Credential>>>>;

pub(super) async fn run_shard(host: Arc<Host>, exchange: Exchange, index: usize) -> Result<()> {
    let network = host.wait_for_network(&exchange).await?;
    let cover = Arc::new(CoverPool::generate());
    // The cluster serves from the first `Open` on, so the phones of each later trace register
    // while the servers still dump their logs for the one before.
    exchange.wait_for::<bool>(Topic::Open).await?;
    for (job, exchange) in host.list_pending_jobs(&exchange).await? {
        run_job(&host, job, &network, exchange, index, cover.clone()).await?;
    }
    Ok(())
}

async fn run_job(
    host: &Host,
    job: &Job,
    network: &Network,
    exchange: Exchange,
    index: usize,
    cover: Arc<CoverPool>,
) -> Result<()> {
    let (header, shard_count) = (&job.trace.header, host.plan.hosts.shards.len());
    let workload = tokio::task::block_in_place(|| {
        Workload::new(&job.trace, network, (index, shard_count), host.options.phone_shard_count)
    })?;
    let path = host.get_part_path(Topic::ShardHistory(index));
    let writer = Arc::new(HistoryWriter::create(&path)?);

    let preloader = Preloader::start(host, network, index, &exchange, &writer, &cover).await?;
    let credentials = preloader.register_phones(&workload.sampled_phones).await?;
    let phone_credentials = preloader.register_phones(&workload.reference_phones).await?;
    let needs_preload: bool = exchange.wait_for(Topic::Open).await?;
    let backlog = &match needs_preload {
        true => workload.list_preloaded_records(host.options.is_backlog_direct),
        false => Vec::new(),
    };
    let preload_start = Instant::now();
    preloader.save_backlog(backlog).await?;
    let preload_ms = preload_start.elapsed().as_millis() as u64;
    let has_mailboxes = index < shard_count - host.options.phone_shard_count;
    let initial_lengths =
        preloader.read_lengths(if has_mailboxes { &workload.tasks } else { &[] }).await?;
    let has_older_records = !needs_preload || header.old_records.is_some();
    let positions = Positions::new(
        &initial_lengths,
        &workload.backlog,
        preloader.get_period(),
        has_older_records,
    )
    .with_cover(workload.cover);
    // Each epoch that the phones do not know costs a round trip, and the warm-up is short.
    let current_network = preloader.get_network();
    drop(preloader);
    let link = header.reference_phones.unwrap_or_default().link;
    let reference_phones = tokio::task::block_in_place(|| {
        prepare_phones(host, &current_network, &phone_credentials, link)
    })?;
    exchange.publish(Topic::Ready(index), &()).await?;

    let sends = workload.tasks.iter().filter(|task| matches!(task.kind, TaskKind::Send { .. }));
    let create_governor =
        |ramp| RampGovernor::new(ramp, sends.map(|task| task.at_us), workload.share);
    let spare_descriptor_count = get_spare_descriptor_count(2 * reference_phones.len())?;
    let core = host.create_phone_core(&current_network);
    let shard = Arc::new(Shard {
        index,
        ramp: header.ramp.map(create_governor),
        cover: (header.ramp.is_some() || header.compressed_slot).then_some(cover),
        sender: Sender::new(core.clone()),
        core,
        fetch_core: host.create_fetch_core(&current_network),
        fetch_permits: Semaphore::new(spare_descriptor_count.div_ceil(DESCRIPTORS_PER_FETCH)),
        clock: Clock::new(exchange.wait_for(Topic::Start).await?),
        exchange: exchange.clone(),
        writer,
        positions,
        delivery_timeout: host.get_delivery_timeout(header),
        unknown_sends: Mutex::default(),
    });
    shard.warm_up().await;
    phone::update_network_file(&reference_phones, &shard.core.get_network())?;
    let read_cpu_ms = || read_usage(std::process::id() as i32).map_or(0, |(cpu_ms, _)| cpu_ms);
    let start_cpu_ms = read_cpu_ms();
    shard.dispatch_tasks(workload.tasks, credentials, reference_phones).await?;
    shard.writer.write_entry(&Entry::Shard(ShardEntry {
        shard: index,
        initial_lengths,
        preloaded_record_count: backlog.len() as u64,
        preload_ms,
        phone_count: workload.phone_count,
        sampled_phone_count: workload.sampled_phones.len(),
        cpu_ms: read_cpu_ms() - start_cpu_ms,
        core_count: std::thread::available_parallelism().map_or(1, NonZero::get),
    }));
    exchange.publish(Topic::Drained(index), &()).await?;

    exchange.wait_for::<()>(Topic::Restore).await?;
    let unknown_sends = std::mem::take(&mut *shard.unknown_sends.lock());
    let resolve = |send| shard.clone().resolve_send(send);
    JoinSet::from_iter(unknown_sends.into_iter().map(resolve)).join_all().await;
    exchange.publish(Topic::Resolved(index), &()).await?;
    shard.writer.flush()?;
    exchange.upload_file(Topic::ShardHistory(index), &path).await?;
    std::fs::remove_file(path)?;
    exchange.wait_for::<u64>(Topic::FinalHeight).await.map(drop)
}

impl Shard {
    /// Opens the shared connections and learns the current epoch, until time 0.
    async fn warm_up(&self) {
        let get_checkpoint =
            |operation: Operation| async move { operation.get_fresh_checkpoint().await };
        let server_count = self.core.get_network().get_config().roster.members.len();
        let cores = std::iter::repeat_n(&self.core, 2 * server_count).chain([&self.fetch_core]);
        let calls = futures::future::join_all(cores.map(Core::start_operation).map(get_checkpoint));
        self.clock.sleep_until_us(-1_500_000).await;
        tokio::select! {
            _ = calls => self.clock.sleep_until_us(0).await,
            () = self.clock.sleep_until_us(0) => {}
        }
    }

    /// Starts each task at its time, however many are still running, and waits for all of them.
    async fn dispatch_tasks(
        self: &Arc<Self>,
        tasks: Vec<Task>,
        credentials: Vec<Credential>,
        mut reference_phones: HashMap<Address, ReferencePhone>,
    ) -> Result<()> {
        let wrap = |credential: Credential| {
            (credential.address.clone(), ready(Some(Arc::new(credential))).boxed().shared())
        };
        let mut phones: HashMap<Address, PendingCredential> =
            credentials.into_iter().map(wrap).collect();
        let (mut running, mut running_phones) = (JoinSet::new(), JoinSet::new());
        for task in tasks {
            self.clock.sleep_until_us(task.at_us).await;
            match task.kind {
                TaskKind::Send { body_size } => {
                    let ramp = self.ramp.as_ref();
                    for _ in 0..ramp.map_or(1, |governor| governor.count_repeats(task.at_us)) {
                        running.spawn(self.clone().run_send(task.clone(), body_size));
                    }
                }
                TaskKind::Fetch(FetchTask { is_background: false, has_upload, .. })
                    if let Some(phone) = reference_phones.remove(&task.address) =>
                {
                    running_phones.spawn(self.clone().run_phone(task, phone, has_upload));
                }
                TaskKind::Fetch(fetch) => {
                    let credential = phones.get(&task.address).cloned();
                    running.spawn(self.clone().run_fetch(task, fetch, credential));
                }
                TaskKind::Register => {
                    let (address, previous) = (task.address.clone(), phones.remove(&task.address));
                    let pending = self.clone().run_register(task, previous).boxed().shared();
                    running.spawn(pending.clone().map(drop));
                    phones.insert(address, pending);
                }
            }
            while let Some(result) = running.try_join_next() {
                result?;
            }
        }
        while let Some(result) = running.join_next().await {
            result?;
        }
        running_phones.join_all().await.into_iter().collect()
    }

    fn start_call(&self, task: &Task) -> Call {
        Call {
            shard: self.index,
            scheduled_us: task.at_us,
            start_us: self.clock.get_time_us(),
            address: task.address.as_str().to_owned(),
            ..Call::default()
        }
    }

    /// Records the end time, the request count, and the answers that `operation` found invalid.
    fn end_call(&self, call: &mut Call, operation: &Operation) {
        call.end_us = self.clock.get_time_us();
        let traffic = operation.get_traffic();
        call.request_count = traffic.call_count;
        let describe_invalid = |(server, fault)| match fault {
            Fault::Invalid(error) => Some(InvalidAnswer { server, reason: error.to_string() }),
            Fault::Transport(_) | Fault::Rejected(_) => None,
        };
        call.invalid_answers = traffic.faults.into_iter().filter_map(describe_invalid).collect();
    }
}
