//! The generation of a registration's address, and the block that replaces it for a revoking claim.

use std::time::Duration;

use qcf_protocol::{
    Header, Network,
    registration::{
        AddressDigests, Claim, ClaimScope, Generation, OwnershipCertificate, Revocation,
        RevocationError, RevocationList,
    },
};
use tokio::time::sleep;

use super::{Attempt, RegisterError, session::Session};
use crate::{
    Core, Profile, ProfileError,
    core::{FreshCheckpoint, Operation, solve_work},
};

const PAGE_STORE_INTERVAL: Duration = Duration::from_secs(1);

/// A new registration downloads the whole list, or its size would show a renewal. The profile gets the
/// pages as they arrive, so that a call on a slow link continues where the last one was killed.
pub(super) async fn obtain_revocations(
    operation: &Operation,
    profile: Option<&Profile>,
    header: &Header,
) -> Result<RevocationList, RegisterError> {
    let Some(profile) = profile.filter(|_| header.get_revocation_count() > 0) else {
        return Ok(operation.get_whole_revocations(header).await?);
    };
    let download = async {
        Ok::<_, RegisterError>(match Attempt::load(profile).await? {
            Some(_) => operation.get_exact_revocations(header).await?,
            None => operation.get_whole_revocations(header).await?,
        })
    };
    let store_pages = async {
        loop {
            sleep(PAGE_STORE_INTERVAL).await;
            if let Err(error) = merge_revocations(profile, operation.get_core()).await {
                return error;
            }
        }
    };
    let list = tokio::select! {
        biased;
        list = download => list?,
        error = store_pages => return Err(error.into()),
    };
    merge_revocations(profile, operation.get_core()).await?;
    Ok(list)
}

pub(super) async fn merge_revocations(profile: &Profile, core: &Core) -> Result<(), ProfileError> {
    let core = core.clone();
    profile.run_blocking(move |it| it.write(|it| it.merge_revocations(&core))).await
}

/// Makes `claim` one for the current generation of its address.
pub(super) fn set_scope(
    claim: &mut Claim,
    network: &Network,
    revocations: &RevocationList,
    is_revoking: bool,
) {
    let generation = revocations.get_generation(network, &claim.address);
    claim.scope = ClaimScope { generation, is_revoking, ..claim.scope };
    claim.time_s = claim.time_s.max(generation.map_or(0, |it| it.time_s));
}

/// Checks that the servers still take `claim` under `revocations`.
fn check_generation(
    claim: &Claim,
    network: &Network,
    revocations: &RevocationList,
) -> Result<(), RegisterError> {
    match revocations.get_generation(network, &claim.address) {
        _ if revocations.is_claim_current(network, claim) => Ok(()),
        Some(_) => Err(RegisterError::Superseded),
        None => Err(RegisterError::GenerationExpired),
    }
}

/// Returns the generations whose keys `claim` earns, once any revocation of it has applied.
pub(super) fn list_history(
    claim: &Claim,
    network: &Network,
    revocations: &RevocationList,
) -> Vec<Generation> {
    let mut history = revocations.list_history(network, &claim.address);
    history.extend(
        claim.get_key_generation().filter(|_| revocations.is_revocation_pending(network, claim)),
    );
    history
}

/// Returns the difficulty of the work for the revocation of `claim`.
pub(super) fn compute_price(
    claim: &Claim,
    network: &Network,
    revocations: &RevocationList,
) -> Result<u32, RegisterError> {
    let digests = AddressDigests::new(network, &claim.address);
    let price = revocations.compute_price(network, &digests, digests.find_listing_index(network));
    price.map_err(RegisterError::RevocationRefused)
}

impl Session<'_> {
    /// Returns once a block has the revocation of the claim, if that revokes. `certificate` is the sum of
    /// its tokens.
    pub async fn revoke_devices(
        &self,
        certificate: &OwnershipCertificate,
    ) -> Result<(), RegisterError> {
        let (network, claim) = (&*self.network, &self.claim);
        // The servers that are asked for a token after the block need it.
        self.state.send_modify(|state| {
            state.delegation.iter_mut().for_each(|it| it.certificate = Some(certificate.clone()))
        });
        let mut list = self.state.borrow().revocations.clone();
        // A repeat follows a higher price, of a longer list or of an epoch that soon ends this session.
        while list.is_revocation_pending(network, claim) {
            let digests = AddressDigests::new(network, &claim.address);
            let mut revocation = Revocation {
                digests,
                listing_index: digests.find_listing_index(network),
                certificate: certificate.clone(),
                difficulty: compute_price(claim, network, &list)?,
                work: qcf_crypto::work::Work(Default::default()),
            };
            let work =
                solve_work(revocation.compute_work_challenge(network), revocation.difficulty);
            revocation.work = work.await.expect("a price of 2^25 at most has a solution");
            let header =
                self.state.borrow().fresh.get_mailbox_heads().checkpoint.get_header().clone();
            let error;
            (list, error) = self.operation.submit_revocation(&revocation, &header).await?;
            self.adopt_revocations(list.clone())?;
            if list.is_revocation_pending(network, claim)
                && !matches!(error, RevocationError::InsufficientWork { .. })
            {
                return Err(RegisterError::RevocationRefused(error));
            }
        }
        Ok(())
    }

    /// Returns whether the claim still earns the keys of `self.history` under `fresh`.
    pub async fn check_history(&self, fresh: &FreshCheckpoint) -> Result<bool, RegisterError> {
        let header = fresh.get_mailbox_heads().checkpoint.get_header();
        let list = self.operation.get_exact_revocations(header).await?;
        self.adopt_revocations(list.clone())?;
        Ok(list_history(&self.claim, &self.network, &list) == self.history)
    }

    fn adopt_revocations(&self, list: RevocationList) -> Result<(), RegisterError> {
        let result = check_generation(&self.claim, &self.network, &list);
        self.state.send_modify(|state| state.revocations = list);
        result
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::registration::RevocationEntry;

    use super::*;
    use crate::tests::{simulation::Simulation, user::get_ada};

    /// journal/bugs/fixed/revocation/tools-311.md
    #[test]
    fn only_another_generation_is_reported_as_a_revocation() {
        let simulation = Simulation::new(4);
        let (network, address) = (&simulation.initial_network, get_ada());
        let mut claim = simulation.issue_credential(&address).certificate.get_claim(&address);
        let [first, second] = [1, 2].map(|nonce| Generation { time_s: claim.time_s, nonce });
        claim.scope.generation = Some(first);
        let results = [Some(first), Some(second), None].map(|generation| {
            let (mut list, digest) =
                (RevocationList::default(), AddressDigests::new(network, &address).address);
            generation
                .into_iter()
                .for_each(|it| list.push_entry(RevocationEntry::new(&digest, it)));
            check_generation(&claim, network, &list)
        });
        use RegisterError::*;
        assert!(
            matches!(results, [Ok(()), Err(Superseded), Err(GenerationExpired)]),
            "{results:?}"
        );
    }
}
