"""What an outage, a renewal and a time budget excuse, and what they do not."""

from dataclasses import replace

from ..history import has_warning
from ..record import Fault, HostSample, LoadOperation
from .edited_record import EditedRecordTest

ABSENT_ID = "0" * 64


class ExcuseTest(EditedRecordTest):
    scenario = "load"

    def setUp(self) -> None:
        super().setUp()
        entries = self.record.entries
        entries[:] = [x for x in entries if not isinstance(x, Fault | HostSample)]

    def find_operation(self, outcome: str) -> LoadOperation:
        return next(
            x for x in self.record.select(LoadOperation) if x.outcome == outcome
        )

    def add_fault(
        self,
        action: str,
        role: str,
        indexes: list[int],
        start_s: float,
        duration_s: float,
    ) -> None:
        for index in indexes:
            self.record.entries += [
                Fault(start_s, action, role, index),
                Fault(start_s + duration_s, "start", role, index),
            ]

    def assert_no_finding(self, rule: str) -> None:
        findings = self.judge_rule(rule).verdicts[rule].findings
        self.assertEqual(findings, [])

    def test_outage_excuses_no_lost_receipt(self) -> None:
        send = self.find_operation("saved")
        send.outcome, send.position = "unknown", None
        self.assert_failure("load_service", "a send is unknown")
        self.add_fault("kill", "server", [0, 1, 2, 3], send.start_s + 0.5, 1000)
        self.assert_failure("load_outcomes", "got no receipt")

    def test_failed_read_in_an_outage(self) -> None:
        sync, fetch = self.find_command("sync"), self.find_operation("fresh")
        sync.exit_code, fetch.outcome = 1, "failed"
        self.add_fault("kill", "server", [0, 1, 2], fetch.start_s - 100, 1000)
        self.assert_failure("stale", "a sync failed")
        self.assert_failure("stale", "a fetch failed")
        self.add_fault("kill", "server", [3], fetch.start_s - 100, 1000)
        self.assert_no_finding("stale")

    def test_late_refusal_in_an_outage(self) -> None:
        send = self.find_command("send")
        send.end_s = send.start_s + 20
        self.add_fault("kill", "server", [0, 1], send.start_s - 2, 1000)
        self.assert_failure("timeouts", "ran for 20.0 s without a quorum")

    def test_fetch_that_fails_within_its_budget_or_exceeds_it(self) -> None:
        fetches = self.list_commands("fetch")
        fetch = next(x for x in fetches if x.get_option("--time-budget-s"))
        fetch.exit_code, fetch.end_s = 1, fetch.start_s + 0.5
        self.assert_failure("availability", "exited with 1 after 0.5 s")
        fetch.exit_code, fetch.end_s = 5, fetch.start_s + 4
        self.assert_failure("availability", "ran for 4.0 s")

    def test_search_with_a_false_result(self) -> None:
        outbox = self.list_commands("outbox")[-1]
        saved = next(x for x in outbox.output["entries"] if x["outcome"] == "saved")
        entries = [saved | {"outcome": "unknown"}, saved | {"id": ABSENT_ID}]
        search = replace(outbox, name="outbox --search", output={"entries": entries})
        self.record.entries.append(search)
        self.assert_failure("search", "unknown, which is in a log")
        self.assert_failure("search", "saved, which is in no log")

    def test_renewal_excuses_only_what_its_keys_make_due(self) -> None:
        fetches = self.list_commands("fetch", "reporter-0")
        fetch = next(x for x in fetches if x.is_success_expected and not x.arguments)
        own = {"request_id": None, "state": "unfinished"}
        fetch.exit_code = 5
        fetch.output["checks"] = [own | {"is_notice_archive": True}]
        self.assert_failure("availability", "exited with 5")
        renewal = self.find_command("register", fetch.profile)
        self.record.entries.append(
            replace(renewal, start_s=fetch.start_s, end_s=fetch.end_s)
        )
        self.assert_no_finding("availability")
        for check in (own, {"request_id": ABSENT_ID, "state": "due"}):
            fetch.output["checks"] = [check]
            self.assert_failure("availability", "exited with 5")

    def test_warning_of_the_random_mailbox_excuses_only_a_reply(self) -> None:
        warning = {"request_id": None, "first_period": 0, "last_period": 0}
        output = {"stored_warnings": [warning | {"is_random": True}]}
        fetch = replace(self.list_commands("fetch")[0], output=output)
        self.assertTrue(has_warning(fetch, 0, ABSENT_ID))
        self.assertFalse(has_warning(fetch, 0, None))
        fetch.output["checks"] = [{"request_id": ABSENT_ID}]
        self.assertFalse(has_warning(fetch, 0, ABSENT_ID))
