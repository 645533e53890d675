//! P8: no share without a notice that the owner will fetch, decrypt and accept.

use std::sync::Arc;

use qcf_client::register::Proof;
use qcf_crypto::{ed25519, ibe::Ephemeral, multisig, sealing::OpeningKey};
use qcf_protocol::{
    LogId, Plaintext, Record, RecordKind, Submission,
    archive::get_archive,
    registration::{
        Claim, DeviceName, Notice, OwnershipCertificate, PostedNotice, Refusal,
        RegistrationResponse::*, ShareRequest, Step, verify_notice,
    },
};

use crate::fixture::{Fixture, get_reporter, parse_address};

/// A device that holds every server's token, as one that reads the address's mail would.
struct Device {
    fixture: Arc<Fixture>,
    claim: Claim,
    key: ed25519::SigningKey,
    tokens: Vec<multisig::Signature>,
}

impl Device {
    fn new(fixture: &Arc<Fixture>, device_seed: u8) -> Self {
        let (claim, key) = fixture.create_claim(device_seed);
        let message = claim.encode_token_message(&fixture.get_network());
        let tokens = fixture
            .ledger
            .lock()
            .servers
            .iter()
            .map(|server| server.signing_key.sign(&message))
            .collect();
        Self { fixture: fixture.clone(), claim, key, tokens }
    }

    fn create_notice(&self, signer_count: u16) -> Notice {
        let certificate = OwnershipCertificate {
            scope: Default::default(),
            roster_version: 0,
            device_key: self.claim.device_key,
            time_s: self.claim.time_s,
            signature: multisig::aggregate(&self.tokens[..signer_count.into()]).unwrap(),
            signers: (0..signer_count).collect(),
        };
        Notice::new(certificate, &self.key, DeviceName::parse("laptop").unwrap(), [5; 32])
    }

    fn create_submission(&self, notice: &Notice) -> Submission {
        self.create_submission_for(notice, 3)
    }

    fn create_submission_for(&self, notice: &Notice, period: u32) -> Submission {
        let network = self.fixture.get_network();
        notice.create_submission(&network, &self.claim.address, period, self.claim.time_s + 120)
    }

    /// Saves `submission`, and offers it to server 0 as the mailbox's record of `notice`.
    fn create_request(&self, notice: &Notice, submission: &Submission) -> ShareRequest {
        let sealing_key = OpeningKey::generate(&mut rand::rng()).get_sealing_key();
        ShareRequest {
            history: Vec::new(),
            token: self.tokens[0],
            notice: PostedNotice {
                notice: notice.clone(),
                archive_receipt: self
                    .fixture
                    .append_record(&self.create_submission_for(notice, get_archive(3))),
                receipt: self.fixture.append_record(submission),
            },
            sealing_key,
            signature: ShareRequest::sign_sealing_key(
                &self.fixture.get_network(),
                &self.claim,
                &self.key,
                &sealing_key,
            ),
        }
    }

