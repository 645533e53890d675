"""Edits of times, faults and samples, for the rules about availability and resources."""

from ..record import (
    Fault,
    FileScan,
    HostSample,
    LieCounts,
    PeerBlock,
    Run,
    ScenarioError,
    ServerSample,
)
from .edited_record import EditedRecordTest


class LivenessTest(EditedRecordTest):
    def setUp(self) -> None:
        super().setUp()
        # The first fault kills one server for 4 s, and service is expected for 10 s more.
        self.kill = self.record.select(Fault)[0]
        self.set_runnable_count(1)

    def set_runnable_count(self, runnable_count: int) -> None:
        for sample in self.record.select(HostSample):
            sample.runnable_count, sample.fsync_s = runnable_count, 0

    def delay_results(self, names: list[str], duration_s: float) -> None:
        start_s = self.kill.time_s
        for name in names:
            for command in self.list_commands(name):
                if start_s < command.end_s < start_s + duration_s:
                    command.end_s = start_s + duration_s

    def add_outage(self, duration_s: float) -> None:
        for index in range(4):
            if index != self.kill.index:
                self.record.entries += [
                    Fault(self.kill.time_s, "pause", "server", index),
                    Fault(self.kill.time_s + duration_s, "resume", "server", index),
                ]

    def list_samples(self, index: int) -> list[ServerSample]:
        samples = self.record.select(ServerSample)
        return [sample for sample in samples if sample.index == index]

    def test_stall_of_receipts(self) -> None:
        self.delay_results(["send", "reply"], 4)
        self.assert_failure("stalls", "no receipt for")

    def test_gap_within_the_limit_is_no_stall(self) -> None:
        self.delay_results(["send", "reply"], 2)
        self.assertEqual(self.judge_rule("stalls").verdicts["stalls"].status, "holds")

    def test_stall_of_registrations(self) -> None:
        self.delay_results(["register"], 8)
        self.assert_failure("stalls", "no registration for")

    def test_stall_on_a_starved_host_is_no_pass(self) -> None:
        self.delay_results(["send", "reply"], 4)
        self.set_runnable_count(1000)
        self.assert_failure("stalls", "no receipt for", status="unproven")

    def test_unknown_outcome_with_a_quorum(self) -> None:
        send = self.find_command("send", "sender")
        send.exit_code, send.output["outcome"] = 4, "unknown"
        self.assert_failure("availability", "exited with 4")

    def test_stale_fetch_of_a_single_mailbox_with_a_quorum(self) -> None:
        fetch = self.find_command("fetch", "reporter-2")
        fetch.exit_code, fetch.output["checks"][0]["state"] = 5, "due"
        self.assert_failure("availability", "of reporter-2 exited with 5")

    def test_receipt_without_a_quorum(self) -> None:
        self.add_outage(4)
        self.assert_failure("outage", "exited with 0 without a quorum")

    def test_fetch_past_its_timeout(self) -> None:
        self.add_outage(1000)
        self.find_command("fetch").end_s = self.kill.time_s + 24
        self.assert_failure("timeouts", "ran for 24.0 s")

    def test_server_that_stays_recovering(self) -> None:
        for sample in self.list_samples(self.kill.index):
            sample.state = "recovering"
        self.assert_failure("recovery", f"server {self.kill.index} is active inf s")

    def test_server_that_exits(self) -> None:
        self.list_samples(3)[0].memory_bytes = None
        self.assert_failure("exits", "server 3 exited by itself")

    def test_panic(self) -> None:
        self.record.select(FileScan)[0].panics = ["server-1: thread 'main' panicked"]
        self.assert_failure("exits", "panicked")

    def test_growth_beside_a_byzantine_server(self) -> None:
        self.record.entries.append(Fault(self.kill.time_s, "corrupt", "server", 0))
        sample = self.list_samples(1)[-1]
        sample.memory_bytes = sample.disk_bytes = 2**29
        self.assert_failure("growth", "memory_bytes of server 1")
        self.assert_failure("growth", "disk_bytes of server 1")

    def test_growth_of_the_audit_cache(self) -> None:
        self.record.entries.append(Fault(self.kill.time_s, "corrupt", "server", 0))
        self.list_samples(1)[-1].audit_cache_bytes = 2**31
        self.assertEqual(self.judge_rule("growth").verdicts["growth"].status, "holds")
        self.list_samples(1)[-1].audit_cache_bytes += 2**28
        self.assert_failure("growth", "audit_cache_bytes of server 1")

    def test_blocked_honest_server(self) -> None:
        self.record.entries.append(PeerBlock(self.kill.time_s, 0, 1, "blocking a peer"))
        self.assert_failure("blocks", "server 0 blocked an honest one")

    def test_mode_without_a_lie(self) -> None:
        self.record.entries += [
            Fault(self.kill.time_s, "set_mode", "server", 0, "exhaust"),
            LieCounts(self.kill.time_s, 0, {"flood": 5}),
        ]
        self.assert_failure("lies", "no server lied in the mode exhaust")

    def test_scenario_that_stopped_early(self) -> None:
        self.record.entries.append(ScenarioError(0, "no leader"))
        self.assert_failure("scenario", "no leader")

    def test_required_rule_that_was_not_exercised(self) -> None:
        self.record.select(Run)[0].required_rules.append("growth")
        self.assert_failure("growth", "", status="not_exercised")
