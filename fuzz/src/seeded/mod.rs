//! The targets whose seed inputs need secret keys. Each module has `list_seeds`, and `check_input`, which
//! returns whether its input has passed every verification. `examples/create_seeds.rs` writes the seeds.

pub mod envelope;
pub mod master_dealing;
pub mod mixing_dealing;
pub mod mixing_proof;
pub mod revocation;

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_mixnet::{DecodedKeySet, Dkg, DkgContext, KeySet, KeyShares, Opening, ReceiverSecret};
use qcf_protocol::{
    Parameters, Schedule, SlotSettings,
    constants::DEFAULT_PERIOD_MS,
    testing::{START_MS, TestNetwork},
};
use rand::{SeedableRng, rngs::StdRng};

const SERVER_COUNT: u16 = 4;
const THRESHOLD: u16 = 2;

/// Its servers have the keys of the simulation's. Any four counters are a valid work.
pub static TEST_NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    let settings = SlotSettings { record_difficulty: 4, ..SlotSettings::LOCAL };
    let schedule = Schedule { start_ms: START_MS, period_ms: DEFAULT_PERIOD_MS };
    let parameters = Parameters::new(2).with_server_mixing(settings);
    TestNetwork::with_parameters(SERVER_COUNT.into(), parameters, schedule, 1)
});

static MIXING_KEY: LazyLock<MixingKey> = LazyLock::new(|| {
    let (dkg, secrets, rng) = (start_dkg(0), &*RECEIVER_SECRETS, &mut create_rng());
    let deal = |dealer| dkg.verify_dealing(&dkg.deal(dealer, rng).unwrap()).unwrap();
    let dealings = Vec::from_iter((0..THRESHOLD).map(deal));
    let encoded = dkg.aggregate_dealings(&dealings).unwrap();
    let key_set = encoded.decode().unwrap();
    let open_shares = |(server, secret)| {
        let open = |dealing| match dkg.open_dealing(dealing, server, secret, &mut create_rng()) {
            Ok(Opening::Shares(shares)) => *shares,
            result => panic!("an honest dealing has no shares for server {server}: {result:?}"),
        };
        dkg.aggregate_shares(&key_set, server, &Vec::from_iter(dealings.iter().map(open))).unwrap()
    };
    MixingKey { shares: (0..).zip(secrets).map(open_shares).collect(), encoded, key_set }
});

static RECEIVER_SECRETS: LazyLock<Vec<ReceiverSecret>> = LazyLock::new(|| {
    let rng = &mut StdRng::seed_from_u64(2);
    (0..SERVER_COUNT).map(|_| ReceiverSecret::generate(rng)).collect()
});

struct MixingKey {
    encoded: KeySet,
    key_set: DecodedKeySet,
    /// By server.
    shares: Vec<KeyShares>,
}

fn create_rng() -> StdRng {
    StdRng::seed_from_u64(1)
}

fn start_dkg(number: u64) -> Dkg {
    let network_id = *TEST_NETWORK.network.get_id();
    let context =
        DkgContext { network_id, number, threshold: THRESHOLD, server_count: SERVER_COUNT };
    let create_key = |(server, secret): (_, &ReceiverSecret)| {
        Some(secret.create_key(&context, server, &mut create_rng()))
    };
    Dkg::new(context, (0..).zip(&*RECEIVER_SECRETS).map(create_key).collect()).unwrap()
}

fn encode_all<T: BorshSerialize>(inputs: impl IntoIterator<Item = T>) -> Vec<Vec<u8>> {
    inputs.into_iter().map(|input| borsh::to_vec(&input).unwrap()).collect()
}

/// Also checks that `bytes` are the only encoding of their value.
fn decode_input<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let input = borsh::from_slice(bytes).ok()?;
    assert_eq!(borsh::to_vec(&input).unwrap(), bytes);
    Some(input)
}

/// Asserts that an input `bytes` which has verified is one of `seeds`, since the fuzzer has no secret.
fn refuse_forgery(is_valid: bool, bytes: &[u8], seeds: &[Vec<u8>]) -> bool {
    assert!(!is_valid || seeds.iter().any(|seed| seed == bytes), "an altered proof has verified");
    is_valid
}
