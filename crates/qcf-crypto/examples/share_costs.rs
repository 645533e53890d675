//! Times the share operations of one registration: seven periods, 27 of 40 servers.

use std::time::{Duration, Instant};

use blstrs::{G1Projective, Scalar};
use group::{Group, ff::Field};
use qcf_crypto::{
    ibe::G1Bytes,
    threshold::{MasterShare, PublicPolynomial, ShareVerifier},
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
