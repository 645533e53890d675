"""The bounds on a period's deletion, for periods of 12 s that start at time 0."""

import math
import unittest

from ..record import Fault, Record, Run, ServerSample
from ..retention import Retention
from ..timeline import Timeline

RUN = Run("periods", 0, 4, 1, 0, 12_000, ["relay"], [], 1)


def create_retention(
    outage_s: tuple[float, float] | None, receipts: list[tuple[int, float]]
) -> Retention:
    record = Record()
    if outage_s:
        for index in range(2):
            record.entries += [
                Fault(outage_s[0], "kill", "server", index),
                Fault(outage_s[1], "start", "server", index),
                ServerSample(outage_s[1], index, "active", 1, 1),
            ]
    return Retention(RUN, Timeline(record, RUN), receipts)


class RetentionTest(unittest.TestCase):
    def test_schedule_applies_without_a_long_outage(self) -> None:
        for outage_s in (None, (20, 32)):
            retention = create_retention(outage_s, [])
            periods = map(retention.get_first_required_period, (0, 35.9, 36, 48))
            self.assertEqual(list(periods), [0, 0, 1, 2])

    def test_outage_uses_up_no_retention(self) -> None:
        retention = create_retention((30, 100), [(1, 15)])
        times_s = map(retention.get_earliest_deletion_s, range(4))
        self.assertEqual(list(times_s), [105, 112, 112, 72])
        self.assertEqual(retention.get_first_required_period(104), 0)
        self.assertEqual(retention.get_latest_deletion_s(0), 117)

    def test_only_a_late_batch_allows_a_later_deletion(self) -> None:
        for receipt_s, expected_s in ((15, 36), (30, 42), (math.inf, math.inf)):
            retention = create_retention(None, [(1, receipt_s)])
            self.assertEqual(retention.get_latest_deletion_s(0), expected_s)
