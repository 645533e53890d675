//! `qcf send` and `qcf reply`.

mod draft_edit;
mod output;

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
};

use anyhow::{Context, anyhow};
use clap::Args;
use qcf_client::{Client, Draft, MAX_SHORT_SLOT_S, Outcome, Recipient, SendOptions, core::Refusal};
use zeroize::Zeroizing;

use self::{
    draft_edit::{DraftEdit, find_draft, keep_draft_after},
    output::{create_options, create_queue_report, create_report, print_codename},
};
use super::{
    context::{ClientArguments, convert_error, parse_address},
    input::{ask_confirmation, is_interactive, prompt_address, read_address_text, read_note_text},
    outbox::format_search_command,
    receipt::{check_receipt_path, write_receipt},
};
use crate::{
    describe_send::{NAMED_REQUEST_WARNING, describe_input_warnings, describe_unknown_copy},
    outcome::{
        CommandError, CommandResult, Exit, Format, OrBadInput, print_diagnostic, print_warning,
    },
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
    /// Edit the note of the draft on a terminal, or else replace it with standard input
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
    #[arg(long, conflicts_with_all = ["draft", "named", "queue"])]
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
    /// [default on a terminal, unless --json or --receipt is given or the delivery takes only seconds]
    #[arg(long)]
    no_wait: bool,
    /// Store the note and make no connection. Later calls of `qcf sync` send it, and look the same as any other
    #[arg(long, conflicts_with = "receipt")]
    queue: bool,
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
    /// A new note in a temporary profile.
    Temporary,
}

pub fn run_send(arguments: SendArguments, format: Format) -> CommandResult {
    let common = &arguments.common;
    if arguments.named {
        print_diagnostic(NAMED_REQUEST_WARNING);
    }
    if let Some(prefix) = &arguments.draft {
        return common.run(Mode::StoredDraft, format, |client| {
            let (profile, network) = (client.get_profile(), client.get_core().get_network());
            let mut edit = find_draft(profile, prefix)?;
            let offer =
                describe_unknown_copy(profile, &edit.draft, format_search_command, &network);
            offer
                .map_err(convert_error)?
                .map(|text| common.confirm_send_warnings(&text))
                .transpose()?;
            arguments.change_recipient(&mut edit.draft.recipient)?;
            if arguments.edit || common.note.is_some() {
                let draft = common.create_draft(edit.draft.recipient, &edit.draft.note)?;
                edit.draft = Draft { id: edit.draft.id, ..draft };
            }
            Ok(edit)
        });
    }
    let text =
        common.client.profile.read_input(|| read_address_text(arguments.address.as_deref()))?;
    let create_draft = |address| {
        common.create_draft(Recipient::Address { address, is_named: arguments.named }, "")
    };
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
    let mode = if arguments.temporary { Mode::Temporary } else { Mode::NewNote };
    common.run(mode, format, |_| create_draft(address).map(Into::into))
}

