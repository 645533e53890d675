//! A forged name or notice is never accepted.

use qcf_crypto::{
    ed25519,
    ibe::{Ephemeral, G1Bytes},
    multisig,
};
use qcf_protocol::{
    Address, LogId, VerifyError,
    constants::MAX_NOTE_SIZE,
    registration::{
        Claim, DeviceName, NamedRequest, NamedSender, NoteTooLong, Notice, OwnershipCertificate,
        to_seconds, verify_notice,
    },
    testing::TestNetwork,
};

const EXPIRY_S: u32 = 1_800_000_000;
const LOG: LogId = LogId { period: 5, mailbox: 1 };

struct Fixture {
    test: TestNetwork,
    sender: Address,
    recipient: Address,
    device_key: ed25519::SigningKey,
    certificate: OwnershipCertificate,
    point: G1Bytes,
}

impl Fixture {
    /// The sender registers in period 0, with the last 27 of 40 servers.
    fn new() -> Self {
        let test = TestNetwork::new(40, 2, 1);
        let (sender, device_key) =
            (parse_address("ada@news.example"), ed25519::SigningKey::from_bytes(&[1; 32]));
        let claim = Claim {
            scope: Default::default(),
            address: sender.clone(),
            device_key: device_key.get_public_key(),
            time_s: to_seconds(test.time_ms),
        };
        let message = claim.encode_sender_message(&test.network);
        let tokens: Vec<_> =
            test.servers[13..].iter().map(|server| server.signing_key.sign(&message)).collect();
        let certificate = OwnershipCertificate {
            scope: Default::default(),
            roster_version: 0,
            device_key: claim.device_key,
            time_s: claim.time_s,
            signature: multisig::aggregate(&tokens).unwrap(),
            signers: (13..40).collect(),
        };
        let point = Ephemeral::from_seed(&[2; 32]).get_point();
        Self {
            test,
            sender,
            recipient: parse_address("bo@news.example"),
            device_key,
            certificate,
            point,
        }
    }

    fn get_sender(&self) -> NamedSender<'_> {
        NamedSender {
            address: &self.sender,
            certificate: &self.certificate,
            device_key: &self.device_key,
        }
    }

    fn create_body(
        &self,
        sender: NamedSender,
        log: LogId,
        note: &[u8],
    ) -> Result<Vec<u8>, NoteTooLong> {
        Ok(sender
            .create_plaintext(
                &self.test.network,
                &self.recipient,
                log,
                EXPIRY_S,
                &self.point,
                note,
            )?
            .get_body()
            .to_vec())
    }

    fn verify<'a>(&self, log: LogId, body: &'a [u8]) -> Result<NamedRequest<'a>, VerifyError> {
        NamedRequest::verify(&self.test.network, &self.recipient, log, EXPIRY_S, &self.point, body)
    }
}

fn parse_address(text: &str) -> Address {
    Address::parse(text).unwrap()
}

#[test]
fn note_and_address_share_97_bytes() {
    let fixture = Fixture::new();
    let limit = 97 - fixture.sender.as_str().len();
    let body = fixture.create_body(fixture.get_sender(), LOG, &vec![b'x'; limit]).unwrap();
    let request = fixture.verify(LOG, &body).unwrap();
    assert_eq!(
        (request.get_sender(), request.get_note().len(), body.len()),
        (&fixture.sender, limit, MAX_NOTE_SIZE)
    );
    let result = fixture.create_body(fixture.get_sender(), LOG, &vec![b'x'; limit + 1]);
    assert_eq!(result, Err(NoteTooLong::Note { size: limit + 1, limit }));
    let address = parse_address(&format!("{0}@{0}.example", "a".repeat(60)));
    let result =
        fixture.create_body(NamedSender { address: &address, ..fixture.get_sender() }, LOG, b"");
    assert_eq!(result, Err(NoteTooLong::Address));
}

/// Assembles the bytes as `docs/reference/registration.md` lists them.
#[test]
fn token_message_and_certificate_follow_the_documented_formats() {
    let fixture = Fixture::new();
    let (network, certificate) = (&fixture.test.network, &fixture.certificate);
    let (device_key, time_s) =
        (certificate.device_key.0.as_slice(), 1_800_000_000_u32.to_le_bytes());
    let expected_message: [&[u8]; 6] = [
        b"\x10\0\0\0qcf-v1-ownership",
        &network.get_id().0,
        b"\x10\0\0\0ada@news.example",
        device_key,
        &time_s,
        &[0, 0, 0, 0, 5, 0, 0, 0],
    ];
    assert_eq!(
        certificate.get_claim(&fixture.sender).encode_sender_message(network),
        expected_message.concat()
    );

    let signers = [5, 0x00, 0xe0, 0xff, 0xff, 0xff];
    let compact = [&[0; 4], device_key, &time_s, &certificate.signature.0, &signers].concat();
    assert!(verify_notice(network, &fixture.sender, &compact).is_ok());
    let body = fixture.create_body(fixture.get_sender(), LOG, b"note").unwrap();
    assert_eq!(
        (&body[..94], &body[94 + 64..]),
        (compact.as_slice(), b"\x10ada@news.examplenote".as_slice())
    );
}

