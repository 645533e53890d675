//! `qcf register`.

mod email;
mod imap;
mod sources;

use std::time::Duration;

use anyhow::anyhow;
use clap::Args;
use qcf_client::{
    Address, Client, Error, Network,
    register::{
        DeviceName, Event, Proof, REVOCATION_WARNING, RegisterError, RegisterOptions, Registered,
    },
};
use serde_json::json;

use self::sources::ProofArguments;
use super::{
    completeness::list_warnings,
    context::{ClientArguments, convert_error, parse_address},
    input::{ask_confirmation, is_interactive},
};
use crate::{
    describe::{REVOCATION_RESULT_TEXT, describe_device_list, format_time, is_only_device},
    outcome::{CommandError, CommandResult, Exit, Report, print_warning},
    progress::Progress,
    runtime::block_on,
};

#[derive(Args)]
pub struct Arguments {
    /// Your email address
    #[arg(allow_hyphen_values = true)]
    address: String,
    /// What `qcf devices` calls this device. The servers see it too [default: the profile's last]
    #[arg(long, value_name = "NAME", value_parser = DeviceName::parse)]
    device_name: Option<DeviceName>,
    /// Have the missing codes of an unfinished registration mailed again [default with a Maildir
    /// or IMAP]
    #[arg(long)]
    resend: bool,
    /// Discard an unfinished registration; its codes stop working
    #[arg(long)]
    restart: bool,
    /// Stop waiting for mail after this long; the same command continues from there
    #[arg(long, value_name = "SECONDS", default_value_t = RegisterOptions::default().proof_timeout.as_secs())]
    timeout_s: u64,
    /// Cut off every other device of the address, such as a seized phone. Secure your mail first
    #[arg(long)]
    revoke_others: bool,
    /// Do not ask if the address looks mistyped, or before revoking
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    proof: ProofArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let address = parse_address(&arguments.address)?;
    let client = arguments.client.open_client()?;
    confirm_address(&client, &address, arguments.yes)?;
    if arguments.revoke_others {
        confirm_revocation(arguments.yes)?;
    }
    let options = RegisterOptions {
        revoke_others: arguments.revoke_others,
        proof_timeout: Duration::from_secs(arguments.timeout_s),
        resend: arguments.resend || arguments.proof.reads_whole_mailbox(),
        restart: arguments.restart,
        device_name: arguments.device_name.clone(),
    };
    block_on(async {
        let mut source = arguments.proof.open_source(&address, client.get_core()).await?;
        let proof =
            source.as_mut().map_or(Proof::Email, |source| Proof::Challenge(source.as_mut()));
        let progress = Progress::start("waiting for a checkpoint");
        let (mut warned_refusal, mut was_waiting) = (None, false);
        let on_event = |event| match event {
            Event::SendEmail(email) => progress.suspend(|| {
                email::show_email(&email, &address, arguments.proof.email_file.as_deref())
            }),
            Event::Progress(counts) => {
                if let Some(reason) = counts
                    .email_refusal
                    .filter(|reason| warned_refusal.replace(*reason) != Some(*reason))
                {
                    progress.suspend(|| {
                        print_warning(format!(
                            "a server refused the email: {reason}. {REFUSAL_ADVICE}"
                        ))
                    });
                }
                let wait_text = counts.describe_awaited_servers();
                if !std::mem::replace(&mut was_waiting, wait_text.is_some())
                    && let Some(text) = wait_text
                {
                    progress.suspend(|| print_warning(text));
                }
                progress.set_message(&counts.to_string());
            }
        };
        let registered =
            client.register(&address, proof, &options, on_event).await.map_err(add_advice)?;
        let archive_result = client.fetch_earlier_notices().await;
        let profile = client.get_profile();
        let notices = profile.list_foreign_registrations().map_err(convert_error)?;
        let completeness = profile.get_completeness().map_err(convert_error)?;
        list_warnings(&completeness, &notices).iter().for_each(print_warning);
        if let Err(error) = archive_result {
            print_warning(format!("{error}. {}", describe_device_list(&completeness)));
        }
        // Whoever reads the mail may have registered since the block, as while this process was suspended.
        let has_revoked = options.revoke_others
            && is_only_device(&profile.list_devices().map_err(convert_error)?);
        if options.revoke_others && !has_revoked {
            print_warning(LATER_DEVICE_WARNING);
        }
        Ok(create_report(&registered, &client.get_core().get_network(), has_revoked))
    })
}

