"""Bounds on the time at which the servers delete a period, by "Periods" of docs/reference/mixing.md."""

import itertools
import math
from functools import cache

from .record import Run
from .timeline import MARGIN_S, Timeline


class Retention:
    def __init__(
        self, run: Run, timeline: Timeline, receipts: list[tuple[int, float]]
    ) -> None:
        """`receipts` has the period of each saved record, and the time of its receipt."""
        self._run = run
        self._timeline = timeline
        self._receipts = receipts
        self._period_s = run.period_ms / 1000
        self.get_earliest_deletion_s = cache(self._compute_earliest_deletion_s)
        self.get_latest_deletion_s = cache(self._compute_latest_deletion_s)

    def get_first_required_period(self, time_s: float) -> int:
        """Returns the first period that the servers must still have at `time_s`."""
        periods = itertools.count()
        return next(x for x in periods if time_s < self.get_earliest_deletion_s(x))

    def _compute_earliest_deletion_s(self, period: int) -> float:
        """After a long outage, `period` has the time that it had left, up to a whole period."""
        deletion_s = self._run.get_deletion_time_s(period)
        end_s = self._run.schedule_start_ms / 1000 + (period + 1) * self._period_s
        min_gap_s = self._run.get_closing_time_s(period) - end_s
        for outage in self._timeline.outages:
            # The last block can still be agreed just after the outage starts.
            start_s = outage.start_s + MARGIN_S
            has_table = end_s - self._period_s < outage.start_s - MARGIN_S
            if (
                has_table
                and outage.end_s - start_s > min_gap_s
                and start_s < deletion_s
            ):
                left_s = min(self._period_s, deletion_s - start_s)
                deletion_s = max(deletion_s, outage.end_s + left_s)
        return deletion_s

    def _compute_latest_deletion_s(self, period: int) -> float:
        """Batches finish in order, so a receipt of a later period follows the last of `period`."""
        later_times_s = (time_s for other, time_s in self._receipts if other > period)
        finish_s = min(later_times_s, default=math.inf)
        deletion_s = max(
            self._run.get_deletion_time_s(period), finish_s + self._period_s
        )
        for fault in sorted(self._timeline.excess_faults, key=lambda x: x.start_s):
            if fault.start_s < deletion_s:
                deletion_s = max(deletion_s, fault.end_s + self._period_s)
        return deletion_s
