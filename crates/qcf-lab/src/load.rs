//! Open-loop sends and fetches against a running network, with one JSON line for each result.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use qcf_client::{
    core::{Core, FetchEvent, FetchPlan, Freshness, Timing},
    retry::draw_poisson_interval,
    transport::{Pooling, RelayTransport},
};
use qcf_crypto::Digest;
use qcf_protocol::{Address, LogId, Network, Record, SavedProof, record::compute_record_id};
use serde::Serialize;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use crate::{
    cover_pool::CoverPool,
    send::{Delivery, PendingSend, Sender, plan_send},
    transport::create_relay_transport,
};

/// How long sends still wait for their receipts after the stop.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// A fetch starts up to this many records before the latest receipt of its log.
const MAX_BACKLOG_COUNT: u64 = 128;

struct Load {
    /// Sends share connections, and each fetch opens its own.
    sender: Sender,
    fetch_core: Core,
    cover: CoverPool,
    receipt_positions: Mutex<BTreeMap<LogId, u64>>,
    stop: CancellationToken,
}

#[derive(Default, Serialize)]
struct Line {
    name: &'static str,
    start_s: f64,
    end_s: f64,
    outcome: &'static str,
    error: Option<String>,
    upload: Option<Upload>,
    position: Option<u64>,
    ranges: Vec<Range>,
}

#[derive(Serialize)]
struct Upload {
    id: Digest,
    #[serde(flatten)]
    log: LogId,
    end_s: f64,
    slot_end_ms: u64,
    is_accepted: bool,
}

#[derive(Serialize)]
struct Range {
    #[serde(flatten)]
    log: LogId,
    cursor: u64,
    start: u64,
    end: u64,
    /// The SHA-256 of the first 8 bytes of each record's id, in order of delivery.
    digest: Digest,
}

/// Runs until standard input closes, and then waits for the operations in progress.
pub async fn run_load(network: Network, sends_per_s: u32, fetches_per_s: u32) -> Result<()> {
    let create_core =
        |transport| Core::new(network.clone(), Arc::new(transport), Timing::default());
    let load = Arc::new(Load {
        sender: Sender::new(create_core(create_relay_transport(&network))),
        fetch_core: create_core(RelayTransport::new(network.get_relays(), Pooling::PerOperation)),
        cover: CoverPool::generate(),
        receipt_positions: Mutex::default(),
        stop: CancellationToken::new(),
    });
    let stop_guard = load.stop.clone().drop_guard();
    std::thread::spawn(move || {
        let _stop_guard = stop_guard;
        io::copy(&mut io::stdin(), &mut io::sink())
    });
    tokio::try_join!(
        load.run_at_rate("send", sends_per_s, async |load: Arc<Load>, mut line| {
            (load.send_record(&mut line).await, line)
        }),
        load.run_at_rate("fetch", fetches_per_s, async |load: Arc<Load>, mut line| {
            (load.fetch_mailbox(&mut line).await, line)
        }),
    )?;
    Ok(())
}

