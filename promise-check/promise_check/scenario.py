"""Runs one scenario on its own cluster, and writes its record."""

import os
import random
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from . import evidence
from .client import Client
from .cluster import Cluster, ClusterError
from .load import Load
from .monitor import start_monitor
from .record import RecordWriter, Run, ScenarioError
from .socks_proxy import SocksProxy
from .workload import Workload

# The rules that every scenario exercises.
COMMON_RULES = [
    "receipts",
    "positions",
    "durability",
    "delivery",
    "fresh",
    "prefix",
    "shares",
    "outbox",
    "acceptances",
    "exactly_once",
    "departures",
    "batches",
    "blame",
    "availability",
    "stalls",
    "files",
    "notices",
    "exits",
    "interface",
    "threads",
    "cover_warning",
]
LOAD_RULES = [
    "load_reads",
    "load_outcomes",
    "load_service",
    "accept_stalls",
    "slot_stalls",
]
# Users for each send a second of the load, so that a mailbox gets under 10 records a second.
USERS_PER_LOAD_RATE = 200


@dataclass(frozen=True)
class Scenario:
    name: str
    apply_faults: Callable[["Context"], None]
    server_count: int
    required_rules: tuple[str, ...] = ()
    user_count: int = 4000
    period_s: int = 30 * 86_400
    record_difficulty: int = 32
    slot_s: int = 1


@dataclass(frozen=True)
class Options:
    qcf: Path
    qcf_lab: Path
    seed: int
    sends_per_s: float
    server_count: int | None
    load_per_s: int
    base_port: int | None
    slot_s: int | None


class Context:
    """What a scenario acts on. Every client has the network file of the founding."""

    def __init__(self, cluster: Cluster, directory: Path, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self._directory = directory
        self.network_file = directory / "founding-network.toml"
        shutil.copy(cluster.network_file, self.network_file)
        self.workload = Workload(self.create_client, seed)

    def create_client(self, name: str, proxy: SocksProxy | None = None) -> Client:
        cluster = self.cluster
        return Client(
            cluster.qcf,
            cluster.record,
            self._directory,
            self.network_file,
            cluster.directory / "mail",
            name,
            proxy,
        )

    def create_proxy(self, round_trip_s: float, bits_per_s: float = 2e6) -> SocksProxy:
        """Gateways are reachable too, so that dialing one shows in the record."""
        config = self.cluster.read_network()["genesis"]["config"]
        members = config["roster"]["members"]
        gateways = [member["descriptor"]["gateway_address"] for member in members]
        destinations = {*gateways, *self.cluster.relay_addresses}
        return SocksProxy(self.cluster.record, destinations, round_trip_s, bits_per_s)

    def draw_servers(self, count: int) -> list[int]:
        """Returns the current leader, and `count - 1` random other servers."""
        leader = self.cluster.get_leader()
        others = [index for index in self.cluster.servers if index != leader]
        return [leader, *self.random.sample(others, count - 1)]


def record_scenario(scenario: Scenario, options: Options, directory: Path) -> Path:
    """Returns the path of the record. `directory` must not exist."""
    for name in ("profiles", "receipts"):
        (directory / name).mkdir(parents=True)
    record_path = directory / "record.jsonl"
    cluster = Cluster(
        options.qcf,
        options.qcf_lab,
        directory / "cluster",
        RecordWriter(record_path),
        options.server_count or scenario.server_count,
    )
    user_count = max(scenario.user_count, USERS_PER_LOAD_RATE * options.load_per_s)
    cluster.create(
        f"--users={user_count}",
        f"--period-s={scenario.period_s}",
        f"--record-difficulty={scenario.record_difficulty}",
        f"--slot-s={options.slot_s or scenario.slot_s}",
        *([f"--base-port={options.base_port}"] if options.base_port else []),
    )
    try:
        context = Context(cluster, directory, options.seed)
        run_workload(scenario, options, context)
    finally:
        cluster.stop()
    cluster.record_lie_counts(cluster.byzantine_servers)
    evidence.record_peer_blocks(cluster)
    evidence.scan_files(cluster, [item.address for item in context.workload.readers])
    return record_path


def run_workload(scenario: Scenario, options: Options, context: Context) -> None:
    cluster, workload = context.cluster, context.workload
    genesis = cluster.read_network()["genesis"]
    schedule, parameters = genesis["schedule"], genesis["config"]["parameters"]
    load_rules = LOAD_RULES if options.load_per_s else []
    cluster.record.append(
        Run(
            scenario.name,
            options.seed,
            len(cluster.servers),
            len(os.sched_getaffinity(0)),
            schedule["start_ms"],
            schedule["period_ms"],
            cluster.relay_addresses,
            [*COMMON_RULES, *scenario.required_rules, *load_rules],
            parameters["slot_s"],
            parameters["cover_per_mailbox_per_hour"],
        )
    )
    monitor = start_monitor(cluster)
    load = (
        Load(cluster, context.network_file, options.load_per_s) if load_rules else None
    )
    try:
        workload.start(options.sends_per_s)
        time.sleep(3)
        scenario.apply_faults(context)
    except (ClusterError, OSError) as error:
        cluster.record.append(ScenarioError(time.time(), str(error)))
    finally:
        workload.tasks.stop()
        if load:
            load.stop()
    evidence.settle_clients(cluster, context.create_client, workload.readers)
    evidence.record_disks(cluster, is_final=True)
    monitor.stop()
