"""Starts a local cluster, and applies and records faults, as docs/users/local-cluster.md describes."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path

from .client import ENVIRONMENT, run_command
from .record import Fault, Json, LieCounts, RecordWriter

ACTIVE_TIMEOUT_S = 60
ROUND_TRIP_MS = 100
LOOPBACK_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class ClusterError(Exception):
    pass


def wait_until(is_done: Callable[[], bool], timeout_s: float) -> bool:
    """Returns whether `is_done` became true within `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(0.05)
    return True


class Cluster:
    def __init__(
        self,
        qcf: Path,
        qcf_lab: Path,
        directory: Path,
        record: RecordWriter,
        server_count: int,
    ) -> None:
        self.qcf = qcf
        self.qcf_lab = qcf_lab
        self.directory = directory
        self.record = record
        self.servers = list(range(server_count))
        self.fault_limit = (server_count - 1) // 3
        self.network_file = directory / "network.toml"
        self.byzantine_servers: list[int] = []
        # The servers that start under `qcf-lab serve`.
        self.lab_servers: list[int] = []
        self.relay_addresses: list[str] = []
        self._admin_addresses: list[str] = []
        self._children: list[subprocess.Popen[bytes]] = []

    def create(self, *options: str) -> None:
        """Starts the cluster with the `options` of `qcf cluster up`."""
        status = self._run_launcher(
            "up",
            f"--servers={len(self.servers)}",
            f"--round-trip-ms={ROUND_TRIP_MS}",
            *options,
        )
        self._admin_addresses = [item["admin_address"] for item in status["servers"]]
        self.relay_addresses = [relay["address"] for relay in status["relays"]]

    def stop(self) -> None:
        for pid_file in self.directory.glob("*/pid"):
            self._send_signal(pid_file.parent, signal.SIGCONT)
        self._run_launcher("down")
        for child in self._children:
            child.wait()

    def read_network(self) -> Json:
        return tomllib.loads(self.network_file.read_text())

    def get_directory(self, index: int, role: str = "server") -> Path:
        return self.directory / f"{role}-{index}"

    def get_status(self, index: int) -> Json:
        """Returns `/status` of server `index`, or an empty object if it does not respond."""
        url = f"http://{self._admin_addresses[index]}/status"
        try:
            with LOOPBACK_OPENER.open(url, timeout=1) as response:
                return dict(json.load(response))
        except (OSError, ValueError):
            return {}

    def list_batches(self, index: int) -> list[Json]:
        """Returns the unfinished batches that server `index` reports."""
        return list((self.get_status(index).get("mixing") or {}).get("batches", []))

    def get_leader(self) -> int:
        leader = self._run_launcher("status")["leader"]
        if leader is None:
            raise ClusterError("`qcf cluster status` names no leader")
        return int(leader)

    def wait_until_active(self, indexes: Iterable[int]) -> None:
        def is_active(index: int) -> bool:
            return self.get_status(index).get("state") == "active"

        indexes = list(indexes)
        if not wait_until(lambda: all(map(is_active, indexes)), ACTIVE_TIMEOUT_S):
            inactive = [index for index in indexes if not is_active(index)]
            raise ClusterError(
                f"servers {inactive} are not active after {ACTIVE_TIMEOUT_S} s"
            )

    def kill(self, indexes: list[int], role: str = "server") -> None:
        self._apply_signal("kill", signal.SIGKILL, indexes, role)
        directories = [self.get_directory(index, role) for index in indexes]
        if not wait_until(lambda: not any(map(get_pid, directories)), 30):
            raise ClusterError(f"{role}s {indexes} outlived SIGKILL by 30 s")

    def pause(self, indexes: list[int], role: str = "server") -> None:
        self._apply_signal("pause", signal.SIGSTOP, indexes, role)

    def resume(self, indexes: list[int], role: str = "server") -> None:
        self._apply_signal("resume", signal.SIGCONT, indexes, role)

    def start(self, indexes: list[int], role: str = "server") -> None:
        for index in indexes:
            program = [str(self.qcf), "server", "run"]
            if role != "server":
                program = [str(self.qcf), role]
            elif index in self.lab_servers:
                program = [str(self.qcf_lab), "serve"]
            self._spawn(program, self.get_directory(index, role))
            self.record_fault("start", [index], role)

    def wipe(self, indexes: list[int], name: str = "data") -> None:
        """Deletes the subdirectory `name` of the stopped servers `indexes`."""
        for index in indexes:
            # A server that was killed just after its start has not created one yet.
            with contextlib.suppress(FileNotFoundError):
                shutil.rmtree(self.get_directory(index) / name)
        self.record_fault("wipe", indexes, detail=name)

    def back_up(self, indexes: list[int]) -> None:
        """Copies the data and key directories of `indexes`, which are paused meanwhile."""
        self.pause(indexes)
        time.sleep(0.1)
        for index in indexes:
            backup = self.get_directory(index, "backup")
            shutil.rmtree(backup, ignore_errors=True)
            shutil.copytree(self.get_directory(index), backup)
        self.resume(indexes)

    def restore(self, indexes: list[int], names: list[str]) -> None:
        """Restores the subdirectories `names` of the stopped servers `indexes`."""
        for index in indexes:
            for name in names:
                target = self.get_directory(index) / name
                shutil.rmtree(target)
                shutil.copytree(self.get_directory(index, "backup") / name, target)
        self.record_fault("restore", indexes, detail=" ".join(names))

    def flip_bit(self, index: int, path: Path, bit_offset: int) -> None:
        with path.open("r+b", buffering=0) as file:
            value = os.pread(file.fileno(), 1, bit_offset // 8)[0] ^ 1 << bit_offset % 8
            os.pwrite(file.fileno(), bytes([value]), bit_offset // 8)
            os.fsync(file.fileno())
        name = path.relative_to(self.get_directory(index))
        self.record_fault("flip_bit", [index], detail=f"{name} bit {bit_offset}")

    def corrupt(self, indexes: list[int]) -> None:
        """Restarts `indexes` under `qcf-lab serve`. They count as faulty until they are replaced."""
        self.record_fault("corrupt", indexes)
        self.kill(indexes)
        self.byzantine_servers = self.lab_servers = indexes
        self.start(indexes)
        self.wait_until_active(indexes)

    def set_byzantine_mode(
        self, mode: str | None = None, mixing_mode: str | None = None
    ) -> None:
        settings = {"mode": mode, "mixing_mode": mixing_mode}
        self._write_lab_settings(self.byzantine_servers, settings)
        for name in filter(None, settings.values()):
            self.record_fault("set_mode", self.byzantine_servers, detail=name)

    def record_lie_counts(self, indexes: list[int]) -> None:
        for index in indexes:
            path = self.get_directory(index) / "lab-lies.json"
            counts = json.loads(path.read_text()) if path.exists() else {}
            self.record.append(LieCounts(time.time(), index, counts))

    def isolate(self, indexes: list[int]) -> None:
        """Drops all messages between `indexes` and the others. All must be `lab_servers`."""
        others = [index for index in self.servers if index not in indexes]
        self.record_fault("isolate", indexes)
        self._write_lab_settings(indexes, {"unreachable": others})
        self._write_lab_settings(others, {"unreachable": indexes})

    def heal(self, indexes: list[int]) -> None:
        self._write_lab_settings(self.servers, {})
        self.record_fault("heal", indexes)

    def replace(self, indexes: list[int]) -> None:
        """The replacement of a Byzantine server is honest."""
        self.record_fault("begin_replacement", indexes)
        self._run_launcher("replace", *map(str, indexes))
        self.record_fault("start", indexes)
        self.record_lie_counts([x for x in self.byzantine_servers if x in indexes])
        self.byzantine_servers = [x for x in self.byzantine_servers if x not in indexes]
        self.lab_servers = [x for x in self.lab_servers if x not in indexes]

    def change_parameters(self, *options: str) -> None:
        """Starts an epoch with the `options` of `qcf change propose`."""
        change_file = self.directory.parent / "change.toml"
        change_file.unlink(missing_ok=True)
        network = f"--network={self.network_file}"
        proposal = self._run(
            "change propose", network, f"--output={change_file}", *options
        )
        approvals = []
        for index in self.servers:
            approval = self.directory.parent / f"approval-{index}.toml"
            approval.unlink(missing_ok=True)
            self._run(
                "change approve",
                str(change_file),
                network,
                f"--digest={proposal['digest']}",
                f"--operator-key={self.get_directory(index) / 'operator.key'}",
                f"--output={approval}",
            )
            approvals.append(str(approval))
        self._run("change collect", str(change_file), *approvals, network)
        self._run("change submit", str(change_file), network)

    def record_fault(
        self, action: str, indexes: list[int], role: str = "server", detail: str = ""
    ) -> None:
        for index in indexes:
            self.record.append(Fault(time.time(), action, role, index, detail))

    def _write_lab_settings(self, indexes: list[int], overrides: Json) -> None:
        settings = {
            "mode": None,
            "byzantine_servers": self.byzantine_servers,
            "unreachable": [],
            "link_delay_us": 0,
        } | overrides
        for index in indexes:
            path = self.get_directory(index) / "lab-settings.json"
            path.with_suffix(".new").write_text(json.dumps(settings))
            path.with_suffix(".new").replace(path)

    def _apply_signal(
        self, action: str, number: int, indexes: list[int], role: str
    ) -> None:
        for index in indexes:
            self.record_fault(action, [index], role)
            self._send_signal(self.get_directory(index, role), number)

    def _send_signal(self, directory: Path, number: int) -> None:
        if pid := get_pid(directory):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def _spawn(self, program: list[str], directory: Path) -> None:
        """The process inherits the lock of its pid file, so that the launcher tracks it."""
        with (
            (directory / "pid").open("w") as pid_file,
            (directory / "output.log").open("a") as log_file,
        ):
            fcntl.flock(pid_file, fcntl.LOCK_EX)
            child = subprocess.Popen(
                [*program, "--config", str(directory / "config.toml")],
                stdin=pid_file,
                stdout=log_file,
                stderr=log_file,
                env=ENVIRONMENT,
            )
            pid_file.write(f"{child.pid}\n")
        self._children.append(child)

    def _run_launcher(self, name: str, *arguments: str) -> Json:
        return self._run(f"cluster {name}", *arguments, f"--dir={self.directory}")

    def _run(self, name: str, *arguments: str) -> Json:
        program = [str(self.qcf), "--json", *name.split()]
        command = run_command(program, name, list(arguments))
        if command.exit_code != 0:
            raise ClusterError(
                f"`qcf {name}` exited with {command.exit_code}: {command.error_text}"
            )
        return command.output


def get_pid(directory: Path) -> int | None:
    """Returns the pid of the process whose command line names a file in `directory`.

    It takes no lock on the pid file, which a concurrent launcher would take for a process.
    """
    try:
        pid = int((directory / "pid").read_text())
        # Only root can read the descriptors of a process that has disabled its core dumps.
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        config_file = Path(arguments[arguments.index("--config") + 1])
        return pid if config_file.parent.samefile(directory) else None
    except (OSError, ValueError):
        return None
