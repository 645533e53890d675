//! The commands of a source or a reporter.

mod address;
mod codename;
mod completeness;
pub(super) mod context;
mod delete;
mod devices;
mod fetch;
mod filter;
mod inbox;
mod input;
mod outbox;
mod passphrase;
mod proxy;
mod receipt;
mod register;
mod render;
mod send;
mod thread;
mod ui;
mod watch;

use clap::Subcommand;

use crate::outcome::{CommandResult, Format};

#[derive(Subcommand)]
pub enum Command {
    /// Prove that an email address is yours, and get the keys that read its requests
    Register(Box<register::Arguments>),
    /// List the devices that can read your requests, and mark your own (offline)
    Devices(devices::Arguments),
    /// Send a contact request; it needs no registration
    Send(send::SendArguments),
    /// Download, verify and decrypt what is new in every mailbox of the profile
    Fetch(fetch::FetchArguments),
    /// Fetch the mailboxes that are due, and send one queued note; for a timer or a wake-up
    Sync(fetch::SyncArguments),
    /// Keep fetching every mailbox of the profile, each on its own random schedule
    Watch(watch::Arguments),
    /// Serve a local page to register, write, read and reply in a browser
    Ui(ui::Arguments),
    /// List the fetched messages (offline)
    Inbox(inbox::ListArguments),
    /// Mark messages as read or unread (offline)
    Mark(filter::MarkArguments),
    /// Show a request with its replies and follow-ups, and the notes that you sent (offline)
    Thread(thread::Arguments),
    /// Answer a request, which gives both sides a session key; or follow up on a reply
    Reply(send::ReplyArguments),
    /// Show the words that restore your anonymous requests on another device, and back these up
    Codename(codename::CodenameArguments),
    /// Find the requests that were sent to an address under a codename, and their replies
    Restore(codename::RestoreArguments),
    /// Overwrite and remove a whole profile (offline)
    Wipe(codename::WipeArguments),
    /// List the sent records and the drafts, and collect the receipts that are due
    Outbox(outbox::Arguments),
    /// Overwrite messages, outbox entries or drafts in the profile (offline)
    Delete(delete::Arguments),
    /// End the warning that messages may have been missed (offline)
    Dismiss(completeness::DismissArguments),
    /// Verify or export a receipt (offline)
    #[command(subcommand)]
    Receipt(receipt::Command),
    /// Show the canonical form and the mailbox of an address (offline)
    Address(address::Arguments),
    /// Set, change or remove the passphrase of a profile (offline)
    Passphrase(passphrase::Arguments),
    /// Show, set or remove the proxy that a profile keeps (offline)
    Proxy(proxy::Arguments),
}

impl Command {
    pub fn run(self, format: Format) -> CommandResult {
        crate::runtime::disable_core_dumps()?;
        match self {
            Self::Register(arguments) => register::run(*arguments),
            Self::Devices(arguments) => devices::run(arguments),
            Self::Send(arguments) => send::run_send(arguments, format),
            Self::Fetch(arguments) => fetch::run_fetch(arguments, format),
            Self::Sync(arguments) => fetch::run_sync(arguments, format),
            Self::Watch(arguments) => watch::run(arguments, format),
            Self::Ui(arguments) => ui::run(arguments, format),
            Self::Mark(arguments) => filter::run_mark(arguments),
            Self::Inbox(arguments) => inbox::run_list(arguments, format),
            Self::Thread(arguments) => thread::run(arguments),
            Self::Reply(arguments) => send::run_reply(arguments, format),
            Self::Codename(arguments) => codename::run_codename(arguments),
            Self::Restore(arguments) => codename::run_restore(arguments),
            Self::Wipe(arguments) => codename::run_wipe(arguments),
            Self::Outbox(arguments) => outbox::run(arguments),
            Self::Delete(arguments) => delete::run(arguments),
            Self::Dismiss(arguments) => completeness::run_dismiss(arguments),
            Self::Receipt(command) => receipt::run(command),
            Self::Address(arguments) => address::run(arguments),
            Self::Passphrase(arguments) => passphrase::run(arguments),
            Self::Proxy(arguments) => proxy::run(arguments),
        }
    }
}
