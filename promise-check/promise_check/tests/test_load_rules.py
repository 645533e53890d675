"""Edits of a run of `short` with a background load, threads and devices."""

from ..record import Fault, HostSample, Json, LoadOperation, Run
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

    def test_little_cover_without_a_warning(self) -> None:
        self.find_command("send").output["privacy_warning"] = None
        self.assert_failure("cover_warning", "has the privacy_warning None")

    def test_warning_with_enough_cover(self) -> None:
        self.record.select(Run)[0].slot_s = 1200
        self.assert_failure("cover_warning", "at a mean cover of 8.000")

    def test_reply_in_another_thread(self) -> None:
        self.list_commands("inbox", "source")[-1].output["messages"][0]["thread_id"] = (
            "0"
        )
        self.assert_failure("threads", "in the thread 0")

    def test_missing_device(self) -> None:
        self.find_command("devices").output["devices"] = []
        self.assert_failure("devices", "lists 0 of 1 other devices")


class LoadStallTest(EditedRecordTest):
    scenario = "acceptances"

    def setUp(self) -> None:
        super().setUp()
        # The first fault kills one server, and service is expected for 10 s more.
        self.start_s = self.record.select(Fault)[0].time_s
        for sample in self.record.select(HostSample):
            sample.runnable_count, sample.fsync_s = 1, 0

    def test_unedited_record_passes(self) -> None:
        for rule in ("accept_stalls", "slot_stalls"):
            self.assertEqual(self.judge_rule(rule).verdicts[rule].status, "holds")

    def test_stall_of_acceptances(self) -> None:
        for send in self.record.select(LoadOperation):
            if send.upload and 0 < send.upload["end_s"] - self.start_s < 4:
                send.upload["end_s"] = self.start_s + 4
        self.assert_failure("accept_stalls", "no acceptance for")

    def test_slot_with_late_receipts(self) -> None:
        for send in self.record.select(LoadOperation):
            if 0 < send.end_s - self.start_s < 8:
                send.end_s = self.start_s + 8
        self.assert_failure("slot_stalls", "a slot had no receipt for")
