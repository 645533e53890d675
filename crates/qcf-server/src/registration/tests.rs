//! Which requests for shares have priority.

use futures::FutureExt;
use qcf_protocol::{Address, registration::ClaimScope, testing::TestNetwork};

use super::*;

struct Fixture {
    registrar: Registrar,
    context: Context,
}

impl Fixture {
    fn new() -> Self {
        let test = TestNetwork::new(4, 1, 1);
        let server = &test.servers[0];
        let keys =
            RosterKeys { signing_key: server.signing_key.clone(), share: server.share.into() };
        let context = Context {
            network: Arc::new(test.network.clone()),
            time_ms: test.time_ms,
            index: 0,
            keys: Arc::new(keys),
            revocations: Default::default(),
        };
        Self {
            registrar: Registrar::new(&MailConfig::default(), &server.identity_key).unwrap(),
            context,
        }
    }

    /// Issues a token for the device key `device_seed`, which the key `proof_seed` delegates if it is given.
    async fn issue_token(&self, device_seed: u8, proof_seed: Option<u8>) -> Claim {
        let create_key = |seed| ed25519::SigningKey::from_bytes(&[seed; 32]);
        let claim = Claim {
            address: Address::parse("ada@news.example").unwrap(),
            device_key: create_key(device_seed).get_public_key(),
            time_s: self.context.get_time_s(),
            scope: ClaimScope { is_revoking: proof_seed.is_some(), ..Default::default() },
        };
        let delegation = proof_seed.map(|seed| {
            Box::new(Delegation::new(&self.context.network, &claim, &create_key(seed)))
        });
        let result = self.registrar.issue_token(claim.clone(), delegation, self.context.clone());
        assert!(result.await.is_ok());
        claim
    }

    fn find_token(&self, claim: &Claim) -> Option<TokenId> {
        let (tokens, token) = (&self.registrar.0.issued_tokens, self.context.sign_token(claim));
        tokens.find_unspent_token(&self.context.network, claim, &token)
    }

    async fn request_shares(&self, claim: &Claim) -> StepResult {
        self.registrar
            .run_share_step(self.find_token(claim), || Ok(RegistrationResponse::Accepted))
            .await
    }
}

fn is_shed(result: Option<StepResult>) -> bool {
    matches!(result, Some(Err(Failure::Rejected(Rejection::Overloaded))))
}

#[tokio::test]
async fn shed_request_for_shares_keeps_its_priority_until_a_step_has_run() {
    let fixture = Fixture::new();
    let (claim, pool) = (fixture.issue_token(1, None).await, &fixture.registrar.0.step_pool);
    pool.set_queue_length(Stage::RepeatedShares, usize::MAX);
    pool.set_queue_length(Stage::Shares, usize::MAX);
    assert!(is_shed(fixture.request_shares(&claim).now_or_never()));
    pool.set_queue_length(Stage::Shares, 0);
    assert!(fixture.request_shares(&claim).await.is_ok());
    assert!(is_shed(fixture.request_shares(&claim).now_or_never()));
}

#[tokio::test]
async fn retry_replaces_a_cancelled_request_for_shares_and_a_concurrent_one_has_no_priority() {
    let fixture = Fixture::new();
    let (claim, pool) = (fixture.issue_token(1, None).await, &fixture.registrar.0.step_pool);
    pool.set_queue_length(Stage::RepeatedShares, usize::MAX);
    // The thread of the first request takes this step, so that request stays queued.
    pool.set_queue_length(Stage::Shares, 1);
    for _ in 0..3 {
        let mut request = Box::pin(fixture.request_shares(&claim));
        assert!(request.as_mut().now_or_never().is_none());
        assert!(is_shed(fixture.request_shares(&claim).now_or_never()));
    }
}

#[tokio::test]
async fn one_proof_gives_priority_to_one_delegated_token() {
    let fixture = Fixture::new();
    for (device_seed, proof_seed, expected) in
        [(1, 8, true), (2, 8, false), (1, 8, true), (3, 9, true)]
    {
        let claim = fixture.issue_token(device_seed, Some(proof_seed)).await;
        assert_eq!(fixture.find_token(&claim).is_some(), expected, "device {device_seed}");
    }
}
