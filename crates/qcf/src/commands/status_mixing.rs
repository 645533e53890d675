//! The part of `qcf status` about mixing by the servers, and about the growth of the mailboxes.

use qcf_client::core::{BatchHealth, MixingHealth, ServerHealth};
use qcf_protocol::mixing::{BatchStage, GrowthReport, ProofKind, get_threshold};

use crate::terminal::format_table;

pub fn describe_mixing(mixing: Option<&MixingHealth>, servers: &[ServerHealth]) -> String {
    let Some(mixing) = mixing else {
        return "Too few servers report on their mixing.".to_owned();
    };
    let key = match mixing.key_age_ms {
        Some(age_ms) => format!("The mixing key is {} s old.", age_ms / 1000),
        None => "The servers have no mixing key yet, so requests are refused.".to_owned(),
    };
    let mut text = if mixing.batches.is_empty() {
        format!("{key} No batch is unfinished.")
    } else {
        let heading =
            ["SLOT", "BATCH", "ENVELOPES", "STAGE", "CLOSED", "KEY"].map(String::from).into();
        let rows = mixing.batches.iter().map(|it| format_row(it, get_threshold(servers.len())));
        format!("{}\n\n{key}", format_table(&Vec::from_iter([heading].into_iter().chain(rows))))
    };
    for number in &mixing.unusable_keys {
        text += &format!(
            "\nMixing key {number} has too few holders, so the sends of its slots are refused. See \"A lost mixing key\" in docs/operators/runbooks.md."
        );
    }
    for server in &mixing.faulty_servers {
        let name = servers.get(usize::from(server.index)).map_or("", |it| &it.name);
        let source = match server.reporter_count >= get_threshold(servers.len()) {
            true => format!("as {} servers report", server.reporter_count),
            false => "as its signatures prove".to_owned(),
        };
        text += &format!(
            "\nServer {} ({name}) has {}, {source}.",
            server.index,
            describe_fault(server.proof)
        );
    }
    if !mixing.unconfirmed_reporters.is_empty() {
        let indexes = Vec::from_iter(mixing.unconfirmed_reporters.iter().map(u16::to_string));
        text += &format!(
            "\nThese servers report an invalid proof that too few others confirm: {}. Ask their operators for the evidence.",
            indexes.join(", ")
        );
    }
    text + "\n\n" + &describe_growth(&mixing.growth)
}

fn describe_growth(growth: &GrowthReport) -> String {
    let summary = format!(
        "In the last {} minutes, the median mailbox got {} records.",
        growth.window_ms / 60_000,
        growth.median_record_count
    );
    if growth.hot_mailboxes.is_empty() {
        return format!("{summary} No mailbox is hot.");
    }
    let heading = ["HOT MAILBOX", "RECORDS"].map(String::from).into();
    let rows = (growth.hot_mailboxes.iter())
        .map(|it| vec![it.mailbox.to_string(), it.record_count.to_string()]);
    format!(
        "{}\n\n{summary} Mailboxes with three times as many or more: {}.\n\
         Every user of one downloads all of it. See \"When a mailbox is hot\" in docs/operators/runbooks.md.",
        format_table(&Vec::from_iter([heading].into_iter().chain(rows))),
        growth.hot_mailbox_count
    )
}

pub fn describe_fault(kind: ProofKind) -> String {
    match kind {
        ProofKind::DoubleVote => "voted twice in one view".to_owned(),
        kind => format!("signed an invalid {}", kind.get_name()),
    }
}

fn format_row(
    BatchHealth { slot, index, progress }: &BatchHealth,
    hop_count: usize,
) -> Vec<String> {
    let stage = match progress.stage {
        BatchStage::Open => "open".to_owned(),
        BatchStage::Shuffling => format!("shuffling, {} of {hop_count} hops", progress.hop_count),
        BatchStage::Waiting => "shuffled, waiting".to_owned(),
        BatchStage::Decrypting => {
            format!(
                "decrypting, {} of {} slices",
                progress.appended_slice_count, progress.slice_count
            )
        }
    };
    let age = match progress.stage {
        BatchStage::Open => "-".to_owned(),
        _ => format!("{} s ago", progress.age_ms / 1000),
    };
    let key = format!("{} ({} holders)", progress.key_number, progress.key_holder_count);
    vec![slot.to_string(), index.to_string(), progress.envelope_count.to_string(), stage, age, key]
}
