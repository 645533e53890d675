"""f servers that run under `qcf-lab serve`, in the modes of docs/development/testing.md."""

import time
from functools import partial

from ..scenario import Context
from .crashes import restart_servers
from .damage import flip_record_bits

# `equivocate`, `flood` and `garbage` get a server blocked for 30 s, so they come last.
LYING_MODES = [
    "forge_share",
    "slow_share",
    "stale_read",
    "truncate_read",
    "forge_receipt",
    "false_refusal",
    "censor",
    "stall",
    "withhold",
    "equivocate",
    "flood",
    "garbage",
]
MIXING_MODES = [
    "forge_hop",
    "repeat_row",
    "equivocate_hop",
    "forge_attestation",
    "forge_decryption_share",
    "forge_check_share",
    "forge_plaintext",
    "withhold_mixing",
    "trickle_mixing",
    "false_complaint",
    "forge_acceptance",
    "forge_manifest",
]
RECOVERY_MODES = ["stale_read", "truncate_read", "withhold", "exhaust"]
HOSTILE_MODES = ["exhaust", "forge_certificate", "flood_records", "invalid_block"]
LYING_MODE_DURATION_S = 8
HOSTILE_MODE_DURATION_S = 35
# Any counter solves a puzzle of this difficulty, so Byzantine servers have unlimited work.
FREE_RECORD_DIFFICULTY = 4


def apply_lying_modes(context: Context) -> None:
    cluster = context.cluster
    cluster.corrupt(context.draw_servers(cluster.fault_limit))
    for mode in LYING_MODES:
        cluster.set_byzantine_mode(mode)
        time.sleep(LYING_MODE_DURATION_S)


def apply_mixing_modes(context: Context) -> None:
    cluster = context.cluster
    cluster.corrupt(context.draw_servers(cluster.fault_limit))
    for number, mode in enumerate(MIXING_MODES):
        cluster.set_byzantine_mode(mixing_mode=mode)
        # A new epoch clears the penalties, with which the liars would get no turn and no job.
        cluster.change_parameters(f"--challenge-difficulty={1001 + number}")
        time.sleep(LYING_MODE_DURATION_S)


def recover_beside_byzantine_servers(context: Context) -> None:
    """f - 1 servers lie while another copies the logs, repairs a record, or is replaced."""
    cluster = context.cluster
    *byzantine_servers, recovering = context.draw_servers(cluster.fault_limit)
    cluster.corrupt(byzantine_servers)
    for mode in RECOVERY_MODES:
        cluster.set_byzantine_mode(mode)
        time.sleep(2)
        restart_servers(cluster, [recovering], 1, partial(cluster.wipe, [recovering]))
        flip_record_bits(context)
        cluster.replace([recovering])
        cluster.wait_until_active([recovering])
        time.sleep(4)


def apply_hostile_mode(mode: str, context: Context) -> None:
    """The restart of all servers clears what the honest ones know about the others."""
    cluster = context.cluster
    cluster.corrupt(context.draw_servers(cluster.fault_limit))
    # A new epoch clears the penalties that the restart has cost the Byzantine leaders.
    cluster.change_parameters("--challenge-difficulty=1001")
    cluster.set_byzantine_mode(mode)
    time.sleep(HOSTILE_MODE_DURATION_S)
    restart_servers(cluster, cluster.servers, 1)
    time.sleep(HOSTILE_MODE_DURATION_S / 2)
