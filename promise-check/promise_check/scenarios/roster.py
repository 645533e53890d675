"""Replaces every server under load, and then uses the network file of the founding."""

import time
from functools import partial

from ..scenario import Context
from ..tasks import Tasks
from .crashes import restart_processes
from .links import run_conversation

PARAMETER_CHANGE_COUNT = 6
# A replacement beside f faults exceeds the limit, so the rules of service apply only after it.
SERVICE_DURATION_S = 30


def replace_roster(context: Context) -> None:
    cluster, limit = context.cluster, context.cluster.fault_limit
    offline_reader = context.create_client("offline-reader")
    offline_reader.register()
    context.workload.readers.append(offline_reader)
    context.create_client("early-sender").send(offline_reader.address)
    # This relay has to catch up with a roster of which it knows no server.
    cluster.kill([0], "relay")
    # The first servers to be replaced are dead, as after a seizure.
    cluster.kill(cluster.servers[:limit])
    for start in range(0, len(cluster.servers), limit):
        cluster.replace(cluster.servers[start : start + limit])
        cluster.wait_until_active(cluster.servers)
        time.sleep(3)
    cluster.start([0], "relay")
    for number in range(PARAMETER_CHANGE_COUNT):
        cluster.change_parameters(f"--challenge-difficulty={1001 + number}")
    time.sleep(3)
    restart_processes(cluster, "relay", [1, 2], 6)
    offline_reader.fetch()
    users = Tasks(cluster.record)
    for name, proxy in (("direct", None), ("proxied", context.create_proxy(1.0))):
        users.spawn(partial(run_conversation, context, name, proxy))
    users.join()


def reshare_beside_faults(context: Context) -> None:
    """Replaces a server while f others are dead, and again while f others lie."""
    cluster, limit = context.cluster, context.cluster.fault_limit
    absent, others = cluster.servers[:limit], cluster.servers[limit : 2 * limit]
    replaced = cluster.servers[-1:]
    cluster.kill(absent)
    cluster.replace(replaced)
    time.sleep(SERVICE_DURATION_S)
    cluster.start(absent)
    cluster.wait_until_active(cluster.servers)
    # Every registration now needs the shares of the servers that were absent.
    cluster.kill(others)
    context.create_client("after-absence").register()
    cluster.start(others)
    cluster.wait_until_active(cluster.servers)
    cluster.corrupt(others)
    cluster.set_byzantine_mode(mixing_mode="forge_dealing")
    cluster.replace(replaced)
    cluster.wait_until_active(cluster.servers)
    context.create_client("after-lies").register()
    time.sleep(SERVICE_DURATION_S)
