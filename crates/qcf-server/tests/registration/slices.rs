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
    register::{Event, Proof, RegisterOptions},
    transport::{OperationContext, Transport, TransportError, TransportResponse},
};
use qcf_protocol::{Descriptor, EpochRange, Request, Response, registration::RegistrationResponse};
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
