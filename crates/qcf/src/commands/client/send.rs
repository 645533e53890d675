//! `qcf send` and `qcf reply`.

use std::{
    io::{self, IsTerminal, Write},
    path::PathBuf,
};

use anyhow::{Context, anyhow};
use clap::Args;
use qcf_client::{
    Address, BackupStatus, Client, Digest, Draft, DraftConflict, DraftStatus, InputError, Network,
    Outcome, Profile, ProfileError, ProfileErrorKind, Recipient, SendOptions, SendProgress,
    SendReport, SendStatus,
    core::UnknownCause,
    explanation::{
        NO_RECEIPT_TEXT, describe_accepted, describe_codename, describe_outcome, describe_refusal,
    },
};
use serde_json::json;
use zeroize::Zeroizing;

use super::{
    context::{ClientArguments, convert_error, parse_address},
    input::{ask_confirmation, is_interactive, read_address_text, read_note_text},
    outbox::{format_search_command, get_named_option},
    receipt::{check_receipt_path, describe_receipt, write_receipt},
};
use crate::{
    describe::{encode_session_key, format_short_id},
    describe_send::{NAMED_REQUEST_WARNING, describe_input_doubts, describe_resend},
    outcome::{
        CommandError, CommandResult, Exit, Format, OrBadInput, Report, print_diagnostic,
        print_warning,
    },
    progress::Progress,
    runtime::{block_on, listen_for_termination},
};

/// A note that is too long is kept as a draft up to this size.
const MAX_INPUT_SIZE: usize = 64 * 1024;

#[derive(Args)]
pub struct SendArguments {
    /// The recipient's email address [default: a prompt, or the first line of standard input]
    #[arg(allow_hyphen_values = true)]
    address: Option<String>,
    /// Send a draft that `qcf outbox` lists, or the note of an entry whose outcome is unknown. ADDRESS
    /// replaces the address of a request
    #[arg(long, value_name = "ID")]
    draft: Option<String>,
    /// Replace the note of the draft with standard input, as --note does with its text
    #[arg(long, requires = "draft")]
    edit: bool,
    /// Sign the note with this profile's address, which the recipient can then prove to anyone; the
    /// proof takes most of one record
    #[arg(long)]
    named: bool,
    /// Send the draft of a named request without this profile's address
    #[arg(long, requires = "draft", conflicts_with = "named")]
    anonymous: bool,
    /// Keep nothing on disk, and show the codename with which `qcf restore` reads the replies
    #[arg(long, conflicts_with_all = ["draft", "named", "no_wait"])]
    temporary: bool,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Args)]
pub struct ReplyArguments {
    /// The id of a fetched request or reply, or its first 8 digits or more
    id: String,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Args)]
struct CommonArguments {
    /// About 500 characters of English in one record, and up to four records [default: standard input, which other users of this machine cannot see]
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    note: Option<String>,
    /// Write the receipt to FILE
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Exit with code 4 once the network has accepted the note; `qcf outbox` collects the receipt later
    #[arg(long)]
    no_wait: bool,
    /// Send without asking, although the address looks mistyped, the note is empty or takes several
    /// records, or an earlier send of it may have arrived
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    client: ClientArguments,
}

/// Where the note comes from, and where it is kept.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    NewNote,
    StoredDraft,
    /// A new note in a temporary profile, with the format in which its codename is shown.
    Temporary(Format),
}

/// The text of a command, which another editor may change in the profile while the command waits.
struct DraftEdit {
    draft: Draft,
    /// The version that the command has last read or stored.
    expected_version: Digest,
    /// Whether an outbox entry holds the note, so that the command need not store it.
    is_resend: bool,
}

impl From<Draft> for DraftEdit {
    fn from(draft: Draft) -> Self {
        Self { expected_version: draft.get_version(), draft, is_resend: false }
    }
}

impl DraftEdit {
    /// Stores a draft that has a note. A new one takes the id of a stored copy, as after a repeated
    /// command, so that a deletion, edit or send of that copy stops this command.
    fn store_in(&mut self, profile: &Profile) -> Result<Option<DraftConflict>, ProfileError> {
        if !self.is_storable(profile) {
            return Ok(None);
        }
        let draft = &mut self.draft;
        if profile.get_draft_status(&draft.id)?.is_none() {
            draft.id = profile.find_draft_with_text(draft)?.unwrap_or(draft.id);
        }
        let conflict = profile.save_edit(draft, Some(self.expected_version))?;
        if conflict.is_none() {
            self.expected_version = draft.get_version();
        }
        Ok(conflict)
    }

