"""P4 and P8: a registration has valid shares, and leaves a notice that the owner sees."""

from ..history import MAX_CLOCK_LEAD_S, History
from ..verdict import Verdict


def check_shares(history: History, verdict: Verdict) -> None:
    run = history.run
    for command in history.list_results("register"):
        output, subject = command.output, command.describe()
        verdict.expect(
            output["valid_shares"] >= run.quorum,
            command.end_s,
            f"{subject} ended with {output['valid_shares']} valid shares",
        )
        accused = {
            index
            for index in output["rejected_servers"]
            if not any(
                history.timeline.is_byzantine(index, time_s)
                for time_s in (command.start_s, command.end_s)
            )
        }
        verdict.expect(
            not accused, command.end_s, f"{subject} names the honest servers {accused}"
        )
        first_period = history.retention.get_first_required_period(
            command.end_s + MAX_CLOCK_LEAD_S
        )
        verdict.expect(
            output["first_period"] <= first_period,
            command.end_s,
            f"{subject} has keys from period {output['first_period']}, "
            f"but period {first_period} is retained",
        )
    commands = history.list_results("register")
    naming_count = sum(bool(item.output["rejected_servers"]) for item in commands)
    if naming_count:
        verdict.notes.append(f"{naming_count} registrations named a server")


def check_notices(history: History, verdict: Verdict) -> None:
    registrations = history.list_results("register")
    attempts = [command for command in history.commands if command.name == "register"]
    for fetch, inbox in history.iterate_fetches():
        own = [item for item in registrations if item.profile == fetch.profile]
        is_fresh = fetch.output["freshness"] == "fresh"
        if not own or not is_fresh or fetch.output["request_id"]:
            continue
        address = own[0].arguments[0]
        notices = [x for x in inbox.output["messages"] if x["kind"] == "notice"]
        foreign_notices = [item for item in notices if not item["own_device"]]
        has_other_device = any(
            item.arguments[0] == address and item.profile != fetch.profile
            for item in attempts
        )
        verdict.expect(
            has_other_device or not foreign_notices,
            inbox.end_s,
            f"{fetch.profile} is warned of a device, but no other one registered",
        )
        if fetch.output["missed_periods"] or history.list_dismissed_inboxes(fetch):
            continue
        earlier = [
            item
            for item in registrations
            if item.arguments[0] == address and item.end_s < fetch.start_s
        ]
        # A device that may be revoked needs no warning.
        revocation_s = max(
            (
                x.end_s
                for x in history.revocations
                if x.arguments[0] == address and x.start_s < inbox.end_s
            ),
            default=0,
        )
        foreign_count = sum(
            item.profile != fetch.profile
            and (item.start_s > revocation_s or item.end_s == revocation_s)
            for item in earlier
        )
        warning_count = sum(bool(item["warning"]) for item in foreign_notices)
        verdict.expect(
            len(notices) >= len(earlier) and warning_count >= foreign_count,
            inbox.end_s,
            f"{fetch.profile} has {len(notices)} notices and {warning_count} warnings "
            f"for {len(earlier)} registrations, of which {foreign_count} are foreign",
        )


def check_devices(history: History, verdict: Verdict) -> None:
    """After a fresh fetch, the list has each other registration whose keys still open a period."""
    registrations = history.list_results("register")
    for listing in history.list_results("devices"):
        fetches = history.list_results("fetch", profile=listing.profile)
        fresh = [x for x in fetches if x.exit_code == 0 and x.end_s <= listing.start_s]
        if not fresh:
            continue
        own = next(x for x in registrations if x.profile == listing.profile)
        end_s = listing.end_s + MAX_CLOCK_LEAD_S
        expected_count = sum(
            item.arguments[0] == own.arguments[0]
            and item.profile != listing.profile
            and item.end_s < fresh[-1].start_s
            and item.output["last_period"]
            >= history.retention.get_first_required_period(end_s)
            for item in registrations
        )
        count = sum(not device["is_own"] for device in listing.output["devices"])
        verdict.expect(
            count >= expected_count,
            listing.end_s,
            f"{listing.profile} lists {count} of {expected_count} other devices",
        )
