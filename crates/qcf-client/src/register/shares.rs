//! Opens and verifies the servers' key shares, and combines them.

use std::{collections::BTreeMap, sync::Arc};

use qcf_crypto::{
    ibe::IdentityKey,
    multisig,
    threshold::{DecodedShare, PublicPolynomial, ShareVerifier},
};
use qcf_protocol::{
    ServerIndex, VerifyError,
    error::Field,
    registration::{
        Claim, Generation, MAX_HISTORY_LENGTH, OwnershipCertificate, ShareRequest,
        list_generation_keys,
    },
};
use rayon::{iter::Either, prelude::*};
use tokio::sync::{mpsc, watch};

use super::{
    session::{Answers, Session},
    tokens::Token,
};
use crate::blocking::run_blocking;

/// One round of requests for shares. An address needs a second only after 16 revocations.
#[derive(Clone)]
pub(super) struct SharePage {
    pub history: Vec<Generation>,
    pub answers: mpsc::UnboundedSender<(ServerIndex, Vec<u8>)>,
}

impl SharePage {
    pub fn new(history: &[Generation]) -> (Self, Answers<Vec<u8>>) {
        let (answers, receiver) = mpsc::unbounded_channel();
        (Self { history: history.to_vec(), answers }, receiver)
    }
}

impl Session<'_> {
    /// Returns the generations of the first [`SharePage`].
    pub fn get_latest_history(&self) -> &[Generation] {
        &self.history[self.history.len().saturating_sub(MAX_HISTORY_LENGTH)..]
    }

    /// Returns the key of each of `tables` under each generation that can have a record in it, oldest
    /// generation first. `latest_keys` are those of the first page, and further `pages` get the others.
    pub async fn collect_generation_keys(
        &self,
        tables: &[u32],
        latest_keys: Vec<IdentityKey>,
        pages: &watch::Sender<SharePage>,
    ) -> Result<Vec<(u32, Generation, IdentityKey)>, VerifyError> {
        let list_ids = |history: &[Generation]| {
            list_generation_keys(self.network.get_schedule(), tables, history).into_iter()
        };
        let mut keys = BTreeMap::from_iter(list_ids(self.get_latest_history()).zip(latest_keys));
        let missing_ids = list_ids(&self.history).filter(|id| !keys.contains_key(id));
        let mut earlier_history = Vec::from_iter(missing_ids.map(|(_, generation)| generation));
        earlier_history.dedup();
        for history in earlier_history.chunks(MAX_HISTORY_LENGTH) {
            let (page, answers) = SharePage::new(history);
            pages.send_replace(page);
            let verifier = self.create_share_verifier(tables, history).await?;
            let (mut page_keys, ..) = self.collect_keys(verifier, answers).await?;
            keys.extend(list_ids(history).zip(page_keys.split_off(tables.len())));
        }
        // A generation has at least the same periods in a part of the history as in all of it.
        Ok(list_ids(&self.history).map(|id| (id.0, id.1, keys[&id].clone())).collect())
    }

    pub async fn create_share_verifier(
        &self,
        tables: &[u32],
        history: &[Generation],
    ) -> Result<Arc<ShareVerifier>, VerifyError> {
        let network = self.network.clone();
        let identities = self.claim.encode_table_identities(&network, tables, history);
        run_blocking(move || {
            let polynomial = PublicPolynomial::decode(&network.get_config().roster.polynomial)?;
            Ok(Arc::new(ShareVerifier::new(polynomial, &identities, &mut rand::rng())))
        })
        .await
    }

    /// Returns the key of each identity, the sum of the sender tokens, and the number of shares.
    pub async fn collect_keys(
        &self,
        verifier: Arc<ShareVerifier>,
        mut answers: Answers<Vec<u8>>,
    ) -> Result<(Vec<IdentityKey>, OwnershipCertificate, usize), VerifyError> {
        let (mut valid_shares, mut valid_tokens) = (Vec::new(), Vec::new());
        while valid_shares.len() < verifier.get_threshold() {
            let missing_count = verifier.get_threshold() - valid_shares.len();
            let mut batch = Vec::new();
            while batch.len() < missing_count {
                let mut sealed_shares = Vec::new();
                // The session holds the sender, so this waits for one answer at least.
                answers.recv_many(&mut sealed_shares, missing_count - batch.len()).await;
                batch.extend(self.open_shares(verifier.clone(), sealed_shares).await);
            }
            let tokens = batch.iter().map(|(token, _)| *token).collect();
            valid_tokens.extend(self.verify_tokens(tokens, Claim::encode_sender_message).await?);
            batch.retain(|(token, _)| valid_tokens.contains(token));
            let (verifier, batch) = (verifier.clone(), batch.into_iter().map(|it| it.1).collect());
            let (valid, invalid) =
                run_blocking(move || verifier.verify_shares(batch, &mut rand::rng())).await;
            valid_shares.extend(valid);
            self.state.send_modify(|state| {
                state.valid_share_count = state.valid_share_count.max(valid_shares.len());
                let members = &self.network.get_config().roster.members;
                for (server, member) in state.servers.iter_mut().zip(members) {
                    server.is_rejected |= invalid.contains(&member.share_index.into());
                }
            });
        }
        let share_count = valid_shares.len();
        let keys = run_blocking(move || verifier.combine_shares(&valid_shares)).await;
        Ok((
            keys.ok_or(VerifyError::Duplicate(Field::ShareIndex))?,
            self.sum_tokens(&valid_tokens)?,
            share_count,
        ))
    }

    /// Returns the sender tokens and shares that open and decode, and rejects the senders of the others.
    async fn open_shares(
        &self,
        verifier: Arc<ShareVerifier>,
        sealed_shares: Vec<(ServerIndex, Vec<u8>)>,
    ) -> Vec<(Token, DecodedShare)> {
        let (network, claim) = (self.network.clone(), self.claim.clone());
        let opening_key = self.opening_key.clone();
        let open_share = move |(index, sealed): (ServerIndex, Vec<u8>)| {
            let info = ShareRequest::encode_sealing_info(&network, &claim, index);
            let share_index = network.get_config().roster.members[usize::from(index)].share_index;
            opening_key
                .open(&info, &sealed)
                .and_then(|bytes| {
                    let (shares, token) = bytes.split_last_chunk()?;
                    let share = verifier.decode_share(share_index.into(), shares).ok()?;
                    Some(((index, multisig::Signature(*token)), share))
                })
                .map_or(Either::Right(index), Either::Left)
        };
        let (shares, invalid): (_, Vec<_>) =
            run_blocking(move || sealed_shares.into_par_iter().partition_map(open_share)).await;
        invalid.into_iter().for_each(|index| self.reject_server(index));
        shares
    }
}
