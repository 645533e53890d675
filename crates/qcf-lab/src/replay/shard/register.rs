//! A registration by challenge mail, with the codes read from the collector's mail sink.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::Result;
use async_trait::async_trait;
use qcf_client::{
    Credential,
    core::Operation,
    register::{Code, CodeSource, Proof, Register, RegisterOptions, SourceError},
};
use qcf_protocol::Address;

use super::{PendingCredential, Shard, workload::Task};
use crate::{
    history::{CredentialEvidence, Encoded, Entry, HistoryWriter, RegisterEntry},
    replay::exchange::{CodeStream, Exchange},
};

/// The sink delivers at once, so a longer wait means that too few servers sent mail.
const MAIL_TIMEOUT: Duration = Duration::from_secs(30);

impl Shard {
    /// Returns the phone's keys: the new ones, or those from `previous` if the registration fails.
    pub(super) async fn run_register(
        self: Arc<Self>,
        task: Task,
        previous: Option<PendingCredential>,
    ) -> Option<Arc<Credential>> {
        let mut call = self.start_call(&task);
        // A phone runs one registration at a time.
        let previous = futures::future::OptionFuture::from(previous).await.flatten();
        let operation = self.core.start_operation();
        let result =
            register_address(&operation, &self.exchange, &self.writer, &task.address).await;
        self.end_call(&mut call, &operation);
        call.error = result.as_ref().err().map(ToString::to_string);
        let (credential, evidence) = result.ok().unzip();
        self.writer.write_entry(&Entry::Register(RegisterEntry { call, credential: evidence }));
        credential.map(Arc::new).or(previous)
    }
}

pub(super) async fn register_address(
    operation: &Operation,
    exchange: &Exchange,
    writer: &HistoryWriter,
    address: &Address,
) -> Result<(Credential, CredentialEvidence)> {
    let mut source = exchange.subscribe_to_codes(address);
    let options = RegisterOptions { proof_timeout: MAIL_TIMEOUT, ..RegisterOptions::default() };
    let registered =
        operation.register(address, Proof::Challenge(&mut source), &options, drop).await?;
    let keys = registered.credential.keys.iter().map(|(period, key)| (*period, *key.as_bytes()));
    let evidence = CredentialEvidence {
        valid_shares: registered.valid_share_count,
        rejected_servers: registered.rejected_servers,
        keys: Encoded(keys.collect()),
        notice: Encoded(registered.notice_receipt.record),
        notice_receipt: writer.write_receipt(&registered.notice_receipt.into()),
    };
    Ok((registered.credential, evidence))
}

#[async_trait]
impl CodeSource for CodeStream {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        Ok(Some(self.wait_for_codes().await))
    }
}
