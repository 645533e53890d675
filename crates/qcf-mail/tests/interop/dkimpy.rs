use std::{collections::HashMap, fs};

use qcf_mail::proof::ProofError;

use crate::{programs::Workspace, support::*};

const SIGN_SCRIPT: &str = "
import sys, dkim
key, algorithm, canonicalization, length = sys.argv[1:]
message = open('message', 'rb').read()
sys.stdout.buffer.write(dkim.sign(
    message, key.encode(), b'news.example', open(key + '.key', 'rb').read(),
    canonicalize=tuple(canonicalization.encode().split(b'/')),
    signature_algorithm=algorithm.encode(), length=length == 'partial') + message)
";

#[tokio::test]
async fn proofs_signed_by_dkimpy_are_verified() {
    let workspace = Workspace::create();
    let mut records = HashMap::new();
    for key in ["rsa", "ed25519"] {
        workspace.run("dknewkey --ktype", &[key, key]);
        let record = fs::read_to_string(workspace.get_path(&format!("{key}.dns"))).unwrap();
        records.insert(format!("{key}._domainkey.news.example."), record);
    }
    let verifier = start_verifier(records).await;
    fs::write(workspace.get_path("message"), build_proof_message() + " \t\r\n\r\n").unwrap();
    for canonicalization in ["simple/simple", "relaxed/simple", "simple/relaxed", "relaxed/relaxed"]
    {
        for (key, algorithm, length, expected) in [
            ("rsa", "rsa-sha256", "whole", Ok(PROOF.digest)),
            ("ed25519", "ed25519-sha256", "whole", Ok(PROOF.digest)),
            ("rsa", "rsa-sha1", "whole", Err(ProofError::WeakSignature)),
            ("rsa", "rsa-sha256", "partial", Err(ProofError::PartialSignature)),
        ] {
            let arguments = [SIGN_SCRIPT, key, algorithm, canonicalization, length];
            let result = verify_proof(&verifier, &workspace.run("python3 -c", &arguments)).await;
            let digest = result.as_ref().map(|proof| proof.digest).map_err(|error| *error);
            assert_eq!(digest, expected, "{algorithm} {canonicalization}");
            if let Ok(proof) = result {
                assert!(verify_proof(&verifier, &proof.message).await.is_ok());
            }
        }
    }
}
