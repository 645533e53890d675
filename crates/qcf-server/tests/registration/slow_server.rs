//! A registration that needs every honest server, one of which is slow.
//!
//! The client's clock is paused. The servers run in real time, during which that clock stands still.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use async_trait::async_trait;
use qcf_client::{
    Core, Timing,
    register::{
        Code, CodeSource, Event, Progress, Proof, Register, RegisterError, RegisterOptions,
        SourceError,
    },
    transport::{ErrorKind, OperationContext, Transport, TransportError, TransportResponse},
};
use qcf_protocol::{
    Descriptor, EpochRange, Rejection, Request, Response, ServerIndex,
    registration::{ProofError, Refusal, RegistrationResponse, Step},
    roster::get_fault_limit,
};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    email::send_email,
    fixture::{Fixture, get_reporter},
};

/// What the faulty servers do with a registration's requests. By default they are the first f.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Silent,
    /// The relays reach neither them nor server f, although all of them still vote.
    Unreachable,
    /// They accept the request for a challenge mail, and no code of theirs arrives.
    WithholdsCode,
    /// They are the first f to be shown the email, and refuse it. Each of those uploads takes 3 minutes.
    RefusesEmail,
    ClaimsOverload,
    /// The relays do not reach them.
    Dead,
}

/// What server f does.
#[derive(Clone, Copy, Debug)]
enum Delay {
    /// Each response to a registration's request takes this many seconds.
    Latency(u64),
    /// It is unreachable for this many seconds.
    Pause(u64),
    /// It is unreachable, and no server gives a further checkpoint.
    Outage,
    /// It is in time, but every server refuses records as overloaded for this many seconds.
    FullBlocks(u64),
    /// It refuses a registration's requests as overloaded for this many seconds.
    Overload(u64),
    /// It and server f + 1 always refuse a registration's requests as overloaded.
    OverloadOfTwo,
}

struct SlowNetwork {
    fixture: Arc<Fixture>,
    servers: Handle,
    fault: Fault,
    delay: Delay,
    start: Instant,
    /// The servers that have had the request for a challenge mail.
    challenged_servers: watch::Sender<BTreeSet<ServerIndex>>,
    /// The refused uploads. Each holds the lock while it is under way.
    refusal_count: Mutex<usize>,
}

/// Supplies the codes of the honest servers, and ends.
struct HonestCodes(Option<Arc<SlowNetwork>>);

#[async_trait]
impl CodeSource for HonestCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        let Some(network) = self.0.take() else { return Ok(None) };
        let server_count = network.fixture.registrars.len();
        network.challenged_servers.subscribe().wait_for(|it| it.len() == server_count).await?;
        let read_codes = move || network.servers.block_on(network.fixture.read_codes(server_count));
        let mut codes = spawn_blocking(read_codes).await?;
        codes.retain(|code| usize::from(code.server_index) >= get_fault_limit(server_count));
        Ok(Some(codes))
    }
}

