//! The challenge proof: its price, its codes, and resuming it.

use std::{
    collections::BTreeSet,
    ops::ControlFlow,
    sync::{
        Arc, Once,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use qcf_client::{
    Client, Core, Error, Profile, Timing,
    register::{
        Code, CodeSource, Event, FixedCodes, Proof, Register, RegisterError, RegisterOptions,
        Registered, SourceError,
    },
};
use qcf_crypto::work::Work;
use qcf_protocol::{
    EpochTransition, Nonce, Roster,
    registration::{
        CLAIM_LIFETIME_S, ChallengeWork, Claim, Refusal, RegistrationResponse::*, Step,
        WORK_LIFETIME_S,
    },
};
use tokio::{sync::mpsc, time::timeout};

use crate::fixture::{Fixture, Lie, get_reporter, parse_address, query_mailbox};

/// Codes that are pasted into a call while it runs.
struct PastedCodes(mpsc::UnboundedReceiver<Code>);

#[async_trait]
impl CodeSource for PastedCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        Ok(self.0.recv().await.map(|code| [code].into()))
    }
}

fn open_client(fixture: &Arc<Fixture>) -> Client {
    let profile = Profile::open(fixture.directory.path().join("profile"), None).unwrap();
    Client::new(fixture.create_core(Duration::from_secs(60)), profile).unwrap()
}

fn start_next_epoch(fixture: &Fixture) {
    start_epoch_with(fixture, |_| {});
}

fn start_epoch_with(fixture: &Fixture, edit_roster: impl FnOnce(&mut Roster)) {
    let mut ledger = fixture.ledger.lock();
    let mut config = ledger.network.get_config().clone();
    edit_roster(&mut config.roster);
    (config.epoch, config.parameters.challenge_difficulty) = (1, 128);
    let mut header = ledger.create_heads(&Nonce([0; 32]), &query_mailbox(0)).0.checkpoint.header;
    header.config_digest = config.compute_digest();
    let checkpoint = ledger.certify(header);
    ledger.network.add_transition(EpochTransition { checkpoint, config }).unwrap();
}

fn solve_challenge(fixture: &Fixture, claim: &Claim) -> Step {
    let network = fixture.get_network();
    let puzzle = claim.compute_work_challenge(&network, claim.time_s);
    let difficulty = network.get_config().parameters.challenge_difficulty;
    let work = Work::solve(&puzzle, difficulty, || ControlFlow::Continue(())).unwrap();
    Step::Challenge(ChallengeWork { time_s: claim.time_s, work })
}

/// Opens the profile anew, as another process would, and registers with `codes`.
async fn resume(
    fixture: &Arc<Fixture>,
    codes: impl IntoIterator<Item = Code>,
    options: RegisterOptions,
) -> Result<Registered, Error> {
    let client = open_client(fixture);
    let mut source = FixedCodes(codes.into_iter().collect());
    client.register(&get_reporter(), Proof::Challenge(&mut source), &options, |_| {}).await
}

/// Returns whether the page shows the forms for codes.
fn is_taking_codes(fixture: &Arc<Fixture>) -> bool {
    open_client(fixture).get_profile().get_unfinished_registration().unwrap().unwrap().uses_codes
}

