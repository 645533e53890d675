//! Registration on a link so slow that each call of an app has time for one step.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use async_trait::async_trait;
use qcf_client::{
    Client, Core, Profile, Timing,
    register::{Event, Proof, RegisterError, RegisterOptions},
    transport::{OperationContext, Transport, TransportError, TransportResponse},
};
use qcf_protocol::{
    Descriptor, EpochRange, Parameters, Request, Response, registration::RegistrationResponse,
    testing::TestNetwork,
};
use tokio::{sync::Notify, time::sleep};

use crate::{
    email::send_email,
    fixture::{Fixture, get_reporter},
};

/// From the first call that a slice has no time for to its end.
const SLICE_END_DELAY: Duration = Duration::from_millis(500);

/// Every call that is in flight when a step's first response arrives is still answered.
const STEP_ROUND_TRIP: Duration = Duration::from_millis(200);

/// Answers checkpoints, and the calls that start before a step has had a response.
struct Slice {
    fixture: Arc<Fixture>,
    has_step_ended: AtomicBool,
    is_over: Notify,
}

#[async_trait]
impl Transport for Slice {
    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        self.fixture.connect(context).await
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        if matches!(request, Request::Fresh(..)) {
            return self.fixture.call(server, request, context).await;
        } else if self.has_step_ended.load(SeqCst) {
            self.is_over.notify_one();
            std::future::pending().await
        }
        sleep(STEP_ROUND_TRIP).await;
        let response = self.fixture.call(server, request, context).await?;
        let is_empty_poll = matches!(
            response.response,
            Response::Registration(
                RegistrationResponse::Email(None) | RegistrationResponse::Refused(_)
            )
        );
        self.has_step_ended.fetch_or(!is_empty_poll, SeqCst);
        Ok(response)
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.fixture.fetch_transitions(epochs, context).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_slice_continues_at_the_step_that_the_last_did_not_reach() {
    // There are four steps. Spare slices allow for one whose step was incomplete.
    const MAX_SLICE_COUNT: usize = 12;
    for uses_email in [false, true] {
        let fixture = Fixture::start(4).await;
        let mut registered = None;
        for slice_index in 0..MAX_SLICE_COUNT {
            let slice = Arc::new(Slice {
                fixture: fixture.clone(),
                has_step_ended: AtomicBool::new(false),
                is_over: Notify::new(),
            });
            let timing = Timing { timeout: Duration::from_secs(60), ..Timing::default() };
            let profile = Profile::open(fixture.directory.path().join("profile"), None).unwrap();
            let client =
                Client::new(Core::new(fixture.get_network(), slice.clone(), timing), profile)
                    .unwrap();
            let (mut codes, address, options) =
                (fixture.watch_maildir(), get_reporter(), RegisterOptions::default());
            let proof = if uses_email { Proof::Email } else { Proof::Challenge(&mut codes) };
            let on_event = |event| {
                if let (0, Event::SendEmail(email)) = (slice_index, event) {
                    tokio::spawn(send_email(fixture.clone(), get_reporter(), email.text));
                }
            };
            let end_slice = async {
                slice.is_over.notified().await;
                sleep(SLICE_END_DELAY).await;
            };
            tokio::select! {
                result = client.register(&address, proof, &options, on_event) => {
                    registered = Some(result.unwrap());
                    break;
                }
                () = end_slice => {}
            }
        }
        fixture.assert_keys(&registered.expect("the slices repeat a step"));
    }
}

/// Each call is cancelled once its notice has left, and so once its work is complete.
#[tokio::test(flavor = "multi_thread")]
async fn a_cancelled_call_loses_no_work_of_its_notice_until_that_expires() {
    use qcf_protocol::SlotSettings;

    let fixture = Fixture::start(4).await;
    let (sender, mut submissions) = tokio::sync::mpsc::unbounded_channel();
    *fixture.submission_sink.lock() = Some(sender);
    let mut submit_notice = async || {
        let (client, mut codes) = (open_client(&fixture), fixture.watch_maildir());
        let (address, options) = (get_reporter(), RegisterOptions::default());
        let register = client.register(&address, Proof::Challenge(&mut codes), &options, drop);
        let receive_submission = async {
            let submission = submissions.recv().await.unwrap();
            sleep(SLICE_END_DELAY).await;
            submission
        };
        let submission = tokio::select! {
            result = register => panic!("the call ended: {:?}", result.err()),
            submission = receive_submission => submission,
        };
        while submissions.try_recv().is_ok() {}
        submission
    };
    let first = submit_notice().await;
    fixture.advance_time(3600);
    assert_eq!(submit_notice().await, first);
    fixture.advance_time(SlotSettings::DEFAULT.slot_s + 1);
    assert_ne!(submit_notice().await.record.get_expiry_s(), first.record.get_expiry_s());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_without_slots_refuses_before_any_server_mails_a_code() {
    let fixture = Fixture::start(4).await;
    let (legacy, schedule) =
        (Parameters::create_legacy(1, 1, 1), *fixture.get_network().get_schedule());
    *fixture.ledger.lock() = TestNetwork::with_parameters(4, legacy, schedule, 1);
    let (address, options) = (get_reporter(), RegisterOptions::default());
    let (client, mut codes) = (open_client(&fixture), fixture.watch_maildir());
    let result = client.register(&address, Proof::Challenge(&mut codes), &options, drop).await;
    assert_eq!(result.err().unwrap().to_string(), RegisterError::LegacyNetwork.to_string());
    assert_eq!(fixture.count_mails(0).await, 0);
}

fn open_client(fixture: &Arc<Fixture>) -> Client {
    let profile = Profile::open(fixture.directory.path().join("profile"), None).unwrap();
    Client::new(fixture.create_core(Duration::from_secs(60)), profile).unwrap()
}
