#!/usr/bin/env python3
"""Times a reporter's operations through every interface, and prints a table of medians in ms.

It needs kotlinc and JNA, as the bindings' tests do, and this build:

    cargo build --release --workspace --features qcf-ffi/bindgen --lib --bins --example time_operations

Each round starts with new copies of a profile that has fetched --messages requests from 4
local servers, and answered one. Only the last round sends and restores.

The programs for the library and for Kotlin take NETWORK_FILE ADDRESS CODENAME SEARCH_TEXT
PROFILE..., and print an operation and its time on each line. Each PROFILE has a copy
PROFILE-locked, whose passphrase is CODENAME.
"""

import argparse
import asyncio
import importlib
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from measure import JsonObject, run_program

OPERATIONS = {
    "page": "First page of 50",
    "unread": "Filter: unread",
    "unanswered": "Filter: unanswered",
    "search": "Search",
    "thread": "Thread",
    "devices": "Devices",
    "outbox": "Outbox",
    "mark_all": "Mark all",
    "delete_all": "Delete all",
    "locked_open": "Open with a passphrase",
    "locked_commit": "Mark one, with a passphrase",
    "fetch": "Fetch, nothing new",
    "send": "Send",
    "restore": "Restore and fetch",
}
# The address and one of the notes of `qcf-lab desk`.
DESK_ADDRESS, SEARCH_TEXT = "tips@news.example", f"{7:0120}"
OTHER_ADDRESS = "ada@news.example"
POLL_INTERVAL_S = 0.02


class Session:
    """One cluster, with the profile that each round copies."""

    def __init__(self, qcf: Path, network_file: Path, scratch: Path) -> None:
        self.qcf, self.network_file = qcf, network_file
        self.times_ms: dict[str, list[float]] = defaultdict(list)
        self.template = scratch / "template"
        run = partial(self.run_qcf, self.template)
        run("register", DESK_ADDRESS, "--maildir-root", network_file.parent / "mail")
        messages = run("fetch")["messages"]
        self.message_id = next(it["id"] for it in messages if it["note"] == SEARCH_TEXT)
        run("reply", self.message_id, "--note", "Go on.")
        sent = run("send", OTHER_ADDRESS, "--note", "Hello", "--temporary")
        self.words = sent["codename"]
        words_file = scratch / "words"
        words_file.write_text(self.words)
        self.unlock_options = ["--passphrase-file", str(words_file)]
        locked = shutil.copytree(self.template, f"{self.template}-locked")
        self.run_qcf(locked, "passphrase", "--new-passphrase-file", words_file)

    def run_qcf(self, profile: Path | str, *arguments: object) -> JsonObject:
        return json.loads(self.run_command(profile, *arguments, "--json"))

    def run_command(self, profile: Path | str, *arguments: object) -> str:
        options = ["--network", self.network_file, "--profile", profile]
        return run_program(self.qcf, *arguments, *options)

    @contextmanager
    def time_operation(self, name: str) -> Iterator[None]:
        start_s = time.perf_counter()
        yield
        self.times_ms[name].append((time.perf_counter() - start_s) * 1000)


Driver = Callable[[Session, list[str]], None]


def time_command_line(session: Session, profiles: list[str]) -> None:
    short_id, unlock = session.message_id[:12], session.unlock_options
    commands = {
        "page": ["inbox", "--last", "50"],
        "unread": ["inbox", "--last", "50", "--unread"],
        "unanswered": ["inbox", "--last", "50", "--unanswered"],
        "search": ["inbox", "--search", SEARCH_TEXT],
        "thread": ["thread", short_id],
        "devices": ["devices"],
        "outbox": ["outbox"],
        "fetch": ["fetch"],
        "send": ["send", OTHER_ADDRESS, "--note", "Hello"],
        "restore": ["restore", OTHER_ADDRESS, "--codename-file", unlock[1]],
        "mark_all": ["mark", "read", "--unread"],
        "delete_all": ["delete", "--read"],
        "locked_open": ["proxy", *unlock],
        "locked_commit": ["mark", "unread", session.message_id, *unlock],
    }
    for profile in profiles:
        for name, arguments in commands.items():
            if name not in ("send", "restore") or profile == profiles[-1]:
                suffix = "-locked" if name.startswith("locked") else ""
                with session.time_operation(name):
                    session.run_command(profile + suffix, *arguments)


