"""Reporters who revoke a seized phone while sources write to them, and f servers lie."""

from functools import partial

from ..scenario import Context
from ..tasks import Tasks
from ..workload import MAX_KILL_DELAY_S, require_success
from .crashes import restart_servers

REPORTER_COUNT = 2
MODES = ("forge_share", "stale_read", "censor", "forge_acceptance")


def revoke_devices(context: Context) -> None:
    cluster = context.cluster
    cluster.corrupt(context.draw_servers(cluster.fault_limit))
    for number, mode in enumerate(MODES):
        setting = "mixing_mode" if mode == "forge_acceptance" else "mode"
        cluster.set_byzantine_mode(mode, setting)
        users = Tasks(cluster.record)
        for index in range(REPORTER_COUNT):
            kill_after_s = context.random.uniform(0.01, MAX_KILL_DELAY_S)
            name = f"seized-{number}-{index}"
            users.spawn(partial(revoke_phone, context, name, kill_after_s))
        users.join()
        if number == 1:
            restart_servers(cluster, cluster.servers, 0)


def revoke_phone(context: Context, name: str, kill_after_s: float) -> None:
    phone, laptop, desk, source = (
        context.create_client(f"{name}-{role}")
        for role in ("phone", "laptop", "desk", "source")
    )
    address, colleague = phone.address, context.workload.registered_readers[0]
    for device in (phone, desk):
        require_success(device.register(address))
    require_success(source.send(address))
    phone.fetch()

    source.send(address, is_waiting=False)
    concurrent = Tasks(context.cluster.record)
    concurrent.spawn(partial(source.send, address))
    if laptop.register(address, kill_after_s, is_revoking=True).is_killed:
        require_success(laptop.register(address, is_revoking=True))
    require_success(source.send(address))
    concurrent.join()

    # The phone has not fetched since, so it does not know.
    for device in (phone, laptop):
        device.send(colleague.address, is_named=True)
    for device in (phone, desk):
        device.fetch(is_success_expected=False)
    require_success(desk.register(address))
    context.workload.readers += [laptop, desk]