    /// Like [`Self::store_in`], and fails if another editor has made the send impossible.
    fn store_before_send(&mut self, profile: &Profile) -> Result<(), CommandError> {
        let conflict = self.store_in(profile).map_err(convert_error)?;
        conflict.map_or(Ok(()), |conflict| Err(convert_error(conflict.cause)))
    }

    fn is_storable(&self, profile: &Profile) -> bool {
        !profile.is_temporary() && !self.draft.note.trim().is_empty()
    }
}

pub fn run_send(arguments: SendArguments, format: Format) -> CommandResult {
    let common = &arguments.common;
    if arguments.named {
        print_diagnostic(NAMED_REQUEST_WARNING);
    }
    if let Some(prefix) = &arguments.draft {
        return common.run(Mode::StoredDraft, |profile| {
            let mut edit = find_draft(profile, prefix)?;
            if let Some(id) = profile.find_unknown_copy(&edit.draft).map_err(convert_error)? {
                common.confirm_doubts(&describe_resend(
                    &format_search_command(&id),
                    &common.client.profile.load_network()?,
                ))?;
            }
            arguments.change_recipient(&mut edit.draft.recipient)?;
            if arguments.edit || common.note.is_some() {
                edit.draft =
                    Draft { id: edit.draft.id, ..common.create_draft(edit.draft.recipient)? };
            }
            Ok(edit)
        });
    }
    let text =
        common.client.profile.read_input(|| read_address_text(arguments.address.as_deref()))?;
    let create_draft =
        |address| common.create_draft(Recipient::Address { address, is_named: arguments.named });
    let address = match parse_address(&text) {
        Ok(address) => address.as_str().to_owned(),
        Err(error)
            if arguments.temporary || (common.note.is_none() && io::stdin().is_terminal()) =>
        {
            return Err(error);
        }
        Err(error) => {
            // The note has been written already.
            let draft = create_draft(text).ok().filter(|draft| !draft.note.trim().is_empty());
            let client = draft.as_ref().and_then(|_| common.client.open_client().ok());
            let Some((draft, client)) = draft.zip(client) else { return Err(error) };
            return Err(keep_draft_after(error, client.get_profile(), draft.into()));
        }
    };
    let mode = if arguments.temporary { Mode::Temporary(format) } else { Mode::NewNote };
    common.run(mode, |_| create_draft(address).map(Into::into))
}

pub fn run_reply(arguments: ReplyArguments) -> CommandResult {
    arguments.common.run(Mode::NewNote, |profile| {
        let request_id = profile.find_id(&arguments.id).map_err(convert_error)?;
        arguments.common.create_draft(Recipient::SenderOf { request_id }).map(Into::into)
    })
}

/// Returns the draft whose id starts with `prefix`, or that sends the note of such an outbox entry again.
fn find_draft(profile: &Profile, prefix: &str) -> Result<DraftEdit, CommandError> {
    let id = profile.find_id(prefix).map_err(convert_error)?;
    let get_sent_draft = |id| profile.get_sent_draft(&id).map_err(convert_error);
    match profile.get_draft_status(&id).map_err(convert_error)? {
        Some(DraftStatus::Unsent(draft) | DraftStatus::Sending(draft)) => return Ok(draft.into()),
        // Its send fails, and an edited note is then kept.
        Some(DraftStatus::Sent { record_id }) => {
            let error = || convert_error(InputError::DraftAlreadySent { record_id });
            return get_sent_draft(record_id)?.map(Into::into).ok_or_else(error);
        }
        Some(DraftStatus::Deleted) => return Err(convert_error(InputError::DraftDeleted)),
        None => {}
    }
    let sent_draft = get_sent_draft(id)?.ok_or_else(|| convert_error(InputError::UnknownId))?;
    match profile.get_outbox_entry(&id).map_err(convert_error)?.map(|entry| entry.status) {
        Some(SendStatus::Saved(_)) => return Ok(sent_draft.into()),
        Some(status) if status.get_pending_receipt().is_some() => {
            let (error, command) =
                (InputError::DraftAlreadySent { record_id: id }, format_search_command(&id));
            return Err(CommandError::bad_input(anyhow!(
                "{error}, and awaits its receipt. If that is late, {command}"
            )));
        }
        _ => {}
    }
    let draft = profile.begin_resend(&id).map_err(convert_error)?;
    if draft.get_version() != sent_draft.get_version() {
        return Err(CommandError::bad_input(anyhow!(
            "nothing was sent: the note of that entry has been edited since, as the draft {}, \
             which `qcf outbox` shows",
            format_short_id(&draft.id)
        )));
    }
    Ok(DraftEdit { is_resend: true, ..draft.into() })
}

