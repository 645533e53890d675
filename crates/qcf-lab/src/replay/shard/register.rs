//! A registration by challenge mail, with the codes read from the mail sink's Maildir.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use qcf_client::Credential;
use qcf_client::core::Operation;
use qcf_client::register::{Code, CodeSource, Proof, RegisterOptions, SourceError};
use qcf_mail::read::extract_codes_from_message;
use qcf_protocol::Address;

use super::workload::Task;
use super::{PendingCredential, Shard};
use crate::history::{CredentialEvidence, Encoded, Entry, HistoryWriter, RegisterEntry};
use crate::replay::exchange::Exchange;

/// The sink delivers at once, so a longer wait means that too few servers sent mail.
const MAIL_TIMEOUT: Duration = Duration::from_secs(30);

/// The mail to one address, from the collector's sink.
struct SinkCodes<'a> {
    exchange: &'a Exchange,
    address: &'a Address,
}

impl Shard {
    /// Returns the phone's keys: the new ones, or those from `previous` if the registration fails.
    pub(super) async fn run_register(
        self: Arc<Self>,
        task: Task,
        previous: Option<PendingCredential>,
    ) -> Option<Arc<Credential>> {
        let mut call = self.start_call(&task);
        // Two registrations of one address at once would take each other's mail.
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
    let mut source = SinkCodes { exchange, address };
    let options = RegisterOptions { proof_timeout: MAIL_TIMEOUT, ..RegisterOptions::default() };
    let registered =
        operation.register(address, Proof::Challenge(&mut source), &options, drop).await?;
    let keys = registered.credential.keys.iter().map(|(period, key)| (*period, *key.as_bytes()));
    let evidence = CredentialEvidence {
        valid_shares: registered.valid_share_count,
        rejected_servers: registered.rejected_servers,
        keys: Encoded(keys.collect()),
        notice: Encoded(registered.notice_receipt.record),
        notice_receipt: writer.write_receipt(&registered.notice_receipt),
    };
    Ok((registered.credential, evidence))
}

#[async_trait]
impl CodeSource for SinkCodes<'_> {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        let messages = self.exchange.take_mail(self.address).await?;
        Ok(Some(messages.iter().flat_map(|message| extract_codes_from_message(message)).collect()))
    }
}
