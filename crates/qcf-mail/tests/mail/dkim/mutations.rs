//! Malformed messages, which must neither panic nor keep a parser in a loop.

use std::{sync::mpsc, thread, time::Duration};

use qcf_mail::read::extract_codes_from_message;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const MUTATION_COUNT: usize = 10_000;
/// Pieces of each syntax that the verifier reads, separated by `|`.
const TOKENS: &str = "=?utf-8?q?|=?utf-7?b?|=?iso-2022-jp?B?|?=|=|=C3|==|\"|\\|(|)|<|>|@|,|;|:|*|*0*=|'|%|\
    %FF|\r\n |\r\n|\r\n\r\n|\0|é|İ|\u{feff}|&|&#|&#x|&amp;|<!--|<style|--|--_mixed_|0|-1|+9999|4294967296|\
    18446744073709551615|99999999999999999999|; l=|; x=|; t=|; i=|; z=|; h=|; b=|; bh=|; s=|; charset=|\
    utf-7|utf-16|; boundary=|base64|quoted-printable|\r\nDate: 31 Feb |\r\nDKIM2-Signature: |\
    \r\nMessage-Instance: |ticket |no.|[cid:|xn--";

/// Fails if `check` panics or does not end.
fn run_with_timeout(check: impl AsyncFnOnce(Fixture) + Send + 'static) {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { check(Fixture::start().await).await });
        sender.send(())
    });
    receiver.recv_timeout(TEST_TIMEOUT).unwrap();
}

fn mutate_bytes(input: &[u8], rng: &mut StdRng) -> Vec<u8> {
    let (mut bytes, tokens) = (input.to_vec(), Vec::from_iter(TOKENS.split('|')));
    for _ in 0..rng.random_range(1..5) {
        let start = rng.random_range(0..=bytes.len());
        let end = bytes.len().min(start + [0, 0, 1, 4, 40].choose(rng).unwrap());
        let replacement = match rng.random_range(0..8) {
            0 => vec![rng.random()],
            1 => Vec::new(),
            2 => tokens.choose(rng).unwrap().repeat(rng.random_range(2..40)).into(),
            _ => tokens.choose(rng).unwrap().as_bytes().into(),
        };
        bytes.splice(start..end, replacement);
    }
    bytes
}

#[test]
fn lengths_that_overflow_in_signed_data_are_refused() {
    run_with_timeout(async |fixture| {
        let start = b"\x30\x80\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x02\xa0\x80\x30\x80";
        for (wrapper, excess) in [&b""[..], b"\x30\x80"]
            .into_iter()
            .flat_map(|it| (1..40).map(move |excess| (it, excess)))
        {
            let length = 0_u64.wrapping_sub(excess).to_be_bytes();
            let content = [&start[..], wrapper, b"\x02\x88", &length, b"\x01"].concat();
            let message = replace_entity(&build_part("application/pkcs7-mime", &content));
            assert_eq!(fixture.get_refusal(&message).await, Some(AlteredText));
        }
    });
}

#[test]
fn mutated_proofs_prove_no_other_address_and_stop_no_parser() {
    run_with_timeout(async |fixture| {
        let body = PROOF.get_body();
        let text = format!("Content-Type: text/plain; charset=utf-8\r\n\r\n{body}Case postale");
        let html = format!(
            "Content-Type: text/html\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n\
             <style>p</style><p>{body}&nbsp;=C3=A9</p>"
        );
        let signed_data = build_opaque_signature(&text);
        let (signed_headers, encoded) = signed_data.split_once("\r\n\r\n").unwrap();
        let content_info = BASE64_MIME.decode(encoded.as_bytes()).unwrap();
        let seeds = [build_multipart("mixed", "", &[&text, &html]), text, html].map(|entity| {
            let from = "\"=?utf-8?q?Ad=C3=A0?=\" <ada@news.example> (News)";
            fixture.sign(&replace_entity(&entity).replace("ada@news.example", from))
        });
        let mut rng = StdRng::seed_from_u64(1);
        for index in 0..MUTATION_COUNT {
            let message = match seeds.get(index % 4) {
                Some(seed) => mutate_bytes(seed.as_bytes(), &mut rng),
                None => {
                    let encoded = BASE64_MIME.encode(&mutate_bytes(&content_info, &mut rng));
                    replace_entity(&format!("{signed_headers}\r\n\r\n{encoded}")).into()
                }
            };
            if let Ok(proof) = verify_proof(&fixture.verifier, &message).await {
                assert_eq!(
                    (proof.address.as_str(), proof.digest),
                    ("ada@news.example", PROOF.digest)
                );
            }
            ProofText::find_in_subject(&message);
            extract_codes_from_message(&message);
        }
    });
}
