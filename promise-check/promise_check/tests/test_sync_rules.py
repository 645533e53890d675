"""Edits of a run of `syncs`."""

from ..record import Command, LoadOperation
from .edited_record import EditedRecordTest


class SyncTest(EditedRecordTest):
    scenario = "syncs"

    def list_writer_syncs(self, has_note: bool) -> list[Command]:
        syncs = self.list_commands("sync", "writer")
        return [
            x for x in syncs if bool(x.output["upload"]["accepted_ids"]) == has_note
        ]

    def test_unedited_record_passes(self) -> None:
        for rule in ("queue", "sync_shape"):
            self.assertEqual(self.judge_rule(rule).verdicts[rule].status, "holds")

    def test_note_that_is_larger_than_padding(self) -> None:
        for sync in self.list_writer_syncs(has_note=True):
            sync.uploaded_bytes = [size + 500 for size in sync.uploaded_bytes or []]
        self.assert_failure("sync_shape", "sends a note (52), uploaded bytes")

    def test_note_that_takes_longer_than_padding(self) -> None:
        for sync in self.list_writer_syncs(has_note=True):
            sync.end_s += 0.5
        self.assert_failure("sync_shape", "sends a note (52), duration")

    def test_further_connection_for_a_reply(self) -> None:
        for sync in self.list_writer_syncs(has_note=False):
            sync.uploaded_bytes = [*(sync.uploaded_bytes or []), 0]
        self.assert_failure("sync_shape", "awaits a reply (48), connection count")

    def test_writer_with_one_recipient_who_stands_out(self) -> None:
        self.list_writer_syncs(has_note=True)[0].output["stands_out"] = True
        self.assert_failure("sync_shape", "stands out")

    def defer_sync(self, sync: Command, delay_ms: int = 90_000) -> None:
        sync.output["is_deferred"] = True
        sync.output["next_sync_ms"] = sync.output["time_ms"] + delay_ms

    def add_load(self) -> None:
        self.record.entries.append(
            LoadOperation("fetch", 0, 0, "fresh", None, None, None, [])
        )

    def test_deferral_without_a_load(self) -> None:
        self.defer_sync(self.find_command("sync"))
        self.assert_failure("deferrals", "beside 0 operations")
        self.add_load()
        self.assertEqual(
            self.judge_rule("deferrals").verdicts["deferrals"].status, "holds"
        )

    def test_reply_that_a_sync_skips_in_the_random_mailbox(self) -> None:
        self.assertEqual(self.judge_rule("prefix").verdicts["prefix"].status, "holds")
        sync = next(
            x for x in self.list_commands("sync", "source") if x.output["messages"]
        )
        reply_id = sync.output["messages"][0]["id"]
        self.remove_messages(sync.profile, lambda message: message["id"] == reply_id)
        self.assert_failure("prefix", f"{sync.describe()} covers, but did not deliver")

    def test_reply_that_a_revoked_device_skips(self) -> None:
        for command in self.list_commands("fetch") + self.list_commands("sync"):
            if command.output["key_status"] == "valid":
                command.output["key_status"] = "revoked"
                self.remove_messages(command.profile, lambda x: x["kind"] == "reply")
        self.assert_failure("prefix", "covers, but did not deliver")

    def test_long_deferral(self) -> None:
        self.add_load()
        self.defer_sync(self.find_command("sync"), 600_000)
        self.assert_failure("deferrals", "is deferred by 600000 ms")

    def test_deferred_fetch(self) -> None:
        self.add_load()
        self.defer_sync(self.find_command("fetch"))
        self.assert_failure("deferrals", "`qcf fetch")

    def test_repeated_deferral(self) -> None:
        self.add_load()
        for sync in self.list_commands("sync", "idle-0"):
            self.defer_sync(sync)
        self.assert_failure("deferrals", "twice in a row")

    def test_queued_note_that_never_leaves(self) -> None:
        self.list_commands("outbox", "writer-0")[-1].output["entries"].pop()
        self.assert_failure("queue", "is saved 0 times")

    def test_queued_note_that_leaves_twice(self) -> None:
        entries = self.list_commands("outbox", "writer-0")[-1].output["entries"]
        entries.append(entries[0] | {"id": "0" * 64})
        self.assert_failure("queue", "is saved 2 times")

    def test_queued_note_that_is_not_delivered(self) -> None:
        note = self.find_command("send --queue").get_option("--note")
        self.remove_messages("", lambda message: message["note"] == note)
        self.assert_failure("exactly_once", "0 times")
