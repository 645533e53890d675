//! Receipts.

use std::fmt::Display;

use qcf_client::Network;
use qcf_protocol::ReceiptFile;

use crate::{
    client::Client,
    convert::{parse_id, parse_network},
    error::{QcfError, Result},
};

/// A verified proof that a quorum of servers saved a record.
#[derive(uniffi::Record)]
pub struct Receipt {
    pub id: String,
    pub period: u32,
    pub mailbox: u32,
    pub position: u64,
    /// The indexes of the servers that signed.
    pub signers: Vec<u16>,
    /// The agreed time by which the record was saved, in Unix milliseconds.
    pub time_ms: u64,
    /// The receipt file, which anyone with the network file can verify. Empty if the app never got
    /// the envelope's acceptance; `search_unknown_records` with its id then gets a file.
    pub encoded: Vec<u8>,
}

/// Verifies a receipt file. Needs no profile and no network, and blocks for a few milliseconds.
#[uniffi::export]
pub fn verify_receipt(network_toml: String, encoded: Vec<u8>) -> Result<Receipt> {
    let network = parse_network(&network_toml)?;
    let file = ReceiptFile::decode(&encoded).map_err(describe_invalid_receipt)?;
    Ok(Receipt::new(&file.verify(&network).map_err(describe_invalid_receipt)?, &network))
}

#[uniffi::export]
impl Client {
    /// Returns the receipt of outbox entry `id`, or nothing unless that entry is saved.
    pub async fn get_receipt(&self, id: String) -> Result<Option<Receipt>> {
        let mut network = Network::clone(&self.get_network());
        self.run_offline(move |profile| {
            let Some(entry) = profile.get_outbox_entry(&parse_id(&id)?)? else { return Ok(None) };
            // Another client may have stored the receipt under a later epoch.
            let transitions = profile.list_verified_transitions(network.get_id())?;
            network.restore_transitions(transitions).map_err(describe_invalid_receipt)?;
            let receipt = entry.get_receipt(&network).map_err(describe_invalid_receipt)?;
            Ok(receipt.map(|receipt| Receipt::new(&receipt, &network)))
        })
        .await
    }
}

impl Receipt {
    pub(crate) fn new(receipt: &qcf_client::Receipt, network: &Network) -> Self {
        let proof = receipt.get_proof();
        Self {
            id: receipt.compute_record_id().to_string(),
            period: proof.log.period,
            mailbox: proof.log.mailbox,
            position: proof.position,
            signers: receipt.list_signers(),
            time_ms: proof.checkpoint.header.time_ms,
            encoded: match proof.is_transferable() {
                true => receipt.to_file(network).encode(),
                false => Vec::new(),
            },
        }
    }
}

fn describe_invalid_receipt(cause: impl Display) -> QcfError {
    QcfError::InvalidReceipt(format!("the receipt is not valid: {cause}"))
}
