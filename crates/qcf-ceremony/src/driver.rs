//! Runs a ceremony's state machine against the key directory and the network, on its own thread.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::mpsc as std_mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};

use qcf_crypto::ed25519;
use qcf_protocol::Handover;
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
    time::{Instant, MissedTickBehavior, interval, timeout},
};

use crate::{
    Error,
    attempt::Attempt,
    connections::{Connections, Event, Status},
    dkg::convert_private_key,
    key_directory::KeyDirectory,
    machine::{Action, Machine},
    message::{Message, Step},
    plan::Plan,
    progress::{Fault, Progress},
};

/// How long a member that has the result keeps offering it to peers that have not confirmed it.
const LINGER_TIMEOUT: Duration = Duration::from_secs(60);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
const EVENT_QUEUE_LENGTH: usize = 64;

/// How one member takes part in a ceremony.
pub struct JoinOptions {
    pub listen: SocketAddr,
    /// Without a timeout, the ceremony waits for missing members indefinitely.
    pub timeout: Option<Duration>,
    /// Called on the ceremony's thread when the progress has changed, twice a second at most.
    pub on_progress: Box<dyn FnMut(&Progress) + Send>,
}

/// The thread that offers a finished ceremony's result to slower peers. Dropping it detaches it.
#[derive(Default)]
pub struct Linger(Option<JoinHandle<()>>);

struct Driver<'a> {
    plan: &'a Plan,
    own_index: usize,
    options: JoinOptions,
    outboxes: Vec<watch::Sender<Vec<Message>>>,
    status: watch::Sender<Status>,
    events: mpsc::Receiver<(usize, Event)>,
    /// The connected peers, each with its latest heartbeat.
    connected: BTreeMap<usize, Option<Status>>,
    connection_faults: BTreeMap<usize, Fault>,
    finished: BTreeSet<usize>,
}

impl JoinOptions {
    /// Waits indefinitely and logs the progress.
    pub fn new(listen: SocketAddr) -> Self {
        let on_progress = |progress: &Progress| tracing::info!("ceremony at {progress}");
        Self { listen, timeout: None, on_progress: Box::new(on_progress) }
    }
}

impl Linger {
    /// Blocks until every peer has confirmed the result, or for a minute at most.
    pub fn wait_for_peers(self) {
        if let Some(Err(panic)) = self.0.map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
    }
}

/// Blocks until this member has stored its keys and every member's endorsement.
pub(crate) fn run_ceremony(
    plan: Plan,
    keys: &KeyDirectory,
    options: JoinOptions,
) -> Result<(Handover, Linger), Error> {
    let runtime = (tokio::runtime::Builder::new_current_thread().enable_all().build())
        .map_err(Error::wrap_internal)?;
    let keys = keys.clone();
    let (result_sender, result_receiver) = std_mpsc::sync_channel(1);
    let run = async move {
        match Driver::complete(&plan, &keys, options).await {
            Ok((driver, result)) => {
                let _ = result_sender.send(Ok(result));
                let _ = timeout(LINGER_TIMEOUT, driver.wait_for_peers()).await;
            }
            Err(error) => _ = result_sender.send(Err(error)),
        }
    };
    let thread = (thread::Builder::new().name("ceremony".into()))
        .spawn(move || runtime.block_on(run))
        .map_err(Error::wrap_internal)?;
    let linger = Linger(Some(thread));
    match result_receiver.recv().map_err(Error::wrap_internal).flatten() {
        Ok(result) => Ok((result, linger)),
        Err(error) => {
            // The thread's exit releases the port and the lock, which a retry needs.
            linger.wait_for_peers();
            Err(error)
        }
    }
}

impl<'a> Driver<'a> {
    async fn complete(
        plan: &'a Plan,
        keys: &KeyDirectory,
        options: JoinOptions,
    ) -> Result<(Self, Handover), Error> {
        let identity = keys.load_identity()?;
        let mut driver = Self::connect(plan, &identity, options).await?;
        let attempt = keys.create_attempt(0, plan.id)?;
        let _lock = attempt.acquire_lock()?;
        let result = match attempt.load_result()? {
            Some(result) => result,
            None => driver.run_machine(&attempt, identity).await?,
        };
        attempt.erase_seed()?;
        for outbox in &driver.outboxes {
            let message = Message::Complete(result.endorsements.clone());
            outbox.send_modify(|messages| messages.push(message));
        }
        Ok((driver, result))
    }

