"""Each command keeps the contract of docs/users/client.md, and the scenario ran to its end."""

from ..history import History
from ..record import ScenarioError
from ..verdict import Verdict

EXIT_CODES = {"saved": 0, "fresh": 0, "refused": 3, "unknown": 4, "stale": 5}
OFFLINE_COMMANDS = ("inbox", "receipt verify", "dismiss")


def check_outputs(history: History, verdict: Verdict) -> None:
    for command in history.commands:
        if command.is_killed or history.is_refused_as_revoked(command):
            continue
        output = command.output
        if "error" in output:
            # The workload gives no bad input, so exit code 2 means a damaged profile.
            is_valid = command.exit_code == 1 and command.name not in OFFLINE_COMMANDS
        else:
            result = output.get("outcome") or output.get("freshness") or ""
            if result == "saved" and output.get("is_backed_up") is False:
                result = "unknown"
            is_valid = bool(output) and command.exit_code == EXIT_CODES.get(result, 0)
        verdict.expect(
            is_valid and not command.is_timed_out,
            command.end_s,
            f"{command.describe()} exited with {command.exit_code}, and printed "
            f"{str(output)[:200]} and {command.error_text!r}",
        )


def check_scenario(history: History, verdict: Verdict) -> None:
    for error in history.record.select(ScenarioError):
        verdict.expect(False, error.time_s, f"the scenario stopped: {error.message}")
    verdict.expect(
        history.timeline.faults, history.commands[0].start_s, "no fault was applied"
    )
