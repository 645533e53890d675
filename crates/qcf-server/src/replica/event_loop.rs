//! Waits for the next event, passes it to its component, and polls the components that it may unblock.

use std::time::Duration;

use anyhow::Context;
use commonware_runtime::reschedule;
use futures::{
    FutureExt, StreamExt,
    stream::{self, BoxStream},
};
use qcf_consensus::{EngineEvent, Inbound, Runtime};

use super::{
    Completion, Replica,
    handle::Command,
    pending::{pending_pool::ChainView, upload_batch::EnvelopeQueueState},
    read_time,
    storage::disk::{is_disk_full, spawn_blocking_task},
    time::RoundTrips,
};

/// The peer messages and commands that one step takes.
const INPUT_BATCH_SIZE: usize = 64;
/// The interval of [`Replica::run_tick`].
pub(super) const TICK_INTERVAL: RoundTrips = RoundTrips(0.5);
/// The intervals vary by these factors. Equal ones would lock to periodic pauses, such as those of a CPU
/// quota, and so show no lag.
const TICK_FACTORS: [f64; 5] = [1.0, 0.7, 1.2, 0.8, 1.3];

/// A server with a full disk runs until this long after its start, to learn from its peers'
/// checkpoints which periods have expired.
const FULL_DISK_STATUS_WAIT: RoundTrips = RoundTrips(20.0);

enum Event {
    Engine(EngineEvent),
    Completion(Completion),
    Inputs(Vec<Input>),
    /// A deadline has passed, or the work classes hold more work.
    Wakeup,
}

enum Input {
    Peer(Inbound),
    Client(Command),
}

impl<E: Runtime> Replica<E> {
    /// Runs until an error of the disk or the engine. Dropping the future is as safe as a crash.
    pub async fn run(mut self, inbound: BoxStream<'static, Inbound>) -> anyhow::Result<()> {
        let result = self.run_events(inbound).await;
        let Some(error) = self.full_disk_error.take() else { return result };
        // Otherwise the next start would fail before the snapshot that deletes them.
        if let Some(checkpoint) = self.finalizer.get_latest_checkpoint().cloned() {
            let (disk, network) = (self.disk.clone(), self.epoch.network.clone());
            let delete = move || disk.delete_expired_periods(&network, &checkpoint);
            if let Err(error) = spawn_blocking_task(&self.context, delete).await {
                tracing::error!("cannot delete the expired periods: {error:#}");
            }
        }
        Err(error)
    }

    /// Returns `Ok` only with a `full_disk_error`.
    async fn run_events(&mut self, inbound: BoxStream<'static, Inbound>) -> anyhow::Result<()> {
        let full_disk_exit_ms = read_time(&self.context, &self.wall_clock, self.time.timeouts)
            .add(FULL_DISK_STATUS_WAIT);
        let mut commands = self.commands.take().context("the replica has run before")?;
        let commands = stream::poll_fn(move |task_context| commands.poll_recv(task_context));
        let mut inputs = stream::select(inbound.map(Input::Peer), commands.map(Input::Client))
            .ready_chunks(INPUT_BATCH_SIZE);
        let (mut next_tick_ms, mut timer_ms, mut has_backlog) = (0, u64::MAX, false);
        let mut factor_index = 0;
        let mut timer = Box::pin(self.context.sleep(Duration::ZERO));
        self.poll_state_transfer();
        self.reconcile_engine();
        loop {
            let event = tokio::select! {
                biased;
                Some(event) = self.supervisor.receive_event() => {
                    Event::Engine(event.context("the consensus engine has stopped")?)
                }
                Some(completion) = self.tasks.next() => match completion {
                    Err(error) if is_disk_full(&error) => {
                        self.full_disk_error.get_or_insert(error);
                        Event::Wakeup
                    }
                    completion => Event::Completion(completion?),
                },
                inputs = inputs.next() => {
                    Event::Inputs(inputs.context("the peer network has stopped")?)
                }
                () = &mut timer => {
                    timer_ms = u64::MAX;
                    Event::Wakeup
                }
                () = std::future::ready(()), if has_backlog => Event::Wakeup,
            };
            self.time = read_time(&self.context, &self.wall_clock, self.time.timeouts);
            if self.full_disk_error.is_some() && self.time.now_ms >= full_disk_exit_ms {
                return Ok(());
            }
            // Completions precede inputs, and each starts another job. Votes must not wait for the last one.
            let has_inputs = matches!(event, Event::Inputs(_));
            self.handle_event(event)?;
            if !has_inputs && let Some(Some(inputs)) = inputs.next().now_or_never() {
                self.handle_event(Event::Inputs(inputs))?;
            }
            has_backlog = self.serve_work_queues()?;
            if self.time.now_ms >= next_tick_ms {
                self.status.record_tick_delay(self.time.now_ms - next_tick_ms);
                next_tick_ms =
                    self.time.add(RoundTrips(TICK_INTERVAL.0 * TICK_FACTORS[factor_index]));
                factor_index = (factor_index + 1) % TICK_FACTORS.len();
                self.run_tick();
            }
            let deadline_ms = self.poll_components()?.unwrap_or(u64::MAX).min(next_tick_ms);
            if deadline_ms < timer_ms {
                timer_ms = deadline_ms;
                let delay_ms = deadline_ms.saturating_sub(self.time.now_ms).max(1);
                timer.set(self.context.sleep(Duration::from_millis(delay_ms)));
            }
            if has_backlog {
                // The engine's tasks may share this thread.
                reschedule().await;
            }
        }
    }

