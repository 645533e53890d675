//! The sentences and values that both the command line and the local page show.

pub use qcf_client::explanation::{NO_QUORUM_TEXT, describe_outage, format_time};
use qcf_client::{
    AnsweredReply, Completeness, Device, DeviceLabel, Digest, InboxSummary, KeyStatus, Mailbox,
    Message, MessageKind, SessionKey, Warning, WarningCause, core::NetworkHealth,
};
use qcf_protocol::{
    LogId,
    archive::{ARCHIVE_FLAG, is_archive},
};

pub const WIPE_CAVEAT: &str = "Flash storage, snapshots and backups may keep copies.";
const SHORT_ID_LENGTH: usize = 8;
/// Too many digits to match by generating device keys.
const DEVICE_ID_LENGTH: usize = 32;
const REVOKED_DEVICE_TEXT: &str = "The keys of this registration are revoked, and open no request that \
    was sent after the revocation. They can still read and answer the earlier ones.";
pub const REVOCATION_RESULT_TEXT: &str =
    "Every other device is revoked, and can read no request that is sent from now on.";
const POSSIBLE_REVOKER_TEXT: &str = "This registration is revoked, but whoever made it may have \
    registered again to revoke your devices, and then reads every request to this address.";
pub const UNKNOWN_DEVICE_ADVICE: &str = "If it is yours or a colleague's, its own list of devices \
    shows the same id, also after a renewal, which adds one. If not, secure the email account, and then revoke it.";

/// Returns one sentence on whether the profile has every message, and if not, why.
pub fn describe_completeness(completeness: &Completeness) -> String {
    let (causes, time) =
        (list_stale_causes(completeness), completeness.get_checked_time_ms().map(format_time));
    match (time, completeness.warnings.is_empty()) {
        _ if !causes.is_empty() => format!("Messages may be missing: {}.", causes.join("; ")),
        (Some(time), true) => format!("Complete up to {time}."),
        (Some(time), false) => {
            format!("Checked up to {time}, but earlier messages may have been missed.")
        }
        (None, true) => "The profile has no mailbox to check.".to_owned(),
        (None, false) => "Earlier messages may have been missed.".to_owned(),
    }
}

/// Returns `None` for a profile without a mailbox or a checkpoint.
pub fn describe_deadline(completeness: &Completeness) -> Option<String> {
    let time = format_time(completeness.get_deadline_ms()?);
    let action = match completeness.key_status {
        Some(status) if status.needs_registration() => "Register and check",
        _ => "Check",
    };
    let reply_limit = match completeness.key_status {
        Some(_) => " A request can be answered for only 30 days after it was sent.",
        None => "",
    };
    Some(format!(
        "{action} again before {time}, when the servers may delete unread messages.{reply_limit}"
    ))
}

/// Returns what a fetch or a renewal has yet to cure.
fn list_stale_causes(completeness: &Completeness) -> Vec<String> {
    let unchecked = match (completeness.count_unchecked_mailboxes(), completeness.mailboxes.len()) {
        (0, _) => None,
        (_, 1) => Some("the mailbox is unchecked".to_owned()),
        (1, total) => Some(format!("1 of {total} mailboxes is unchecked")),
        (count, total) => Some(format!("{count} of {total} mailboxes are unchecked")),
    };
    let untried = match completeness.untried_record_count {
        0 => None,
        1 => Some("1 record awaits decryption".to_owned()),
        count => Some(format!("{count} records await decryption")),
    };
    let keys = match completeness.key_status {
        Some(KeyStatus::Expired) => Some("the keys have run out".to_owned()),
        Some(KeyStatus::Revoked { .. }) => Some("this device is revoked".to_owned()),
        _ => None,
    };
    [unchecked, untried, keys].into_iter().flatten().collect()
}

pub fn describe_warning(warning: &Warning) -> String {
    let subject = match warning.mailbox {
        Mailbox::Own | Mailbox::NoticeArchive | Mailbox::Desk(_) => {
            "Messages to your address".to_owned()
        }
        Mailbox::Random(_) | Mailbox::Shared(_) => "Replies to your requests".to_owned(),
        Mailbox::Reply(id) => format!("Replies to your request {}", format_short_id(&id)),
    };
    let periods = match warning.periods.len() {
        1 => format!("period {}", warning.periods.start),
        _ => format!("periods {} to {}", warning.periods.start, warning.periods.end - 1),
    };
    let cause = match warning.cause {
        WarningCause::Deleted => {
            format!("the servers deleted {periods} before this profile had read to the end")
        }
        WarningCause::MissingKey => format!("this profile has no key for {periods}"),
    };
    let (start, end) = (format_time(warning.times_ms.start), format_time(warning.times_ms.end));
    format!("{subject} between {start} and {end} may have been missed: {cause}.")
}

