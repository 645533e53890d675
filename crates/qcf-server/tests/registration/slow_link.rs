//! A one-email proof of the largest size, on a downlink that other traffic leaves 17 kbit/s of.
//!
//! The client's clock is paused. The servers run in real time, during which that clock stands still.

use std::{
    future::pending,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use async_trait::async_trait;
use qcf_client::{
    Core, Timing,
    register::{Event, Proof, Register, RegisterError, RegisterOptions},
    transport::{OperationContext, Transport, TransportError, TransportResponse},
};
use qcf_mail::proof::MAX_PROOF_BYTES;
use qcf_protocol::{
    Descriptor, EpochRange, Request, Response,
    registration::{ProofError, Refusal, RegistrationResponse, Step},
};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::Mutex,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    email::send_email,
    fixture::{Fixture, Lie, get_reporter},
};

const BYTES_PER_S: u32 = 2125;
const SEGMENT_BYTES: usize = 1400;

struct SlowLink {
    fixture: Arc<Fixture>,
    servers: Handle,
    /// Responses arrive one after another.
    downlink: Mutex<()>,
    byte_count: AtomicUsize,
    /// Whether server 0 answers only its first poll, and servers 4 to 6 answer each with useless bytes.
    has_liars: bool,
    first_server_poll_count: AtomicUsize,
    /// How long each upload of the email keeps the link busy.
    upload_time: Duration,
}

impl SlowLink {
    async fn receive_bytes(&self, bytes: &[u8], context: &OperationContext) {
        let _downlink = self.downlink.lock().await;
        for segment in bytes.chunks(SEGMENT_BYTES) {
            sleep(Duration::from_secs(segment.len() as u64) / BYTES_PER_S).await;
            context.get_meter().record_read(segment.len());
            self.byte_count.fetch_add(segment.len(), SeqCst);
        }
        context.get_meter().record_response();
    }
}

#[async_trait]
impl Transport for SlowLink {
    async fn connect(&self, _: &OperationContext) -> Result<(), TransportError> {
        Ok(())
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.fixture.fetch_transitions(epochs, context).await
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let is_poll = matches!(request, Request::Registration(it) if it.step.is_poll());
        let index = self.fixture.get_network().get_config().roster.find_index(&server.identity_key);
        match index.filter(|_| is_poll && self.has_liars) {
            Some(0) if self.first_server_poll_count.fetch_add(1, SeqCst) > 0 => pending().await,
            Some(4..=6) => {
                self.receive_bytes(&[0; 10_000], context).await;
                return Ok(TransportResponse::from_response(Response::Transitions(Vec::new())));
            }
            _ => {}
        }
        if matches!(request, Request::Registration(it) if matches!(it.step, Step::RedeemEmail(_))) {
            for _ in 0..self.upload_time.as_secs() * 2 {
                sleep(Duration::from_millis(500)).await;
                context.get_meter().record_read(SEGMENT_BYTES);
            }
        }
        let (fixture, servers) = (self.fixture.clone(), self.servers.clone());
        let (server, request) = (server.clone(), request.clone());
        let answer = move || servers.block_on(fixture.answer_request(&server, &request));
        let response = spawn_blocking(answer).await.unwrap();
        self.receive_bytes(&response.encode(), context).await;
        Ok(TransportResponse::from_response(response))
    }
}

/// Returns the downloaded bytes and the duration of a registration whose email arrives after `mail_delay`.
fn register_on_slow_link(
    mail_delay: Duration,
    has_liars: bool,
    upload_time: Duration,
) -> (usize, Duration) {
    let (result, duration) = try_register_on_slow_link(mail_delay, has_liars, upload_time);
    (result.expect("the registration has failed"), duration)
}

fn try_register_on_slow_link(
    mail_delay: Duration,
    has_liars: bool,
    upload_time: Duration,
) -> (Result<usize, RegisterError>, Duration) {
    let servers = Runtime::new().unwrap();
    let fixture = servers.block_on(Fixture::start(if has_liars { 13 } else { 4 }));
    try_register_with_fixture(&servers, &fixture, mail_delay, has_liars, upload_time)
}

