"""Which deleted period excuses an accepted send without a receipt."""

from dataclasses import replace

from ..record import Run
from .edited_record import EditedRecordTest

RULE_NAMES = ("outbox", "acceptances")


class MissingReceiptTest(EditedRecordTest):
    """Periods have 12 s and slots 1 s. Period 8 is deleted at 132 s, and period 9 at 144 s.

    A note of two records takes the slots that end at 107 and 108 s, in periods 8 and 9.
    """

    scenario = "acceptances"

    def setUp(self) -> None:
        super().setUp()
        run = self.record.select(Run)[0]
        run.schedule_start_ms, run.period_ms = 0, 12_000
        self.send = next(
            send
            for send in self.list_commands("send", "sender")
            if send.output["record_count"] == 2 and send.output["is_accepted"]
        )
        self.send.start_s, self.send.end_s, self.send.exit_code = 102, 103, 4
        self.send.output.update(outcome="unknown", period=9, receipt_due_ms=108_100)
        self.outbox = self.list_commands("outbox", self.send.profile)[-1]
        entries = self.outbox.output["entries"]
        self.entry = next(x for x in entries if x["id"] == self.send.output["id"])
        self.entry.update(outcome="unknown", period=9)
        entries[:] = [self.entry]
        self.outbox.start_s, self.outbox.end_s = 136, 137
        self.searched_entry = self.entry | {"outcome": "saved"}
        self.search = replace(
            self.outbox,
            name="outbox --search",
            start_s=137,
            end_s=138,
            output={"entries": [self.searched_entry]},
        )
        self.record.entries = [run, self.send, self.outbox, self.search]

    def assert_excused(self) -> None:
        for name in RULE_NAMES:
            self.assertEqual(self.judge_rule(name).verdicts[name].status, "holds")

    def assert_not_excused(self) -> None:
        self.assert_failure("outbox", "unknown")
        self.assert_failure("acceptances", "got no receipt")

    def test_long_note_whose_first_period_is_deleted(self) -> None:
        self.assert_excused()

    def test_first_period_that_is_retained(self) -> None:
        self.outbox.start_s, self.outbox.end_s = 130, 131
        self.assert_not_excused()

    def test_note_of_one_record(self) -> None:
        self.send.output["record_count"] = 1
        self.assert_not_excused()

    def test_long_note_within_one_period(self) -> None:
        self.send.output["receipt_due_ms"] = 109_100
        self.assert_not_excused()
        self.send.output["record_count"] = 3
        self.assert_excused()

    def test_entry_that_is_not_final(self) -> None:
        self.entry["final"] = False
        self.assert_not_excused()

    def test_missing_search(self) -> None:
        self.record.entries.remove(self.search)
        self.assert_not_excused()

    def test_search_must_find_an_accepted_note_of_a_retained_period(self) -> None:
        for outcome in ("refused", "unknown"):
            self.searched_entry["outcome"] = outcome
            self.assert_not_excused()
        self.search.end_s = 144
        self.assert_excused()

    def test_killed_send_needs_a_long_note_and_a_start_in_the_earlier_period(
        self,
    ) -> None:
        self.send.exit_code, self.send.output = -9, {}
        self.assert_excused()
        self.send.start_s = 108
        self.assert_not_excused()
        self.send.start_s = 102
        self.entry["note"] = "short"
        self.send.arguments[self.send.arguments.index("--note") + 1] = "short"
        self.assert_not_excused()
