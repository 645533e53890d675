//! One member's dealer and player in Commonware's Joint-Feldman protocol, on encoded messages.
//!
//! The library publishes a player's evaluation when that player does not acknowledge it. Here a
//! dealer signs its log only after every player has acknowledged, and any other log is refused, so
//! no evaluation is ever published.

use std::num::NonZeroU32;

use commonware_codec::{Copying, Decode, DecodeExt, Encode, Write};
use commonware_cryptography::{
    bls12381::{
        dkg::feldman_desmedt as engine,
        primitives::{sharing::Mode, variant::MinPk},
    },
    ed25519::{PrivateKey, PublicKey},
    transcript::{Transcript, Version},
};
use commonware_parallel::Sequential;
use commonware_utils::{N3f1, ordered::Set};
use qcf_crypto::{ed25519, ibe::G1Bytes};
use zeroize::Zeroizing;

use crate::{Error, message::Dealing, plan::Plan, progress::Fault};

const NAMESPACE: &[u8] = b"qcf ceremony v1";
const G1_BYTES: usize = 48;

/// A big-endian secret scalar.
pub(crate) type Scalar = Zeroizing<[u8; 32]>;

pub(crate) struct Dkg {
    info: engine::Info<MinPk, PublicKey>,
    identity: PrivateKey,
    /// In roster order.
    identity_keys: Vec<PublicKey>,
    dealer: Option<engine::Dealer<MinPk, PrivateKey>>,
    acknowledgement_count: usize,
    player: Option<engine::Player<MinPk, PrivateKey>>,
    logs: engine::Logs<MinPk, PublicKey, N3f1>,
}

/// The public polynomial and this member's share of it.
pub(crate) struct Sharing {
    pub polynomial: Vec<G1Bytes>,
    pub share: Scalar,
}

impl Dkg {
    pub fn new(plan: &Plan, identity: &ed25519::SigningKey) -> Result<Self, Error> {
        let identity = convert_private_key(identity)?;
        let identity_keys = plan.convert_identity_keys()?;
        let players = Set::from_iter_dedup(identity_keys.iter().cloned());
        let info = engine::Info::new::<N3f1>(
            &[NAMESPACE, &plan.id.0].concat(),
            0,
            None,
            Mode::NonZeroCounter,
            engine::Reveal::V1,
            players.clone(),
            players,
        )
        .map_err(Error::wrap_internal)?;
        let player =
            engine::Player::new(info.clone(), identity.clone()).map_err(Error::wrap_internal)?;
        Ok(Self {
            logs: engine::Logs::new(info.clone()),
            info,
            identity,
            identity_keys,
            dealer: None,
            acknowledgement_count: 0,
            player: Some(player),
        })
    }

    /// Returns each member's index with its dealing. Equal arguments give equal dealings, so a
    /// restarted dealer does not equivocate.
    pub fn start_dealer(&mut self, seed: &[u8; 32]) -> Result<Vec<(usize, Dealing)>, Error> {
        let rng = Transcript::new(NAMESPACE, Version::V1).commit(&seed[..]).noise(b"polynomial");
        let (dealer, commitment, evaluations) =
            engine::Dealer::start::<N3f1>(rng, self.info.clone(), self.identity.clone(), None)
                .map_err(Error::wrap_internal)?;
        self.dealer = Some(dealer);
        let commitment = commitment.encode().to_vec();
        let encode_dealing = |(player, evaluation): (PublicKey, engine::DealerPrivMsg)| {
            let mut dealing = Dealing { commitment: commitment.clone(), evaluation: [0; 32] };
            evaluation.write(&mut &mut dealing.evaluation[..]);
            Some((self.find_member(|key| *key == player)?, dealing))
        };
        Ok(evaluations.into_iter().filter_map(encode_dealing).collect())
    }

    /// Checks the first dealing of member `dealer`, and returns the acknowledgement.
    pub fn accept_dealing(&mut self, dealer: usize, dealing: &Dealing) -> Result<Vec<u8>, Fault> {
        let invalid = |error: &dyn std::error::Error| Fault::InvalidDealing(error.to_string());
        let commitment =
            engine::DealerPubMsg::decode_cfg(Copying(&dealing.commitment), &self.get_size_limit())
                .map_err(|error| invalid(&error))?;
        let evaluation = engine::DealerPrivMsg::decode(Copying(&dealing.evaluation))
            .map_err(|error| invalid(&error))?;
        let player = self.player.as_mut().ok_or(Fault::MalformedMessage)?;
        let acknowledgement = player
            .dealer_message::<N3f1>(self.identity_keys[dealer].clone(), commitment, evaluation)
            .map_err(|error| invalid(&error))?;
        Ok(acknowledgement.ok_or(Fault::MalformedMessage)?.encode().to_vec())
    }

