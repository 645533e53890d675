"""Kills, pauses, wipes and restores of servers and relays."""

import time
from collections.abc import Callable
from functools import partial

from ..cluster import Cluster
from ..scenario import Context
from .damage import flip_record_bits

# Service is expected again 5 s after an outage, so this leaves time to measure it.
SETTLE_S = 8


def restart_servers(
    cluster: Cluster,
    indexes: list[int],
    downtime_s: float,
    damage_disks: Callable[[], None] | None = None,
) -> None:
    cluster.kill(indexes)
    if damage_disks:
        damage_disks()
    time.sleep(downtime_s)
    cluster.start(indexes)
    cluster.wait_until_active(set(indexes) - set(cluster.byzantine_servers))
    time.sleep(SETTLE_S if len(indexes) > cluster.fault_limit else 1.5)


def pause_servers(cluster: Cluster, indexes: list[int], duration_s: float) -> None:
    cluster.pause(indexes)
    time.sleep(duration_s)
    cluster.resume(indexes)
    cluster.wait_until_active(indexes)
    time.sleep(SETTLE_S if len(indexes) > cluster.fault_limit else 1.5)


def restart_processes(
    cluster: Cluster, role: str, indexes: list[int], downtime_s: float
) -> None:
    cluster.kill(indexes, role)
    time.sleep(downtime_s)
    cluster.start(indexes, role)
    time.sleep(2)


def apply_one_of_each(context: Context) -> None:
    cluster, limit = context.cluster, context.cluster.fault_limit
    register_second_device(context)
    indexes = context.draw_servers(limit)
    restart_servers(cluster, indexes, 4, partial(cluster.wipe, indexes))
    pause_servers(cluster, context.draw_servers(limit), 4)
    restart_processes(cluster, "relay", [0], 2)
    pause_servers(cluster, context.draw_servers(limit + 1), 4)
    restart_servers(cluster, cluster.servers, 1, partial(flip_record_bits, context))


def apply_tolerated_faults(context: Context) -> None:
    """At most f servers are faulty at any time, so every command must succeed."""
    cluster, limit = context.cluster, context.cluster.fault_limit
    register_second_device(context)
    backed_up = context.draw_servers(limit)
    cluster.back_up(backed_up)
    time.sleep(SETTLE_S)
    for count in (1, 1, limit):
        restart_servers(cluster, context.draw_servers(count), 5)
        pause_servers(cluster, context.draw_servers(count), 5)
    leaders = []
    for _ in range(limit):
        leaders += context.draw_servers(1)
        cluster.kill(leaders[-1:])
    restart_servers(cluster, leaders, 5, partial(cluster.wipe, leaders))
    # Kills a wiped server while it copies the logs.
    for delay_s in (0.2, 0.6, 1.2):
        cluster.kill(leaders)
        cluster.wipe(leaders)
        cluster.start(leaders)
        time.sleep(delay_s)
    restart_servers(cluster, leaders, 0)
    for names in (["data"], ["data", "keys"]):
        restore = partial(cluster.restore, backed_up, names)
        restart_servers(cluster, backed_up, 1, restore)
    restart_processes(cluster, "relay", [0, 1], 5)
    cluster.pause([2], "relay")
    time.sleep(6)
    cluster.resume([2], "relay")
    time.sleep(3)


def apply_outages(context: Context) -> None:
    cluster, limit = context.cluster, context.cluster.fault_limit
    damaged = context.draw_servers(limit)
    cluster.back_up(damaged)
    time.sleep(3)
    restart_servers(cluster, context.draw_servers(limit + 1), 32)
    pause_servers(cluster, context.draw_servers(limit + 1), 16)
    restart_servers(cluster, cluster.servers, 26)
    restart_servers(cluster, cluster.servers, 0, partial(cluster.wipe, damaged))
    restore = partial(cluster.restore, damaged, ["data"])
    restart_servers(cluster, cluster.servers, 0, restore)
    pause_servers(cluster, cluster.servers, 5)
    restart_processes(cluster, "relay", list(range(len(cluster.relay_addresses))), 5)
    time.sleep(SETTLE_S)


def register_second_device(context: Context) -> None:
    device = context.create_client("second-device")
    device.register(context.workload.registered_readers[1].address)
    device.fetch()
    device.run("devices", [])
    context.workload.readers.append(device)