/// A script gets only a warning, since a registration of a wrong address fails by itself.
fn confirm_address(
    client: &Client,
    address: &Address,
    is_confirmed: bool,
) -> Result<(), CommandError> {
    match client.find_registration_hint(address).map_err(convert_error)? {
        Some(hint) if is_confirmed || !is_interactive() => print_warning(hint),
        Some(hint) if !ask_confirmation(&format!("{hint} Register anyway?"))? => {
            return Err(CommandError::bad_input(anyhow!("no server has seen the address")));
        }
        _ => {}
    }
    Ok(())
}

fn confirm_revocation(is_confirmed: bool) -> Result<(), CommandError> {
    print_warning(REVOCATION_WARNING);
    match is_confirmed || ask_confirmation("Revoke the other devices?")? {
        true => Ok(()),
        false => Err(CommandError::bad_input(anyhow!(
            "no device was revoked, and no server has seen the address. Pass --yes to revoke."
        ))),
    }
}

fn create_report(registered: &Registered, network: &Network, has_revoked: bool) -> Report {
    let Registered { credential, valid_share_count, rejected_servers, .. } = registered;
    let (first_period, last_period) =
        credential.certificate.get_claim(&credential.address).get_periods(network).into_inner();
    // After a long outage, the keys also open the periods that the servers keep beyond the schedule.
    let first_period = credential.keys.keys().copied().fold(first_period, u32::min);
    let keys_end_ms = network.get_schedule().get_period_end_ms(last_period);
    let mut text = format!(
        "Registered {} with {valid_share_count} verified key shares.\nThe keys run out at {}; register again before then.",
        credential.address.as_str(),
        format_time(keys_end_ms),
    );
    if has_revoked {
        text += &format!("\n{REVOCATION_RESULT_TEXT}");
    }
    if !rejected_servers.is_empty() {
        text += &format!(
            "\nServers {rejected_servers:?} sent an invalid token or share, which was not used."
        );
    }
    let json = json!({
        "address": credential.address,
        "valid_shares": valid_share_count,
        "rejected_servers": rejected_servers,
        "first_period": first_period,
        "last_period": last_period,
        "keys_end_ms": keys_end_ms,
        "has_revoked_others": has_revoked,
    });
    Report::new(json, text)
}

/// Adds the command-line options with which the user can continue.
fn add_advice(error: Error) -> CommandError {
    let (error, exit, advice) = match error {
        Error::Register(RegisterError::Profile(error)) => return convert_error(error),
        Error::Register(error @ RegisterError::UnlistedDomain(_)) => {
            (error, Exit::BadInput, CHALLENGE_ADVICE)
        }
        Error::Register(error @ (RegisterError::EmailRefused(_) | RegisterError::NoIntake)) => {
            (error, Exit::Failed, CHALLENGE_ADVICE)
        }
        Error::Register(error @ RegisterError::CodesMissing(_)) => {
            (error, Exit::Failed, MORE_CODES_ADVICE)
        }
        Error::Register(error @ RegisterError::OtherAttempt) => {
            (error, Exit::BadInput, "--restart does that.")
        }
        Error::Register(error @ RegisterError::UnconfirmedRevocation) => {
            (error, Exit::BadInput, "Pass --revoke-others or --restart.")
        }
        Error::Register(error @ (RegisterError::Superseded | RegisterError::GenerationExpired)) => {
            (error, Exit::Failed, "Run the command again to get new mails.")
        }
        Error::Register(error @ RegisterError::RevocationRefused(_)) => {
            (error, Exit::Failed, "The guide for reporters says what you can do.")
        }
        Error::Register(error @ RegisterError::LegacyNetwork) => {
            (error, Exit::Failed, "No server has seen the address.")
        }
        Error::Register(error @ RegisterError::Overloaded { .. }) => (
            error,
            Exit::Failed,
            "The same command continues, and codes that have arrived stay valid.",
        ),
        Error::Register(error @ RegisterError::Replaced) => (error, Exit::Failed, REPLACED_ADVICE),
        Error::Register(error) => (error, Exit::Failed, "Run the command again to continue."),
        error => return convert_error(error),
    };
    CommandError::new(exit, anyhow!("{error}. {advice}"))
}

const LATER_DEVICE_WARNING: &str = "Another device has registered since the revocation, and reads your \
    requests. Unless it is yours or a colleague's, secure your mail and run this command again.";
const REFUSAL_ADVICE: &str = "This command still waits for one. For the challenge proof, stop it and \
    run it with --paste.";
const CHALLENGE_ADVICE: &str =
    "The challenge proof is selected by --paste, --codes, --maildir or --imap.";
const MORE_CODES_ADVICE: &str = "The codes so far are saved. Look in the junk folder too, and run the command again \
    within a day with --paste, --codes, --maildir or --imap; add --resend if mails were lost.";
const REPLACED_ADVICE: &str = "Check that call's result first: if it has registered the address, nothing is left \
    to do, and another run would start a new registration.";
