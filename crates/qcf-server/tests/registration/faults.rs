//! P4: faulty servers neither stop nor fool a registration.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use qcf_client::register::{
    Code, CodeSource, Event, MaildirCodes, Proof, Register, RegisterError, RegisterOptions,
    SourceError,
};
use qcf_crypto::{multisig, threshold::MasterShare};
use qcf_protocol::{
    ServerIndex,
    registration::{Refusal, RegistrationResponse::*, ShareRequest, Step},
};
use tokio::sync::watch;

use crate::fixture::{Fixture, Lie, get_reporter};

/// Adds 5,000 false codes beside each code.
struct FloodedMaildir(MaildirCodes);

/// Holds back the code of `late_index` until `is_released`.
struct DelayedMaildir {
    codes: BTreeSet<Code>,
    late_index: ServerIndex,
    is_released: watch::Receiver<bool>,
    maildir: MaildirCodes,
}

#[async_trait]
impl CodeSource for FloodedMaildir {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        let mut codes = self.0.read_codes().await?.unwrap();
        for (code, number) in codes
            .clone()
            .into_iter()
            .flat_map(|code| (0..5000_u16).map(move |number| (code, number)))
        {
            let mut mac = [0; 12];
            mac[10..].copy_from_slice(&number.to_be_bytes());
            codes.insert(Code { mac, ..code });
        }
        Ok(Some(codes))
    }
}

#[async_trait]
impl CodeSource for DelayedMaildir {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        let server_count = 7;
        while self.codes.len() < server_count {
            self.codes.extend(self.maildir.read_codes().await?.unwrap());
            if self.codes.len() == server_count {
                return Ok(Some(
                    self.codes
                        .iter()
                        .filter(|code| code.server_index < self.late_index)
                        .copied()
                        .collect(),
                ));
            }
        }
        self.is_released.wait_for(|is_released| *is_released).await?;
        Ok((std::mem::take(&mut self.late_index) > 0).then(|| self.codes.clone()))
    }
}

fn forge_token() -> Lie {
    let token = multisig::SigningKey::from_bytes(&[1; 32]).unwrap().sign(b"another message");
    Arc::new(move |_, _, response| {
        Some(if matches!(response, Token(_)) { Token(token) } else { response })
    })
}

fn garble_token() -> Lie {
    let token = multisig::Signature([0xff; 48]);
    Arc::new(move |_, _, response| {
        Some(if matches!(response, Token(_)) { Token(token) } else { response })
    })
}

fn forge_share(fixture: &Fixture) -> Lie {
    let network = fixture.get_network();
    let keys: Vec<_> =
        fixture.ledger.lock().servers.iter().map(|it| it.signing_key.clone()).collect();
    Arc::new(move |index, request, response| {
        let Step::CollectShares(share_request) = &request.step else { return Some(response) };
        let mut shares = MasterShare::from_bytes(&[1; 32])
            .unwrap()
            .issue_key_shares(&request.claim.encode_identities(&network));
        let message = request.claim.encode_sender_message(&network);
        shares.extend(keys[usize::from(index)].sign(&message).0);
        let info = ShareRequest::encode_sealing_info(&network, &request.claim, index);
        Some(Shares(share_request.sealing_key.seal(&info, &shares, &mut rand::rng()).unwrap()))
    })
}

fn garble_share() -> Lie {
    Arc::new(|_, _, response| {
        Some(if matches!(response, Shares(_)) { Shares(vec![1; 720]) } else { response })
    })
}

fn withhold_share() -> Lie {
    Arc::new(|_, _, response| Some(response).filter(|response| !matches!(response, Shares(_))))
}

fn withhold_everything() -> Lie {
    Arc::new(|_, _, _| None)
}

fn refuse_everything(refusal: Refusal) -> Lie {
    Arc::new(move |_, _, _| Some(Refused(refusal)))
}

#[tokio::test(flavor = "multi_thread")]
async fn thirteen_of_forty_servers_lie_in_every_way() {
    let fixture = Fixture::start(40).await;
    let lies = [
        forge_token(),
        garble_token(),
        forge_share(&fixture),
        garble_share(),
        withhold_share(),
        withhold_everything(),
        refuse_everything(Refusal::OutdatedEpoch),
        refuse_everything(Refusal::WrongCode),
        Arc::new(|_, _, _| Some(Accepted)),
    ];
    fixture.lies.lock().extend((0..13).map(|index| 3 * index).zip(lies.into_iter().cycle()));
    let registered = fixture
        .register(Proof::Challenge(&mut FloodedMaildir(fixture.watch_maildir())), |_| {})
        .await
        .unwrap();
    fixture.assert_keys(&registered);
    assert_eq!(registered.valid_share_count, 27);
    assert!(
        registered.rejected_servers.iter().all(|index| fixture.lies.lock().contains_key(index))
    );
    assert!(
        registered.credential.certificate.verify(&fixture.get_network(), &get_reporter()).is_ok()
    );
}

/// Servers 1 and 3 are among the first five. The codes of 5 and 6 arrive only once the lie has
/// shown.
#[tokio::test(flavor = "multi_thread")]
async fn late_codes_replace_the_servers_that_lie_first() {
    for (lie, expected_rejections) in [
        (forge_token(), vec![1, 3]),
        (garble_token(), vec![1, 3]),
        (forge_share(&*Fixture::start(7).await), vec![1, 3]),
        (garble_share(), vec![1, 3]),
        (withhold_share(), vec![]),
    ] {
        let fixture = Fixture::start(7).await;
        fixture.lies.lock().extend([(1, lie.clone()), (3, lie)]);
        let (release, is_released) = watch::channel(false);
        let mut source = DelayedMaildir {
            codes: BTreeSet::new(),
            late_index: 5,
            is_released,
            maildir: fixture.watch_maildir(),
        };
        let on_event = |event| {
            let Event::Progress(progress) = event else { return };
            if progress.rejected_servers == expected_rejections
                && (progress.is_notice_saved || !expected_rejections.is_empty())
            {
                release.send_replace(true);
            }
        };
        let registered = fixture.register(Proof::Challenge(&mut source), on_event).await.unwrap();
        fixture.assert_keys(&registered);
        assert_eq!(registered.rejected_servers, expected_rejections);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_fault_too_many_ends_the_registration_with_its_cause() {
    let fixture = Fixture::start(4).await;
    let register = async |lie: Lie, timeout_s| {
        fixture.lies.lock().extend([(0, lie.clone()), (2, lie)]);
        let operation = fixture.create_core(Duration::from_secs(timeout_s)).start_operation();
        let (mut source, options) = (fixture.watch_maildir(), RegisterOptions::default());
        operation
            .register(&get_reporter(), Proof::Challenge(&mut source), &options, |_| {})
            .await
            .err()
            .unwrap()
    };
    let error = register(forge_share(&fixture), 60).await;
    assert!(
        matches!(&error, RegisterError::NoQuorum { rejected_servers, .. } if rejected_servers == &[0, 2]),
        "{error}"
    );
    let error = register(refuse_everything(Refusal::MailDisabled), 60).await;
    assert!(matches!(error, RegisterError::Refused(Refusal::MailDisabled)), "{error}");
    let error = register(withhold_everything(), 1).await;
    assert!(error.to_string().starts_with("no quorum"), "{error}");
}
