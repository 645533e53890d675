//! The reference phones of a shard.

use std::{collections::HashMap, path::PathBuf, process::Command, sync::Arc};

use anyhow::Result;
use qcf_client::{Credential, Profile};
use qcf_protocol::{Address, Network};

use super::{Shard, workload::Task};
use crate::{
    history::{DecryptedMessage, Entry, FetchOutcome, PhoneEntry, digest_note},
    phone::{MessageOutput, Phone, PhoneLink, build_client_command},
    replay::{Host, run_blocking},
};

/// A registered phone whose process has yet to start.
pub struct ReferencePhone {
    phone: Phone,
    link: PhoneLink,
    fetch_command: Command,
    /// The phones of a shard share it.
    network_file: PathBuf,
}

/// Gives each of `credentials` a profile on disk and a link. Returns none, with a warning, on a
/// machine that cannot emulate a phone; their fetches are then simulated.
pub fn prepare_phones(
    host: &Host,
    network: &Network,
    credentials: &[Credential],
    link: PhoneLink,
) -> Result<HashMap<Address, ReferencePhone>> {
    let directory = tempfile::tempdir_in(&host.work_directory)?.keep();
    let network_file = directory.join("network.toml");
    qcf_ceremony::save_network(&network_file, network)?;
    let own_program = || host.program.clone().with_arguments(&["qcf"]);
    let qcf = host.options.phone_program.clone().unwrap_or_else(own_program);
    let mut phones = HashMap::new();
    // A profile's keys would expire within the trace.
    for credential in credentials.iter().filter(|_| !host.has_short_periods()) {
        let phone = match Phone::create(link) {
            Err(error) if phones.is_empty() => {
                tracing::warn!("Every phone is simulated: {error:#}");
                break;
            }
            result => result?,
        };
        let profile = directory.join(format!("profile-{}", phones.len()));
        Profile::open(&profile, None)?.store_credential(network, credential)?;
        let fetch_command = build_client_command(&qcf, &["fetch"], &network_file, &profile);
        let network_file = network_file.clone();
        phones.insert(
            credential.address.clone(),
            ReferencePhone { phone, link, fetch_command, network_file },
        );
    }
    Ok(phones)
}

/// Gives `phones` the epoch that the lab started for the trace. Otherwise each would spend a round
/// trip on a change that the trace does not have.
pub fn update_network_file(
    phones: &HashMap<Address, ReferencePhone>,
    network: &Network,
) -> Result<()> {
    let Some(phone) = phones.values().next() else { return Ok(()) };
    Ok(std::fs::write(&phone.network_file, network.to_toml())?)
}

impl Shard {
    /// Fails if the emulation does, and not if the fetch does.
    pub(super) async fn run_phone(
        self: Arc<Self>,
        task: Task,
        ReferencePhone { phone, link, fetch_command, .. }: ReferencePhone,
        has_upload: bool,
    ) -> Result<()> {
        let (call, outcome) = (self.start_call(&task), FetchOutcome::Failed);
        let shard = self.clone();
        let upload = move |process| match has_upload {
            true => shard.run_phone_upload(&task, link, process),
            false => Ok(()),
        };
        let execution = run_blocking(move || phone.run_command(fetch_command, upload)).await?;
        let (link_bytes, host_lag) = (execution.link_bytes, execution.host_lag);
        let mut entry = PhoneEntry {
            call,
            outcome,
            ranges: Vec::new(),
            messages: Vec::new(),
            link_bytes,
            host_lag,
        };
        entry.call.start_us = self.clock.convert_instant(execution.start);
        entry.call.end_us = self.clock.convert_instant(execution.end);
        match execution.parse_fetch_output() {
            Ok(output) => {
                (entry.outcome, entry.ranges) = (output.freshness, output.mailboxes);
                entry.messages = output.messages.into_iter().map(convert_message).collect();
            }
            Err(error) => entry.call.error = Some(format!("qcf fetch ended with {error}")),
        }
        self.writer.write_entry(&Entry::Phone(entry));
        Ok(())
    }
}

fn convert_message(message: MessageOutput) -> DecryptedMessage {
    let MessageOutput { kind, log, position, note } = message;
    let is_notice = kind == "notice";
    let note_digest = digest_note(if is_notice { b"" } else { note.as_bytes() });
    DecryptedMessage { log, position, is_notice, note_digest }
}
