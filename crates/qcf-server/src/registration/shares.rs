//! The only code that uses the master share.

use qcf_ceremony::RosterKeys;
use qcf_crypto::{ibe::IdentityCache, threshold::MasterShare};
use qcf_net::core::CertificateCache;
use qcf_protocol::{
    Network, Rejection,
    registration::{Claim, Refusal, RegistrationResponse, ShareRequest},
};
use subtle::ConstantTimeEq;

use super::{Context, StepResult};
use crate::hedged_rng::create_hedged_rng;

/// Releases key shares and the sender token, for this server's own token and a saved notice. The
/// cheap checks come first. `is_token_known` says that this process has issued the token for `claim`.
pub(super) fn release_shares(
    claim: &Claim,
    request: &ShareRequest,
    is_token_known: bool,
    context: &Context,
    checkpoints: &CertificateCache,
) -> StepResult {
    let network = &context.network;
    let history = context.revocations.list_history(network, &claim.address);
    // A revoking claim earns nothing until a block has taken it.
    if history.last().copied() != claim.get_key_generation()
        || !request.history.iter().all(|generation| history.contains(generation))
    {
        return Err(Refusal::OtherGeneration.into());
    }
    // A BLS signature is unique, and signing again takes a fifth of the time of verifying.
    if !is_token_known && !bool::from(context.sign_token(claim).0.ct_eq(&request.token.0)) {
        return Err(Refusal::InvalidToken.into());
    }
    request.verify_sealing_key(network, claim)?;
    let mut identity_cache = IdentityCache::default();
    request.notice.verify(
        claim,
        network,
        context.get_time_s(),
        &mut identity_cache,
        |checkpoint| checkpoints.verify_header(network, checkpoint),
    )?;

    let master_share = load_master_share(&context.keys)?;
    let tables = request.notice.list_key_tables(claim, network);
    let identities = claim.encode_table_identities(network, &tables, &request.history);
    let mut shares = master_share.issue_key_shares_with_cache(&identities, &mut identity_cache);
    shares.extend(context.keys.signing_key.sign(&claim.encode_sender_message(network)).0);
    let info = ShareRequest::encode_sealing_info(network, claim, context.index);
    let (key, statement) = (&context.keys.signing_key, (request.sealing_key, &info, &identities));
    let mut rng = create_hedged_rng(&mut rand::rng(), key, "qcf-v3-share-sealing", &statement);
    let sealed = request.sealing_key.seal(&info, &shares, &mut rng);
    sealed.map(RegistrationResponse::Shares).map_err(|_| Refusal::InvalidSealingKey.into())
}

/// Returns the key share by which anyone can check that `keys` hold this server's master share.
pub fn issue_probe_share(network: &Network, keys: &RosterKeys) -> Result<Vec<u8>, Rejection> {
    Ok(load_master_share(keys)?.issue_key_shares(&[network.encode_probe_identity()]).to_vec())
}

fn load_master_share(keys: &RosterKeys) -> Result<MasterShare, Rejection> {
    MasterShare::from_bytes(&keys.share).map_err(|_| Rejection::Unavailable)
}
