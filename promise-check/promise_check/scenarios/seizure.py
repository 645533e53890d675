"""f servers lie and are replaced, while reporters revoke their phones."""

import itertools
import time

from ..scenario import Context
from ..tasks import Tasks
from ..workload import require_success
from .revocation import revoke_phone

# So that some revocation is at each of its steps when the roster changes.
REVOCATION_INTERVAL_S = 8
# Above the 15 s by which `stale_read` lags.
MODE_DURATION_S = 20


def replace_liars_and_revoke(context: Context) -> None:
    """Only liars are replaced, so f servers are faulty at most and service is always expected."""
    cluster = context.cluster
    early = context.create_client("before-reshares")
    require_success(early.register())
    late = context.create_client("after-reshares")
    context.create_client("early-sender").send(late.address, is_waiting=False)

    liars = context.draw_servers(cluster.fault_limit)
    cluster.corrupt(liars)
    numbers = itertools.count()
    users = Tasks(cluster.record)
    users.repeat_open_loop(
        lambda: revoke_phone(context, f"seized-{next(numbers)}", is_waiting=False),
        REVOCATION_INTERVAL_S,
    )
    try:
        for modes in (("forge_share", "forge_acceptance"), ("stale_read", "forge_hop")):
            cluster.set_byzantine_mode(*modes)
            time.sleep(MODE_DURATION_S)
        # As leaders they omit every revocation and every step of the reshare.
        cluster.set_byzantine_mode("censor", "forge_dealing")
        cluster.replace(liars[:1])
        cluster.set_byzantine_mode("withhold")
        cluster.replace(liars[1:])
        cluster.wait_until_active(cluster.servers)
        # Every quorum now needs the shares of all new servers.
        others = [index for index in cluster.servers if index not in liars]
        killed = context.random.sample(others, cluster.fault_limit)
        cluster.kill(killed)
    finally:
        users.stop()
    # The master key is unchanged if old keys open a new request, and new keys an old one.
    require_success(late.register())
    context.create_client("late-sender").send(early.address, is_waiting=False)
    context.workload.readers += [early, late]
    cluster.start(killed)
    cluster.wait_until_active(killed)
