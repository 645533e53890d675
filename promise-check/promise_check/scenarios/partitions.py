"""Servers that are cut off from their peers, and still answer relays."""

import time

from ..scenario import Context
from .crashes import SETTLE_S, restart_servers


def apply_partitions(context: Context) -> None:
    """With f + 1 on one side, neither has a quorum."""
    cluster, limit = context.cluster, context.cluster.fault_limit
    cluster.lab_servers = cluster.servers
    restart_servers(cluster, cluster.servers, 0)
    for count, duration_s in ((1, 6), (limit, 15), (limit + 1, 20), (limit + 1, 2)):
        indexes = context.draw_servers(count)
        cluster.isolate(indexes)
        time.sleep(duration_s)
        cluster.heal(indexes)
        cluster.wait_until_active(cluster.servers)
        time.sleep(SETTLE_S)
