//! An author's own work, which the next author starts before its hop is due: it draws its secret while the
//! present author shuffles, and shuffles that output while the slower attesters still verify it.

use std::{sync::Arc, time::Duration};

use qcf_ceremony::RosterKeys;
use qcf_consensus::Runtime;
use qcf_mixnet::{DecodedKey, DecodedRows, HopContext, MixnetError, Shuffle, ShuffleSecret};
use qcf_protocol::{Digest, mixing::HopId};
use rand::rngs::StdRng;

use super::{step::Step, workers::Priority};
use crate::{hedged_rng::create_hedged_rng, hooks::MixingFault};

/// The prices of one row on the meter.
const SECRET_COST: Duration = Duration::from_micros(210);
const SHUFFLE_COST: Duration = Duration::from_micros(210);

/// It outlives the step that made it. Shuffling consumes the secret, so that never meets a second input.
pub enum PreparedHop {
    Secret(Box<ShuffleSecret>),
    /// It leaves this server only if a block has committed the input with this digest.
    Shuffle(Digest, Box<Shuffle>),
}

/// All that an author knows of a hop before its input.
struct HopProver {
    roster_keys: Arc<RosterKeys>,
    key: DecodedKey,
    id: HopId,
    context: HopContext,
    row_count: usize,
    keeps_row_order: bool,
}

impl HopProver {
    /// The ledger commits one input for each `id`, and only a shuffle of that leaves the server. So `id`
    /// stands for the input, also if the machine is cloned while it holds the secret.
    fn generate_secret(&self, rng: &mut StdRng) -> Result<ShuffleSecret, MixnetError> {
        let statement = (self.id, self.context, self.row_count as u64);
        let signing_key = &self.roster_keys.signing_key;
        let mut rng = create_hedged_rng(rng, signing_key, "qcf-v3-hop-secret", &statement);
        match self.keeps_row_order {
            true => ShuffleSecret::generate_unpermuted(&self.key, self.row_count, &mut rng),
            false => ShuffleSecret::generate(&self.key, self.row_count, &mut rng),
        }
    }

    fn shuffle_rows(
        &self,
        secret: ShuffleSecret,
        input: &DecodedRows,
        rng: &mut StdRng,
    ) -> Result<Shuffle, MixnetError> {
        // A rejected attempt at the proof draws new nonces.
        let statement = (self.id, self.context, input.get_digest());
        let signing_key = &self.roster_keys.signing_key;
        let mut rng = create_hedged_rng(rng, signing_key, "qcf-v3-hop-retry", &statement);
        secret.shuffle(&self.context, input, &mut rng)
    }
}

impl<E: Runtime> Step<E> {
    /// Prepares the hop after this one, from the first output that this server verifies.
    pub async fn prepare_next_hop(&self) -> anyhow::Result<()> {
        let id = HopId { index: self.id.index + 1, ..self.id };
        self.draw_secret(id).await?;
        self.output_verification.notified().await;
        let input = self.environment.decoded_outputs.lock().get(&id.batch).cloned();
        match input {
            Some(input) => self.shuffle_rows(id, input).await,
            None => Ok(()),
        }
    }

    /// Returns the digest of this hop's input, and this server's shuffle of it.
    pub async fn obtain_shuffle(&self) -> anyhow::Result<(Digest, Shuffle)> {
        let (input, ()) = futures::try_join!(self.load_input(), self.draw_secret(self.id))?;
        loop {
            self.shuffle_rows(self.id, input.clone()).await?;
            let prepared = self.environment.prepared_hops.lock().remove(&self.id);
            if let Some(PreparedHop::Shuffle(digest, shuffle)) = prepared
                && digest == input.get_digest()
            {
                return Ok((digest, *shuffle));
            }
        }
    }

    async fn draw_secret(&self, id: HopId) -> anyhow::Result<()> {
        let prover = self.create_prover(id);
        let draw =
            move |_, rng: &mut _| Ok(PreparedHop::Secret(prover.generate_secret(rng)?.into()));
        self.update_hop(id, SECRET_COST, |_| true, draw).await
    }

