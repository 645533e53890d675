"""Derives from the faults of a record when service is expected, and when it is impossible."""

import math
from dataclasses import dataclass
from itertools import pairwise
from statistics import median

from .record import Fault, HostSample, Record, Run, ServerSample

# docs/development/testing.md expects service from 5 s after the last excess fault until 1 s before the next.
SERVICE_DELAY_S = 5
MARGIN_S = 1
STARVED_FSYNC_S = 0.5
RETURN_ACTIONS = ("start", "resume", "heal")


@dataclass(frozen=True)
class Interval:
    start_s: float
    end_s: float

    def contains(self, start_s: float, end_s: float) -> bool:
        return self.start_s <= start_s and end_s <= self.end_s

    def overlaps(self, start_s: float, end_s: float) -> bool:
        return self.start_s < end_s and start_s < self.end_s


class Timeline:
    def __init__(self, record: Record, run: Run) -> None:
        self._run = run
        self._host_samples = record.select(HostSample)
        self._samples = record.select(ServerSample)
        self.faults = sorted(record.select(Fault), key=lambda fault: fault.time_s)
        self.byzantine_servers = {
            fault.index for fault in self.faults if fault.action == "corrupt"
        }
        servers = range(run.server_count)
        # Those that are honest at the end, the replacements of Byzantine servers included.
        self.final_honest_servers = {
            index for index in servers if not self.is_byzantine(index, math.inf)
        }
        relays = range(len(run.relay_addresses))
        stopped = [self.list_stops("server", i, "kill pause isolate") for i in servers]
        faulty = [self._list_faulty_intervals(i, "kill pause isolate") for i in servers]
        stopped_relays = [self.list_stops("relay", i, "kill pause") for i in relays]
        unreadable = [self._list_unreadable_intervals(index) for index in servers]
        # No quorum of servers is running and connected.
        self.outages = find_coverage(stopped, run.fault_limit + 1)
        relay_outages = find_coverage(stopped_relays, len(relays))
        self.excess_faults = add_margins(
            find_coverage(faulty, run.fault_limit + 1) + relay_outages
        )
        self._read_outages = add_margins(
            find_coverage(unreadable, run.server_count) + relay_outages
        )

    def is_byzantine(self, index: int, time_s: float) -> bool:
        intervals = self._list_byzantine_intervals(index)
        return any(item.contains(time_s, time_s) for item in intervals)

    def is_service_expected(self, start_s: float, end_s: float) -> bool:
        """Returns whether the faults left a command no excuse to fail."""
        return not any(item.overlaps(start_s, end_s) for item in self.excess_faults)

    def has_readable_server(self, start_s: float, end_s: float) -> bool:
        """Returns whether a relay and an honest server with its disk ran throughout."""
        return not any(item.overlaps(start_s, end_s) for item in self._read_outages)

    def clip_to_service(self, start_s: float, end_s: float) -> Interval | None:
        """Returns the part of a command before any excess fault, if it began in service."""
        for item in self.excess_faults:
            if item.overlaps(start_s, end_s):
                end_s = item.start_s
        return Interval(start_s, end_s) if start_s < end_s else None

    def is_starved(self, start_s: float, end_s: float) -> bool:
        """Returns whether the host had more runnable tasks than cores, or a blocked disk."""
        samples = [
            sample
            for sample in self._host_samples
            if start_s <= sample.time_s + sample.fsync_s and sample.time_s <= end_s
        ]
        return bool(samples) and (
            median(sample.runnable_count for sample in samples) > self._run.core_count
            or max(sample.fsync_s for sample in samples) > STARVED_FSYNC_S
        )

    def list_stops(self, role: str, index: int, actions: str) -> list[Interval]:
        """Returns the times from any of `actions` to the next of `RETURN_ACTIONS`."""
        faults = [
            fault for fault in self.faults if (fault.role, fault.index) == (role, index)
        ]
        ends = [item.time_s for item in faults if item.action in RETURN_ACTIONS]
        return [
            Interval(
                fault.time_s,
                next((end_s for end_s in ends if end_s >= fault.time_s), math.inf),
            )
            for fault in faults
            if fault.action in actions.split()
        ]

    def find_activation(self, index: int, time_s: float) -> float:
        """Returns the time of the first `active` sample of server `index` from `time_s` on."""
        return min(
            (
                sample.time_s
                for sample in self._samples
                if sample.index == index
                and sample.time_s >= time_s
                and sample.state == "active"
            ),
            default=math.inf,
        )

    def _list_unreadable_intervals(self, index: int) -> list[Interval]:
        stops = self.list_stops("server", index, "kill pause")
        return stops + self._list_faulty_intervals(index, "wipe restore")

    def _list_faulty_intervals(self, index: int, actions: str) -> list[Interval]:
        stops = self.list_stops("server", index, f"{actions} begin_replacement")
        return [
            Interval(stop.start_s, self.find_activation(index, stop.end_s))
            for stop in stops
        ] + self._list_byzantine_intervals(index)

    def _list_byzantine_intervals(self, index: int) -> list[Interval]:
        """Each lasts until the end of the next replacement of server `index`."""
        replacements = self.list_stops("server", index, "begin_replacement")
        return [
            Interval(
                fault.time_s,
                min(
                    (x.end_s for x in replacements if x.start_s > fault.time_s),
                    default=math.inf,
                ),
            )
            for fault in self.faults
            if (fault.action, fault.index) == ("corrupt", index)
        ]


def add_margins(faults: list[Interval]) -> list[Interval]:
    return [Interval(x.start_s - MARGIN_S, x.end_s + SERVICE_DELAY_S) for x in faults]


def find_coverage(groups: list[list[Interval]], min_count: int) -> list[Interval]:
    """Returns the maximal intervals that at least `min_count` of `groups` cover."""
    times = sorted(
        {
            time_s
            for group in groups
            for item in group
            for time_s in (item.start_s, item.end_s)
        }
    )
    coverage: list[Interval] = []
    for start_s, end_s in pairwise(times):
        count = sum(any(x.contains(start_s, end_s) for x in group) for group in groups)
        if count < min_count:
            continue
        if coverage and coverage[-1].end_s == start_s:
            start_s = coverage.pop().start_s
        coverage.append(Interval(start_s, end_s))
    return coverage
