"""Kills and pauses of mixes, alone and together with the servers."""

import time

from ..scenario import Context
from .crashes import SETTLE_S, restart_processes, restart_servers


def apply_mix_faults(context: Context) -> None:
    cluster = context.cluster
    for index, downtime_s in zip(cluster.mixes, (0, 1, 4, 8), strict=False):
        restart_processes(cluster, "mix", [index], downtime_s)
    for indexes in (cluster.mixes[:1], cluster.mixes):
        cluster.pause(indexes, "mix")
        time.sleep(6)
        cluster.resume(indexes, "mix")
        time.sleep(SETTLE_S)
    restart_processes(cluster, "mix", cluster.mixes, 3)
    # The exits then hold releases that no server has taken.
    cluster.kill(cluster.servers)
    time.sleep(3)
    restart_processes(cluster, "mix", cluster.mixes, 0)
    restart_servers(cluster, cluster.servers, 0)


def lose_mix_disks(context: Context) -> None:
    """The docs forbid a restore for privacy. It must still cause no second delivery."""
    cluster = context.cluster
    for index, is_restored in zip(
        cluster.mixes, (False, True, False, True), strict=False
    ):
        if is_restored:
            cluster.back_up([index], "mix")
            time.sleep(5)
        cluster.kill([index], "mix")
        if is_restored:
            cluster.restore([index], ["data"], "mix")
        else:
            cluster.wipe([index], "mix")
        cluster.start([index], "mix")
        time.sleep(1.5 * SETTLE_S)
