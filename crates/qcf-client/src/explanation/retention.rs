//! The sentences whose durations follow from the network's period and slot length.

use qcf_protocol::{Network, constants::SLOT_LIFETIME_MS};

use crate::codename::get_backup_slot_delay_ms;

const DAY_MS: u64 = 24 * 3600 * 1000;
/// How long a request can be answered, on every network.
const REPLY_WINDOW_MS: u64 = 30 * DAY_MS;

/// Belongs wherever the user may start a search.
pub fn describe_search(network: &Network) -> String {
    // A period closes at most half a period after its end.
    let deadline_ms = SLOT_LIFETIME_MS.min(get_period_ms(network).saturating_mul(3) / 2);
    format!(
        "Before you send it again, you can search the recipient's mailbox for it, for {}. That finds its \
         receipt, or proves after about {} that it will never arrive. It can show a server or an observer \
         whom you wrote to.",
        format_retention(network),
        format_duration(deadline_ms)
    )
}

/// Belongs wherever a codename is shown.
pub fn describe_codename(network: &Network) -> String {
    format!(
        "With these words and the recipient's address, anyone can read your anonymous requests and their \
         replies, and write as you. They find a request once it is delivered. Use them within {} of a request.",
        format_duration(REPLY_WINDOW_MS.min(get_period_ms(network)))
    )
}

/// Belongs beside the result of every restore, which cannot see a backup before its delivery.
pub fn describe_pending_backups(network: &Network) -> String {
    format!(
        "A request that you sent or backed up less than {} ago, or just before an outage, may still be on \
         its way, though a short note usually takes under {}. Restore again later, before you repeat it.",
        format_duration(
            SLOT_LIFETIME_MS.min(get_period_ms(network)).max(get_backup_slot_delay_ms(network))
        ),
        format_duration(2 * u64::from(network.get_config().parameters.slot_s) * 1000),
    )
}

/// For a restore that has found no backup, which cannot tell a pending request from a deleted one.
pub fn describe_empty_restore(network: &Network) -> String {
    format!(
        "{} The servers may have deleted one that is over {} old, with its backup, whether or not anyone \
         read it. Otherwise check the address.",
        describe_pending_backups(network),
        format_retention(network)
    )
}

/// Belongs beside the time for which replies can come, which may be longer than their retention.
pub fn describe_reply_retention(network: &Network) -> String {
    format!("Fetch each within {}, or the servers may delete it.", format_retention(network))
}

/// Formats the minimum time for which the servers keep a record.
pub(super) fn format_retention(network: &Network) -> String {
    format_duration(get_period_ms(network))
}

fn get_period_ms(network: &Network) -> u64 {
    network.get_schedule().period_ms
}

/// Rounds down, so that a stated retention is never longer than the real one.
fn format_duration(duration_ms: u64) -> String {
    let (unit_ms, name) = [(DAY_MS, "day"), (3_600_000, "hour"), (60_000, "minute")]
        .into_iter()
        .find(|&(unit_ms, _)| duration_ms == unit_ms || duration_ms >= 2 * unit_ms)
        .unwrap_or((1000, "second"));
    let count = duration_ms / unit_ms;
    format!("{count} {name}{}", if count == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duration_is_rounded_down_to_one_unit() {
        for (duration_s, expected) in [
            (1, "1 second"),
            (90, "90 seconds"),
            (600, "10 minutes"),
            (3600, "1 hour"),
            (36 * 3600, "36 hours"),
            (30 * 86_400 - 1, "29 days"),
            (30 * 86_400, "30 days"),
        ] {
            assert_eq!(format_duration(duration_s * 1000), expected);
        }
    }
}
