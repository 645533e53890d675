//! How many copies of an email the client downloads, each of which takes up to a minute on a slow link.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use qcf_client::{
    Client, Profile,
    register::{Event, Proof, RegisterOptions, Registered},
};
use qcf_mail::{
    attestation::{Attestation, prepend_attestations},
    proof::ProofText,
};
use qcf_protocol::{
    ServerIndex,
    registration::{
        ProofError, Refusal,
        RegistrationResponse::{self, *},
        Step,
    },
};
use tokio::{runtime::Handle, task::block_in_place};

use crate::{
    attestation::{
        LOOPBACK_POLICY, Signer, build_signed_message, deliver_message, start_with_signed_headers,
    },
    fixture::{Fixture, Lie, get_reporter},
};

const FOOTER_LINE: &str = "Confidential.\r\n";
const FOOTER_LINE_COUNT: usize = 2000;
const FALSE_MARKER: &[u8] = b"X-False: 1\r\n";

/// Four servers, whose intakes each get a copy of the proof with other bytes.
struct Scenario {
    fixture: Arc<Fixture>,
    signer: Signer,
    client: Client,
    download_count: Arc<AtomicUsize>,
}

impl Scenario {
    async fn start(needs_attestations: bool) -> Self {
        let headers = ["To", "From", "Date", "Subject", "Message-ID", "Content-Type"];
        let headers =
            [&headers[needs_attestations.into()..], &["Content-Transfer-Encoding"]].concat();
        let (fixture, signer) = start_with_signed_headers(4, LOOPBACK_POLICY, &headers).await;
        let profile = Profile::open(fixture.directory.path().join("profile"), None).unwrap();
        let client = Client::new(fixture.create_core(Duration::from_secs(60)), profile).unwrap();
        Self { fixture, signer, client, download_count: Arc::default() }
    }

    /// Passes each response through `edit`, and counts those that then hold the true message.
    fn edit_responses(
        &self,
        edit: impl Fn(
            ServerIndex,
            &Step,
            ProofText,
            RegistrationResponse,
        ) -> Option<RegistrationResponse>
        + Send
        + Sync
        + 'static,
    ) {
        let (network, download_count) = (self.fixture.get_network(), self.download_count.clone());
        let lie: Lie = Arc::new(move |index, request, response| {
            let text = ProofText { digest: request.claim.compute_digest(&network).0 };
            let response = edit(index, &request.step, text, response);
            let is_copy =
                matches!(&response, Some(Email(Some(it))) if it.ends_with(FOOTER_LINE.as_bytes()));
            download_count.fetch_add(is_copy.into(), SeqCst);
            response
        });
        self.fixture.lies.lock().extend((0..4).map(|index| (index, lie.clone())));
    }

    /// Delivers the proof before the first poll, and returns the result and the number of downloads.
    async fn register(&self) -> (Option<Registered>, usize) {
        let on_event = |event| {
            let Event::SendEmail(email) = event else { return };
            for index in 0..4 {
                let footer = FOOTER_LINE.repeat(FOOTER_LINE_COUNT - index);
                let message = build_signed_message(&self.signer, email.text, &footer);
                let delivery = deliver_message(&self.fixture, index, &message);
                block_in_place(|| Handle::current().block_on(delivery)).unwrap();
            }
        };
        let (address, options) = (get_reporter(), RegisterOptions::default());
        let result = self.client.register(&address, Proof::Email, &options, on_event).await;
        (result.ok(), self.download_count.swap(0, SeqCst))
    }

    async fn assert_download_count(&self, expected_count: usize) {
        let (registered, download_count) = self.register().await;
        self.fixture.assert_keys(&registered.unwrap());
        assert_eq!(download_count, expected_count);
    }
}

fn build_false_email(text: ProofText, size: usize) -> Vec<u8> {
    let header = format!("Subject: {}\r\n\r\n", text.get_subject());
    [header.as_bytes(), &vec![b'x'; size], FALSE_MARKER].concat()
}

fn is_false_upload(step: &Step) -> bool {
    matches!(step, Step::RedeemEmail(email) if email.ends_with(FALSE_MARKER))
}

#[tokio::test(flavor = "multi_thread")]
async fn further_attestations_come_without_the_message() {
    let scenario = Scenario::start(true).await;
    scenario.edit_responses(|_, _, _, response| Some(response));
    scenario.assert_download_count(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn continued_registration_does_not_download_its_stored_email_again() {
    for needs_attestations in [false, true] {
        let scenario = Scenario::start(needs_attestations).await;
        scenario.edit_responses(|_, step, _, response| {
            Some(if step.is_poll() { response } else { Refused(Refusal::ClaimExpired) })
        });
        assert!(scenario.register().await.0.is_none());
        scenario.edit_responses(|_, _, _, response| Some(response));
        scenario.assert_download_count(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_email_whose_upload_never_ends_gives_way_to_a_smaller_one() {
    let scenario = Scenario::start(false).await;
    scenario.edit_responses(|index, step, text, _| {
        Some(match (step.is_poll(), index) {
            (true, 0) => Email(Some(build_false_email(text, 200_000))),
            (true, _) => Email(None),
            (false, _) => Refused(Refusal::ClaimExpired),
        })
    });
    assert!(scenario.register().await.0.is_none());
    scenario
        .edit_responses(|_, step, _, response| Some(response).filter(|_| !is_false_upload(step)));
    scenario.fixture.assert_keys(&scenario.register().await.0.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn true_email_after_a_false_one_is_downloaded_once() {
    for [needs_attestations, is_attested] in [[false; 2], [false, true], [true, false], [true; 2]] {
        let scenario = Scenario::start(needs_attestations).await;
        let key = scenario.fixture.ledger.lock().servers[0].identity_key.clone();
        let liar_poll_count = AtomicUsize::new(0);
        scenario.edit_responses(move |index, step, text, response| {
            Some(match (step.is_poll(), index) {
                (true, 0) => {
                    liar_poll_count.fetch_add(1, SeqCst);
                    let attestation = Attestation::sign(&key, &get_reporter(), &text.digest);
                    let attestations = &[attestation][..is_attested.into()];
                    Email(Some(prepend_attestations(attestations, &build_false_email(text, 0))))
                }
                (true, _) if liar_poll_count.load(SeqCst) == 0 => Email(None),
                _ => response,
            })
        });
        scenario.assert_download_count(1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn email_whose_key_lookup_fails_does_not_pause_the_polls_for_its_retries() {
    let scenario = Scenario::start(false).await;
    let upload_counts = Arc::new([0; 4].map(AtomicUsize::new));
    let counts = upload_counts.clone();
    scenario.edit_responses(move |index, step, text, response| {
        if is_false_upload(step) {
            counts[usize::from(index)].fetch_add(1, SeqCst);
            return Some(Refused(Refusal::Email(ProofError::DnsFailure)));
        }
        Some(match (step.is_poll(), index) {
            (true, 0) => Email(Some(build_false_email(text, 0))),
            (true, _) if counts.iter().all(|count| count.load(SeqCst) == 0) => Email(None),
            _ => response,
        })
    });
    scenario.fixture.assert_keys(&scenario.register().await.0.unwrap());
    // The first upload and its four retries.
    assert!(upload_counts.iter().all(|count| count.load(SeqCst) < 5), "{upload_counts:?}");
}