#[async_trait]
impl Transport for SlowNetwork {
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
        let roster = self.fixture.get_network().get_config().roster.clone();
        let index = roster.find_index(&server.identity_key).unwrap();
        let (fixture, servers) = (self.fixture.clone(), self.servers.clone());
        let arguments = (server.clone(), request.clone());
        let answer = move || servers.block_on(fixture.answer_request(&arguments.0, &arguments.1));
        let response = spawn_blocking(answer).await.unwrap();
        let Request::Registration(request) = request else {
            if matches!(self.delay, Delay::Outage) && !self.challenged_servers.borrow().is_empty() {
                return pending().await;
            }
            let is_full = matches!(self.delay, Delay::FullBlocks(seconds) if self.start.elapsed().as_secs() < seconds);
            return Ok(TransportResponse::from_response(match request {
                Request::Submit(_) if is_full => Response::Rejected(Rejection::Overloaded),
                _ => response,
            }));
        };
        if matches!(request.step, Step::Challenge(_)) {
            assert!(matches!(response, Response::Registration(RegistrationResponse::Accepted)));
            self.challenged_servers.send_if_modified(|servers| servers.insert(index));
        }
        if self.fault == Fault::RefusesEmail && matches!(request.step, Step::RedeemEmail(_)) {
            let mut refusal_count = self.refusal_count.lock().await;
            if *refusal_count < roster.get_fault_limit() {
                for _ in 0..1800 {
                    context.get_meter().record_read(1400);
                    sleep(Duration::from_millis(100)).await;
                }
                context.get_meter().record_response();
                *refusal_count += 1;
                let refusal =
                    RegistrationResponse::Refused(Refusal::Email(ProofError::InvalidSignature));
                return Ok(TransportResponse::from_response(Response::Registration(refusal)));
            }
        }
        if usize::from(index) <= roster.get_fault_limit() && self.fault == Fault::Unreachable {
            return Err(TransportError { kind: ErrorKind::QuorumUnreachable, was_sent: true });
        }
        if usize::from(index) < roster.get_fault_limit() && self.fault == Fault::Silent {
            return pending().await;
        }
        let overload = Response::Registration(RegistrationResponse::Refused(Refusal::Overloaded));
        if usize::from(index) < roster.get_fault_limit() && self.fault == Fault::ClaimsOverload {
            return Ok(TransportResponse::from_response(overload));
        }
        if usize::from(index) < roster.get_fault_limit() && self.fault == Fault::Dead {
            return Err(TransportError { kind: ErrorKind::ServerUnreachable, was_sent: true });
        }
        if matches!(self.delay, Delay::OverloadOfTwo)
            && usize::from(index) <= roster.get_fault_limit() + 1
        {
            return Ok(TransportResponse::from_response(overload));
        }
        if usize::from(index) == roster.get_fault_limit() {
            match self.delay {
                Delay::Overload(seconds) if self.start.elapsed().as_secs() < seconds => {
                    return Ok(TransportResponse::from_response(overload));
                }
                Delay::Latency(seconds) => sleep(Duration::from_secs(seconds)).await,
                Delay::FullBlocks(_) | Delay::Overload(_) => {}
                Delay::Pause(seconds) if self.start.elapsed().as_secs() >= seconds => {}
                _ => {
                    return Err(TransportError {
                        kind: ErrorKind::ServerUnreachable,
                        was_sent: true,
                    });
                }
            }
        }
        Ok(TransportResponse::from_response(response))
    }
}

/// Returns the result and the duration of a registration.
fn run_registration(
    server_count: usize,
    uses_email: bool,
    fault: Fault,
    delay: Delay,
) -> (Result<(), RegisterError>, Duration) {
    observe_registration(server_count, uses_email, fault, delay, |_, _| {})
}

/// Like [`run_registration`], and passes each progress to `on_progress` with the time since the start.
fn observe_registration(
    server_count: usize,
    uses_email: bool,
    fault: Fault,
    delay: Delay,
    mut on_progress: impl FnMut(Duration, Progress) + Send,
) -> (Result<(), RegisterError>, Duration) {
    let servers = Runtime::new().unwrap();
    let fixture = servers.block_on(Fixture::start(server_count));
    let on_event = |event| {
        let Event::SendEmail(email) = event else { return };
        let delivery = send_email(fixture.clone(), get_reporter(), email.text);
        std::thread::scope(|scope| scope.spawn(|| servers.block_on(delivery)).join().unwrap());
    };
    let client = Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    client.block_on(async {
        let network = Arc::new(SlowNetwork {
            fixture: fixture.clone(),
            servers: servers.handle().clone(),
            fault,
            delay,
            start: Instant::now(),
            challenged_servers: watch::Sender::default(),
            refusal_count: Mutex::default(),
        });
        let operation =
            Core::new(fixture.get_network(), network.clone(), Timing::default()).start_operation();
        let mut codes = HonestCodes(Some(network.clone()));
        let proof = if uses_email { Proof::Email } else { Proof::Challenge(&mut codes) };
        let (address, options) = (get_reporter(), RegisterOptions::default());
        let on_event = |event| match event {
            Event::Progress(progress) => on_progress(network.start.elapsed(), progress),
            event => on_event(event),
        };
        let result = operation.register(&address, proof, &options, on_event).await;
        (result.map(|registered| fixture.assert_keys(&registered)), network.start.elapsed())
    })
}

#[test]
fn slow_fourteenth_server_costs_only_time() {
    let mut failures = Vec::new();
    for (fault, delay) in [
        (Fault::Silent, Delay::Latency(7)),
        (Fault::Silent, Delay::Latency(40)),
        (Fault::Silent, Delay::Pause(13)),
        (Fault::Silent, Delay::Pause(100)),
        (Fault::WithholdsCode, Delay::Latency(20)),
    ] {
        let (result, _) = run_registration(40, false, fault, delay);
        failures.extend(result.err().map(|error| format!("{fault:?}, {delay:?}: {error}")));
    }
    assert_eq!(failures, [""; 0]);
}

/// journal/decisions/registration-throughput.md
#[test]
fn full_blocks_cost_only_time_until_a_slow_server_would_have_failed() {
    run_registration(7, false, Fault::Silent, Delay::FullBlocks(60)).0.unwrap();
    let (result, duration) = run_registration(7, false, Fault::Silent, Delay::FullBlocks(u64::MAX));
    assert!(
        result.is_err() && (108..=120).contains(&duration.as_secs()),
        "{result:?} after {duration:?}"
    );
}

