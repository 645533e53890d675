"""Edits of a run of `codenames`."""

from ..workload import UNREGISTERED_ADDRESS
from .edited_record import EditedRecordTest


class CodenameTest(EditedRecordTest):
    scenario = "codenames"

    def setUp(self) -> None:
        super().setUp()
        self.restore = self.find_command("restore", "codename-0-source-2").output

    def test_unedited_record_passes(self) -> None:
        self.assertTrue(self.judge_without_p10().has_passed)

    def test_missing_request_from_before_the_codename(self) -> None:
        request = self.find_command("send", "codename-0-source")
        self.restore["request_ids"].remove(request.output["id"])
        self.assert_failure("restore", "is fresh, but lacks")

    def test_missing_follow_up_of_a_restored_profile(self) -> None:
        follow_up = self.find_command("reply", "codename-0-source-1")
        self.restore["request_ids"].remove(follow_up.output["id"])
        self.assert_failure("restore", "is fresh, but lacks")

    def test_missing_reply(self) -> None:
        entries = self.restore["entries"]
        entries.remove(next(entry for entry in entries if entry["kind"] == "reply"))
        self.assert_failure("restore", "is fresh, but lacks")

    def test_request_to_another_address(self) -> None:
        sends = self.list_commands("send", "codename-0-source")
        send = next(x for x in sends if x.arguments[0] == UNREGISTERED_ADDRESS)
        self.restore["request_ids"].append(send.output["id"])
        self.assert_failure("restore", "of another codename or address")

    def test_follow_up_shown_as_a_new_request(self) -> None:
        inbox = self.list_commands("inbox", "codename-0-reporter")[-1]
        for message in inbox.output["messages"]:
            message["is_follow_up"] = False
        self.assert_failure("threads", "with is_follow_up False")
