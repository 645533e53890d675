"""Honest servers keep running, recover in time, and stay within their memory and disk."""

from ..history import History
from ..record import Disk, FileScan, LieCounts, PeerBlock, ServerSample
from ..timeline import MARGIN_S, RETURN_ACTIONS
from ..verdict import Verdict

RECOVERY_LIMIT_S = 15
MIB = 2**20


def check_recovery(history: History, verdict: Verdict) -> None:
    """A server that starts or resumes is active soon, unless another fault intervenes."""
    timeline, longest_s = history.timeline, 0.0
    for fault in timeline.faults:
        if fault.role != "server" or fault.action not in RETURN_ACTIONS:
            continue
        start_s = fault.time_s
        for outage in timeline.outages:
            if outage.contains(start_s, start_s):
                start_s = outage.end_s
        active_s = timeline.find_activation(fault.index, start_s)
        stops = timeline.list_stops("server", fault.index, "kill pause isolate")
        end_s = min(active_s, start_s + RECOVERY_LIMIT_S)
        if fault.index not in timeline.final_honest_servers or any(
            start_s < item.start_s < end_s for item in (*stops, *timeline.outages)
        ):
            continue
        longest_s = max(longest_s, active_s - start_s)
        verdict.expect_in_time(
            active_s - start_s <= RECOVERY_LIMIT_S,
            start_s,
            end_s,
            f"server {fault.index} is active {active_s - start_s:.1f} s after its "
            f"{fault.action}; the limit is {RECOVERY_LIMIT_S} s",
        )
    verdict.notes.append(f"longest {longest_s:.1f} s")


def check_exits(history: History, verdict: Verdict) -> None:
    samples = history.record.select(ServerSample)
    honest = set(range(history.run.server_count)) - history.timeline.byzantine_servers
    for index in sorted(honest):
        stops = history.timeline.list_stops("server", index, "kill begin_replacement")
        exits_s = [
            sample.time_s
            for sample in samples
            if sample.index == index
            and sample.memory_bytes is None
            and not any(
                stop.overlaps(sample.time_s, sample.time_s + MARGIN_S) for stop in stops
            )
        ]
        verdict.expect(
            not exits_s, min(exits_s, default=0), f"server {index} exited by itself"
        )
    for scan in history.record.select(FileScan):
        verdict.expect(not scan.panics, scan.time_s, "; ".join(scan.panics[:3]))


def check_growth(history: History, verdict: Verdict) -> None:
    """Applies the table "Bounds on memory and disk" of docs/development/testing.md."""
    byzantine_servers = history.timeline.byzantine_servers
    disks = [disk for disk in history.record.select(Disk) if disk.is_final]
    if not byzantine_servers or not disks:
        return
    record_count = max(sum(map(len, disk.logs.values())) for disk in disks)
    log_count = max(len(disk.logs) for disk in disks)
    limits = {
        "memory_bytes": (192 + 16 * len(byzantine_servers)) * MIB + 512 * record_count,
        "disk_bytes": (64 + 8 * len(byzantine_servers)) * MIB
        + 1024 * (record_count + 16 * log_count),
        "audit_cache_bytes": (2048 + 128) * MIB,
    }
    samples = history.record.select(ServerSample)
    for name, limit in limits.items():
        largest_growth = 0
        for disk in disks:
            own = [x for x in samples if x.index == disk.index and x.memory_bytes]
            peak = max(own, key=lambda sample: getattr(sample, name))
            growth = getattr(peak, name) - getattr(own[0], name)
            largest_growth = max(largest_growth, growth)
            verdict.expect(
                growth <= limit,
                peak.time_s,
                f"{name} of server {disk.index} grew by {growth}; the limit is {limit}",
            )
        verdict.notes.append(
            f"{name} grew by {largest_growth / MIB:.0f} of {limit / MIB:.0f} MiB"
        )
    verdict.notes.append(f"{record_count} records")


def check_peer_blocks(history: History, verdict: Verdict) -> None:
    """Only Byzantine servers are blocked. While one is, its mode costs that server nothing."""
    for block in history.record.select(PeerBlock):
        verdict.expect(
            block.peer_index in history.timeline.byzantine_servers,
            block.time_s,
            f"server {block.index} blocked an honest one: {block.line}",
        )
    if verdict.check_count:
        verdict.notes.append(
            f"honest servers blocked a peer {verdict.check_count} times"
        )


def check_lie_counts(history: History, verdict: Verdict) -> None:
    """A mode in which no server lied has tested nothing."""
    lie_counts = history.record.select(LieCounts)
    modes = {
        x.detail: x.time_s for x in history.timeline.faults if x.action == "set_mode"
    }
    for mode, time_s in modes.items():
        count = sum(entry.counts.get(mode, 0) for entry in lie_counts)
        verdict.expect(count, time_s, f"no server lied in the mode {mode}")
        verdict.notes.append(f"{mode} {count}")
