"""Faults at each stage of a batch and of a DKG, and an outage that outlasts retention."""

import time
from collections.abc import Callable
from functools import partial

from ..cluster import Cluster, ClusterError, wait_until
from ..record import Json
from ..scenario import Context
from ..tasks import Tasks
from ..workload import FILLER_LENGTHS
from .crashes import SETTLE_S, pause_servers, restart_servers
from .periods import PERIOD_S

STAGE_TIMEOUT_S = 60
STAGES: dict[str, Callable[[Json], bool]] = {
    "open": lambda batch: batch["stage"] == "open",
    "first hop": lambda batch: batch["stage"] == "shuffling" and not batch["hop_count"],
    "later hop": lambda batch: batch["stage"] == "shuffling" and batch["hop_count"],
    "decrypting": lambda batch: batch["stage"] == "decrypting",
}
SHARE_DIRECTORY = "keys/mixing"
# From a restart without shares, these delays fall in different steps of the reshare.
RESHARE_DELAYS_S = (0.2, 0.8, 1.5, 3)


def wait_for_stage(cluster: Cluster, stage: str, index: int = 0) -> None:
    """Waits until server `index` reports a batch at `stage`."""

    def has_stage() -> bool:
        return any(map(STAGES[stage], cluster.list_batches(index)))

    if not wait_until(has_stage, STAGE_TIMEOUT_S):
        raise ClusterError(
            f"no batch was at the stage `{stage}` in {STAGE_TIMEOUT_S} s"
        )


def apply_stage_faults(context: Context) -> None:
    cluster, limit = context.cluster, context.cluster.fault_limit
    for stage in STAGES:
        wiped, paused = context.draw_servers(limit), context.draw_servers(limit)
        wait_for_stage(cluster, stage)
        restart_servers(cluster, wiped, 2, partial(cluster.wipe, wiped))
        wait_for_stage(cluster, stage)
        pause_servers(cluster, paused, 4)
        wait_for_stage(cluster, stage)
        restart_servers(cluster, cluster.servers, 0, partial(cluster.wipe, wiped))


def apply_key_faults(context: Context) -> None:
    """f servers lose their shares, and all are killed during each repair but the first. Then one
    is replaced while f - 1 others are dead."""
    cluster, limit = context.cluster, context.cluster.fault_limit

    def has_all_shares() -> bool:
        mixing = cluster.get_status(cluster.servers[0]).get("mixing") or {}
        directories = (cluster.get_directory(index) for index in cluster.servers)
        return mixing.get("key_holders") == len(cluster.servers) and all(
            any(directory.glob(f"{SHARE_DIRECTORY}/*")) for directory in directories
        )

    for delay_s in (None, *RESHARE_DELAYS_S):
        indexes = context.draw_servers(limit)
        cluster.kill(indexes)
        cluster.wipe(indexes, SHARE_DIRECTORY)
        cluster.start(indexes)
        cluster.wait_until_active(indexes)
        time.sleep(delay_s or 3 * SETTLE_S)
        if delay_s:
            restart_servers(cluster, cluster.servers, 0)
        if not wait_until(has_all_shares, 3 * STAGE_TIMEOUT_S):
            raise ClusterError(f"servers {indexes} got no new shares")
    replaced, *killed = context.draw_servers(limit)
    cluster.kill(killed)
    cluster.replace([replaced])
    cluster.start(killed)
    cluster.wait_until_active(cluster.servers)
    time.sleep(SETTLE_S)


def apply_long_outage(context: Context) -> None:
    """By the schedule alone, the servers would delete the periods of the unfinished batches."""
    cluster, workload = context.cluster, context.workload
    for client in workload.registered_readers:
        workload.tasks.repeat(client.register, PERIOD_S / 2)
    visitors = Tasks(cluster.record)
    for filler_length in (0, 0, *FILLER_LENGTHS):
        visitors.spawn(partial(workload.send_and_depart, filler_length))
    visitors.join()
    restart_servers(cluster, cluster.servers, 3.5 * PERIOD_S)
    time.sleep(2 * PERIOD_S)
