"""The parts of P3 and P7 that a client's output and a server's files can show."""

from itertools import pairwise
from statistics import mean

from ..history import History
from ..record import FileScan, ProxyConnection
from ..verdict import Verdict

MIN_PAIR_COUNT = 80
# About four standard errors at that count.
MAX_RATE_DIFFERENCE = 0.25
BYTE_COUNT_FIELDS = ("bytes_sent", "bytes_received")


def check_send_sizes(history: History, verdict: Verdict) -> None:
    """Compares sends that are close in time, since a relay's key list shrinks with faults.

    Hedging adds calls at random, so pairs within one group give the expected rate of equality.
    """
    addresses = {x.arguments[0] for x in history.commands if x.name == "register"}
    sends = [
        send
        for send in history.list_results("send")
        if send.exit_code == 0 and send.output.get("record_count", 1) == 1
    ]
    mixed_pairs: list[bool] = []
    uniform_pairs: list[bool] = []
    for first, second in pairwise(sends):
        is_mixed = (first.arguments[0] in addresses) != (
            second.arguments[0] in addresses
        )
        is_equal = all(
            first.output[key] == second.output[key] for key in BYTE_COUNT_FIELDS
        )
        (mixed_pairs if is_mixed else uniform_pairs).append(is_equal)
    if min(len(mixed_pairs), len(uniform_pairs)) >= MIN_PAIR_COUNT:
        mixed_rate, uniform_rate = mean(mixed_pairs), mean(uniform_pairs)
        summary = f"{mixed_rate:.0%} of mixed pairs are equal, and {uniform_rate:.0%} of others"
        verdict.notes.append(summary)
        verdict.expect(
            mixed_rate >= uniform_rate - MAX_RATE_DIFFERENCE,
            sends[-1].end_s,
            f"sends to registered and unregistered addresses differ in size: {summary}",
        )


def check_files(history: History, verdict: Verdict) -> None:
    for scan in history.record.select(FileScan):
        verdict.expect(not scan.matches, scan.time_s, "; ".join(scan.matches[:3]))
        verdict.expect(
            scan.file_count and scan.control_match_count,
            scan.time_s,
            "the scan read no file, or found no address even in the mail sink",
        )


def check_proxy_destinations(history: History, verdict: Verdict) -> None:
    for connection in history.record.select(ProxyConnection):
        verdict.expect(
            connection.destination in history.run.relay_addresses,
            connection.time_s,
            f"a client asked its proxy for {connection.destination}, which is no relay",
        )