/// Keeps `edit`, whose send has failed with `error`, and adds where it is to that error.
fn keep_draft_after(error: CommandError, profile: &Profile, mut edit: DraftEdit) -> CommandError {
    let id = match edit.store_in(profile) {
        Ok(None) if edit.is_storable(profile) => edit.draft.id,
        Err(ProfileError { kind: ProfileErrorKind::Locked, .. }) => edit.draft.id,
        Ok(Some(DraftConflict { copy_id: Some(copy_id), .. })) => copy_id,
        _ => return error,
    };
    let (cause, id, option) = (&error.cause, format_short_id(&id), get_named_option(&edit.draft));
    if matches!(profile.is_unanswerable_reply(&edit.draft), Ok(true)) {
        let cause = anyhow!(
            "{cause:#}\nThe note is kept as a draft, which cannot be sent: it answers a notice, or a \
             message or request that the profile lacks. `qcf outbox` shows it, and `qcf delete {id}` erases it."
        );
        return CommandError { cause, ..error };
    }
    let cause = anyhow!(
        "{cause:#}\nThe note is kept as a draft: `qcf outbox` shows it, `qcf send [ADDRESS] --draft {id}{option} \
         [--edit]` sends it, and `qcf delete {id}` erases it."
    );
    CommandError { cause, ..error }
}

impl SendArguments {
    /// Applies the arguments to a stored draft. Only `--named` on this command line signs a request.
    fn change_recipient(&self, recipient: &mut Recipient) -> Result<(), CommandError> {
        let Recipient::Address { address, is_named } = recipient else {
            return match self.address.is_some() || self.named || self.anonymous {
                true => Err(CommandError::bad_input(anyhow!(
                    "the draft is a reply, so it takes no ADDRESS, --named or --anonymous"
                ))),
                false => Ok(()),
            };
        };
        if *is_named && !self.named && !self.anonymous {
            return Err(CommandError::bad_input(anyhow!(
                "nothing was sent: the draft is a named request. Pass --named to sign it with your \
                 address, which its recipient can prove to anyone, or --anonymous to send it without."
            )));
        }
        *is_named = self.named;
        if let Some(input) = &self.address {
            *address = parse_address(input)?.as_str().to_owned();
        }
        Ok(())
    }
}

impl CommonArguments {
    fn create_draft(&self, recipient: Recipient) -> Result<Draft, CommandError> {
        Ok(match &self.note {
            Some(note) => Draft::new(recipient, note),
            None => Draft::new(recipient, read_note()?.as_str()),
        })
    }

    fn confirm_draft(
        &self,
        client: &Client,
        edit: &mut DraftEdit,
        mode: Mode,
    ) -> Result<(), CommandError> {
        let draft = &edit.draft;
        // A script may well send one text several times.
        let copy_id = match mode == Mode::NewNote && is_interactive() {
            true => client.get_profile().find_unknown_copy(draft).map_err(convert_error)?,
            false => None,
        };
        let offer = copy_id.map(|id| {
            describe_resend(&format_search_command(&id), &client.get_core().get_network())
        });
        let doubts = describe_input_doubts(client, draft, self.note.is_some());
        let texts = Vec::from_iter(offer.into_iter().chain(doubts));
        if texts.is_empty() || self.yes {
            return Ok(());
        }
        // The user may answer with Ctrl-C. A new copy of a resent entry would outlast its deletion.
        if !edit.is_resend {
            edit.store_before_send(client.get_profile())?;
        }
        self.confirm_doubts(&texts.join(" "))
    }

    fn confirm_doubts(&self, text: &str) -> Result<(), CommandError> {
        match self.yes || ask_confirmation(&format!("{text} Send anyway?"))? {
            true => Ok(()),
            false => {
                Err(anyhow!("nothing was sent. {text} Pass --yes to send anyway.")).or_bad_input()
            }
        }
    }

    fn run(
        &self,
        mode: Mode,
        get_draft: impl FnOnce(&Profile) -> Result<DraftEdit, CommandError>,
    ) -> CommandResult {
        self.receipt.as_deref().map(check_receipt_path).transpose()?;
        let client = self.client.open_client_in(matches!(mode, Mode::Temporary(_)))?;
        client.get_privacy_warning().iter().for_each(print_warning);
        let mut edit = get_draft(client.get_profile())?;
        self.send_draft(&client, &mut edit, mode)
            .map_err(|error| keep_draft_after(error, client.get_profile(), edit))
    }

