"""A Byzantine server is excused only until it is replaced."""

from ..history import History
from ..record import Disk, Fault
from .edited_record import EditedRecordTest

LIAR = 1


class ReplacementTest(EditedRecordTest):
    def setUp(self) -> None:
        super().setUp()
        self.registration = self.list_commands("register")[-1]
        self.registration.output["rejected_servers"] = [LIAR]
        self.record.entries.append(Fault(0, "corrupt", "server", LIAR))
        disks = [disk for disk in self.record.select(Disk) if disk.index == LIAR]
        self.record.entries = [x for x in self.record.entries if x not in disks]

    def replace_liar(self) -> None:
        self.record.entries += [
            Fault(1, "begin_replacement", "server", LIAR),
            Fault(2, "start", "server", LIAR),
        ]

    def test_liar_is_excused(self) -> None:
        for rule in ("shares", "durability"):
            self.assertEqual(self.judge_rule(rule).verdicts[rule].status, "holds")

    def test_replacement_is_not_excused(self) -> None:
        self.replace_liar()
        self.assert_failure("shares", "names the honest servers {1}")
        self.assert_failure("durability", "the disks of servers {1} were not read")

    def test_replacement_does_not_count_as_faulty(self) -> None:
        kill = self.record.select(Fault)[0]
        self.assertNotEqual(kill.index, LIAR)
        times_s = (kill.time_s, kill.time_s + 1)
        self.assertFalse(History(self.record).timeline.is_service_expected(*times_s))
        self.replace_liar()
        self.assertTrue(History(self.record).timeline.is_service_expected(*times_s))
