//! The sentences and values that both the command line and the local page show.

use std::{
    ops::Range,
    time::{Duration, UNIX_EPOCH},
};

use qcf_client::{KeyStatus, Message, MessageKind, SessionKey, core::NetworkHealth};

pub fn describe_missed_periods(missed: &Range<u32>) -> Option<String> {
    let periods = match missed.len() {
        0 => return None,
        1 => format!("period {}", missed.start),
        _ => format!("periods {} to {}", missed.start, missed.end - 1),
    };
    Some(format!(
        "The servers deleted {periods} before this profile had read to the end; messages may have been missed."
    ))
}

/// `action` is the imperative that tells the user to register.
pub fn describe_key_status(status: KeyStatus, action: &str) -> Option<String> {
    match status {
        KeyStatus::Expiring { end_ms } => Some(format!(
            "The keys of this profile run out at {}. {action} again before then.",
            format_time(end_ms)
        )),
        KeyStatus::Expired => Some(format!(
            "The keys of this profile have run out, so new requests cannot be read. {action} again."
        )),
        KeyStatus::Valid => None,
    }
}

/// Returns `None` for a message that is not a notice.
pub fn describe_notice(message: &Message) -> Option<String> {
    let MessageKind::Notice { is_own_device, time_s, first_period, last_period } = message.kind
    else {
        return None;
    };
    let time = format_time(u64::from(time_s) * 1000);
    Some(if is_own_device {
        format!("This device registered the address at {time}.")
    } else {
        format!(
            "Another device registered this address at {time}, and can read its requests of periods \
             {first_period} to {last_period}. If that was not you, secure the email account and tell \
             your sources to use another address."
        )
    })
}

pub fn describe_foreign_registration(message: &Message) -> Option<String> {
    message.is_foreign_registration().then(|| describe_notice(message)).flatten()
}

pub fn describe_health(health: &NetworkHealth) -> String {
    let NetworkHealth { active_count, quorum, servers, .. } = health;
    let consequence = match health.tolerated_failures {
        None => "No quorum answers: sends are refused and fetches are stale.".to_owned(),
        Some(0) => "The network can take no more failures.".to_owned(),
        Some(1) => "The network can take 1 more failure.".to_owned(),
        Some(count) => format!("The network can take {count} more failures."),
    };
    format!(
        "{active_count} of {} servers are active; a quorum is {quorum}. {consequence}",
        servers.len()
    )
}

pub fn encode_session_key(key: &SessionKey) -> String {
    hex::encode(key.as_bytes())
}

/// Formats agreed time, in Unix milliseconds, as UTC.
pub fn format_time(time_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs((time_ms / 1000).min(u32::MAX.into()));
    humantime::format_rfc3339_seconds(time).to_string().replace('T', " ").replace('Z', " UTC")
}
