"""Runs `qcf` commands as a user does, and records each one."""

import itertools
import json
import os
import random
import shutil
import signal
import string
import subprocess
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

from .record import Command, Departure, Json, RecordWriter
from .socks_proxy import SocksProxy

# Above what docs/reference/sending.md allows a send with short slots on the slowest link.
COMMAND_TIMEOUT_S = 500
NOTE_PREFIX = "confidential-note-"
ADDRESS_DOMAIN = "promise.example"
ENVIRONMENT = {
    name: value for name, value in os.environ.items() if not name.startswith("QCF_")
}
# Random text from several scripts, which compression hardly shortens.
NOTE_ALPHABET = string.ascii_letters + string.digits + "äéжщλ語"
NOTE_NUMBERS = itertools.count()


def run_command(
    program: list[str],
    name: str,
    arguments: list[str],
    profile: str = "the operator",
    environment: dict[str, str] | None = None,
    kill_after_s: float | None = None,
    kill_signal: int = signal.SIGKILL,
) -> Command:
    """Runs `program` with `arguments`, and sends it `kill_signal` after `kill_after_s`."""
    start_s = time.time()
    process = subprocess.Popen(
        [*program, *arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        env=ENVIRONMENT | (environment or {}),
    )
    is_signaled = is_timed_out = False
    if kill_after_s is not None:
        try:
            process.communicate(timeout=kill_after_s)
        except subprocess.TimeoutExpired:
            process.send_signal(kill_signal)
            is_signaled = True
    try:
        output, error = process.communicate(timeout=COMMAND_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        process.kill()
        output, error = process.communicate()
        is_timed_out = True
    return Command(
        name,
        profile,
        arguments,
        start_s,
        time.time(),
        process.returncode,
        parse_object(output),
        error.decode(errors="replace")[-400:],
        is_killed=is_signaled and process.returncode == -kill_signal,
        is_timed_out=is_timed_out,
    )


def create_note(filler_length: int) -> str:
    """Returns a unique label, followed by `filler_length` random characters."""
    label = f"{NOTE_PREFIX}{next(NOTE_NUMBERS)}"
    filler = "".join(random.Random(label).choices(NOTE_ALPHABET, k=filler_length))
    return f"{label} {filler}".strip()


def parse_object(output: bytes) -> Json:
    try:
        value = json.loads(output)
    except ValueError:
        return {}
    return value if isinstance(value, dict) else {}


@dataclass(frozen=True)
class Client:
    """The device with the profile `name`, and the address `name@ADDRESS_DOMAIN` by default."""

    qcf: Path
    record: RecordWriter
    directory: Path
    network_file: Path
    maildir_root: Path
    name: str
    proxy: SocksProxy | None = None

    @property
    def address(self) -> str:
        return f"{self.name}@{ADDRESS_DOMAIN}"

    @property
    def profile_directory(self) -> Path:
        return self.directory / "profiles" / self.name

    @property
    def codename_file(self) -> Path:
        return self.directory / f"{self.name}.codename"

    def register(
        self,
        address: str | None = None,
        kill_after_s: float | None = None,
        is_revoking: bool = False,
    ) -> Command:
        arguments = [address or self.address, "--maildir-root", str(self.maildir_root)]
        arguments += ["--revoke-others", "--yes"] if is_revoking else []
        return self.run("register", [*arguments, "--timeout-s", "120"], kill_after_s)

    def send(
        self,
        address: str,
        kill_after_s: float | None = None,
        is_named: bool = False,
        is_waiting: bool = True,
        filler_length: int = 0,
    ) -> Command:
        options = ["--named"] if is_named else []
        options += [] if is_waiting else ["--no-wait"]
        options += ["--yes"] if filler_length else []
        return self._submit("send", address, options, kill_after_s, filler_length)

    def send_and_depart(self, address: str, filler_length: int = 0) -> Command:
        """Deletes the profile, which must be new, once the send is accepted."""
        command = self.send(address, is_waiting=False, filler_length=filler_length)
        if command.output.get("is_accepted"):
            shutil.rmtree(self.profile_directory)
            self.record.append(Departure(time.time(), self.name))
        return command

    def queue(self, address: str, filler_length: int = 0) -> Command:
        note = create_note(filler_length)
        return self.run("send --queue", [address, "--note", note, "--yes"])

    def reply(self, request_id: str, kill_after_s: float | None = None) -> Command:
        return self._submit("reply", request_id, [], kill_after_s)

    def fetch(
        self,
        *arguments: str,
        name: str = "fetch",
        kill_after_s: float | None = None,
        is_success_expected: bool = True,
    ) -> Command:
        """Runs the command `name`, and lists the inbox, which shows what it has stored.

        It repeats a deferred sync at once, since a relay defers nearly every first one beside the load.
        """
        for _ in range(2):
            command = self.run(name, list(arguments), kill_after_s, is_success_expected)
            if not command.output.get("is_deferred"):
                break
        self.run("inbox", [])
        return command

    def watch(self, duration_s: float, kill_signal: int) -> None:
        self.run("watch", ["--interval-s", "1"], duration_s, kill_signal=kill_signal)
        self.run("inbox", [])

    def run(
        self,
        name: str,
        arguments: list[str],
        kill_after_s: float | None = None,
        is_success_expected: bool = True,
        kill_signal: int = signal.SIGKILL,
    ) -> Command:
        environment = {
            "QCF_NETWORK": str(self.network_file),
            "QCF_PROFILE": str(self.profile_directory),
            "QCF_THREADS": "1",
        }
        if self.proxy:
            environment["QCF_SOCKS5"] = self.proxy.address
        program = [str(self.qcf), "--json", *name.split()]
        first_connection = len(self.proxy.uploaded_bytes) if self.proxy else 0
        command = replace(
            run_command(
                program,
                name,
                arguments,
                self.name,
                environment,
                kill_after_s,
                kill_signal,
            ),
            link_round_trip_s=self.proxy.round_trip_s if self.proxy else None,
            is_success_expected=is_success_expected,
        )
        if self.proxy and name == "sync":
            command.uploaded_bytes = self.proxy.uploaded_bytes[first_connection:]
        self.record.append(command)
        return command

    def run_verifier(self, receipt_file: str) -> None:
        """Verifies `receipt_file` with the `verifier` package, which shares no code with qcf."""
        program = [sys.executable, "-m", "verifier", str(self.network_file)]
        self.record.append(run_command(program, "verifier", [receipt_file], self.name))

    def _submit(
        self,
        name: str,
        target: str,
        options: list[str],
        kill_after_s: float | None,
        filler_length: int = 0,
    ) -> Command:
        note = create_note(filler_length)
        receipt_file = str(self.directory / "receipts" / note.split()[0])
        arguments = [target, "--note", note, "--receipt", receipt_file, *options]
        command = self.run(name, arguments, kill_after_s)
        if command.output.get("outcome") == "saved":
            self.run("receipt verify", [receipt_file])
        return command
