"""The parts of P3 and P7 that a client's output and a server's files can show."""

from itertools import pairwise

from ..history import History
from ..record import FileScan, ProxyConnection
from ..verdict import Verdict

MIN_PAIR_COUNT = 80
BYTE_COUNT_FIELDS = ("bytes_sent", "bytes_received")


def check_send_sizes(history: History, verdict: Verdict) -> None:
    """Compares sends that are close in time, since a relay's key list shrinks with faults.

    Hedging adds calls at random, so only a majority can be equal.
    """
    addresses = {x.arguments[0] for x in history.commands if x.name == "register"}
    sends = [send for send in history.list_results("send") if send.exit_code == 0]
    is_equal = [
        all(first.output[key] == second.output[key] for key in BYTE_COUNT_FIELDS)
        for first, second in pairwise(sends)
        if (first.arguments[0] in addresses) != (second.arguments[0] in addresses)
    ]
    if len(is_equal) >= MIN_PAIR_COUNT:
        summary = f"{sum(is_equal)} of {len(is_equal)} pairs are equal"
        verdict.notes.append(summary)
        verdict.expect(
            2 * sum(is_equal) > len(is_equal),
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
