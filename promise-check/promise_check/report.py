"""Applies every rule to a record, and prints the verdicts."""

from collections import Counter
from dataclasses import dataclass
from statistics import median

from .history import History
from .record import HostSample, Record
from .rules import NOT_COVERED, RULES, Rule
from .verdict import Verdict

MAX_PRINTED_FINDING_COUNT = 4


@dataclass(frozen=True)
class Report:
    history: History
    verdicts: dict[str, Verdict]

    def is_failure(self, rule_name: str) -> bool:
        status = self.verdicts[rule_name].status
        if status == "not_exercised":
            return rule_name in self.history.run.required_rules
        return status != "holds"

    @property
    def has_passed(self) -> bool:
        return not any(map(self.is_failure, self.verdicts))


def judge_record(record: Record, rules: list[Rule] = RULES) -> Report:
    history = History(record)
    verdicts = {rule.name: Verdict(history) for rule in rules}
    for rule in rules:
        rule.check(history, verdicts[rule.name])
    return Report(history, verdicts)


def print_report(report: Report) -> None:
    history, run = report.history, report.history.run
    result = "passed" if report.has_passed else "FAILED"
    print(f"== {run.scenario}, {run.server_count} servers, seed {run.seed}: {result}")
    print(format_totals(history))
    for rule in RULES:
        verdict = report.verdicts[rule.name]
        mark = "!" if report.is_failure(rule.name) else " "
        counts = f"{len(verdict.findings)} of {verdict.check_count} checks failed"
        columns = f"{rule.promise:9} {rule.name:13} {verdict.status:14}"
        print(f"{mark} {columns} {'; '.join([counts, *verdict.notes])}")
        for finding in verdict.findings[:MAX_PRINTED_FINDING_COUNT]:
            elapsed_s = finding.time_s - run.schedule_start_ms / 1000
            suffix = " (starved host)" if finding.is_starved else ""
            print(f"      at {elapsed_s:.1f} s: {finding.message}{suffix}")
    for promise, subject in NOT_COVERED:
        print(f"  {promise:9} {'':13} {'not_covered':14} {subject}", flush=True)


def format_totals(history: History) -> str:
    outcomes = Counter(
        f"{command.name} "
        + (
            "killed"
            if command.is_killed
            else command.output.get("outcome")
            or command.output.get("freshness")
            or ("failed" if command.exit_code else "done")
        )
        for command in history.commands
        if command.name in ("send", "reply", "fetch", "sync", "register")
    )
    runnable_counts = [x.runnable_count for x in history.record.select(HostSample)]
    totals = ", ".join(f"{name}: {count}" for name, count in sorted(outcomes.items()))
    return (
        f"  {totals}\n  {len(history.timeline.faults)} fault actions; a median of "
        f"{median(runnable_counts or [0]):.0f} runnable tasks on "
        f"{history.run.core_count} cores"
    )
