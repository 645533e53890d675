//! What a send prints: its codename, its progress and its result.

use std::io::{self, IsTerminal, Write};

use qcf_client::{
    Address, Draft, Network, Outcome, PrivacyWarning, QueueReport, SendOptions, SendProgress,
    SendReport,
    core::UnknownCause,
    explanation::{
        NO_RECEIPT_TEXT, describe_accepted, describe_codename, describe_outcome, describe_refusal,
    },
};
use serde_json::json;
use zeroize::Zeroizing;

use crate::{
    commands::client::{
        outbox::{format_search_command, get_named_option},
        receipt::describe_receipt,
    },
    describe::{encode_session_key, format_short_id},
    outcome::{Exit, Format, Report, print_diagnostic, print_warning},
    progress::Progress,
};

/// Writes `words` to standard error, and in the text format to standard output, unless both are the
/// terminal. Fails if the stream that shows the send's other text does not take them.
pub fn print_codename(words: &str, format: Format, network: &Network) -> io::Result<()> {
    let text = Zeroizing::new(format!("Your codename: {words}\n{}", describe_codename(network)));
    if format == Format::Json {
        return writeln!(io::stderr(), "{}", *text);
    }
    if !(io::stdout().is_terminal() && io::stderr().is_terminal()) {
        print_diagnostic(&text);
    }
    writeln!(io::stdout(), "{}", *text).and_then(|()| io::stdout().flush())
}

/// The progress line stays until the result is dropped.
pub fn create_options(is_waiting: bool, is_temporary: bool) -> SendOptions {
    let progress = Progress::start("storing the draft");
    // `confirm_draft` has asked about several records.
    let options = SendOptions::default().with_several_records().with_progress(move |step| {
        progress.set_message(&step.to_string());
        if let SendProgress::Accepted { receipt_due_ms, .. } = step
            && is_waiting
        {
            let text = describe_accepted(receipt_due_ms);
            let advice = match is_temporary {
                true => "After Ctrl-C, the note still travels, and you get no receipt.",
                false => "Ctrl-C is safe: `qcf outbox` collects it later.",
            };
            progress.suspend(|| {
                print_diagnostic(&format!("Accepted. {text}\nWaiting for the receipt. {advice}"))
            });
        }
    });
    if is_waiting { options } else { options.without_waiting() }
}

/// `codename` is that of a temporary profile, which keeps no draft and no outbox.
pub fn create_report(
    report: &SendReport,
    draft: &Draft,
    codename: Option<&str>,
    network: &Network,
) -> Report {
    let recipient = report.address.as_ref().map_or("the anonymous source", Address::as_str);
    let (outcome, exit, receipt, reason) = match &report.outcome {
        // After exit code 0, a source may rely on her codename alone.
        Outcome::Saved(receipt) if report.is_backed_up == Some(false) => {
            let reason = "the request is saved, and its backup has no receipt";
            ("saved", Exit::Unknown, Some(receipt), Some(reason.to_owned()))
        }
        Outcome::Saved(receipt) => ("saved", Exit::Done, Some(receipt), None),
        Outcome::Refused(refusal) => ("refused", Exit::Refused, None, Some(refusal.to_string())),
        Outcome::Unknown(cause) => ("unknown", Exit::Unknown, None, Some(cause.to_string())),
        Outcome::Unresolvable if report.is_incomplete => {
            ("unknown", Exit::Unknown, None, Some("only a part of the note arrives".to_owned()))
        }
        Outcome::Unresolvable => {
            ("unknown", Exit::Unknown, None, Some("no receipt will come".to_owned()))
        }
    };
    let signers = receipt.map(|it| it.list_signers()).or(report.acceptance_signers.clone());
    let mut text = match &report.outcome {
        Outcome::Saved(receipt) => format!(
            "Saved for {recipient}: {}\n  {}",
            describe_receipt(receipt),
            describe_outcome(report, network)
        ),
        Outcome::Refused(refusal) if report.has_queued_copy => format!(
            "Refused. {}\nCause: {refusal}.\nThe same note is still queued, so `qcf sync` can deliver it to \
             {recipient}. `qcf outbox` shows it.",
            describe_refusal(refusal)
        ),
        Outcome::Refused(refusal) if codename.is_some() => format!(
            "Refused. {}\nCause: {refusal}.\nNothing will reach {recipient}, so it is safe to send again.",
            describe_refusal(refusal)
        ),
        Outcome::Unknown(_) if codename.is_some() && report.is_accepted => {
            format!(
                "Accepted for {recipient}.\n{} You get no receipt.",
                describe_outcome(report, network)
            )
        }
        Outcome::Unknown(cause) if codename.is_some() => {
            format!(
                "Unknown for {recipient}: {cause}. The note may or may not arrive, and you get no receipt."
            )
        }
        Outcome::Refused(refusal) => format!(
            "Refused. {}\nCause: {refusal}.\nNothing will reach {recipient}, so it is safe to send again: \
             `qcf send --draft {}{}`",
            describe_refusal(refusal),
            format_short_id(&report.draft_id),
            get_named_option(draft)
        ),
        Outcome::Unknown(cause) => format!(
            "{} for {recipient}{}.\n{}\n`qcf outbox` {}.",
            if report.is_accepted { "Accepted" } else { "Unconfirmed" },
            if matches!(cause, UnknownCause::NotAwaited) {
                String::new()
            } else {
                format!(": {cause}")
            },
            describe_outcome(report, network),
            if report.is_accepted {
                "collects the receipt later"
            } else {
                "continues the send, so run it soon"
            },
        ),
        Outcome::Unresolvable if report.is_incomplete => {
            format!("Incomplete for {recipient}.\n{}", describe_outcome(report, network))
        }
        Outcome::Unresolvable if signers.is_some() => {
            format!("Accepted for {recipient}.\n{}", describe_outcome(report, network))
        }
        Outcome::Unresolvable => match report.id.filter(|_| codename.is_none()) {
            Some(id) => format!(
                "Unknown for {recipient}. {}\n{}",
                describe_outcome(report, network),
                format_search_command(&id)
            ),
            None => format!("Unknown for {recipient}. {NO_RECEIPT_TEXT}"),
        },
    };
    let session_key = report.session_key.as_ref().map(encode_session_key);
    text.extend(report.id.map(|id| format!("\n  id {id}")));
    text.extend(session_key.as_ref().map(|key| format!("\n  session key {key}")));
    let json = json!({
        "outcome": outcome,
        "reason": reason,
        "id": report.id,
        "address": report.address,
        "period": report.log.map(|log| log.period),
        "mailbox": report.log.map(|log| log.mailbox),
        "is_accepted": report.is_accepted,
        "record_count": report.record_count,
        "is_backed_up": report.is_backed_up,
        "codename": codename,
        "receipt_due_ms": report.receipt_due_ms,
        "privacy_warning": report.privacy_warning.map(|warning| warning.to_string()),
        "draft_id": report.is_draft_stored.then_some(report.draft_id),
        "position": receipt.map(|receipt| receipt.get_proof().position),
        "signers": signers,
        "session_key": session_key,
        "bytes_sent": report.traffic.bytes_sent,
        "bytes_received": report.traffic.bytes_received,
    });
    Report::new(json, text).with_exit(exit)
}

