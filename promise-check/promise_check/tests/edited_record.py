"""Loads the record of a real run that passed, for a test to edit."""

import unittest
from collections.abc import Callable
from pathlib import Path

from ..record import Command, Record
from ..report import Report, judge_record
from ..rules import RULES

RECORD_DIRECTORY = Path(__file__).with_name("records")


class EditedRecordTest(unittest.TestCase):
    scenario = "short"

    def setUp(self) -> None:
        self.record = Record.read(RECORD_DIRECTORY / f"{self.scenario}.jsonl.xz")

    def judge_rule(self, name: str) -> Report:
        return judge_record(self.record, [rule for rule in RULES if rule.name == name])

    def judge_without_p10(self) -> Report:
        """Only the record `acceptances` is of a release that promises P10."""
        return judge_record(self.record, [x for x in RULES if x.promise != "P10"])

    def list_commands(self, name: str, profile: str = "") -> list[Command]:
        """Returns the commands with a result, of the profiles that start with `profile`."""
        return [
            command
            for command in self.record.select(Command)
            if command.name == name
            and command.profile.startswith(profile)
            and command.output
            and "error" not in command.output
        ]

    def find_command(self, name: str, profile: str = "", exit_code: int = 0) -> Command:
        commands = self.list_commands(name, profile)
        return next(item for item in commands if item.exit_code == exit_code)

    def remove_messages(self, profile: str, is_removed: Callable[[dict], bool]) -> None:
        for name in ("fetch", "inbox"):
            for command in self.list_commands(name, profile):
                messages = command.output["messages"]
                messages[:] = [item for item in messages if not is_removed(item)]

    def assert_failure(self, rule: str, text: str, status: str = "violated") -> None:
        report = self.judge_rule(rule)
        verdict = report.verdicts[rule]
        self.assertEqual(verdict.status, status)
        self.assertIn(text, "\n".join(item.message for item in verdict.findings))
        self.assertTrue(report.is_failure(rule))
        self.assertFalse(report.has_passed)
