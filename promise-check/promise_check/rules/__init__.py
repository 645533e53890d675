"""The rules, by promise. A rule is a function of the history alone."""

from collections.abc import Callable
from dataclasses import dataclass

from ..history import History
from ..verdict import Verdict
from . import (
    acceptance,
    codenames,
    completeness,
    durability,
    interface,
    load,
    mixing,
    privacy,
    registration,
    revocation,
    servers,
    service,
    syncs,
    writes,
)


@dataclass(frozen=True)
class Rule:
    promise: str
    name: str
    check: Callable[[History, Verdict], None]


RULES = [
    Rule("P1", "receipts", durability.check_receipts),
    Rule("P1", "verifier", durability.check_independent_verification),
    Rule("P1", "positions", durability.check_positions),
    Rule("P1", "durability", durability.check_final_disks),
    Rule("P1", "delivery", durability.check_delivery),
    Rule("P1", "threads", durability.check_threads),
    Rule("P2", "prefix", completeness.check_prefixes),
    Rule("P2", "fresh", completeness.check_fresh_fetches),
    Rule("P2", "complete", completeness.check_complete_profiles),
    Rule("P2", "warnings", completeness.check_warnings),
    Rule("P2", "expiry", completeness.check_expired_keys),
    Rule("P2", "restore", codenames.check_restores),
    Rule("P2", "load_reads", load.check_reads),
    Rule("P3", "sizes", privacy.check_send_sizes),
    Rule("P4", "shares", registration.check_shares),
    Rule("P5", "outbox", writes.check_outboxes),
    Rule("P5", "search", writes.check_searches),
    Rule("P5", "refusals", writes.check_refusals),
    Rule("P5", "outage", writes.check_outages),
    Rule("P5", "stale", writes.check_stale_reads),
    Rule("P5", "timeouts", writes.check_timeouts),
    Rule("P5", "load_outcomes", load.check_outcomes),
    Rule("P6", "load_service", load.check_service),
    Rule("P6", "availability", service.check_availability),
    Rule("P6", "deferrals", syncs.check_deferrals),
    Rule("P6", "stalls", service.check_stalls),
    Rule("P6", "accept_stalls", load.check_acceptance_stalls),
    Rule("P6", "slot_stalls", load.check_slot_stalls),
    Rule("P6", "growth", servers.check_growth),
    Rule("P7", "files", privacy.check_files),
    Rule("P7", "proxy", privacy.check_proxy_destinations),
    Rule("P8", "notices", registration.check_notices),
    Rule("P8", "devices", registration.check_devices),
    Rule("P9", "slots", mixing.check_slot_ends),
    Rule("P9", "order", mixing.check_order),
    Rule("P9", "cover_warning", mixing.check_cover_warnings),
    Rule("P10", "acceptances", acceptance.check_acceptances),
    Rule("P10", "exactly_once", acceptance.check_single_delivery),
    Rule("P10", "departures", acceptance.check_departures),
    Rule("P10", "interrupted", acceptance.check_interrupted_sends),
    Rule("P10", "batches", acceptance.check_batches),
    Rule("P10", "queue", syncs.check_queues),
    Rule("P11", "sync_shape", syncs.check_shapes),
    Rule("P12", "revoked_reads", revocation.check_reads),
    Rule("P12", "revoked_status", revocation.check_statuses),
    Rule("P12", "revoked_names", revocation.check_names),
    Rule("Servers", "blame", acceptance.check_blame),
    Rule("Servers", "recovery", servers.check_recovery),
    Rule("Servers", "exits", servers.check_exits),
    Rule("Servers", "blocks", servers.check_peer_blocks),
    Rule("Commands", "interface", interface.check_outputs),
    Rule("Run", "scenario", interface.check_scenario),
    Rule("Run", "lies", servers.check_lie_counts),
]

# A line moves to `RULES` when the product has the feature, or a record can show the promise.
NOT_COVERED = [
    ("P3", "timing and closes on the wire, which `qcf-lab audit` measures"),
    ("P4", "that f servers cannot derive a key"),
    ("P8", "that no certificate for named requests is issued without a notice"),
    ("P9", "an observer's advantage, which `qcf-lab audit` measures"),
    ("P10", "that every record has paid its work, since cover looks the same"),
    ("P11", "small differences between syncs, which `qcf-lab audit` measures"),
    (
        "P12",
        "that a client which ignores its revocation opens nothing, which the simulation checks",
    ),
]
