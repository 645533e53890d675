"""P12: a revoked device reads no later request, is told so, and is no verified sender."""

from ..history import READ_COMMANDS, History
from ..verdict import Verdict


def check_reads(history: History, verdict: Verdict) -> None:
    for command in history.list_results(*READ_COMMANDS, "watch", "inbox"):
        revocation = history.find_revocation(command)
        if not revocation:
            continue
        submissions = (
            history.submissions.get(x["note"]) for x in command.output["messages"]
        )
        later = [
            item.describe()
            for item in submissions
            if item and item.start_s > revocation.end_s and not history.is_reply(item)
        ]
        verdict.expect(
            not later,
            command.end_s,
            f"{command.describe()} is of a revoked device, and has read {later}",
        )


def check_statuses(history: History, verdict: Verdict) -> None:
    """A fetch without a fresh checkpoint cannot know, and is stale for that reason."""
    for fetch in history.list_results(*READ_COMMANDS):
        is_told = fetch.output.get("key_status") == "revoked"
        if revocation := history.find_revocation(fetch):
            is_current = fetch.output["time_ms"] > 1000 * revocation.end_s
            verdict.expect(
                fetch.exit_code == 5
                and not fetch.output["is_complete"]
                and (is_told or not is_current),
                fetch.end_s,
                f"{fetch.describe()} is of a revoked device, and does not say so",
            )
        elif is_told:
            verdict.expect(
                history.may_be_revoked(fetch, fetch.end_s),
                fetch.end_s,
                f"{fetch.describe()} says that it is revoked, but nobody has revoked it",
            )


def check_names(history: History, verdict: Verdict) -> None:
    check_earlier_names(history, verdict)
    for command, message in history.iterate_messages():
        submission = history.submissions.get(message["note"])
        if not submission or "--named" not in submission.arguments:
            continue
        subject = f"{command.profile} has message {message['id'][:8]}"
        if history.find_revocation(submission):
            verdict.expect(
                not message["sender"] and message["revoked_sender"],
                command.end_s,
                f"{subject} of a revoked device, with the sender {message['sender']}",
            )
        elif message.get("revoked_sender"):
            verdict.expect(
                history.may_be_revoked(submission, command.end_s),
                command.end_s,
                f"{subject} as that of a revoked device, but nobody has revoked it",
            )


def check_earlier_names(history: History, verdict: Verdict) -> None:
    """After a fresh fetch, no sender is verified whose address has revoked since the send."""
    for fetch, inbox in history.iterate_fetches():
        if fetch.exit_code != 0:
            continue
        revocations = [
            item
            for item in history.revocations
            if item.exit_code == 0 and item.end_s < fetch.start_s
        ]
        for message in inbox.output["messages"]:
            send = history.submissions.get(message["note"])
            address = message.get("sender") or message.get("revoked_sender")
            if send and any(
                item.arguments[0] == address and send.end_s < item.start_s
                for item in revocations
            ):
                verdict.expect(
                    not message["sender"],
                    inbox.end_s,
                    f"{inbox.profile} has message {message['id'][:8]} from before a "
                    f"revocation, with the sender {address}",
                )