def time_program(command: list[str], session: Session, profiles: list[str]) -> None:
    arguments = [session.network_file, OTHER_ADDRESS, session.words, SEARCH_TEXT]
    output = run_program(Path(command[0]), *command[1:], *arguments, *profiles)
    for name, time_ms in map(str.split, output.splitlines()):
        session.times_ms[name].append(float(time_ms))


async def time_python(session: Session, profiles: list[str]) -> None:
    qcf, time_operation = importlib.import_module("qcf"), session.time_operation
    configure = partial(qcf.ClientConfig, network_toml=session.network_file.read_text())
    filters = {
        "page": qcf.InboxFilter(),
        "unread": qcf.InboxFilter(is_read=False),
        "unanswered": qcf.InboxFilter(is_unanswered=True),
        "search": qcf.InboxFilter(search_text=SEARCH_TEXT),
    }
    for profile in profiles:
        client = await qcf.Client.open(configure(profile_directory=profile))
        for name, inbox_filter in filters.items():
            with time_operation(name):
                page = await client.list_inbox(filter=inbox_filter)
        for name, call in [
            ("thread", partial(client.list_thread, page.messages[0].thread_id)),
            ("devices", client.list_devices),
            ("outbox", client.list_outbox),
            ("fetch", client.fetch),
        ]:
            with time_operation(name):
                await call()
        if profile == profiles[-1]:
            with time_operation("send"):
                assert (await client.send(OTHER_ADDRESS, "Hello")).receipt
            with time_operation("restore"):
                await client.restore_requests(OTHER_ADDRESS, session.words)
                await client.fetch()
        with time_operation("mark_all"):
            await client.mark_selected_messages(filters["unread"], True)
        with time_operation("delete_all"):
            await client.delete_selected_messages(filters["page"])
        config = configure(
            profile_directory=f"{profile}-locked", passphrase=session.words
        )
        with time_operation("locked_open"):
            client = await qcf.Client.open(config)
        with time_operation("locked_commit"):
            await client.mark_messages([session.message_id], False)


@contextmanager
def launch_ui(
    qcf: Path, network_file: Path, *options: str
) -> Iterator[Callable[..., str]]:
    """Yields a function that gets a page, or posts a form and follows its redirect."""
    command = [str(qcf), "ui", "--network", str(network_file)]
    command += ["--interval-s", "3600", "--profile", *options]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        url = process.stdout.readline().split()[-1]
        headers = {"Origin": url.rsplit("/", 2)[0]}

        def load_page(path: str, **form: str) -> str:
            body = urllib.parse.urlencode(form).encode() if form else None
            request = urllib.request.Request(url + path, body, headers)
            return opener.open(request).read().decode()

        try:
            yield load_page
        finally:
            process.terminate()


def time_page(session: Session, profiles: list[str]) -> None:
    time_operation = session.time_operation
    requests: dict[str, tuple[str, dict[str, str]]] = {
        "page": ("", {}),
        "unread": ("?show=Unread", {}),
        "unanswered": ("?show=Unanswered", {}),
        "search": ("search", {"words": SEARCH_TEXT}),
        "thread": (f"message?id={session.message_id}", {}),
        "devices": ("register", {}),
        "outbox": ("sent", {}),
        "fetch": ("fetch", {"action": "fetch"}),
    }
    for profile in profiles:
        with launch_ui(session.qcf, session.network_file, profile) as load_page:
            for name, (path, form) in requests.items():
                with time_operation(name):
                    load_page(path, **form)
            if profile == profiles[-1]:
                with time_operation("send"):
                    load_page("write", address=OTHER_ADDRESS, note="Hello")
                    while re.search(
                        ">(Being sent|Unconfirmed|Accepted)<", load_page("sent")
                    ):
                        time.sleep(POLL_INTERVAL_S)
                assert load_page("sent").count(">Saved<") == 2
                with time_operation("restore"):
                    load_page("restore", address=OTHER_ADDRESS, codename=session.words)
            (newest_id,) = re.findall(r'name="all_from" value="(\w+)"', load_page(""))
            for name, action in [
                ("mark_all", "read"),
                ("delete_all", "confirm-delete"),
            ]:
                with time_operation(name):
                    load_page("bulk", all_from=newest_id, action=action)
        with ExitStack() as stack:
            launch = launch_ui(
                session.qcf,
                session.network_file,
                f"{profile}-locked",
                *session.unlock_options,
            )
            with time_operation("locked_open"):
                load_page = stack.enter_context(launch)
            with time_operation("locked_commit"):
                load_page("bulk", action="unread", **{session.message_id: ""})