    /// Checks the first acknowledgement of member `player`. Returns the signed dealer log when it
    /// is the last one missing.
    pub fn accept_acknowledgement(
        &mut self,
        player: usize,
        bytes: &[u8],
    ) -> Result<Option<Vec<u8>>, Fault> {
        let acknowledgement =
            engine::PlayerAck::decode(Copying(bytes)).map_err(|_| Fault::InvalidAcknowledgement)?;
        (self.dealer.as_mut().ok_or(Fault::InvalidAcknowledgement)?)
            .receive_player_ack(self.identity_keys[player].clone(), acknowledgement)
            .map_err(|_| Fault::InvalidAcknowledgement)?;
        self.acknowledgement_count += 1;
        let is_last = self.acknowledgement_count == self.identity_keys.len();
        Ok(self
            .dealer
            .take_if(|_| is_last)
            .map(|dealer| dealer.finalize::<N3f1>().encode().to_vec()))
    }

    /// Records the log of member `dealer`. [`Self::finalize`] verifies its acknowledgements.
    pub fn accept_log(&mut self, dealer: usize, bytes: &[u8]) -> Result<(), Fault> {
        let (signer, log) =
            engine::SignedDealerLog::decode_cfg(Copying(bytes), &self.get_size_limit())
                .map_err(|error| Fault::InvalidDealerLog(error.to_string()))?
                .check(&self.info)
                .filter(|(signer, _)| *signer == self.identity_keys[dealer])
                .ok_or_else(|| Fault::InvalidDealerLog("the dealer did not sign it".into()))?;
        match log.summary() {
            engine::DealerLogSummary::Ok { reveals, .. } if reveals.is_empty() => {}
            _ => return Err(Fault::UnacknowledgedDealing),
        }
        self.logs.record(signer, log);
        Ok(())
    }

    /// Combines the dealings once every dealer's log is recorded, or names the faulty dealers.
    pub fn finalize(&mut self) -> Result<Result<Sharing, Vec<(usize, Fault)>>, Error> {
        let player = self.player.take().ok_or(Error::wrap_internal("already finalized"))?;
        match player.finalize::<N3f1>(&mut rand::rng(), self.logs.clone(), &Sequential) {
            Ok((output, own_share)) => {
                let expected = output.public().partial_public(own_share.index).ok();
                if expected != Some(own_share.public::<MinPk>()) {
                    return Err(Error::wrap_internal("the share does not match the polynomial"));
                }
                let mut share = Scalar::default();
                own_share.private.write(&mut &mut share[..]);
                // The encoding of a sharing ends with its coefficients, lowest degree first.
                let encoded = output.public().encode();
                let start = encoded.len() - output.public().required() as usize * G1_BYTES;
                let (points, _) = encoded[start..].as_chunks::<G1_BYTES>();
                Ok(Ok(Sharing { polynomial: points.iter().copied().map(G1Bytes).collect(), share }))
            }
            Err(engine::FinalizeError::Failure(engine::Failure::InsufficientLogs {
                faults,
                ..
            })) => Ok(Err(faults
                .iter_pairs()
                .filter_map(|(dealer, reason)| {
                    let index = self.find_member(|key| key == dealer)?;
                    Some((index, Fault::InvalidDealerLog(reason.to_string())))
                })
                .collect())),
            Err(engine::FinalizeError::Error(engine::Error::InvalidPersistedDealing {
                dealer,
            })) => {
                let fault = Fault::InvalidDealerLog("it commits to another polynomial".into());
                let index = self.find_member(|key| format!("{key:?}") == dealer);
                Ok(Err(index.map(|index| (index, fault)).into_iter().collect()))
            }
            Err(error) => Err(Error::wrap_internal(error)),
        }
    }

    fn find_member(&self, predicate: impl Fn(&PublicKey) -> bool) -> Option<usize> {
        self.identity_keys.iter().position(predicate)
    }

    fn get_size_limit(&self) -> NonZeroU32 {
        NonZeroU32::MIN.saturating_add(self.identity_keys.len() as u32)
    }
}

pub(crate) fn convert_private_key(key: &ed25519::SigningKey) -> Result<PrivateKey, Error> {
    PrivateKey::decode(Copying(&key.to_bytes()[..])).map_err(Error::wrap_internal)
}

pub(crate) fn convert_public_key(key: &ed25519::PublicKey) -> Result<PublicKey, Error> {
    PublicKey::decode(Copying(&key.0)).map_err(Error::wrap_internal)
}

#[cfg(test)]
mod tests;
