//! Verifies the servers' ownership tokens, and sums them to a certificate.

use qcf_crypto::multisig;
use qcf_protocol::{
    Network, ServerIndex, VerifyError,
    registration::{Claim, OwnershipCertificate},
};
use rayon::prelude::*;

use super::session::{Answers, Session};
use crate::blocking::run_blocking;

pub(super) type Token = (ServerIndex, multisig::Signature);

impl Session<'_> {
    /// Waits for a quorum of valid tokens.
    pub async fn build_certificate(
        &self,
        tokens: &mut Answers<multisig::Signature>,
    ) -> Result<OwnershipCertificate, VerifyError> {
        let roster = &self.network.get_config().roster;
        let mut valid_tokens = Vec::new();
        while valid_tokens.len() < roster.get_quorum() {
            let mut batch = Vec::new();
            while valid_tokens.len() + batch.len() < roster.get_quorum() {
                batch.push(tokens.recv().await.expect("the session holds the sender"));
            }
            valid_tokens.extend(self.verify_tokens(batch, Claim::encode_token_message).await?);
        }
        self.sum_tokens(&valid_tokens)
    }

    pub fn sum_tokens(&self, valid_tokens: &[Token]) -> Result<OwnershipCertificate, VerifyError> {
        Ok(OwnershipCertificate {
            roster_version: self.network.get_config().roster.version,
            device_key: self.claim.device_key,
            time_s: self.claim.time_s,
            signature: multisig::aggregate(valid_tokens.iter().map(|(_, token)| token))?,
            signers: valid_tokens.iter().map(|(index, _)| *index).collect(),
            scope: self.claim.scope,
        })
    }

    /// Returns the tokens of `batch` whose sum is valid, and rejects the senders of the others.
    ///
    /// Two invalid tokens that cancel may pass together. The certificate then includes both.
    pub async fn verify_tokens(
        &self,
        batch: Vec<Token>,
        encode_message: fn(&Claim, &Network) -> Vec<u8>,
    ) -> Result<Vec<Token>, VerifyError> {
        let network = self.network.clone();
        let message = encode_message(&self.claim, &self.network);
        let (valid, invalid): (Vec<_>, Vec<_>) = run_blocking(move || {
            let keys = network.get_signing_keys(network.get_config().epoch)?;
            let is_valid = |tokens: &[Token]| {
                let signer_keys = tokens.iter().map(|(index, _)| &keys[usize::from(*index)]);
                let sum = multisig::aggregate(tokens.iter().map(|(_, token)| token));
                sum.and_then(|sum| multisig::verify(signer_keys, &message, &sum)).is_ok()
            };
            let is_batch_valid = batch.len() > 1 && is_valid(&batch);
            Ok::<_, VerifyError>(
                batch.into_par_iter().partition(|token| is_batch_valid || is_valid(&[*token])),
            )
        })
        .await?;
        invalid.into_iter().for_each(|(index, _)| self.reject_server(index));
        Ok(valid)
    }
}
