"""After the faults: resolves each outbox, completes each inbox, and reads the servers' files."""

import hashlib
import importlib.util
import re
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
from pathlib import Path

from .client import ADDRESS_DOMAIN, NOTE_PREFIX, Client
from .cluster import Cluster, wait_until
from .period_files import read_logs
from .record import Command, Departure, Disk, FileScan, PeerBlock
from .socks_proxy import SOURCE_HOST
from .tasks import Tasks

# Far above the time that the servers need for their batches once the faults have ended.
OUTBOX_TIMEOUT_S = 200
MAX_FETCH_COUNT = 3
CATCH_UP_TIMEOUT_S = 15
# A pass of the scrub starts 20 s after the previous one.
REPAIR_TIMEOUT_S = 45
VERIFIER_SAMPLE_SIZE = 2
PEER_BLOCK_PATTERN = re.compile(
    r"(?P<time>\S+) +WARN \S+ (?P<line>block\w+ a peer.*? (?:peer|index)=(?P<peer>\d+).*)"
)


def settle_clients(
    cluster: Cluster, create_client: Callable[[str], Client], readers: list[Client]
) -> None:
    commands = cluster.record.select(Command)
    submissions = [item for item in commands if item.name in ("send", "reply")]
    tasks = Tasks(cluster.record)
    departed = {departure.profile for departure in cluster.record.select(Departure)}
    for name in {command.profile for command in submissions} - departed:
        tasks.spawn(partial(resolve_outbox, create_client(name)))
    tasks.join()
    honest = set(cluster.servers) - set(cluster.byzantine_servers)
    wait_until(lambda: not any(map(cluster.list_batches, honest)), OUTBOX_TIMEOUT_S)
    for client in readers:
        tasks.spawn(partial(complete_inbox, client))
    tasks.join()
    if importlib.util.find_spec("py_ecc"):
        saved = [item for item in submissions if item.output.get("outcome") == "saved"]
        for command in saved[-VERIFIER_SAMPLE_SIZE:]:
            client = create_client(command.profile)
            receipt_file = str(command.get_option("--receipt"))
            tasks.spawn(partial(client.run_verifier, receipt_file))
        tasks.join()


def resolve_outbox(client: Client, *options: str) -> None:
    deadline_s = time.monotonic() + OUTBOX_TIMEOUT_S
    while time.monotonic() < deadline_s:
        entries = client.run("outbox", list(options)).output.get("entries", [])
        if all(entry["final"] for entry in entries):
            break
        time.sleep(2)
    if any(entry["outcome"] == "unknown" for entry in entries):
        client.run("outbox --search", [])


def complete_inbox(client: Client) -> None:
    """Fetches until one is fresh, or the fetches fail."""
    for _ in range(MAX_FETCH_COUNT):
        command = client.fetch(is_success_expected=False)
        if command.exit_code == 0 or command.end_s - command.start_s > 10:
            return


def record_disks(cluster: Cluster, is_final: bool) -> None:
    """A final reading waits for each honest server to catch up and to repair its logs."""
    statuses = map(cluster.get_status, cluster.servers)
    height = max(status.get("height") or 0 for status in statuses) if is_final else 0
    start_s = time.monotonic()

    def has_caught_up(index: int) -> bool:
        # A server reports a height before it has written that block's records.
        return (cluster.get_status(index).get("height") or 0) > height

    for index in sorted(set(cluster.servers) - set(cluster.byzantine_servers)):
        directory = cluster.get_directory(index) / "data"
        if is_final:
            elapsed_s = time.monotonic() - start_s
            wait_until(partial(has_caught_up, index), CATCH_UP_TIMEOUT_S - elapsed_s)
        logs = read_logs(directory)
        # A read that overlaps an append can also show a gap, which the next read does not.
        deadline_s = time.monotonic() + (REPAIR_TIMEOUT_S if is_final else 0)
        while time.monotonic() < deadline_s and any(None in x for x in logs.values()):
            time.sleep(0.5)
            logs = read_logs(directory)
        cluster.record.append(Disk(time.time(), index, logs, is_final))


def record_peer_blocks(cluster: Cluster) -> None:
    for index in set(cluster.servers) - set(cluster.byzantine_servers):
        log = (cluster.get_directory(index) / "output.log").read_text(errors="replace")
        for match in PEER_BLOCK_PATTERN.finditer(log):
            time_s = datetime.fromisoformat(match["time"]).timestamp()
            peer_index = int(match["peer"])
            cluster.record.append(PeerBlock(time_s, index, peer_index, match["line"]))


def scan_files(cluster: Cluster, addresses: list[str]) -> None:
    """Searches the stopped servers' and relays' files for user data and panics."""
    secrets = [text.encode() for text in (ADDRESS_DOMAIN, NOTE_PREFIX, SOURCE_HOST)]
    for address in addresses:
        digest = hashlib.sha256(address.encode())
        secrets += [digest.digest(), digest.hexdigest().encode()]

    def list_files(*patterns: str) -> list[Path]:
        paths = (path for item in patterns for path in cluster.directory.glob(item))
        return [path for path in paths if path.is_file()]

    def find_secrets(paths: list[Path]) -> list[str]:
        contents = ((path, path.read_bytes()) for path in paths)
        return [
            f"{path.relative_to(cluster.directory)} holds {secret!r}"
            for path, content in contents
            for secret in secrets
            if secret in content
        ]

    paths = list_files("server-*/**/*", "relay-*/**/*")
    panics = [
        f"{path.parent.name}: {line}"
        for path in list_files("server-*/output.log", "relay-*/output.log")
        for line in re.findall(".*panicked.*", path.read_text(errors="replace"))[:3]
    ]
    control_count = len(find_secrets(list_files("mail/**/*")[:10]))
    cluster.record.append(
        FileScan(time.time(), len(paths), find_secrets(paths), control_count, panics)
    )
