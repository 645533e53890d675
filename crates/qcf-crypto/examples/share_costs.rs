//! Times the cryptography of one registration: seven periods, 27 of 40 servers.
//!
//! With `RAYON_NUM_THREADS=1`, the times are CPU times.

use std::{
    ops::ControlFlow,
    time::{Duration, Instant},
};

use blstrs::{G1Projective, Scalar};
use group::{Group, ff::Field};
use qcf_crypto::{
    Digest,
    ibe::{Ephemeral, G1Bytes, MasterPublicKey},
    multisig,
    sealing::OpeningKey,
    threshold::{MasterShare, PublicPolynomial, ShareVerifier},
    work::Work,
};

const THRESHOLD: u32 = 27;
const RUN_COUNT: usize = 30;

/// Prints the shortest time of `run` on the output of `prepare`, which other load distorts least.
fn measure<I, O>(name: &str, prepare: impl Fn() -> I, run: impl Fn(I) -> O) {
    let time_run = |_| {
        let (input, start) = (prepare(), Instant::now());
        std::hint::black_box(run(input));
        start.elapsed()
    };
    println!("{name}: {:.2?}", (0..RUN_COUNT).map(time_run).min().unwrap_or(Duration::ZERO));
}

fn main() {
    measure_server_checks();
    measure_shares();
}

fn measure_server_checks() {
    let (puzzle, difficulty) = (Digest([1; 32]), 1024);
    let work = Work::solve(&puzzle, difficulty, || ControlFlow::Continue(())).unwrap();
    measure("verify the work, 4 of its 1,024 hashes", || (), |()| work.verify(&puzzle, difficulty));

    let keys: Vec<_> =
        (0..THRESHOLD).map(|_| multisig::SigningKey::generate(&mut rand::rng())).collect();
    let public_keys: Vec<_> =
        keys.iter().map(|key| key.get_public_key().decode().unwrap()).collect();
    let tokens: Vec<_> = keys.iter().map(|key| key.sign(b"claim")).collect();
    let sum = multisig::aggregate(&tokens).unwrap();
    measure("sign a token", || (), |()| keys[0].sign(b"claim"));
    measure(
        "verify a certificate",
        || (),
        |()| multisig::verify(&public_keys, b"claim", &sum).unwrap(),
    );

    let ephemeral = Ephemeral::from_seed(&[1; 32]);
    let master_key = MasterPublicKey::decode(&ephemeral.get_point()).unwrap();
    measure("encrypt the notice", || (), |()| master_key.encapsulate(b"identity", &ephemeral));
    let sealing_key = OpeningKey::generate(&mut rand::rng()).get_sealing_key();
    measure("seal the shares", || (), |()| sealing_key.seal(b"", &[0; 672], &mut rand::rng()));
}

fn measure_shares() {
    let identities: Vec<_> = (0..7).map(|period| format!("period {period}")).collect();
    let coefficients: Vec<_> = (0..THRESHOLD).map(|_| Scalar::random(&mut rand::rng())).collect();
    let commit =
        |coefficient: &Scalar| G1Bytes((G1Projective::generator() * coefficient).to_compressed());
    let polynomial =
        PublicPolynomial::decode(&coefficients.iter().map(commit).collect::<Vec<_>>()).unwrap();
    let issue = |share_index: u32| {
        let x = Scalar::from(u64::from(share_index) + 1);
        let share =
            coefficients.iter().rfold(Scalar::ZERO, |sum, coefficient| sum * x + coefficient);
        MasterShare::from_bytes(&share.to_bytes_be()).unwrap().issue_key_shares(&identities)
    };
    let issued: Vec<_> = (0..=THRESHOLD).map(issue).collect();
    let verifier = ShareVerifier::new(polynomial.clone(), &identities, &mut rand::rng());
    let decode = |forged_count: u32| {
        let get_bytes = |index: u32| &issued[(index + u32::from(index < forged_count)) as usize];
        (0..THRESHOLD)
            .map(|index| verifier.decode_share(index, get_bytes(index)).unwrap())
            .collect()
    };
    let verify = |shares| verifier.verify_shares(shares, &mut rand::rng()).0;

    measure("issue one server's shares", || 0, issue);
    measure(
        "create the verifier",
        || polynomial.clone(),
        |polynomial| ShareVerifier::new(polynomial, &identities, &mut rand::rng()),
    );
    measure("decode 27 servers' shares", || 0, decode);
    measure("verify 27, all valid", || decode(0), verify);
    measure("verify 27, 13 forged", || decode(13), verify);
    measure("verify 1", || vec![verifier.decode_share(0, &issued[0]).unwrap()], verify);
    measure("combine 7 keys", || verify(decode(0)), |shares| verifier.combine_shares(&shares));
}