fn try_register_with_fixture(
    servers: &Runtime,
    fixture: &Arc<Fixture>,
    mail_delay: Duration,
    has_liars: bool,
    upload_time: Duration,
) -> (Result<usize, RegisterError>, Duration) {
    let link = Arc::new(SlowLink {
        fixture: fixture.clone(),
        servers: servers.handle().clone(),
        downlink: Mutex::default(),
        byte_count: AtomicUsize::new(0),
        has_liars,
        first_server_poll_count: AtomicUsize::new(0),
        upload_time,
    });
    let on_event = |event| {
        let Event::SendEmail(email) = event else { return };
        let (fixture, servers) = (fixture.clone(), servers.handle().clone());
        let deliver = move || servers.block_on(send_email(fixture, get_reporter(), email.text));
        if mail_delay.is_zero() {
            return std::thread::spawn(deliver).join().unwrap();
        }
        tokio::spawn(async move {
            sleep(mail_delay).await;
            spawn_blocking(deliver).await
        });
    };
    let client = Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    client.block_on(async {
        let core = Core::new(fixture.get_network(), link.clone(), Timing::default());
        let (operation, start) = (core.start_operation(), Instant::now());
        let (address, options) = (get_reporter(), RegisterOptions::default());
        let result = operation.register(&address, Proof::Email, &options, on_event).await;
        let result = result.inspect(|registered| fixture.assert_keys(registered));
        (result.map(|_| link.byte_count.load(SeqCst)), start.elapsed())
    })
}

#[test]
fn largest_email_is_downloaded_once_and_registers() {
    // The email arrives before the first polls, or between later ones.
    for mail_delay in [Duration::ZERO, Duration::from_secs(20)] {
        let (byte_count, _) = register_on_slow_link(mail_delay, false, Duration::ZERO);
        assert!(byte_count < MAX_PROOF_BYTES * 3 / 2, "{byte_count} bytes with {mail_delay:?}");
    }
}

#[test]
fn liars_that_keep_the_link_busy_delay_the_other_polls_by_two_minutes() {
    let (_, duration) = register_on_slow_link(Duration::from_secs(20), true, Duration::ZERO);
    // The email itself takes 107 s.
    assert!(duration < Duration::from_secs(330), "{duration:?}");
}

#[test]
fn uploads_that_keep_the_link_busy_for_four_minutes_register() {
    register_on_slow_link(Duration::ZERO, false, Duration::from_secs(240));
}

#[test]
fn uploads_that_keep_the_link_busy_for_seven_minutes_register() {
    register_on_slow_link(Duration::ZERO, false, Duration::from_secs(420));
}

#[test]
fn unanswered_uploads_on_a_busy_link_fail_within_twenty_minutes() {
    let (result, duration) =
        try_register_on_slow_link(Duration::ZERO, false, Duration::from_secs(86_400));
    assert!(matches!(result, Err(RegisterError::NoQuorum { .. })), "{result:?}");
    assert!(duration < Duration::from_secs(20 * 60), "{duration:?}");
}

#[test]
fn servers_that_refuse_every_copy_get_one_upload_each_before_the_first_token() {
    const FAULT_LIMIT: usize = 4;
    let servers = Runtime::new().unwrap();
    let fixture = servers.block_on(Fixture::start(13));
    let (message, refusal_count) = (OnceLock::new(), AtomicUsize::new(0));
    let refusal_count_at_first_token = Arc::new(OnceLock::new());
    let recorded_count = refusal_count_at_first_token.clone();
    let lie: Lie = Arc::new(move |index, request, response| {
        Some(match (&request.step, response) {
            // Each server hands over a copy with other bytes.
            (step, response) if step.is_poll() => {
                if let RegistrationResponse::Email(Some(email)) = response {
                    message.get_or_init(|| email);
                }
                let header = format!("X-Copy: {index:02}\r\n");
                let build_copy = |email: &Vec<u8>| [header.as_bytes(), email].concat();
                RegistrationResponse::Email(message.get().map(build_copy))
            }
            (Step::RedeemEmail(_), _) if usize::from(index) < FAULT_LIMIT => {
                refusal_count.fetch_add(1, SeqCst);
                RegistrationResponse::Refused(Refusal::Email(ProofError::MissingAttestation))
            }
            (_, response @ RegistrationResponse::Token(_)) => {
                recorded_count.get_or_init(|| refusal_count.load(SeqCst));
                response
            }
            (_, response) => response,
        })
    });
    fixture.lies.lock().extend((0..13).map(|index| (index, lie.clone())));
    let upload_time = Duration::from_secs(120);
    let (result, _) =
        try_register_with_fixture(&servers, &fixture, Duration::ZERO, false, upload_time);
    let refusal_count = refusal_count_at_first_token.get();
    assert!(refusal_count.is_some_and(|it| *it <= FAULT_LIMIT), "{refusal_count:?}, {result:?}");
    result.unwrap();
}
