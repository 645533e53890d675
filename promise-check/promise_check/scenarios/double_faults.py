"""Two faults at once in the middle of a batch, beside liars and a user on a slow link."""

import time
from functools import partial

from ..scenario import Context
from ..tasks import Tasks
from .batches import wait_for_stage
from .crashes import restart_servers
from .links import run_conversation

LINK_ROUND_TRIP_S = 1.2
# Above the 12 s after which a send is refused.
OUTAGE_DURATION_S = 20


def apply_pairs(context: Context) -> None:
    """Half of the f servers lie throughout, and the others fail together with a relay."""
    cluster, limit = context.cluster, context.cluster.fault_limit
    duration_s = (
        1.5 * cluster.read_network()["genesis"]["config"]["parameters"]["slot_s"]
    )
    observer, *candidates = cluster.servers
    liars = context.random.sample(candidates, limit // 2)
    candidates = [index for index in candidates if index not in liars]
    cluster.corrupt(liars)
    users = Tasks(cluster.record)
    proxy = context.create_proxy(LINK_ROUND_TRIP_S)
    users.spawn(partial(run_conversation, context, "slow-link", proxy))

    cluster.set_byzantine_mode("truncate_read", "forge_hop")
    wiped = context.random.sample(candidates, limit - len(liars))
    wait_for_stage(cluster, "later hop", observer)
    cluster.kill([0], "relay")
    restart_servers(cluster, wiped, duration_s, partial(cluster.wipe, wiped))
    cluster.start([0], "relay")

    cluster.set_byzantine_mode("equivocate", "forge_manifest")
    paused = context.random.sample(candidates, limit - len(liars))
    wait_for_stage(cluster, "first hop", observer)
    cluster.pause([1], "relay")
    cluster.pause(paused)
    time.sleep(duration_s)
    cluster.resume(paused)
    cluster.resume([1], "relay")
    cluster.wait_until_active(paused)
    users.join()

    cluster.set_byzantine_mode("false_refusal", "forge_decryption_share")
    killed = context.random.sample(candidates, limit + 1)
    wiped = killed[: limit - len(liars)]
    wait_for_stage(cluster, "later hop", observer)
    cluster.kill([2], "relay")
    restart_servers(cluster, killed, OUTAGE_DURATION_S, partial(cluster.wipe, wiped))
    cluster.start([2], "relay")
    time.sleep(duration_s)
