//! An author's own work, which the next author starts before its hop is due: it draws its secret while the
//! present author shuffles, and shuffles that output while the slower attesters still verify it.

use std::{sync::Arc, time::Duration};

use qcf_consensus::Runtime;
use qcf_mixnet::{DecodedRows, HopContext, MixnetError, Shuffle, ShuffleSecret};
use qcf_protocol::{Digest, mixing::HopId};
use rand::rngs::StdRng;

use super::{step::Step, workers::Priority};
use crate::hooks::MixingFault;

/// The prices of one row on the meter.
const SECRET_COST: Duration = Duration::from_micros(210);
const SHUFFLE_COST: Duration = Duration::from_micros(210);

/// It outlives the step that made it. Shuffling consumes the secret, so that never meets a second input.
pub enum PreparedHop {
    Secret(Box<ShuffleSecret>),
    /// It leaves this server only if a block has committed the input with this digest.
    Shuffle(Digest, Box<Shuffle>),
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
        let generate = self.create_secret_generator(id);
        let draw = move |_, rng: &mut _| Ok(PreparedHop::Secret(generate(rng)?.into()));
        self.update_hop(id, SECRET_COST, |_| true, draw).await
    }

    async fn shuffle_rows(&self, id: HopId, input: Arc<DecodedRows>) -> anyhow::Result<()> {
        let (generate, input_digest) = (self.create_secret_generator(id), input.get_digest());
        let has_other_hop = self.environment.hooks.has_mixing_fault(MixingFault::InvalidHop);
        let hop = id.index + u16::from(has_other_hop);
        let context = HopContext { batch: self.context, hop, author: self.own_index };
        let shuffle = move |prepared, rng: &mut _| {
            let secret = match prepared {
                Some(PreparedHop::Secret(secret)) => *secret,
                _ => generate(rng)?,
            };
            Ok(PreparedHop::Shuffle(input_digest, secret.shuffle(&context, &input, rng)?.into()))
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

    fn create_secret_generator(
        &self,
        id: HopId,
    ) -> impl FnOnce(&mut StdRng) -> Result<ShuffleSecret, MixnetError> + use<E> {
        let (key, row_count) = (self.key_set.get_encryption_key().clone(), self.batch.count_rows());
        let generate = match self.environment.hooks.keeps_row_order(&self.network, &id) {
            true => ShuffleSecret::generate_unpermuted,
            false => ShuffleSecret::generate,
        };
        move |rng| generate(&key, row_count, rng)
    }
}