pub fn run_reply(arguments: ReplyArguments, format: Format) -> CommandResult {
    arguments.common.run(Mode::NewNote, format, |client| {
        let request_id = client.get_profile().find_id(&arguments.id).map_err(convert_error)?;
        arguments.common.create_draft(Recipient::SenderOf { request_id }, "").map(Into::into)
    })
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
    fn create_draft(
        &self,
        recipient: Recipient,
        previous_note: &str,
    ) -> Result<Draft, CommandError> {
        Ok(match &self.note {
            Some(note) => Draft::new(recipient, note),
            None => Draft::new(recipient, read_note(previous_note)?.as_str()),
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
        let network = client.get_core().get_network();
        let offer = match mode == Mode::NewNote && is_interactive() {
            true => {
                describe_unknown_copy(client.get_profile(), draft, format_search_command, &network)
                    .map_err(convert_error)?
            }
            false => None,
        };
        let warnings = describe_input_warnings(client, draft, self.note.is_some());
        let texts = Vec::from_iter(offer.into_iter().chain(warnings));
        if texts.is_empty() || self.yes {
            return Ok(());
        }
        // The user may answer with Ctrl-C. A new copy of a resent entry would outlast its deletion.
        if !edit.is_resend {
            edit.store_before_send(client.get_profile())?;
        }
        self.confirm_send_warnings(&texts.join(" "))
    }

    fn confirm_send_warnings(&self, text: &str) -> Result<(), CommandError> {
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
        format: Format,
        get_draft: impl FnOnce(&Client) -> Result<DraftEdit, CommandError>,
    ) -> CommandResult {
        self.receipt.as_deref().map(check_receipt_path).transpose()?;
        let client = self.client.open_client_in(mode == Mode::Temporary)?;
        client.get_privacy_warning().iter().for_each(print_warning);
        let mut edit = get_draft(&client)?;
        loop {
            let result = self.send_draft(&client, &mut edit, mode, format);
            match self.ask_for_retry(&result, &edit, mode) {
                Some(draft) => edit = draft.into(),
                None => {
                    return result
                        .map_err(|error| keep_draft_after(error, client.get_profile(), edit));
                }
            }
        }
    }

    /// A temporary profile keeps no draft, so a typed note that has not been sent is offered for editing.
    fn ask_for_retry(&self, result: &CommandResult, edit: &DraftEdit, mode: Mode) -> Option<Draft> {
        let Draft { recipient: Recipient::Address { address, is_named }, note, .. } = &edit.draft
        else {
            return None;
        };
        let is_typed = self.note.is_none() && is_interactive() && !note.trim().is_empty();
        if mode != Mode::Temporary || !is_typed || edit.is_interrupted {
            return None;
        }
        match result {
            Ok(report) if report.exit == Exit::Refused => print_diagnostic(&report.text),
            Ok(_) => return None,
            Err(error) => print_diagnostic(&format!("{:#}", error.cause)),
        }
        if !ask_confirmation("--temporary keeps no draft. Edit the note and try again?").ok()? {
            return None;
        }
        let (address, is_named) = (prompt_address(address).ok()?.trim().to_owned(), *is_named);
        self.create_draft(Recipient::Address { address, is_named }, note).ok()
    }

    /// A script gets its receipt. A person is not held for a slot's length after she is done.
    fn waits_for_receipt(&self, client: &Client, format: Format) -> bool {
        let network = client.get_core().get_network();
        let parameters = &network.get_config().parameters;
        let is_slow = parameters.slot_s > MAX_SHORT_SLOT_S;
        let is_watched = format != Format::Json && io::stdout().is_terminal();
        !self.no_wait && (self.receipt.is_some() || !is_slow || !is_watched)
    }

    fn send_draft(
        &self,
        client: &Client,
        edit: &mut DraftEdit,
        mode: Mode,
        format: Format,
    ) -> CommandResult {
        let (is_temporary, known_warning) =
            (client.get_profile().is_temporary(), client.get_privacy_warning());
        // A deletion before this step has not covered the new note, and a later one has.
        if edit.draft.has_new_note(&edit.expected_version) {
            edit.store_before_send(client.get_profile())?;
        }
        self.confirm_draft(client, edit, mode)?;
        let draft = &edit.draft;
        if self.queue {
            // `confirm_draft` has asked about several records.
            let options = SendOptions::default().with_several_records();
            let options = options.with_expected_version(edit.expected_version);
            let report = client.queue_draft(draft, &options).map_err(convert_error)?;
            return Ok(create_queue_report(&report, known_warning).with_optional_output());
        }
        let mut words = None;
        let report = block_on(async {
            if mode == Mode::Temporary {
                let codename = client.get_codename().await.map_err(convert_error)?;
                // Before the send, which a kill may interrupt.
                print_codename(
                    words.insert(codename.to_words()),
                    format,
                    &client.get_core().get_network(),
                )
                .context("nothing was sent, because the codename cannot be shown")?;
            }
            let (options, termination) = (
                create_options(self.waits_for_receipt(client, format), is_temporary),
                listen_for_termination()?,
            );
            let options = options.with_expected_version(edit.expected_version);
            client.send_with_options(draft, &options, termination).await.map_err(convert_error)
        })?;
        edit.is_interrupted = matches!(report.outcome, Outcome::Refused(Refusal::Interrupted));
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
            print_warning(match is_temporary {
                true => {
                    "the request's backup has no receipt; send the note again only if `qcf restore` never finds it"
                }
                false => "the request's backup has no receipt; `qcf codename` sends it again",
            });
        }
        let output = create_report(
            &report,
            &edit.draft,
            words.as_deref().map(String::as_str),
            &client.get_core().get_network(),
        );
        // Only there may the result be the one place that shows the codename.
        Ok(if (mode, format) == (Mode::Temporary, Format::Json) {
            output
        } else {
            output.with_optional_output()
        })
    }
}

fn read_note(previous_note: &str) -> Result<Zeroizing<String>, CommandError> {
    let text = read_note_text(MAX_INPUT_SIZE, previous_note);
    text.context("invalid note").or_bad_input()
}
