"""Edits of a run of `short` with a background load, threads and devices."""

from ..record import Fault, HostSample, Json, LoadOperation
from .edited_record import EditedRecordTest


class LoadTest(EditedRecordTest):
    scenario = "load"

    def list_operations(self, outcome: str) -> list[LoadOperation]:
        return [x for x in self.record.select(LoadOperation) if x.outcome == outcome]

    def find_range(self) -> Json:
        return self.list_operations("fresh")[-1].ranges[0]

    def test_unedited_record_fails_only_for_its_killed_senders(self) -> None:
        """Its build let a killed sender delay a slot by 10 s, and left her outcome unknown."""
        report = self.judge_without_p10()
        failures = list(filter(report.is_failure, report.verdicts))
        self.assertEqual(failures, ["outbox", "stalls", "slot_stalls"])

    def test_range_that_differs_from_the_disks(self) -> None:
        self.find_range()["start"] += 1
        self.assert_failure("load_reads", "differs from the disks")

    def test_fresh_range_that_ends_before_an_earlier_receipt(self) -> None:
        self.find_range()["end"] = 1
        self.assert_failure("load_reads", "began after a receipt for position")

    def test_receipt_for_another_position(self) -> None:
        self.list_operations("saved")[-1].position = 0
        self.assert_failure("durability", "lacks the saved")

    def test_refused_record_in_a_log(self) -> None:
        self.list_operations("saved")[0].outcome = "refused"
        for sample in self.record.select(HostSample):
            sample.runnable_count, sample.fsync_s = 1, 0
        self.assert_failure("load_outcomes", "is in a log")
        self.assert_failure("load_service", "a send is refused")

    def test_late_upload_on_a_starved_host(self) -> None:
        send = self.list_operations("saved")[0]
        send.outcome, send.position = "unknown", None
        send.upload = (send.upload or {}) | {"id": "0" * 64, "is_accepted": False}
        for sample in self.record.select(HostSample):
            sample.time_s, sample.runnable_count = send.start_s, 1000
        self.assert_failure("load_outcomes", "got no receipt")

    def test_fresh_fetch_in_a_partition_without_a_quorum(self) -> None:
        fetch = self.list_operations("fresh")[0]
        for index in range(2):
            self.record.entries += [
                Fault(fetch.start_s - 2, "isolate", "server", index),
                Fault(fetch.end_s, "heal", "server", index),
            ]
        self.assert_failure("load_outcomes", "is fresh without a quorum")

    def test_positions_in_the_order_of_upload(self) -> None:
        for send in self.list_operations("saved"):
            send.position = int(1000 * send.upload["end_s"]) if send.upload else None
        self.assert_failure("order", "keep the order of upload")

    def test_receipt_before_the_end_of_its_slot(self) -> None:
        for verification in self.list_commands("receipt verify"):
            verification.output["time_ms"] -= 1000
        self.assert_failure("slots", "has a slot that ends")

    def test_reply_in_another_thread(self) -> None:
        self.list_commands("inbox", "source")[-1].output["messages"][0]["thread_id"] = (
            "0"
        )
        self.assert_failure("threads", "in the thread 0")

    def test_missing_device(self) -> None:
        self.find_command("devices").output["devices"] = []
        self.assert_failure("devices", "lists 0 of 1 other devices")