impl Load {
    async fn run_at_rate<F: Future<Output = (Result<()>, Line)> + Send + 'static>(
        self: &Arc<Self>,
        name: &'static str,
        rate_per_s: u32,
        operation: impl Fn(Arc<Self>, Line) -> F,
    ) -> Result<()> {
        let (mut due, mut tasks) = (Instant::now(), JoinSet::new());
        while rate_per_s > 0 && self.stop.run_until_cancelled(sleep_until(due)).await.is_some() {
            let line = Line { name, start_s: get_unix_time_s(), ..Line::default() };
            let running = operation(self.clone(), line);
            tasks.spawn(async move {
                let (result, line) = running.await;
                let error = result.err().map(|error| format!("{error:#}"));
                let text =
                    serde_json::to_string(&Line { end_s: get_unix_time_s(), error, ..line })?;
                writeln!(io::stdout(), "{text}").context("cannot write to standard output")
            });
            while let Some(result) = tasks.try_join_next() {
                result??;
            }
            due += draw_poisson_interval(Duration::from_secs(1) / rate_per_s, &mut rand::rng());
        }
        tasks.join_all().await.into_iter().collect()
    }

    async fn send_record(&self, line: &mut Line) -> Result<()> {
        line.outcome = "refused";
        let send = self.send_to_servers(line);
        let deadline = async {
            self.stop.cancelled().await;
            sleep(DRAIN_TIMEOUT).await
        };
        let SavedProof { log, position, .. } = tokio::select! {
            proof = send => proof?,
            () = deadline => bail!("the slot is unanswered {DRAIN_TIMEOUT:?} after the stop"),
        };
        (line.outcome, line.position) = ("saved", Some(position));
        self.receipt_positions.lock().insert(log, position);
        Ok(())
    }

    async fn send_to_servers(&self, line: &mut Line) -> Result<SavedProof> {
        let operation = self.sender.get_core().start_operation();
        let plan = plan_send(&operation).await?;
        let slot = plan.list_slots()[0];
        let record = self.create_record(slot.period, slot.expiry_s);
        let mut send = PendingSend::seal(plan, record);
        let result = self.sender.submit_envelope(&operation, &mut send).await;
        drop(operation);
        line.upload = Some(Upload::new(record, slot.end_ms, send.is_accepted()));
        result?;
        line.outcome = "unknown";
        let Delivery::Saved(proof, _) = self.sender.wait_for_delivery(&send).await? else {
            line.outcome = "refused";
            bail!("the manifests of the slot lack the record");
        };
        Ok(*proof)
    }

    fn create_record(&self, period: u32, expiry_s: u32) -> (LogId, Record) {
        self.cover.create_record(period, expiry_s, self.select_log(&draw_address(), period).mailbox)
    }

    async fn fetch_mailbox(&self, line: &mut Line) -> Result<()> {
        line.outcome = "failed";
        let address = draw_address();
        let mut plan = FetchPlan::new(self.fetch_core.get_network().select_mailbox(&address));
        let last_log = self.receipt_positions.lock().keys().next_back().copied();
        let last_period = last_log.map_or(0, |log| log.period);
        for period in last_period.saturating_sub(2)..=last_period {
            let log = self.select_log(&address, period);
            let position = self.receipt_positions.lock().get(&log).copied().unwrap_or(0);
            let backlog_count = rand::random_range(0..=MAX_BACKLOG_COUNT);
            plan.cursors.insert(period, position.saturating_sub(backlog_count));
        }
        let mut deliveries = BTreeMap::<LogId, (u64, Vec<Digest>)>::new();
        let receive_page = |event| {
            let FetchEvent::Page(page) = event else { return };
            let log = page.get_head().get_log();
            let (_, ids) =
                deliveries.entry(log).or_insert((page.get_positions().start, Vec::new()));
            ids.extend(page.get_leaves().iter().map(|leaf| compute_record_id(log, leaf)));
        };
        let operation = self.fetch_core.start_operation();
        operation.set_interactive();
        let fetched = operation.fetch(&plan, receive_page).await?;
        line.outcome = if fetched.freshness == Freshness::Fresh { "fresh" } else { "stale" };
        for log in fetched.mailbox_heads.heads.iter().map(|head| head.get_log()) {
            let cursor = plan.cursors.get(&log.period).copied().unwrap_or(0);
            let (start, ids) = deliveries.remove(&log).unwrap_or((cursor, Vec::new()));
            let digest =
                qcf_crypto::hash::hash_parts(&Vec::from_iter(ids.iter().map(|id| &id.0[..8])));
            line.ranges.push(Range { log, cursor, start, end: start + ids.len() as u64, digest });
        }
        Ok(())
    }

    fn select_log(&self, address: &Address, period: u32) -> LogId {
        let network = self.sender.get_core().get_network();
        let layout = network.get_config().parameters.get_layout(period);
        LogId { period, mailbox: layout.get_mailbox(&network.select_mailbox(address)) }
    }
}

impl Upload {
    fn new((log, record): (LogId, Record), slot_end_ms: u64, is_accepted: bool) -> Self {
        let id = compute_record_id(log, &record.hash_leaf());
        Self { id, log, end_s: get_unix_time_s(), slot_end_ms, is_accepted }
    }
}

fn draw_address() -> Address {
    let text = format!("user{}@example.org", rand::random::<u32>());
    text.parse().expect("a number makes a valid local part")
}

fn get_unix_time_s() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