/// Has the fields of [`create_report`].
pub fn create_queue_report(
    report: &QueueReport,
    privacy_warning: Option<PrivacyWarning>,
) -> Report {
    if report.needs_extra_mailbox {
        print_warning(QueueReport::EXTRA_MAILBOX_TEXT);
    }
    let recipient = report.address.as_ref().map_or("the anonymous source", Address::as_str);
    let waiting_text = format!(
        "Queued for {recipient}. Nothing has left this device.\nOne of the next calls of `qcf sync` sends it, \
         usually the second. `qcf outbox` shows it, and `qcf delete {}` cancels it.",
        format_short_id(&report.draft_id)
    );
    let text =
        if report.is_uploading { QueueReport::UPLOADING_TEXT.to_owned() } else { waiting_text };
    let json = json!({
        "outcome": "queued",
        "reason": null,
        "id": null,
        "address": report.address,
        "period": null,
        "mailbox": null,
        "is_accepted": false,
        "record_count": report.record_count,
        "is_backed_up": null,
        "codename": null,
        "receipt_due_ms": null,
        "privacy_warning": privacy_warning.map(|warning| warning.to_string()),
        "draft_id": report.draft_id,
        "position": null,
        "signers": null,
        "session_key": null,
        "bytes_sent": 0,
        "bytes_received": 0,
        "stands_out": report.needs_extra_mailbox,
    });
    Report::new(json, text)
}

#[cfg(test)]
mod tests {
    use qcf_client::{
        Client, Profile, Recipient,
        transport::{Pooling, RelayTransport},
    };
    use qcf_protocol::ReceiptFile;

    use super::*;

    /// journal/bugs/fixed/client/last-208.md
    #[tokio::test]
    async fn refusal_says_that_nothing_arrives_only_without_a_queued_copy() {
        let network =
            Network::parse(include_str!("../../../../../../vectors/network.toml")).unwrap();
        let transport = std::sync::Arc::new(RelayTransport::new(&[], Pooling::PerOperation));
        let core = qcf_client::Core::new(network.clone(), transport, Default::default());
        let client = Client::new(core, Profile::open_temporary().unwrap()).unwrap();
        let recipient = Recipient::Address { address: "ada@news.example".into(), is_named: false };
        let (draft, options) = (Draft::new(recipient, "tip"), SendOptions::default());
        let mut report = client.send_with_options(&draft, &options, async {}).await.unwrap();
        for (has_queued_copy, expected_text) in
            [(true, "is still queued"), (false, "Nothing will reach")]
        {
            report.has_queued_copy = has_queued_copy;
            let output = create_report(&report, &draft, None, &network);
            assert!(output.text.contains(expected_text), "{}", output.text);
        }
    }

    #[tokio::test]
    async fn saved_send_does_not_exit_with_0_unless_its_backup_is_saved_too() {
        let network =
            Network::parse(include_str!("../../../../../../vectors/network.toml")).unwrap();
        let file = ReceiptFile::decode(include_bytes!("../../../../../../vectors/receipt.bin"));
        let receipt = file.unwrap().proof.verify(&network).unwrap();
        let core = qcf_client::Core::new(
            network.clone(),
            std::sync::Arc::new(RelayTransport::new(&[], Pooling::PerOperation)),
            Default::default(),
        );
        let client = Client::new(core, Profile::open_temporary().unwrap()).unwrap();
        let recipient = Recipient::Address { address: "ada@news.example".into(), is_named: false };
        let (draft, options) = (Draft::new(recipient, "tip"), SendOptions::default());
        let mut report = client.send_with_options(&draft, &options, async {}).await.unwrap();
        report.outcome = Outcome::Saved(Box::new(receipt));
        for (is_backed_up, expected) in [(false, Exit::Unknown), (true, Exit::Done)] {
            report.is_backed_up = Some(is_backed_up);
            let output = create_report(&report, &draft, Some("words"), &network);
            let json: serde_json::Value = serde_json::from_str(&output.json).unwrap();
            assert_eq!((&json["outcome"], output.exit), (&json!("saved"), expected));
            assert_eq!(json["is_backed_up"], is_backed_up);
        }
    }
}