    async fn shuffle_rows(&self, id: HopId, input: Arc<DecodedRows>) -> anyhow::Result<()> {
        let (prover, input_digest) = (self.create_prover(id), input.get_digest());
        let shuffle = move |prepared, rng: &mut _| {
            let secret = match prepared {
                Some(PreparedHop::Secret(secret)) => *secret,
                _ => prover.generate_secret(rng)?,
            };
            Ok(PreparedHop::Shuffle(input_digest, prover.shuffle_rows(secret, &input, rng)?.into()))
        };
        let is_done = move |prepared: &PreparedHop| matches!(prepared, PreparedHop::Shuffle(digest, _) if *digest == input_digest);
        self.update_hop(id, SHUFFLE_COST, is_done, shuffle).await
    }

    /// Replaces what is prepared for `id` with the result of `update`, unless it `is_done`.
    async fn update_hop(
        &self,
        id: HopId,
        row_cost: Duration,
        is_done: impl Fn(&PreparedHop) -> bool + Send + 'static,
        update: impl FnOnce(Option<PreparedHop>, &mut StdRng) -> Result<PreparedHop, MixnetError>
        + Send
        + 'static,
    ) -> anyhow::Result<()> {
        let environment = self.environment.clone();
        if environment.prepared_hops.lock().get(&id).is_some_and(&is_done) {
            return Ok(());
        }
        // The last step's operation may be running now, and ends before this one starts.
        let operation = move |rng: &mut _| {
            let prepared = environment.prepared_hops.lock().remove(&id);
            let prepared = match prepared {
                Some(prepared) if is_done(&prepared) => prepared,
                prepared => update(prepared, rng)?,
            };
            environment.prepared_hops.lock().insert(id, prepared);
            Ok(())
        };
        let cost = row_cost * self.batch.count_rows() as u32;
        self.environment.compute(Priority::Batch, cost, operation).await?
    }

    fn create_prover(&self, id: HopId) -> HopProver {
        let hooks = &self.environment.hooks;
        let hop = id.index + u16::from(hooks.has_mixing_fault(MixingFault::InvalidHop));
        HopProver {
            roster_keys: self.roster_keys.clone(),
            key: self.key_set.get_encryption_key().clone(),
            id,
            context: HopContext { batch: self.context, hop, author: self.own_index },
            row_count: self.batch.count_rows(),
            keeps_row_order: hooks.keeps_row_order(&self.network, &id),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use qcf_mixnet::{EncryptionKey, ROW_SIZE, ReceiverSecret};
    use qcf_protocol::{mixing::BatchId, testing::TestNetwork};
    use rand::SeedableRng;

    use super::*;

    /// Two outputs with the same masks differ by the differences of their inputs, which shows the
    /// permutation. With one input, they have the same rows.
    #[test]
    fn hops_from_one_generator_state_share_no_mask() {
        const ROW_COUNT: usize = 4;
        let (test, mut rng) = (TestNetwork::new(4, 1, 1), StdRng::seed_from_u64(1));
        let points = std::array::from_fn(|_| ReceiverSecret::generate(&mut rng).get_point());
        let key = EncryptionKey(points).decode().unwrap();
        let first = HopId { batch: BatchId::default(), attempt: 0, index: 0 };
        let batch = first.batch.create_context(&test.network, 0);
        let input = DecodedRows::create_first_input(&batch, &[], ROW_COUNT as u32).unwrap();
        let cases = [
            (first, 0),
            (first, 1),
            (HopId { index: 1, ..first }, 0),
            (HopId { attempt: 1, ..first }, 0),
            (HopId { batch: BatchId { slot: 1, index: 0 }, ..first }, 0),
        ];
        let outputs = cases.map(|(id, author)| {
            let server = &test.servers[usize::from(author)];
            let (signing_key, share) = (server.signing_key.clone(), server.share.into());
            let prover = HopProver {
                roster_keys: Arc::new(RosterKeys { signing_key, share }),
                key: key.clone(),
                id,
                context: HopContext { batch, hop: id.index, author },
                row_count: ROW_COUNT,
                keeps_row_order: false,
            };
            let mut rng = StdRng::seed_from_u64(2);
            let secret = prover.generate_secret(&mut rng).unwrap();
            prover.shuffle_rows(secret, &input, &mut rng).unwrap().output
        });
        let rows =
            BTreeSet::from_iter(outputs.iter().flat_map(|it| it.as_bytes().chunks(ROW_SIZE)));
        assert_eq!(rows.len(), cases.len() * ROW_COUNT);
    }
}