    fn send_draft(&self, client: &Client, edit: &mut DraftEdit, mode: Mode) -> CommandResult {
        let (is_temporary, known_warning) =
            (client.get_profile().is_temporary(), client.get_privacy_warning());
        // A deletion before this step has not covered the new note, and a later one has.
        if edit.draft.has_new_note(&edit.expected_version) {
            edit.store_before_send(client.get_profile())?;
        }
        self.confirm_draft(client, edit, mode)?;
        let draft = &edit.draft;
        let mut words = None;
        let report = block_on(async {
            if let Mode::Temporary(format) = mode {
                let codename = client.get_codename().await.map_err(convert_error)?;
                // Before the send, which a kill may interrupt.
                print_codename(
                    words.insert(codename.to_words()),
                    format,
                    &client.get_core().get_network(),
                )
                .context("nothing was sent, because the codename cannot be shown")?;
            }
            let (options, termination) =
                (create_options(!self.no_wait, is_temporary), listen_for_termination()?);
            let options = options.with_expected_version(edit.expected_version);
            client.send_with_options(draft, &options, termination).await.map_err(convert_error)
        })?;
        // The network file may be older than the slot's settings.
        report.privacy_warning.iter().filter(|_| known_warning.is_none()).for_each(print_warning);
        if let (Some(path), Outcome::Saved(receipt)) = (&self.receipt, &report.outcome)
            && let Err(error) = write_receipt(path, receipt, &client.get_core().get_network())
        {
            // The record is saved, and a failure code would make a script send it again.
            print_warning(format!("{error:#}; `qcf receipt export` writes it from the outbox"));
        }
        // For an accepted send of a temporary profile, the result has the one instruction.
        let is_only_accepted = report.is_accepted && matches!(report.outcome, Outcome::Unknown(_));
        if report.is_backed_up == Some(false) && !(is_temporary && is_only_accepted) {
            print_warning(match (is_temporary, report.backup_status) {
                (true, _) => {
                    "the request's backup has no receipt; send the note again only if `qcf restore` never finds it"
                }
                (false, Some(BackupStatus::Accepted)) => {
                    "the request's backup has no receipt yet; `qcf outbox` or `qcf codename` collects it"
                }
                (false, _) => "the request's backup has no receipt; `qcf codename` sends it again",
            });
        }
        let output = create_report(
            &report,
            draft,
            words.as_deref().map(String::as_str),
            &client.get_core().get_network(),
        );
        // Only there may the result be the one place that shows the codename.
        Ok(if mode == Mode::Temporary(Format::Json) {
            output
        } else {
            output.with_optional_output()
        })
    }
}

/// Writes `words` to standard error, and in the text format to standard output, unless both are the
/// terminal. Fails if the stream that shows the send's other text does not take them.
fn print_codename(words: &str, format: Format, network: &Network) -> io::Result<()> {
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
fn create_options(is_waiting: bool, is_temporary: bool) -> SendOptions {
    let progress = Progress::start("storing the draft");
    // `confirm_draft` has asked about several records.
    let options = SendOptions::default().with_several_records().with_progress(move |step| {
        progress.set_message(&step.to_string());
        if let SendProgress::Accepted { receipt_due_ms, is_agreed, .. } = step
            && is_waiting
        {
            let text = describe_accepted(is_agreed, receipt_due_ms);
            let advice = match is_temporary {
                true => "After Ctrl-C, the note still travels, and you get no receipt.".to_owned(),
                false => format!(
                    "Ctrl-C is safe: `qcf outbox` collects it {}.",
                    describe_collection_time(is_agreed)
                ),
            };
            progress.suspend(|| {
                print_diagnostic(&format!("Accepted. {text}\nWaiting for the receipt. {advice}"))
            });
        }
    });
    if is_waiting { options } else { options.without_waiting() }
}

/// Returns when a receipt can be collected. Servers keep a manifest for as long as its records.
fn describe_collection_time(is_agreed: bool) -> &'static str {
    if is_agreed { "later" } else { "within 7 days" }
}

fn read_note() -> Result<Zeroizing<String>, CommandError> {
    let text = read_note_text(MAX_INPUT_SIZE);
    text.context("invalid note").or_bad_input()
}

/// `codename` is that of a temporary profile, which keeps no draft and no outbox.
fn create_report(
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
        Outcome::Refused(refusal) if codename.is_some() => format!(
            "Refused. {}\nCause: {refusal}.\nNothing will reach {recipient}, so it is safe to send again.",
            describe_refusal(refusal)
        ),
        Outcome::Unknown(_) if codename.is_some() && report.is_accepted && signers.is_some() => {
            format!(
                "Accepted for {recipient}.\n{} You get no receipt.",
                describe_outcome(report, network)
            )
        }
        Outcome::Unknown(UnknownCause::NotAwaited) if codename.is_some() && report.is_accepted => {
            format!(
                "Accepted for {recipient}. The note still travels, and you get no receipt. Do not send it again."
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
                format!("collects the receipt {}", describe_collection_time(signers.is_some()))
            } else {
                "continues the send, so run it soon".to_owned()
            },
        ),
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
