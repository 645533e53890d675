"""Profiles that only sync, each through its own proxy. Half of them queue notes."""

import random
from functools import partial

from ..client import Client
from ..evidence import resolve_outbox
from ..scenario import Context
from ..tasks import Tasks
from ..workload import FILLER_LENGTHS

WRITER_COUNT = 8
SYNC_COUNT = 16
# The rule `sync_shape` compares only the syncs before a profile's first kill.
FIRST_KILLED_SYNC = 12
KILL_PROBABILITY = 0.4
# A sync uploads about 3 s after its start, and ends about 3.5 s later.
MAX_KILL_DELAY_S = 7
# An interrupted upload is resolved by the next sync, and its note leaves with a later one.
MAX_EXTRA_SYNC_COUNT = 16


def queue_notes(context: Context) -> None:
    cluster = context.cluster
    killed = context.draw_servers(cluster.fault_limit)
    cluster.kill(killed)
    users = Tasks(cluster.record)
    for number in range(WRITER_COUNT):
        recipient = context.random.choice(context.workload.registered_readers)
        for role, address in (("writer", recipient.address), ("idle", None)):
            client = context.create_client(f"{role}-{number}", context.create_proxy(0))
            generator = random.Random(context.random.random())
            users.spawn(partial(run_syncs, client, address, generator))
    users.join()
    cluster.start(killed)
    cluster.wait_until_active(killed)


def run_syncs(client: Client, address: str | None, generator: random.Random) -> None:
    """Queues a note to `address`, if there is one, before every other sync."""
    for number in range(SYNC_COUNT):
        if address and number % 2:
            client.queue(address, generator.choice((0, 0, *FILLER_LENGTHS)))
        is_killed = (
            number >= FIRST_KILLED_SYNC and generator.random() < KILL_PROBABILITY
        )
        kill_after_s = generator.uniform(0.01, MAX_KILL_DELAY_S) if is_killed else None
        client.fetch(name="sync", kill_after_s=kill_after_s)
    if not address:
        return
    for _ in range(MAX_EXTRA_SYNC_COUNT):
        upload = client.fetch(name="sync").output.get("upload")
        if upload and upload["is_confirmed"] and not upload["queued_count"]:
            break
    resolve_outbox(client, "--collect")