/// `action` is the imperative that tells the user to register.
pub fn describe_key_status(completeness: &Completeness, action: &str) -> Option<String> {
    match completeness.key_status? {
        KeyStatus::Expiring { end_ms } => Some(format!(
            "The keys of this profile run out at {}. {action} again before then.",
            format_time(end_ms)
        )),
        KeyStatus::Expired => Some(format!(
            "The keys of this profile have run out, so new requests cannot be read. {action} again."
        )),
        KeyStatus::Revoked { time_ms } if completeness.is_revoked_by_this_profile => Some(format!(
            "This profile began to revoke the other devices at {}, and reads nothing that is sent to the \
             address until it has its new keys. If that has stopped, revoke them again, and what has been \
             sent meanwhile arrives.",
            format_minute(time_ms)
        )),
        KeyStatus::Revoked { time_ms } => Some(format!(
            "Another device revoked this one at {}. That device reads every request to the address, and \
             this one reads none. If that was you or a colleague: {action} again, and what has been \
             sent meanwhile arrives. If not, someone else can read your mail: secure it, and then revoke \
             the other devices.",
            format_minute(time_ms)
        )),
        KeyStatus::Valid => None,
    }
}

/// Returns `None` for a message that needs no answer.
pub fn describe_answer_state(message: &Message) -> Option<String> {
    match message.is_answered {
        true => Some("Answered".to_owned()),
        false => Some(format!("Reply deadline: {}", format_minute(message.reply_deadline_ms?))),
    }
}

pub fn describe_answered_reply(reply: AnsweredReply) -> String {
    match reply {
        AnsweredReply::Own(id) => format!("It answers your reply {}.", format_short_id(&id)),
        AnsweredReply::Other => "It answers none of the replies on this device, but one that \
            another device has sent or that you have deleted."
            .to_owned(),
        AnsweredReply::Unstated => "It does not say which reply it answers. That may be one that \
            another device has sent."
            .to_owned(),
    }
}

pub fn describe_expiring_requests(summary: &InboxSummary) -> Option<String> {
    let time = format_minute(summary.first_deadline_ms?);
    Some(match summary.expiring_count {
        1 => format!("An unread request can be answered only until {time}."),
        count => format!(
            "{count} unread requests can be answered for less than a week, the first until {time}."
        ),
    })
}

/// Returns `None` for a message that is not a notice.
pub fn describe_notice(message: &Message) -> Option<String> {
    let MessageKind::Notice { is_own_device, time_s, .. } = message.kind else { return None };
    let (device, time) = (message.device.as_ref()?, format_time(u64::from(time_s) * 1000));
    let label = describe_device(device);
    Some(if message.has_revoked_keys {
        let text = describe_revoked_keys(message.may_have_later_keys && !is_own_device);
        format!("A device registered this address at {time}: {label}. {text}")
    } else if is_own_device {
        format!("One of your devices registered the address at {time}: {label}.")
    } else if message.has_expired_keys {
        format!(
            "Another device registered this address at {time}: {label}. Its keys have run out, but it \
             keeps whatever it has read."
        )
    } else {
        let end = device.keys_end_ms.map_or("its keys run out".to_owned(), format_time);
        format!(
            "Another device registered this address at {time}, and can read its requests until {end}: \
             {label}. It may already have read the requests that came before it registered. \
             {UNKNOWN_DEVICE_ADVICE}"
        )
    })
}

/// Returns `None` unless `message` is a named request or a follow-up that a revoked device may have sent.
pub fn describe_revoked_sender(message: &Message) -> Option<String> {
    if message.is_unverified_follow_up {
        let text = "It claims to continue this thread, but a revoked device may know the thread. Whoever \
            holds that device may have written it, and would read your reply.";
        return Some(text.to_owned());
    }
    Some(format!(
        "It names {}, but comes from a device that the owner of that address has revoked. Whoever \
         holds that device may have written it, and would read your reply.",
        message.revoked_sender.as_ref()?.as_str()
    ))
}

/// Returns `None` for a device that the user knows, unless it is revoked.
pub fn describe_exposure(device: &Device) -> Option<String> {
    if device.is_revoked {
        return Some(describe_revoked_keys(device.needs_warning()).to_owned());
    }
    let start = device.keys_start_ms.map_or("before it registered".to_owned(), format_minute);
    (!device.is_own).then(|| {
        format!(
            "Assume that it has read every request to this address since {start}, also those that \
             came before it registered or that you have deleted. It can answer them as you."
        )
    })
}