#[track_caller]
fn get_code_counts(result: Result<Registered, Error>) -> (usize, usize) {
    match result.err() {
        Some(Error::Register(RegisterError::CodesMissing(progress))) => {
            (progress.code_count, progress.foreign_code_count)
        }
        error => panic!("unexpected {error:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn call_after_an_overload_asks_for_the_missing_mails() {
    let fixture = Fixture::start(4).await;
    assert_eq!(get_code_counts(resume(&fixture, [], RegisterOptions::default()).await), (0, 0));
    let codes = fixture.read_codes(4).await.into_iter().filter(|code| code.server_index == 3);
    let overload: Lie = Arc::new(|_, _, _| Some(Refused(Refusal::Overloaded)));
    fixture.lies.lock().extend((0..3).map(|index| (index, overload.clone())));
    let options = RegisterOptions { resend: true, ..RegisterOptions::default() };
    let error = resume(&fixture, codes, options).await.err();
    assert!(matches!(error, Some(Error::Register(RegisterError::Overloaded { .. }))), "{error:?}");
    assert!(is_taking_codes(&fixture));

    let (sender, mut challenged_servers) = mpsc::unbounded_channel();
    let record_challenge: Lie = Arc::new(move |index, request, response| {
        if matches!(request.step, Step::Challenge(_)) {
            sender.send(index).unwrap();
        }
        Some(response)
    });
    fixture.lies.lock().extend((0..4).map(|index| (index, record_challenge.clone())));
    assert_eq!(get_code_counts(resume(&fixture, [], RegisterOptions::default()).await), (1, 0));
    let indexes = std::iter::from_fn(|| challenged_servers.try_recv().ok());
    assert_eq!(BTreeSet::from_iter(indexes), [0, 1, 2].into());
}

/// journal/bugs/fixed/client/register-301.md
#[tokio::test(flavor = "multi_thread")]
async fn one_claim_of_overload_beside_a_lost_quorum_changes_nothing_for_the_next_call() {
    let fixture = Fixture::start(4).await;
    assert_eq!(get_code_counts(resume(&fixture, [], RegisterOptions::default()).await), (0, 0));
    let codes = fixture.read_codes(4).await.into_iter().filter(|code| code.server_index < 3);
    // Servers 1 and 2 ask for retries until the client has repeated the request that server 0 has refused.
    let claim_count = Arc::new(AtomicUsize::new(0));
    let lose_quorum: Lie = Arc::new(move |index, _, _| {
        Some(match claim_count.fetch_add(usize::from(index == 0), Relaxed) {
            _ if index == 0 => Refused(Refusal::Overloaded),
            0 | 1 => Refused(Refusal::FutureTime),
            _ => Accepted,
        })
    });
    fixture.lies.lock().extend((0..3).map(|index| (index, lose_quorum.clone())));
    let error = resume(&fixture, codes, RegisterOptions::default()).await.err();
    assert!(matches!(error, Some(Error::Register(RegisterError::NoQuorum { .. }))), "{error:?}");
    assert!(is_taking_codes(&fixture));

    let forbid_challenge: Lie = Arc::new(|_, request, _| {
        assert!(!matches!(request.step, Step::Challenge(_)), "the mail is requested again");
        Some(Accepted)
    });
    fixture.lies.lock().extend((0..4).map(|index| (index, forbid_challenge.clone())));
    // With server 2 rejected, the call needs the code of server 3.
    fixture.lies.lock().retain(|index, _| *index >= 2);
    get_code_counts(resume(&fixture, [], RegisterOptions::default()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_proof_of_work_buys_one_mail_from_each_server() {
    let fixture = Fixture::start(4).await;
    let (claim, _) = fixture.create_claim(1);
    let step = solve_challenge(&fixture, &claim);
    for index in [0, 0, 1, 0] {
        assert_eq!(fixture.call_registrar(index, &claim, step.clone()).await, Accepted);
    }
    for other_claim in [
        fixture.create_claim(2).0,
        Claim { address: parse_address("bo@news.example"), ..claim.clone() },
    ] {
        assert_eq!(
            fixture.call_registrar(0, &other_claim, step.clone()).await,
            Refused(Refusal::InvalidWork)
        );
    }
    fixture.advance_time(WORK_LIFETIME_S);
    assert_eq!(fixture.call_registrar(0, &claim, step.clone()).await, Accepted);
    fixture.advance_time(1);
    assert_eq!(fixture.call_registrar(0, &claim, step).await, Refused(Refusal::InvalidWork));
    assert_eq!((fixture.count_mails(0).await, fixture.count_mails(1).await), (1, 1));
}

/// Whoever scans the mail has the code, but not the claim that it was mailed for.
#[tokio::test(flavor = "multi_thread")]
async fn code_works_for_one_claim_at_one_server_for_one_day() {
    let fixture = Fixture::start(4).await;
    let (claim, _) = fixture.create_claim(1);
    fixture.call_registrar(0, &claim, solve_challenge(&fixture, &claim)).await;
    let step = Step::RedeemCode(vec![[0; 12], fixture.read_codes(1).await.first().unwrap().mac]);
    for (index, other_claim) in [
        (1, claim.clone()),
        (0, fixture.create_claim(2).0),
        (0, Claim { address: parse_address("bo@news.example"), ..claim.clone() }),
        (0, Claim { time_s: claim.time_s + 1, ..claim.clone() }),
    ] {
        assert_eq!(
            fixture.call_registrar(index, &other_claim, step.clone()).await,
            Refused(Refusal::WrongCode)
        );
    }
    fixture.advance_time(CLAIM_LIFETIME_S);
    assert!(matches!(fixture.call_registrar(0, &claim, step.clone()).await, Token(_)));
    fixture.advance_time(1);
    assert_eq!(fixture.call_registrar(0, &claim, step).await, Refused(Refusal::ClaimExpired));
}

#[tokio::test(flavor = "multi_thread")]
async fn claim_for_later_periods_is_refused() {
    let fixture = Fixture::start(4).await;
    let (mut claim, _) = fixture.create_claim(1);
    claim.time_s += 3600;
    assert_eq!(
        fixture.call_registrar(0, &claim, solve_challenge(&fixture, &claim)).await,
        Refused(Refusal::FutureTime)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn codes_accumulate_over_calls_without_further_mail() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    assert_eq!(get_code_counts(resume(&fixture, [], options.clone()).await), (0, 0));
    let codes = Vec::from_iter(fixture.read_codes(3).await);
    fixture.advance_time(2 * WORK_LIFETIME_S);
    let foreign_code = Code { tag: [0; 8], ..codes[2] };
    assert_eq!(
        get_code_counts(
            resume(&fixture, [codes[0], codes[1], foreign_code], options.clone()).await
        ),
        (2, 1)
    );
    fixture.assert_keys(&resume(&fixture, [codes[2]], options).await.unwrap());
    for code in codes {
        assert_eq!(fixture.count_mails(code.server_index.into()).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_mails_are_resent_and_an_expired_attempt_starts_again() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    get_code_counts(resume(&fixture, [], options.clone()).await);
    let codes = fixture.read_codes(3).await;
    let kept_code = *codes.first().unwrap();
    fixture.advance_time(1);
    assert_eq!(
        get_code_counts(
            resume(&fixture, [kept_code], RegisterOptions { resend: true, ..options.clone() })
                .await
        ),
        (1, 0)
    );
    let mut mail_counts = BTreeSet::new();
    for code in &codes {
        mail_counts
            .insert((*code == kept_code, fixture.count_mails(code.server_index.into()).await));
    }
    assert!(
        mail_counts.contains(&(true, 1)) && mail_counts.contains(&(false, 2)),
        "{mail_counts:?}"
    );

    fixture.advance_time(CLAIM_LIFETIME_S);
    assert_eq!(get_code_counts(resume(&fixture, codes.clone(), options).await), (0, codes.len()));
}

#[tokio::test(flavor = "multi_thread")]
async fn registration_continues_in_a_new_epoch() {
    let fixture = Fixture::start(4).await;
    let mut is_changed = false;
    let change_parameters = |_| {
        if std::mem::replace(&mut is_changed, true) {
            return;
        }
        start_next_epoch(&fixture);
    };
    let registered = fixture
        .register(Proof::Challenge(&mut fixture.watch_maildir()), change_parameters)
        .await
        .unwrap();
    fixture.assert_keys(&registered);
    assert_eq!(
        (registered.notice_receipt.checkpoint.header.epoch, registered.rejected_servers),
        (1, vec![])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn registration_notices_a_new_epoch_before_its_next_scheduled_checkpoint() {
    let fixture = Fixture::start(4).await;
    let mut is_changed = false;
    let change_parameters = |event| {
        if matches!(event, Event::Progress(progress) if progress.token_count > 0)
            && !std::mem::replace(&mut is_changed, true)
        {
            start_next_epoch(&fixture);
        }
    };
    // The scheduled checkpoint is 300 s away, which is after the timeout.
    let timing = Timing {
        round_trip: Duration::from_secs(10),
        timeout: Duration::from_secs(60),
        ..Timing::default()
    };
    let operation = Core::new(fixture.get_network(), fixture.clone(), timing).start_operation();
    let (mut codes, options) = (fixture.watch_maildir(), RegisterOptions::default());
    let registered = operation
        .register(&get_reporter(), Proof::Challenge(&mut codes), &options, change_parameters)
        .await;
    fixture.assert_keys(&registered.unwrap());
    assert_eq!(operation.get_network().get_config().epoch, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn codes_work_after_their_servers_have_changed_indexes() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    get_code_counts(resume(&fixture, [], options.clone()).await);
    let codes = Vec::from_iter(fixture.read_codes(3).await);
    assert_eq!(get_code_counts(resume(&fixture, [codes[0]], options.clone()).await), (1, 0));
    start_epoch_with(&fixture, |roster| {
        roster.version += 1;
        roster.members.rotate_left(1);
    });
    fixture.ledger.lock().servers.rotate_left(1);
    assert_eq!(get_code_counts(resume(&fixture, [codes[1]], options.clone()).await), (2, 0));
    fixture.assert_keys(&resume(&fixture, [codes[2]], options).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_call_keeps_and_uses_the_codes_that_another_call_stores() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    let ((sender, receiver), client) = (mpsc::unbounded_channel(), open_client(&fixture));
    let (address, mut source) = (get_reporter(), PastedCodes(receiver));
    let waiting = client.register(&address, Proof::Challenge(&mut source), &options, drop);
    let supply_codes = async {
        let codes = Vec::from_iter(fixture.read_codes(4).await);
        assert_eq!(get_code_counts(resume(&fixture, [codes[0]], options.clone()).await), (1, 0));
        codes[1..3].iter().for_each(|code| sender.send(*code).unwrap());
    };
    let (result, ()) = tokio::join!(timeout(Duration::from_secs(60), waiting), supply_codes);
    fixture.assert_keys(&result.expect("the call lacks the stored code").unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_call_does_not_revive_a_discarded_registration() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    let ((sender, receiver), client) = (mpsc::unbounded_channel(), open_client(&fixture));
    let (address, mut source) = (get_reporter(), PastedCodes(receiver));
    let waiting = client.register(&address, Proof::Challenge(&mut source), &options, drop);
    let discard = async {
        let code = *fixture.read_codes(4).await.first().unwrap();
        client.get_profile().discard_registration().await.unwrap();
        sender.send(code).unwrap();
        drop(sender);
    };
    let error = tokio::join!(waiting, discard).0.err().unwrap();
    assert!(client.get_profile().get_unfinished_registration().unwrap().is_none());
    assert!(error.to_string().contains("discarded"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn call_without_codes_ends_after_another_has_finished_its_registration() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    let ((_sender, receiver), client) = (mpsc::unbounded_channel(), open_client(&fixture));
    let (address, mut source) = (get_reporter(), PastedCodes(receiver));
    let waiting = client.register(&address, Proof::Challenge(&mut source), &options, drop);
    let mut waiting = Box::pin(waiting);
    let codes = tokio::select! {
        _ = &mut waiting => panic!("the call has ended without codes"),
        codes = fixture.read_codes(4) => codes,
    };
    // `waiting` is not polled meanwhile, so it reads none of the codes.
    fixture.assert_keys(&resume(&fixture, codes, options.clone()).await.unwrap());
    let result = timeout(Duration::from_secs(60), waiting).await.expect("the call still waits");
    assert!(matches!(result, Err(Error::Register(RegisterError::Replaced))), "{:?}", result.err());
}

#[tokio::test(flavor = "multi_thread")]
async fn mistyped_address_discards_no_code() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    get_code_counts(resume(&fixture, [], options.clone()).await);
    let codes = Vec::from_iter(fixture.read_codes(3).await);
    get_code_counts(resume(&fixture, [codes[0]], options.clone()).await);
    let (client, address) = (open_client(&fixture), parse_address("aad@news.example"));
    let mut source = FixedCodes::default();
    let result = client.register(&address, Proof::Challenge(&mut source), &options, drop).await;
    assert!(result.err().unwrap().to_string().contains("registration of another address"));
    fixture.assert_keys(&resume(&fixture, [codes[1], codes[2]], options).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_codes_work_in_the_last_minutes_of_their_day() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    get_code_counts(resume(&fixture, [], options.clone()).await);
    let codes = Vec::from_iter(fixture.read_codes(3).await);
    get_code_counts(resume(&fixture, [codes[0]], options.clone()).await);
    fixture.advance_time(CLAIM_LIFETIME_S - 120);
    fixture.assert_keys(&resume(&fixture, [codes[1], codes[2]], options).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn mailed_codes_work_after_calls_with_mistyped_addresses() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    get_code_counts(resume(&fixture, [], options.clone()).await);
    for address in ["aad@news.example", "ada@nwes.example"].map(parse_address) {
        let (client, mut source) = (open_client(&fixture), FixedCodes::default());
        get_code_counts(
            client.register(&address, Proof::Challenge(&mut source), &options, drop).await,
        );
    }
    fixture.assert_keys(&resume(&fixture, fixture.read_codes(3).await, options).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn codes_that_are_stored_offline_after_a_mistyped_address_are_kept() {
    let (fixture, options) = (Fixture::start(4).await, RegisterOptions::default());
    get_code_counts(resume(&fixture, [], options.clone()).await);
    let (client, mut source) = (open_client(&fixture), FixedCodes::default());
    let address = parse_address("aad@news.example");
    get_code_counts(client.register(&address, Proof::Challenge(&mut source), &options, drop).await);
    client.store_codes(fixture.read_codes(3).await).await.unwrap();
    fixture.assert_keys(&resume(&fixture, [], options).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn work_is_repeated_for_servers_that_return_after_it_has_expired() {
    let fixture = Fixture::start(4).await;
    for index in [2, 3] {
        let (clock, outage) = (Arc::downgrade(&fixture), Once::new());
        // The client treats this refusal as no answer, and repeats its request.
        let answer_request: Lie = Arc::new(move |_, _, mut response| {
            outage.call_once(|| {
                clock.upgrade().unwrap().advance_time(WORK_LIFETIME_S + 60);
                response = Refused(Refusal::FutureTime);
            });
            Some(response)
        });
        fixture.lies.lock().insert(index, answer_request);
    }
    match resume(&fixture, [], RegisterOptions::default()).await.err() {
        Some(Error::Register(RegisterError::CodesMissing(progress))) => {
            assert!(progress.challenged_count >= 3, "{progress:?}")
        }
        error => panic!("unexpected {error:?}"),
    }
}

/// Reading this file at offset 0 fails for every user.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn missing_codes_are_reported_with_the_failure_of_their_source() {
    let fixture = Fixture::start(4).await;
    let maildir = fixture.directory.path().join("maildir");
    std::fs::create_dir_all(maildir.join("new")).unwrap();
    std::fs::write(maildir.join("new/1"), "Subject: other\r\n\r\n").unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", maildir.join("new/2")).unwrap();
    let options =
        RegisterOptions { proof_timeout: Duration::from_millis(200), ..Default::default() };
    let (client, address) = (open_client(&fixture), get_reporter());
    let mut source = qcf_client::register::MaildirCodes::new(maildir);
    // On a busy machine, a call may end before its first poll does.
    for _ in 0..50 {
        let result = client.register(&address, Proof::Challenge(&mut source), &options, drop).await;
        if result.err().unwrap().to_string().contains("Input/output error") {
            return;
        }
    }
    panic!("no error names the unreadable message");
}