#[test]
fn named_request_cannot_be_posted_again_under_another_expiry() {
    let fixture = Fixture::new();
    let Fixture { test, recipient, point, .. } = &fixture;
    let body = fixture.create_body(fixture.get_sender(), LOG, b"note").unwrap();
    assert!(fixture.verify(LOG, &body).is_ok());
    assert!(
        NamedRequest::verify(&test.network, recipient, LOG, EXPIRY_S + 1, point, &body).is_err()
    );
}

#[test]
fn named_request_of_an_earlier_release_verifies() {
    const LABEL: &str = "qcf-v1-named-request";
    let fixture = Fixture::new();
    let (sender, note) = (fixture.get_sender(), &b"note"[..]);
    let fields = (
        fixture.test.network.get_id(),
        sender.address,
        &fixture.recipient,
        LOG,
        fixture.point,
        note,
    );
    let signature = sender.device_key.sign(LABEL, &qcf_crypto::hash::hash_labeled(LABEL, &fields));
    let mut body = fixture.create_body(sender, LOG, note).unwrap();
    let end = body.len() - note.len() - sender.address.as_str().len() - 1;
    body[end - signature.0.len()..end].copy_from_slice(&signature.0);
    assert_eq!(fixture.verify(LOG, &body).unwrap().get_note(), note);
}

#[test]
fn named_request_is_bound_to_its_sender_recipient_record_and_periods() {
    let fixture = Fixture::new();
    let (network, other_address) = (&fixture.test.network, parse_address("eve@news.example"));
    let body = fixture.create_body(fixture.get_sender(), LOG, b"note").unwrap();
    assert!(
        NamedRequest::verify(network, &other_address, LOG, EXPIRY_S, &fixture.point, &body)
            .is_err()
    );
    let other_point = Ephemeral::from_seed(&[3; 32]).get_point();
    assert!(
        NamedRequest::verify(network, &fixture.recipient, LOG, EXPIRY_S, &other_point, &body)
            .is_err()
    );

    let other_key = ed25519::SigningKey::from_bytes(&[4; 32]);
    let other_certificate = OwnershipCertificate {
        device_key: other_key.get_public_key(),
        ..fixture.certificate.clone()
    };
    let sender = fixture.get_sender();
    for (sender, log) in [
        (NamedSender { address: &other_address, ..sender }, LOG),
        (NamedSender { device_key: &other_key, ..sender }, LOG),
        (NamedSender { device_key: &other_key, certificate: &other_certificate, ..sender }, LOG),
        (sender, LogId { period: 6, ..LOG }),
    ] {
        assert!(fixture.verify(log, &fixture.create_body(sender, log, b"note").unwrap()).is_err());
    }
}

#[test]
fn every_changed_or_truncated_body_is_refused() {
    let fixture = Fixture::new();
    let (network, address) = (&fixture.test.network, &fixture.sender);
    let claim = fixture.certificate.get_claim(address);
    let certificate = fixture.test.certify_claim(&claim, &claim.encode_token_message(network));
    let sender = NamedSender { certificate: &certificate, ..fixture.get_sender() };
    // The ownership tokens come before the notice, so they sign no named request.
    assert!(fixture.verify(LOG, &fixture.create_body(sender, LOG, b"note").unwrap()).is_err());
    let name = DeviceName::parse(&"n".repeat(48)).unwrap();
    let notice = Notice::new(certificate.clone(), &fixture.device_key, name, [5; 32]);
    let submission = notice.create_submission(network, address, 0, 0);
    let key = fixture.test.extract_key(0, address).prepare(&network.encode_identity(0, address));
    let notice_body =
        submission.record.decrypt(&key, submission.log).unwrap().0.get_body().to_vec();
    assert!(verify_notice(network, &fixture.recipient, &notice_body).is_err());

    let check_body = |body: &[u8], is_accepted: &dyn Fn(&[u8]) -> bool| {
        assert!(is_accepted(body));
        for index in 0..body.len() {
            let mut changed = body.to_vec();
            changed[index] ^= 0x10;
            assert!(!is_accepted(&changed) && !is_accepted(&body[..index]), "byte {index}");
        }
    };
    check_body(&notice_body, &|body| verify_notice(network, address, body).is_ok());
    let named_body = fixture.create_body(fixture.get_sender(), LOG, b"note").unwrap();
    check_body(&named_body, &|body| fixture.verify(LOG, body).is_ok());
}
