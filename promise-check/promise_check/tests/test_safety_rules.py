"""Each test makes one statement of a real record false, and expects the matching violation."""

from ..record import Disk, FileScan, ProxyConnection
from ..workload import UNREGISTERED_ADDRESS
from .edited_record import EditedRecordTest


class DurabilityTest(EditedRecordTest):
    def test_unedited_record_passes(self) -> None:
        self.assertTrue(self.judge_without_p10().has_passed)

    def test_too_few_signers(self) -> None:
        self.find_command("send").output["signers"] = [0, 1, 1]
        self.assert_failure("receipts", "with the signers [0, 1]")

    def test_receipt_for_another_record(self) -> None:
        self.find_command("receipt verify").output["id"] = "0" * 64
        self.assert_failure("receipts", "receipt verify gives")

    def test_receipt_that_the_verifier_rejects(self) -> None:
        self.find_command("verifier").output["valid"] = False
        self.assert_failure("verifier", "verifier gives")

    def test_moved_record(self) -> None:
        self.find_command("send").output["position"] += 1
        self.assert_failure("positions", "but others have it at")

    def test_record_twice_in_a_log(self) -> None:
        log = self.record.select(Disk)[0].logs["0/0"]
        log.append(log[0])
        self.assert_failure("positions", "the disk of server 0")

    def test_lost_record(self) -> None:
        output = self.find_command("send").output
        log = self.record.select(Disk)[2].logs[f"0/{output['mailbox']}"]
        del log[output["position"] :]
        self.assert_failure("durability", "server 2 lacks the saved")

    def test_unrepaired_record(self) -> None:
        self.record.select(Disk)[1].logs["0/0"][0] = None
        self.assert_failure("durability", "server 1 has not repaired")

    def test_note_delivered_twice(self) -> None:
        messages = self.list_commands("inbox", "reporter-2")[-1].output["messages"]
        request = next(item for item in messages if item["kind"] == "request")
        messages.append(request | {"id": "0" * 64})
        self.assert_failure("delivery", "has a note twice")

    def test_message_listed_by_two_fetches(self) -> None:
        first, *_, last = self.list_commands("fetch", "reporter-2")
        last.output["messages"] += first.output["messages"]
        self.assert_failure("delivery", "2 fetches of reporter-2")

    def test_message_for_another_profile(self) -> None:
        messages = self.list_commands("inbox", "reporter-1")[-1].output["messages"]
        self.list_commands("inbox", "reporter-2")[-1].output["messages"] += messages
        self.assert_failure("delivery", "which nobody sent to it")

    def test_different_session_keys(self) -> None:
        self.find_command("reply").output["session_key"] = "0" * 64
        self.assert_failure("delivery", "session_key")


class CompletenessTest(EditedRecordTest):
    def test_lost_request(self) -> None:
        request_id = self.find_command("send").output["id"]
        self.remove_messages("reporter-0", lambda message: message["id"] == request_id)
        self.assert_failure("prefix", "did not deliver")
        self.assert_failure("fresh", "lacks 1 saved messages")
        self.assert_failure("complete", "lacks 1 saved messages")
        self.assert_failure("delivery", "the final inbox of reporter-0 lacks 1 of")

    def test_fresh_fetch_that_skips_a_reply_mailbox(self) -> None:
        self.remove_messages("registered-source", lambda item: bool(item["request_id"]))
        self.assert_failure("fresh", "of registered-source is fresh, but lacks")

    def test_fresh_fetch_that_relies_on_an_earlier_check(self) -> None:
        self.remove_messages("source", lambda item: bool(item["request_id"]))
        for fetch in self.list_commands("fetch", "source"):
            fetch.output |= {"checked_time_ms": 1, "request_id": None, "mailboxes": []}
        self.assert_failure("fresh", "fetch` of source is fresh, but lacks")

    def test_fresh_sync_that_skips_a_reply_mailbox_for_over_a_day(self) -> None:
        self.remove_messages("source", lambda item: bool(item["request_id"]))
        for fetch in self.list_commands("fetch", "source"):
            fetch.name, fetch.output["mailboxes"] = "sync", []
        for sync in self.list_commands("sync", "source"):
            for check in sync.output["checks"]:
                check["checked_time_ms"] = 1
        self.assert_failure("fresh", "sync` of source is fresh, but lacks")

    def test_stale_fetch_labeled_fresh(self) -> None:
        fetch = self.find_command("fetch", "source")
        fetch.exit_code, fetch.output["unchecked_mailbox_count"] = 5, 1
        self.assert_failure("fresh", "unchecked_mailbox_count")
        self.assert_failure("interface", "exited with 5")

    def test_short_range(self) -> None:
        self.find_command("fetch", "reporter-0").output["mailboxes"][0]["end"] -= 2
        self.assert_failure("fresh", "before a record with an earlier receipt")

    def test_range_past_the_log(self) -> None:
        self.find_command("fetch").output["mailboxes"][0]["end"] = 10**6
        self.assert_failure("prefix", "past the end of log")

    def test_complete_profile_with_untried_records(self) -> None:
        self.find_command("inbox", "reporter-0").output["untried_record_count"] = 1
        self.assert_failure("complete", "fields disagree")

    def test_warning_of_a_retained_period(self) -> None:
        self.list_commands("inbox")[-1].output["missed_periods"] = [0]
        self.assert_failure("warnings", "retained period 0")