    async fn get_refusal(&self, request: ShareRequest) -> Option<Refusal> {
        match self
            .fixture
            .call_registrar(0, &self.claim, Step::CollectShares(Box::new(request)))
            .await
        {
            Shares(_) => None,
            Refused(refusal) => Some(refusal),
            response => panic!("unexpected {response:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_decrypts_and_verifies_the_notice_of_another_device() {
    let fixture = Fixture::start(4).await;
    let owner =
        fixture.register(Proof::Challenge(&mut fixture.watch_maildir()), |_| {}).await.unwrap();
    let other =
        fixture.register(Proof::Challenge(&mut fixture.watch_maildir()), |_| {}).await.unwrap();
    let (network, log) = (fixture.get_network(), owner.notice_receipt.log);
    let key = owner.credential.keys[&3].prepare(&network.encode_identity(3, &get_reporter()));
    let (plaintext, _) = fixture.ledger.lock().logs[&log][1].decrypt(&key, log).unwrap();
    assert_eq!(plaintext.get_kind(), RecordKind::Notice);
    let ownership = verify_notice(&network, &get_reporter(), plaintext.get_body()).unwrap();
    assert_eq!(ownership.get_claim().device_key, other.credential.device_key.get_public_key());
    assert_ne!(ownership.get_claim().device_key, owner.credential.device_key.get_public_key());
    assert_eq!(ownership.get_periods(), 2..=8);
}

#[tokio::test(flavor = "multi_thread")]
async fn notice_that_the_owner_would_miss_earns_no_share() {
    let fixture = Fixture::start(4).await;
    let (device, network) = (Device::new(&fixture, 1), fixture.get_network());
    let notice = device.create_notice(3);
    let valid = device.create_submission(&notice);
    assert_eq!(device.get_refusal(device.create_request(&notice, &valid)).await, None);

    let (log, expiry_s) = (valid.log, valid.record.get_expiry_s());
    let key = fixture
        .ledger
        .lock()
        .extract_key(3, &get_reporter())
        .prepare(&network.encode_identity(3, &get_reporter()));
    let body = valid.record.decrypt(&key, log).unwrap().0.get_body().to_vec();
    let encrypt = |address, log, kind| {
        let (ephemeral, plaintext) =
            (Ephemeral::from_seed(&notice.seed), Plaintext::new(kind, &body).unwrap());
        let record = Record::encrypt(
            &network,
            &parse_address(address),
            log,
            expiry_s,
            &ephemeral,
            &plaintext,
        )
        .0;
        Submission { log, record, work: None }
    };
    assert_eq!(encrypt("ada@news.example", log, RecordKind::Notice), valid);
    let other_log = LogId { mailbox: log.mailbox ^ 1, ..log };
    let mut damaged = valid.clone();
    damaged.record.0[100] ^= 1;
    for (description, submission) in [
        ("another mailbox", encrypt("ada@news.example", other_log, RecordKind::Notice)),
        ("a copy in another mailbox", Submission { log: other_log, ..valid.clone() }),
        ("another recipient", encrypt("bo@news.example", log, RecordKind::Notice)),
        ("another kind", encrypt("ada@news.example", log, RecordKind::Request)),
        ("a damaged record", damaged),
    ] {
        let refusal = device.get_refusal(device.create_request(&notice, &submission)).await;
        assert_eq!(refusal, Some(Refusal::InvalidNotice), "{description}");
    }

    let archived = device.create_submission_for(&notice, get_archive(3));
    let other_log = LogId { mailbox: archived.log.mailbox ^ 1, ..archived.log };
    let other_notice = Device::new(&fixture, 2).create_notice(3);
    for (description, submission) in [
        ("the mailbox's record again", valid.clone()),
        ("another mailbox of the archive", Submission { log: other_log, ..archived.clone() }),
        ("another device's record", device.create_submission_for(&other_notice, get_archive(3))),
    ] {
        let mut request = device.create_request(&notice, &valid);
        request.notice.archive_receipt = fixture.append_record(&submission);
        assert_eq!(
            device.get_refusal(request).await,
            Some(Refusal::InvalidNotice),
            "{description}"
        );
    }
    let refusal = device.get_refusal(device.create_request(&notice, &archived)).await;
    assert_eq!(refusal, Some(Refusal::InvalidNotice), "the archive's record twice");

    let [mut forged, mut of_later_roster, mut renamed] = [(); 3].map(|()| notice.clone());
    renamed.device_name = DeviceName::parse("phone").unwrap();
    forged.certificate.signature = device.tokens[0];
    of_later_roster.certificate.roster_version = 1;
    for (description, notice) in [
        ("too few signers", device.create_notice(2)),
        ("a forged certificate", forged),
        ("a name that the device has not signed", renamed),
        ("an unknown roster", of_later_roster),
        ("the owner's own notice", other_notice),
    ] {
        let refusal = device
            .get_refusal(device.create_request(&notice, &device.create_submission(&notice)))
            .await;
        assert_eq!(refusal, Some(Refusal::InvalidNotice), "{description}");
    }

    let mut unsaved = notice.clone();
    unsaved.seed = [6; 32];
    let mut request = device.create_request(&unsaved, &valid);
    request.notice.receipt.record = device.create_submission(&unsaved).record;
    assert_eq!(
        device.get_refusal(request).await,
        Some(Refusal::InvalidNotice),
        "a record that was never saved"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_header_with_a_verified_certificate_is_remembered() {
    let fixture = Fixture::start(4).await;
    let device = Device::new(&fixture, 1);
    let notice = device.create_notice(3);
    let valid = device.create_request(&notice, &device.create_submission(&notice));
    let mut uncertified = valid.clone();
    uncertified.notice.receipt.checkpoint.certificate.signature = device.tokens[0];
    for _ in 0..2 {
        assert_eq!(device.get_refusal(uncertified.clone()).await, Some(Refusal::InvalidNotice));
    }
    assert_eq!(device.get_refusal(valid.clone()).await, None);

    let mut unsaved = notice.clone();
    unsaved.seed = [6; 32];
    let mut request = device.create_request(&unsaved, &device.create_submission(&unsaved));
    request.notice.receipt.checkpoint.certificate = valid.notice.receipt.checkpoint.certificate;
    assert_eq!(
        device.get_refusal(request).await,
        Some(Refusal::InvalidNotice),
        "another header under the known certificate"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn old_notice_earns_no_share_under_a_new_checkpoint() {
    let fixture = Fixture::start(4).await;
    let device = Device::new(&fixture, 1);
    let notice = device.create_notice(3);
    fixture.advance_time(3601);
    let request = device.create_request(&notice, &device.create_submission(&notice));
    assert_eq!(device.get_refusal(request).await, Some(Refusal::NoticeExpired));
}

/// A lying server sees the whole request, and may show it to the others.
#[tokio::test(flavor = "multi_thread")]
async fn shares_need_the_own_token_and_the_device_signature() {
    let device = Device::new(&Fixture::start(4).await, 1);
    let notice = device.create_notice(3);
    let request = device.create_request(&notice, &device.create_submission(&notice));
    let with_other_token = ShareRequest { token: device.tokens[1], ..request.clone() };
    assert_eq!(device.get_refusal(with_other_token).await, Some(Refusal::InvalidToken));
    let sealing_key = OpeningKey::generate(&mut rand::rng()).get_sealing_key();
    assert_eq!(
        device.get_refusal(ShareRequest { sealing_key, ..request }).await,
        Some(Refusal::InvalidSealingKey)
    );
}