    async fn connect(
        plan: &'a Plan,
        identity: &ed25519::SigningKey,
        options: JoinOptions,
    ) -> Result<Self, Error> {
        let own_index = plan.find_member(&identity.get_public_key())?;
        let listener = (TcpListener::bind(options.listen).await)
            .map_err(|source| Error::Listen { address: options.listen, source })?;
        let (outboxes, outbox_receivers) =
            plan.members.iter().map(|_| watch::channel(Vec::new())).unzip();
        let (status, status_receiver) =
            watch::channel(Status { step: Step::Announcement, waiting_for: Vec::new() });
        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let connections = Connections {
            ceremony_id: plan.id,
            identity: convert_private_key(identity)?,
            own_index,
            identity_keys: plan.convert_identity_keys()?,
            addresses: plan.members.iter().map(|member| member.ceremony_address.clone()).collect(),
            outboxes: outbox_receivers,
            status: status_receiver,
            events: event_sender,
        };
        tokio::spawn(connections.run(listener));
        Ok(Self {
            plan,
            own_index,
            options,
            outboxes,
            status,
            events,
            connected: BTreeMap::new(),
            connection_faults: BTreeMap::new(),
            finished: BTreeSet::new(),
        })
    }

    async fn run_machine(
        &mut self,
        attempt: &Attempt,
        identity: ed25519::SigningKey,
    ) -> Result<Handover, Error> {
        let seed = attempt.load_or_create_seed()?;
        let mut machine = Machine::start(self.plan, identity, &seed)?;
        if let Some((roster, _)) = attempt.load_keys()? {
            machine.endorse_roster(&roster)?;
        }
        let start_time = Instant::now();
        let mut progress_timer = interval(PROGRESS_INTERVAL);
        progress_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut last_progress = None;
        loop {
            while let Some(action) = machine.take_action() {
                match action {
                    Action::Send(peer, message) => {
                        self.outboxes[peer].send_modify(|messages| messages.push(message));
                    }
                    Action::StoreKeys(roster, roster_keys) => {
                        attempt.store_keys(&roster, &roster_keys)?;
                        machine.endorse_roster(&roster)?;
                    }
                    Action::Complete(endorsements) => {
                        attempt.store_endorsements(&endorsements)?;
                        return attempt.load_result()?.ok_or_else(|| {
                            Error::wrap_internal("the new keys were erased during the ceremony")
                        });
                    }
                }
            }
            tokio::select! {
                Some((peer, event)) = self.events.recv() => {
                    if let Some(message) = self.record_event(peer, event) {
                        machine.receive_message(peer, message)?;
                    }
                }
                _ = progress_timer.tick() => {
                    let progress = self.update_progress(&machine);
                    if self.options.timeout.is_some_and(|limit| start_time.elapsed() >= limit) {
                        return Err(Error::Incomplete(Box::new(progress)));
                    }
                    if last_progress.as_ref() != Some(&progress) {
                        (self.options.on_progress)(last_progress.insert(progress));
                    }
                }
            }
        }
    }

    async fn wait_for_peers(mut self) {
        while self.finished.len() + 1 < self.plan.members.len()
            && let Some((peer, event)) = self.events.recv().await
        {
            self.record_event(peer, event);
        }
    }

    /// Returns the event's message, if it has one.
    fn record_event(&mut self, peer: usize, event: Event) -> Option<Message> {
        match event {
            Event::Connected => {
                self.connection_faults.remove(&peer);
                self.connected.insert(peer, None);
            }
            Event::Disconnected => _ = self.connected.remove(&peer),
            Event::Message(message) => return Some(message),
            Event::Status(status) => _ = self.connected.insert(peer, Some(status)),
            Event::Fault(fault) => _ = self.connection_faults.insert(peer, fault),
            Event::Finished => _ = self.finished.insert(peer),
        }
        None
    }

    /// Updates the heartbeat and returns the progress.
    fn update_progress(&self, machine: &Machine) -> Progress {
        let (step, waiting_for) = machine.get_missing();
        self.status.send_replace(Status { step, waiting_for: waiting_for.clone() });
        let members = 0..self.plan.members.len();
        let format_member = |member| self.plan.format_member(member);
        let count_reports = |member| {
            let statuses = self.connected.values().flatten();
            statuses.filter(|peer| peer.step < step && peer.waiting_for.contains(&member)).count()
        };
        Progress {
            step,
            waiting_for: waiting_for.into_iter().map(format_member).collect(),
            disconnected: (members.clone())
                .filter(|member| *member != self.own_index && !self.connected.contains_key(member))
                .map(format_member)
                .collect(),
            reported_by_peers: members
                .map(|member| (member, count_reports(member)))
                .filter(|(_, peer_count)| *peer_count > 0)
                .map(|(member, peer_count)| (format_member(member), peer_count))
                .collect(),
            faults: (machine.get_faults().iter().chain(&self.connection_faults))
                .map(|(&member, fault)| (format_member(member), fault.clone()))
                .collect(),
        }
    }
}
