"""Reporters who revoke a seized phone while sources write to them, and f servers lie."""

from functools import partial

from ..scenario import Context
from ..tasks import Tasks
from ..workload import MAX_KILL_DELAY_S, require_acceptance, require_success
from .crashes import restart_servers

REPORTER_COUNT = 2
# A general mode, and a mode of mixing.
MODES = (
    ("forge_share", None),
    ("stale_read", None),
    ("censor", None),
    (None, "forge_acceptance"),
)


def revoke_devices(context: Context) -> None:
    cluster = context.cluster
    cluster.corrupt(context.draw_servers(cluster.fault_limit))
    for number, modes in enumerate(MODES):
        cluster.set_byzantine_mode(*modes)
        revoke_phones(context, f"seized-{number}")
        if number == 1:
            restart_servers(cluster, cluster.servers, 0)


def revoke_phones(context: Context, name_prefix: str) -> None:
    users = Tasks(context.cluster.record)
    for index in range(REPORTER_COUNT):
        users.spawn(partial(revoke_phone, context, f"{name_prefix}-{index}"))
    users.join()


def revoke_phone(context: Context, name: str, is_waiting: bool = True) -> None:
    """Without `is_waiting`, the revocation waits for no earlier batch, and a late receipt stops nothing."""
    require_send = require_success if is_waiting else require_acceptance
    kill_after_s = context.random.uniform(0.01, MAX_KILL_DELAY_S)
    phone, laptop, desk, source = (
        context.create_client(f"{name}-{role}")
        for role in ("phone", "laptop", "desk", "source")
    )
    address, colleague = phone.address, context.workload.registered_readers[0]
    for device in (phone, desk):
        require_success(device.register(address))
    require_send(source.send(address, is_waiting=is_waiting))
    phone.send(colleague.address, is_named=True, is_waiting=is_waiting)
    phone.fetch()

    source.send(address, is_waiting=False)
    concurrent = Tasks(context.cluster.record)
    concurrent.spawn(partial(source.send, address))
    if laptop.register(address, kill_after_s, is_revoking=True).is_killed:
        require_success(laptop.register(address, is_revoking=True))
    require_send(source.send(address))
    concurrent.join()

    # The phone has not fetched since, so only the terms of its send stop it.
    for device in (phone, laptop):
        device.send(colleague.address, is_named=True)
    for device in (phone, desk):
        device.fetch(is_success_expected=False)
    require_success(desk.register(address))
    context.workload.readers += [laptop, desk]
