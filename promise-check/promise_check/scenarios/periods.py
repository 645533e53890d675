"""Short periods: rollovers during faults, deleted periods, expired keys and renewals."""

import time
from functools import partial

from ..client import Client
from ..evidence import record_disks
from ..record import Run
from ..scenario import Context
from ..tasks import Tasks
from ..workload import require_success
from .crashes import pause_servers, restart_servers

# A period is deleted when the third after it starts.
PERIOD_S = 12
KILL_DELAY_STEP_S = 0.03


def apply_rollovers(context: Context) -> None:
    cluster, workload = context.cluster, context.workload
    workload.tasks.repeat(partial(record_disks, cluster, False), PERIOD_S)
    for client in workload.registered_readers:
        workload.tasks.repeat(client.register, 2 * PERIOD_S)
    users = Tasks(cluster.record)
    for number in range(3):
        users.spawn(partial(miss_period, context, f"offline-{number}"))
    # The renewal comes while the request's period is the newest, the oldest, and deleted.
    for delay in (0, 2, 3):
        users.spawn(partial(renew_late, context, f"expired-{delay}", delay))
    users.spawn(partial(miss_reply, context))
    users.spawn(partial(miss_notice, context))

    run = cluster.record.select(Run)[0]
    backed_up = context.draw_servers(cluster.fault_limit)
    cluster.back_up(backed_up)
    wait_for_period(run, run.get_period(time.time()) + 2, -2)
    restart_servers(cluster, cluster.servers, 3)
    wait_for_period(run, run.get_period(time.time()) + 1, -2)
    pause_servers(cluster, context.draw_servers(cluster.fault_limit), 4)
    restore = partial(cluster.restore, backed_up, ["data", "keys"])
    restart_servers(cluster, backed_up, 1, restore)
    users.join()


def wait_for_period(run: Run, period: int, offset_s: float = 1) -> None:
    start_s = (run.schedule_start_ms + period * run.period_ms) / 1000
    time.sleep(max(0, start_s + offset_s - time.time()))


def miss_period(context: Context, name: str) -> None:
    """Stays offline until a request is deleted, and then kills fetches ever later."""
    run, client = context.cluster.record.select(Run)[0], context.create_client(name)
    require_success(client.register())
    sender = context.create_client(f"{name}-sender")
    period = require_success(sender.send(client.address)).output["period"]
    wait_for_period(run, period + 4)
    sender.send(client.address)
    kill_after_s = context.random.uniform(0.1, 0.1 + KILL_DELAY_STEP_S)
    while client.fetch(kill_after_s=kill_after_s).is_killed:
        kill_after_s += KILL_DELAY_STEP_S
    client.register()
    dismiss_warnings(client)


def renew_late(context: Context, name: str, delay_period_count: int) -> None:
    """Gets a request after its keys have expired, and renews `delay_period_count` later."""
    run, client = context.cluster.record.select(Run)[0], context.create_client(name)
    last_period = require_success(client.register()).output["last_period"]
    for period in range(last_period - 4, last_period + 1):
        wait_for_period(run, period)
        client.fetch()
    wait_for_period(run, last_period + 1)
    context.create_client(f"{name}-sender").send(client.address)
    client.fetch(is_success_expected=False)
    wait_for_period(run, last_period + 1 + delay_period_count)
    client.register()
    client.fetch()
    dismiss_warnings(client)


def miss_reply(context: Context) -> None:
    """A registered source reads only with plain fetches, and too late for a reply."""
    run = context.cluster.record.select(Run)[0]
    source, reporter = map(context.create_client, ("late-source", "late-reporter"))
    for client in (source, reporter):
        require_success(client.register())
    request_id = require_success(source.send(reporter.address)).output["id"]
    reporter.fetch()
    period = require_success(reporter.reply(request_id)).output["period"]
    wait_for_period(run, period + 4)
    for _ in range(4):
        source.fetch()


def miss_notice(context: Context) -> None:
    """One device is offline, and another unregistered, until a notice's period is deleted."""
    run = context.cluster.record.select(Run)[0]
    names = ("early-device", "other-device", "late-device")
    early, other, late = map(context.create_client, names)
    for client in (early, other):
        require_success(client.register(early.address))
    wait_for_period(run, run.get_period(time.time()) + 3)
    early.fetch(is_success_expected=False)
    early.run("devices", [])
    require_success(late.register(early.address))
    late.fetch()
    late.run("devices", [])


def dismiss_warnings(client: Client) -> None:
    warnings = client.fetch().output.get("stored_warnings", [])
    if warnings:
        client.run("dismiss", [warning["id"] for warning in warnings])
        client.fetch()