def generate_bindings(binaries: Path, directory: Path) -> None:
    """Writes their sources to `directory`, from which Python then imports."""
    library = shutil.copy(binaries / "libqcf_ffi.so", directory)
    options = ["--language=python", "--language=kotlin", "--no-format", "--out-dir"]
    run_program(binaries / "uniffi-bindgen", "generate", library, *options, directory)
    sys.path.append(str(directory))


def create_kotlin_driver(directory: Path) -> Driver:
    compiler = Path(shutil.which("kotlinc") or sys.exit("kotlinc is not on PATH"))
    libraries = compiler.resolve().parents[1] / "lib"
    jna_jar = os.environ.get("JNA_JAR", "/usr/share/java/jna.jar")
    class_path = f"{directory}:{jna_jar}:{libraries}/kotlin-stdlib.jar"
    class_path += f":{libraries}/kotlinx-coroutines-core-jvm.jar"
    sources = [
        directory / "uniffi/qcf/qcf.kt",
        Path(__file__).with_name("Interfaces.kt"),
    ]
    run_program(
        compiler, "-nowarn", "-d", directory, "-classpath", class_path, *sources
    )
    java = [
        "java",
        f"-Djna.library.path={directory}",
        "-cp",
        class_path,
        "InterfacesKt",
    ]
    return partial(time_program, java)


def create_drivers(
    binaries: Path, directory: Path, has_kotlin: bool
) -> dict[str, Driver]:
    generate_bindings(binaries, directory)
    return {
        "Command line": time_command_line,
        "Library": partial(time_program, [str(binaries / "examples/time_operations")]),
        "Python": lambda session, profiles: asyncio.run(time_python(session, profiles)),
        **({"Kotlin": create_kotlin_driver(directory)} if has_kotlin else {}),
        "`qcf ui`": time_page,
    }


def measure_driver(
    session: Session, driver: Driver, round_count: int
) -> dict[str, float]:
    with tempfile.TemporaryDirectory(dir=session.template.parent) as directory:
        profiles = [f"{directory}/{index}" for index in range(round_count)]
        for profile in profiles:
            for suffix in ["", "-locked"]:
                shutil.copytree(f"{session.template}{suffix}", profile + suffix)
                run_program(Path("sync"), f"{profile}{suffix}/profile.db")
        session.times_ms.clear()
        driver(session, profiles)
        for profile in profiles:
            messages = session.run_qcf(profile, "inbox")["messages"]
            # No bulk action deletes the notice of the lab's own registration.
            assert [message["kind"] for message in messages] == ["notice"]
    return {name: statistics.median(session.times_ms[name]) for name in OPERATIONS}


@contextmanager
def hold_cluster(
    binaries: Path, record_count: int, request_count: int
) -> Iterator[Path]:
    """Yields the network file of a cluster with these records in its desk mailbox."""
    command = [f"{binaries}/qcf-lab", "desk", f"{binaries}/qcf", "--hold", "--runs=0"]
    command += [f"--records={record_count}", f"--requests={request_count}"]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as lab:
        assert lab.stdout
        yield Path(lab.stdout.readline().strip())


@contextmanager
def start_session(binaries: Path, message_count: int) -> Iterator[Session]:
    with (
        hold_cluster(binaries, message_count, message_count) as network_file,
        tempfile.TemporaryDirectory() as scratch,
    ):
        yield Session(binaries / "qcf", network_file, Path(scratch))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    parser.add_argument("--messages", type=int, nargs="+", default=[10, 100_000])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--no-kotlin", dest="kotlin", action="store_false")
    options = parser.parse_args()
    cells: dict[tuple[str, str], list[str]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        drivers = create_drivers(options.binaries, Path(directory), options.kotlin)
        for message_count in options.messages:
            with start_session(options.binaries, message_count) as session:
                for column, driver in drivers.items():
                    for name, time_ms in measure_driver(
                        session, driver, options.rounds
                    ).items():
                        cells[name, column].append(f"{time_ms:,.{int(time_ms < 10)}f}")
    print("| |", " | ".join(drivers), "|\n" + "|---" * (len(drivers) + 1) + "|")
    for name, title in OPERATIONS.items():
        print("|", title, *(f"| {' / '.join(cells[name, it])}" for it in drivers), "|")


if __name__ == "__main__":
    main()
