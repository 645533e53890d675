"""Edits for the rules of P10, and for the retention of a period after an outage."""

from ..record import Command, Departure, Disk, Fault, HostSample, Json, ServerSample
from ..report import judge_record
from .edited_record import EditedRecordTest


class DepartureTest(EditedRecordTest):
    scenario = "acceptances"

    def setUp(self) -> None:
        super().setUp()
        profiles = {departure.profile for departure in self.record.select(Departure)}
        self.send = next(
            send
            for send in self.list_commands("send")
            if send.profile in profiles
            and send.arguments[0].startswith("reporter")
            and send.output["record_count"] > 1
        )
        self.recipient = self.send.arguments[0].split("@")[0]
        self.inbox = self.list_commands("inbox", self.recipient)[-1].output["messages"]
        self.message = next(x for x in self.inbox if x["id"] == self.send.output["id"])
        self.log = self.record.select(Disk)[1].logs[f"0/{self.message['mailbox']}"]

    def test_too_few_signers(self) -> None:
        self.send.output["signers"] = [0, 1, 1, 4]
        self.assert_failure("acceptances", "has the signers [0, 1]")

    def test_lost_message(self) -> None:
        self.inbox.remove(self.message)
        self.assert_failure("departures", f"{self.send.profile} 0 times")

    def test_repeated_message(self) -> None:
        self.inbox.append(self.message | {"id": "0" * 64})
        self.assert_failure("departures", "2 times, 1 of them unaltered")

    def test_note_without_its_first_part(self) -> None:
        self.message["note"] = (
            "[Part 1 of 2 is missing.]\n" + self.message["note"][200:]
        )
        self.assert_failure("departures", "1 times, 0 of them unaltered")

    def test_record_missing_on_one_server(self) -> None:
        self.log[self.message["position"]] = "0" * 16
        self.assert_failure("departures", "server 1 has the accepted record")

    def test_record_twice_on_one_server(self) -> None:
        self.log.append(self.log[self.message["position"]])
        self.assert_failure("departures", f"{self.send.profile} 2 times")


class AcceptanceTest(EditedRecordTest):
    scenario = "acceptances"

    def find_refusal(self) -> tuple[Command, Json]:
        """Returns a send that the outage refused, and the last outbox of its profile."""
        send = self.find_command("send", "sender", exit_code=3)
        return send, self.list_commands("outbox", send.profile)[-1].output

    def test_unedited_record_passes(self) -> None:
        self.assertTrue(judge_record(self.record).has_passed)

    def test_accepted_send_that_is_lost(self) -> None:
        send = self.find_command("send", "sender", exit_code=4)
        send.output["id"] = "0" * 64
        self.assert_failure("acceptances", "got no receipt")
        self.assert_failure("exactly_once", "server 0 has the accepted record 00000000")

    def test_refusal_that_loses_its_note(self) -> None:
        _, outbox = self.find_refusal()
        outbox["drafts"] = []
        outbox["entries"] = [x for x in outbox["entries"] if x["outcome"] != "refused"]
        self.assert_failure("interrupted", "is_sent False, is_kept False")

    def test_refused_note_that_is_delivered(self) -> None:
        send, _ = self.find_refusal()
        messages = self.list_commands("inbox", "reporter-0")[-1].output["messages"]
        messages.append(messages[-1] | {"note": send.get_option("--note")})
        self.assert_failure("interrupted", "is_kept True and is_delivered True")
        self.assert_failure("refusals", "which is in a log")

    def test_refusal_after_an_acceptance(self) -> None:
        self.find_refusal()[0].output["is_accepted"] = True
        self.assert_failure("interrupted", "is_kept True")

    def test_only_an_uploaded_send_waits_longer_in_an_outage(self) -> None:
        send = self.find_command("send", exit_code=4)
        entries = self.record.entries
        entries[:] = [
            x
            for x in entries
            if x is send or not isinstance(x, Command | Fault | HostSample)
        ]
        entries += [Fault(send.end_s, "kill", "server", index) for index in range(2)]
        send.end_s += 100
        self.assert_failure("timeouts", "the limit is 27 s")
        send.arguments.remove("--no-wait")
        self.assertEqual(
            self.judge_rule("timeouts").verdicts["timeouts"].status, "holds"
        )
        send.end_s += 50
        self.assert_failure("timeouts", "ran for 150.0 s")
        send.output["id"] = None
        self.assert_failure("timeouts", "the limit is 27 s")

    def test_batch_that_never_finishes(self) -> None:
        self.record.select(ServerSample)[-1].unfinished_batch_count = 3
        self.assert_failure("batches", "ends with 3 unfinished batches")

    def test_blame_of_an_honest_server(self) -> None:
        sample = next(x for x in self.record.select(ServerSample) if x.index == 0)
        sample.blamed_servers = [2]
        self.assert_failure("blame", "server 0 blames the honest servers [2]")
        self.record.entries.append(Fault(sample.time_s, "corrupt", "server", 2))
        self.assertEqual(self.judge_rule("blame").verdicts["blame"].status, "holds")