/// journal/decisions/registration-admission.md
#[test]
fn overload_ends_the_registration_once_more_than_f_plus_one_servers_refuse() {
    let (result, duration) =
        run_registration(7, false, Fault::ClaimsOverload, Delay::OverloadOfTwo);
    assert!(matches!(result, Err(RegisterError::Overloaded { .. })), "{result:?}");
    assert_eq!(duration.as_secs(), 0);
}

#[test]
fn fewer_refusals_end_the_registration_when_a_slow_server_would_have_failed() {
    for (fault, delay) in [
        (Fault::ClaimsOverload, Delay::Overload(u64::MAX)),
        (Fault::Dead, Delay::Overload(u64::MAX)),
        (Fault::Silent, Delay::Overload(u64::MAX)),
        (Fault::Dead, Delay::OverloadOfTwo),
    ] {
        let (result, duration) = run_registration(7, false, fault, delay);
        assert!(
            matches!(result, Err(RegisterError::NoQuorum { .. })) && duration.as_secs() == 108,
            "{fault:?}, {delay:?}: {result:?} after {duration:?}"
        );
    }
}

#[test]
fn claims_of_overload_beside_a_slow_server_cost_only_time() {
    for (fault, delay) in [
        (Fault::ClaimsOverload, Delay::Latency(40)),
        (Fault::ClaimsOverload, Delay::Pause(5)),
        (Fault::ClaimsOverload, Delay::Pause(100)),
        (Fault::ClaimsOverload, Delay::Overload(60)),
        (Fault::Dead, Delay::Overload(60)),
        (Fault::Silent, Delay::Overload(30)),
    ] {
        let (result, _) = run_registration(7, false, fault, delay);
        assert!(result.is_ok(), "{fault:?}, {delay:?}: {result:?}");
    }
}

/// Of 10 servers, three are faulty, and so are three of the four intakes.
#[test]
fn only_honest_intake_may_be_slow() {
    run_registration(10, true, Fault::Silent, Delay::Latency(15)).0.unwrap();
}

#[test]
fn outage_ends_the_registration_after_twelve_seconds() {
    let (result, duration) = run_registration(40, false, Fault::Silent, Delay::Outage);
    assert!(matches!(result, Err(RegisterError::NoQuorum { .. })), "{result:?}");
    assert_eq!(duration.as_secs(), 12);
}

#[test]
fn server_that_never_answers_ends_the_registration_despite_checkpoints() {
    for (fault, expected_s) in [(Fault::Silent, 108), (Fault::WithholdsCode, 12)] {
        let (result, duration) = run_registration(7, false, fault, Delay::Pause(u64::MAX));
        let needs_codes = matches!(result, Err(RegisterError::CodesMissing(_)));
        assert_eq!(
            (result.is_err(), needs_codes, duration.as_secs()),
            (true, fault == Fault::WithholdsCode, expected_s),
            "{result:?}"
        );
    }
}

/// journal/bugs/fixed/client/register-wait-1.md
#[test]
fn progress_names_the_awaited_servers_after_twelve_seconds_if_the_others_are_no_quorum() {
    for (pause_s, expected) in [(20, &[(12, vec![0, 1, 2])][..]), (5, &[])] {
        let mut reports = Vec::new();
        let on_progress = |time: Duration, progress: Progress| {
            reports.push((time.as_secs(), progress.awaited_servers.to_vec()))
        };
        observe_registration(7, false, Fault::Silent, Delay::Pause(pause_s), on_progress)
            .0
            .unwrap();
        assert!(reports.last().unwrap().1.is_empty());
        reports.retain(|(_, servers)| !servers.is_empty());
        reports.dedup_by_key(|(_, servers)| servers.clone());
        assert_eq!(reports, expected);
    }
}

#[test]
fn too_many_unreachable_servers_end_the_registration_after_twelve_seconds_despite_checkpoints() {
    let (result, duration) = run_registration(7, false, Fault::Unreachable, Delay::Latency(0));
    assert!(matches!(result, Err(RegisterError::NoQuorum { .. })), "{result:?}");
    assert_eq!(duration.as_secs(), 12);
}

/// The deadline is 30 minutes.
#[test]
fn false_refusals_of_slow_uploads_cost_only_time() {
    let (result, duration) = run_registration(40, true, Fault::RefusesEmail, Delay::Latency(0));
    result.unwrap();
    assert_eq!(duration.as_secs() / 60, 13 * 3);
}
