//! Prints the time that each costly operation takes here beside what `qcf_crypto::meter` charges.
//!
//! `cargo run --release -p qcf-protocol --example operation_costs`

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use qcf_crypto::{Digest, ed25519, hash::hash_parts, ibe::G1Bytes, meter, multisig, work::Work};
use qcf_protocol::{Address, LogId, Record, Submission, codec};
use rand::{SeedableRng, rngs::StdRng};

const BATCH_COUNT: usize = 21;
const BATCH_DURATION: Duration = Duration::from_millis(5);

fn main() {
    let mut rng = StdRng::seed_from_u64(1);
    println!("{:<36}{:>12}{:>12}", "operation", "measured", "charged");

    let bytes = vec![7; 1 << 20];
    print_cost("hash 65 bytes", || hash_parts(&[&bytes[..65]]));
    print_cost("hash 1 MiB", || hash_parts(&[&bytes]));

    let record = Record::create_cover(&G1Bytes([0; 48]), 0, &mut rng);
    let submissions =
        vec![Submission { log: LogId { period: 0, mailbox: 0 }, record, work: None }; 3000];
    let encoded = codec::encode(&submissions);
    print_cost("encode 3,000 submissions", || codec::encode(&submissions));
    print_cost("decode 3,000 submissions", || {
        codec::decode::<Vec<Submission>>(&encoded, usize::MAX)
    });

    let long_domain = vec!["\u{4e00}\u{4e8c}\u{4e09}\u{56db}\u{4e94}".repeat(5); 4].join(".");
    for (name, text) in [("short", "a@b.c".to_owned()), ("IDNA", format!("a@{long_domain}"))] {
        let address = Address::parse(&text).expect("the address is valid");
        let name = format!("{name} address of {} bytes", address.as_str().len());
        print_cost(&name, || Address::from_canonical(address.as_str()));
    }

    print_cost("verify a proof of work", || Work([0, 1, 2, 3]).verify(&Digest([0; 32]), 4));

    let key = ed25519::SigningKey::generate(&mut rng);
    let (public_key, signature) = (key.get_public_key(), key.sign("label", &0));
    print_cost("Ed25519: decode a key", || public_key.validate());
    print_cost("Ed25519: sign", || key.sign("label", &0));
    print_cost("Ed25519: verify", || public_key.verify("label", &0, &signature));

    let key = multisig::SigningKey::generate(&mut rng);
    let (key_bytes, signature) = (key.get_public_key(), key.sign(b"vote"));
    let public_key = key_bytes.decode().expect("the key is valid");
    print_cost("BLS: decode a G1 point", || G1Bytes(signature.0).decode());
    print_cost("BLS: decode a key", || key_bytes.decode());
    print_cost("BLS: sign", || key.sign(b"vote"));
    print_cost("BLS: aggregate 27 signatures", || multisig::aggregate([&signature; 27]));
    print_cost("BLS: verify for 1 key", || multisig::verify([&public_key], b"vote", &signature));
    print_cost("BLS: verify for 27 keys", || {
        multisig::verify([&public_key; 27], b"vote", &signature)
    });
}

/// The measured time is the median over the batches.
fn print_cost<T>(name: &str, operation: impl Fn() -> T) {
    let time_batch = |_| {
        let (start, mut run_count) = (Instant::now(), 0);
        while start.elapsed() < BATCH_DURATION {
            (0..10).for_each(|_| drop(black_box(operation())));
            run_count += 10;
        }
        start.elapsed() / run_count
    };
    let mut times: Vec<_> = (0..BATCH_COUNT).map(time_batch).collect();
    times.sort();
    let (_, charged) = meter::measure(&operation);
    println!("{name:<36}{:>12.2?}{charged:>12.2?}", times[BATCH_COUNT / 2]);
}