    fn handle_event(&mut self, event: Event) -> anyhow::Result<()> {
        match event {
            Event::Engine(event) => {
                if let Some((block, certificate)) = self.supervisor.handle_event(event, &self.time)
                {
                    self.finalizer.add_finalization(
                        &self.epoch,
                        self.epoch.number,
                        block,
                        certificate,
                    );
                }
            }
            Event::Completion(completion) => self.handle_completion(completion)?,
            Event::Inputs(inputs) => {
                for input in inputs {
                    match input {
                        Input::Peer(message) => self.admit_message(message),
                        Input::Client(command) => self.handle_command(command)?,
                    }
                }
            }
            Event::Wakeup => {}
        }
        Ok(())
    }

    pub(super) fn handle_command(&mut self, command: Command) -> anyhow::Result<()> {
        match command {
            Command::Submit(candidate, reply) => {
                let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
                self.pending.accept_client_payload(*candidate, reply, view);
            }
            Command::CommitNonce(nonce, reply) => self.pending.nonces.insert(nonce, reply),
            Command::AttestNonce(nonce, reply) => self.attester.insert_nonce(nonce, reply),
            Command::ReadEnvelopeQueue(reply) => {
                let (height, now_ms) = (self.chain.get_committed().height, self.time.now_ms);
                let _ = reply.send(EnvelopeQueueState::new(&self.pending.mempool, height, now_ms));
            }
            Command::RepeatEnvelopes(arrival_ms) => self.gossip.repeat_envelopes(arrival_ms),
            Command::ProposeChange(change) => self.propose_change(change),
            Command::ListReadiness(digest, reply) => {
                let _ = reply.send(self.handover.list_statements(&digest));
            }
            Command::AdoptNetwork(network) => self.adopt_network(*network)?,
            Command::ReloadKeys => self.reload_keys_now(),
        }
        Ok(())
    }

    pub(super) fn handle_completion(&mut self, completion: Completion) -> anyhow::Result<()> {
        match completion {
            Completion::Nothing => {}
            Completion::LossFilesSaved => self.vote_loss.finish_save(),
            Completion::AttestationChecked(result) => self.finish_attestation_check(result),
            Completion::BlockSaved(digest) => self.chain.mark_saved(digest),
            Completion::ProofChecked(result) => self.voter.finish_proof_check(result),
            Completion::Job { class, peer, checked, cost } => {
                self.finish_item(class, peer, checked, cost)?
            }
            Completion::Transferred(transferred) => self.finish_transfer(transferred)?,
            Completion::RepairAttempted { extent, is_repaired } => {
                self.repairer.finish_attempt(extent, is_repaired);
                self.start_repairs();
            }
            Completion::HandoverRefreshed(result) => self.finish_handover_refresh(*result),
            Completion::KeysReloaded(reload) => self.finish_key_reload(*reload),
        }
        Ok(())
    }

    /// Polls the components that any event may unblock. Returns their earliest deadline.
    fn poll_components(&mut self) -> anyhow::Result<Option<u64>> {
        self.poll_voter();
        self.poll_finalizer()?;
        self.poll_unfinished_epoch()?;
        self.poll_repairer();
        self.reconcile_engine();
        let deadlines_ms = [
            self.poll_large_gossip(),
            self.poll_block_builder(),
            self.poll_gossip(),
            self.poll_attester(),
            self.poll_block_fetcher(),
            self.supervisor.flush_deferred(&self.time),
        ];
        Ok(deadlines_ms.into_iter().flatten().min())
    }

    /// Polls the components that depend on timeouts alone, and evicts expired state.
    fn run_tick(&mut self) {
        let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
        self.pending.evict_stale_items(view);
        self.pending.enqueue_deferred_payloads(&self.time);
        self.assembler.remove_old_views(self.supervisor.get_view());
        self.attester.remove_abandoned(&self.time);
        self.peers.remove_expired_queries(&self.time);
        self.admission.adjust_rates(self.supervisor.get_failed_view_count(), &self.time);
        self.poll_peer_status();
        self.poll_state_transfer();
        self.start_repairs();
        self.poll_fence();
        self.poll_handover();
        self.broadcast_change();
        let committed_view = self.finalizer.get_committed_view(&self.epoch);
        self.supervisor.check_progress(committed_view, self.epoch.get_fault_limit(), &self.time);
        self.voter.set_timeout_factor(self.supervisor.get_timeout_factor());
        self.connected_peers
            .send_replace(self.admission.list_connected_peers(&self.epoch, &self.time));
        self.publish_status();
    }
}
