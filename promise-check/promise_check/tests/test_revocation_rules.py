"""Edits of a run of `revocation`."""

from .edited_record import EditedRecordTest

PHONE = "seized-0-0-phone"


class RevocationTest(EditedRecordTest):
    scenario = "revocation"

    def find_named_request(self, profile: str) -> list[dict]:
        """Returns each listing of the named request of `profile`."""
        request_id = self.find_command("send", profile).output["id"]
        inboxes = self.list_commands("inbox", "reporter-0")
        messages = (
            message for inbox in inboxes for message in inbox.output["messages"]
        )
        return [message for message in messages if message["id"] == request_id]

    def test_unedited_record_passes(self) -> None:
        for rule in ("revoked_reads", "revoked_status", "revoked_names"):
            self.assertEqual(self.judge_rule(rule).verdicts[rule].status, "holds")

    def test_later_request_on_a_revoked_device(self) -> None:
        owner_inbox = self.list_commands("inbox", "seized-0-0-laptop")[-1]
        inbox = self.list_commands("inbox", PHONE)[-1]
        inbox.output["messages"] = owner_inbox.output["messages"]
        self.assert_failure("revoked_reads", "is of a revoked device, and has read")

    def test_revoked_device_that_is_not_told(self) -> None:
        self.find_command("fetch", PHONE, 5).output["key_status"] = "valid"
        self.assert_failure("revoked_status", "does not say so")

    def test_false_revocation(self) -> None:
        self.find_command("fetch", "reporter-1").output["key_status"] = "revoked"
        self.assert_failure("revoked_status", "nobody has revoked it")

    def test_verified_name_of_a_revoked_device(self) -> None:
        for message in self.find_named_request(PHONE):
            message["sender"] = message["revoked_sender"]
        self.assert_failure("revoked_names", "of a revoked device, with the sender")

    def test_unverified_name_of_the_owner(self) -> None:
        for message in self.find_named_request("seized-0-0-laptop"):
            message["sender"], message["revoked_sender"] = None, message["sender"]
        self.assert_failure("revoked_names", "nobody has revoked it")

    def test_missing_warning_before_a_revocation(self) -> None:
        self.assertEqual(self.judge_rule("notices").verdicts["notices"].status, "holds")
        for message in self.list_commands("inbox", PHONE)[0].output["messages"]:
            message["warning"] = None
        self.assert_failure("notices", "0 warnings")
