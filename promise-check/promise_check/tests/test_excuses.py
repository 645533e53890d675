"""What a fault of a mix, an outage and a time budget excuse, and what they do not."""

from dataclasses import replace

from ..record import Fault, HostSample, LoadOperation, Run
from ..report import judge_record
from .edited_record import EditedRecordTest

ABSENT_ID = "0" * 64


class ExcuseTest(EditedRecordTest):
    scenario = "load"

    def setUp(self) -> None:
        super().setUp()
        entries = self.record.entries
        entries[:] = [x for x in entries if not isinstance(x, Fault | HostSample)]
        self.send = self.find_operation("saved")
        self.upload = self.send.upload or {}
        route = self.record.select(Run)[0].get_route(self.upload["slot_end_ms"])
        self.entry, self.exit = route
        self.other_mix = min({0, 1, 2, 3} - set(route))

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
        findings = judge_record(self.record).verdicts[rule].findings
        self.assertEqual(findings, [])

    def test_routes_follow_the_protocol(self) -> None:
        run = self.record.select(Run)[0]
        routes = [
            run.get_route(run.schedule_start_ms + ms) for ms in (1000, 5130, 12000)
        ]
        self.assertEqual(routes, [[0, 1], [0, 2], [3, 2]])

    def test_lost_disk_excuses_only_its_routes(self) -> None:
        self.send.outcome, self.send.position = "unknown", None
        self.add_fault("wipe", "mix", [self.other_mix], self.send.start_s, 1)
        self.assert_failure("load_outcomes", "got no receipt")
        self.assert_failure("load_service", "a send is unknown")
        self.add_fault("wipe", "mix", [self.exit], self.send.start_s, 1)
        self.assert_no_finding("load_outcomes")

    def test_late_loss_of_a_disk_excuses_only_the_receipt_at_the_entry(self) -> None:
        self.send.outcome, self.send.position = "unknown", None
        self.send.end_s += 100
        self.add_fault("wipe", "mix", [self.exit], self.send.start_s + 60, 1)
        self.assert_failure("load_outcomes", "got no receipt")
        self.add_fault("wipe", "mix", [self.entry], self.send.start_s + 60, 1)
        self.assert_no_finding("load_outcomes")
        self.upload["id"] = ABSENT_ID
        self.assert_failure("load_outcomes", "got no receipt")

    def test_send_that_did_not_wait_is_lost_before_its_mix_loses_a_disk(self) -> None:
        send = self.find_command("send", exit_code=4)
        send.output["id"] = ABSENT_ID
        self.add_fault("wipe", "mix", [0, 1, 2, 3], send.end_s + 60, 1)
        self.assert_failure("accepted", "got no receipt")

    def test_stopped_mix_interrupts_only_uploads_to_itself(self) -> None:
        self.send.outcome, self.send.position = "unknown", None
        self.upload |= {"id": ABSENT_ID, "is_accepted": False}
        self.add_fault("kill", "mix", [self.exit], self.send.start_s, 1)
        self.assert_failure("load_outcomes", "got no receipt")

    def test_stopped_mixes_excuse_no_fetch(self) -> None:
        fetch = self.find_operation("fresh")
        fetch.outcome = "stale"
        self.add_fault("kill", "mix", [0, 1], fetch.start_s, 1)
        self.assert_failure("load_service", "a fetch is stale")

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
