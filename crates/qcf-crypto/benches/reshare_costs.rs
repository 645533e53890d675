//! Prints the size and the times of one dealing with proofs for 40 members.
//!
//! `cargo bench -p qcf-crypto --bench reshare_costs`

use std::time::Instant;

use qcf_crypto::{
    Digest,
    multisig::SigningKey,
    reshare::{DealingVerifier, Reshare},
    threshold::MasterShare,
};

fn main() {
    let (rng, share) = (&mut rand::rng(), MasterShare::from_bytes(&[1; 32]).unwrap());
    let reshare =
        Reshare { id: Digest([1; 32]), member_count: 40, threshold: 27, has_proofs: true };
    let member_keys = Vec::from_iter((0..40).map(|_| SigningKey::generate(rng).get_public_key()));
    println!("size: {} bytes", reshare.get_dealing_size());
    let dealing =
        print_time("deal", || reshare.create_dealing(0, &share, &member_keys, rng)).unwrap();
    let verifier = print_time("tables", || DealingVerifier::new(reshare, member_keys)).unwrap();
    print_time("verify", || verifier.verify_proof(0, &dealing)).unwrap();
}

fn print_time<T>(name: &str, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    println!("{name}: {:.2?}", start.elapsed());
    result
}