class PeriodTest(EditedRecordTest):
    scenario = "periods"

    def test_unedited_record_passes(self) -> None:
        self.assertTrue(self.judge_without_p10().has_passed)

    def test_deleted_request_without_a_warning(self) -> None:
        for name in ("fetch", "inbox"):
            for command in self.list_commands(name, "offline-0"):
                command.output |= {"missed_periods": [], "stored_warnings": []}
        self.assert_failure("fresh", "of offline-0 is fresh, but lacks")

    def test_period_that_is_not_deleted(self) -> None:
        self.record.select(Disk)[-1].logs["0/0"] = []
        self.assert_failure("durability", "holds log 0/0 15 s after its deletion")

    def test_warning_that_vanishes(self) -> None:
        inboxes = self.list_commands("inbox", "offline-0")
        with_warning = [item for item in inboxes if item.output["missed_periods"]]
        with_warning[-1].output["missed_periods"] = []
        self.assert_failure("warnings", "no longer warns")

    def test_fresh_fetch_with_expired_keys(self) -> None:
        fetch = self.find_command("fetch", "expired-0", exit_code=5)
        fetch.output["freshness"] = "fresh"
        self.assert_failure("expiry", "is fresh in period")

    def test_renewal_without_the_oldest_period(self) -> None:
        self.list_commands("register", "expired-2")[-1].output["first_period"] += 1
        self.assert_failure("shares", "is retained")

    def test_smaller_send_to_an_unregistered_address(self) -> None:
        for send in self.list_commands("send"):
            if send.arguments[0] == UNREGISTERED_ADDRESS:
                send.output["bytes_sent"] -= 1
        self.assert_failure("sizes", "differ in size")


class WriteTest(EditedRecordTest):
    def test_refused_record_in_a_log(self) -> None:
        send = self.find_command("send")
        send.exit_code, send.output["outcome"] = 3, "refused"
        self.assert_failure("refusals", "which is in a log")
        self.assert_failure("outbox", "was refused, and its outbox says saved")

    def test_unresolved_outcome(self) -> None:
        entry = self.list_commands("outbox")[-1].output["entries"][0]
        entry |= {"outcome": "unknown", "final": True}
        self.assert_failure("outbox", "unknown")


class RegistrationTest(EditedRecordTest):
    def test_too_few_shares(self) -> None:
        self.find_command("register").output["valid_shares"] = 2
        self.assert_failure("shares", "2 valid shares")

    def test_accusation_of_an_honest_server(self) -> None:
        self.find_command("register").output["rejected_servers"] = [1]
        self.assert_failure("shares", "names the honest servers {1}")

    def test_missing_notice_of_another_device(self) -> None:
        self.remove_messages("reporter-1", lambda item: item["own_device"] is False)
        self.assert_failure("notices", "reporter-1 has 1 notices and 0 warnings")


class PrivacyTest(EditedRecordTest):
    def test_address_on_a_server(self) -> None:
        self.record.select(FileScan)[0].matches = ["server-0/output.log"]
        self.assert_failure("files", "server-0/output.log")

    def test_scan_that_finds_nothing_in_the_control(self) -> None:
        self.record.select(FileScan)[0].control_match_count = 0
        self.assert_failure("files", "even in the mail sink")

    def test_proxy_connection_to_a_gateway(self) -> None:
        self.record.entries.append(ProxyConnection(0, "127.0.0.1:1"))
        self.assert_failure("proxy", "which is no relay")
