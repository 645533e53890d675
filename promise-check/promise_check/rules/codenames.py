"""P1 and P2 for a profile that has only a codename, as docs/users/codenames.md describes."""

from pathlib import Path

from ..history import History, SavedRecord
from ..record import Command
from ..verdict import Verdict


def check_restores(history: History, verdict: Verdict) -> None:
    for restore in history.list_results("restore"):
        requests = collect_requests(history, restore)
        found_ids = set(restore.output["request_ids"])
        verdict.expect(
            found_ids <= set(requests),
            restore.end_s,
            f"{restore.describe()} lists requests of another codename or address: "
            f"{sorted(found_ids - set(requests))}",
        )
        if restore.output["freshness"] != "fresh":
            continue
        notes = {entry["id"]: entry["note"] for entry in restore.output["entries"]}
        for request_id, request in requests.items():
            if not is_backed_up(history, request, restore.start_s):
                continue
            for record in list_exchange(history, request_id, restore.start_s):
                verdict.expect(
                    request_id in found_ids
                    and record.submission
                    and notes.get(record.id) == record.submission.get_option("--note"),
                    restore.end_s,
                    f"{restore.describe()} is fresh, but lacks {record.describe()}",
                )


def collect_requests(history: History, restore: Command) -> dict[str, Command]:
    """Returns, by id, the requests and follow-ups with the codename and address of `restore`."""
    # The codename's file is named after the profile that created it.
    profiles = {Path(str(restore.get_option("--codename-file"))).stem} | {
        command.profile
        for command in history.list_results("restore")
        if command.arguments == restore.arguments
    }
    return {
        command.output["id"]: command
        for profile in profiles
        for command in history.list_results("send", "reply", profile=profile)
        if command.name == "reply" or command.arguments[0] == restore.arguments[0]
    }


def is_backed_up(history: History, request: Command, time_s: float) -> bool:
    """Returns whether a command had confirmed the backup of `request` before `time_s`."""
    return (request.output["is_backed_up"] and request.end_s < time_s) or any(
        command.exit_code == 0
        and request.end_s < command.start_s
        and command.end_s < time_s
        for command in history.list_results("codename", profile=request.profile)
    )


def list_exchange(
    history: History, request_id: str, time_s: float
) -> list[SavedRecord]:
    """Returns the request `request_id` and its replies, if saved before `time_s`."""
    return [
        record
        for record in history.saved_records.values()
        if record.submission
        and record.saved_s < time_s
        and request_id in (record.id, record.submission.arguments[0])
    ]