/// Returns whether [`REVOCATION_RESULT_TEXT`] is true of `devices`, whose first is this one.
pub fn is_only_device(devices: &[Device]) -> bool {
    devices.iter().enumerate().all(|(index, device)| device.is_revoked == (index > 0))
}

fn describe_revoked_keys(may_be_revoker: bool) -> &'static str {
    if may_be_revoker { POSSIBLE_REVOKER_TEXT } else { REVOKED_DEVICE_TEXT }
}

/// Returns `None` unless another device has revoked this one. No list of devices then has that device.
pub fn describe_revoking_device(completeness: &Completeness) -> Option<String> {
    let Some(KeyStatus::Revoked { time_ms }) = completeness.key_status else { return None };
    (!completeness.is_revoked_by_this_profile).then(|| {
        format!(
            "It registered at {}, revoked all other devices, and reads every request to this address. Its \
             id and name show once this device has registered again.",
            format_minute(time_ms)
        )
    })
}

/// Returns one sentence on whether the list of devices is complete.
pub fn describe_device_list(completeness: &Completeness) -> String {
    let own_mailbox = completeness.mailboxes.iter().find(|status| status.mailbox == Mailbox::Own);
    match own_mailbox.and_then(|it| it.checked_time_ms).filter(|_| completeness.has_all_devices()) {
        Some(time_ms) => format!("The list of devices is complete up to {}.", format_time(time_ms)),
        None => {
            "The list of devices may be incomplete: not all registration notices have been read."
                .to_owned()
        }
    }
}

/// The id comes first, and the name is escaped, because a stranger may have chosen it.
pub fn describe_device(device: &DeviceLabel) -> String {
    let id = format_device_id(device);
    match device.name.as_str() {
        "" => format!("id {id}, without a name"),
        name => format!("id {id}, which calls itself {name:?}"),
    }
}

pub fn describe_foreign_registration(message: &Message) -> Option<String> {
    message.is_foreign_registration().then(|| describe_notice(message)).flatten()
}

pub fn describe_health(health: &NetworkHealth) -> String {
    let NetworkHealth { active_count, quorum, servers, .. } = health;
    let consequence = match health.tolerated_failures {
        None if *active_count > 0 => {
            "Blocks are finalized, but no address can register while fewer are active.".to_owned()
        }
        None if servers.iter().all(|server| server.is_link_failure) => {
            let cause = servers.first().and_then(|server| server.cause.as_deref());
            return format!(
                "This device cannot reach the network, so the state of the servers is unknown: {}.",
                cause.unwrap_or_default()
            );
        }
        None => {
            let answering_count = servers.iter().filter(|server| server.height.is_some()).count();
            return format!(
                "{answering_count} of {} servers answer, and {quorum} must agree. No quorum answers: \
                 sends are refused and fetches are stale.",
                servers.len()
            );
        }
        Some(0) => "The network can take no more failures.".to_owned(),
        Some(1) => "The network can take 1 more failure.".to_owned(),
        Some(count) => format!("The network can take {count} more failures."),
    };
    format!(
        "{active_count} of {} servers are active; a quorum is {quorum}. {consequence}",
        servers.len()
    )
}

/// Fails, with the cause, for a new passphrase that could not be typed at the prompt, which drops
/// control characters.
pub fn check_passphrase_characters(passphrase: &str) -> anyhow::Result<()> {
    qcf_io::files::check_text(passphrase)?;
    Ok(qcf_client::check_new_passphrase(passphrase)?)
}

/// The number of an archive is a flag plus the last period in which it is kept.
pub fn describe_log(LogId { period, mailbox }: LogId) -> String {
    match is_archive(period) {
        true => {
            format!("notice archive up to period {}, mailbox {mailbox}", period & !ARCHIVE_FLAG)
        }
        false => format!("period {period}, mailbox {mailbox}"),
    }
}

pub fn encode_session_key(key: &SessionKey) -> String {
    hex::encode(key.as_bytes())
}

pub fn format_device_id(device: &DeviceLabel) -> String {
    device.id.to_string()[..DEVICE_ID_LENGTH].to_owned()
}

pub fn format_short_id(id: &Digest) -> String {
    id.to_string()[..SHORT_ID_LENGTH].to_owned()
}

/// Like [`format_time`], without the seconds.
pub fn format_minute(time_ms: u64) -> String {
    format!("{} UTC", &format_time(time_ms)[.."2000-01-01 00:00".len()])
}
