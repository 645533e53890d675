#!/usr/bin/env python3
"""Times a desk's first fetch through the command line, the Python bindings and the page.

It needs the build of interfaces.py. The defaults are three days of the busiest of 1,000
desks among 10 million users. The page's time ends when it shows Fresh.
"""

import argparse
import asyncio
import importlib
import json
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from interfaces import DESK_ADDRESS, generate_bindings, hold_cluster, launch_ui
from measure import run_program

PAGE_POLL_INTERVAL_S = 0.5
PAGE_TIMEOUT_S = 900


def fetch_with_command(qcf: Path, network_file: Path, profile: str) -> None:
    run_program(qcf, "fetch", "--network", network_file, "--profile", profile)


def fetch_with_bindings(qcf: Path, network_file: Path, profile: str) -> None:
    async def fetch() -> None:
        bindings = importlib.import_module("qcf")
        config = bindings.ClientConfig(
            network_toml=network_file.read_text(), profile_directory=profile
        )
        assert (await (await bindings.Client.open(config)).fetch()).is_fresh

    asyncio.run(fetch())


def fetch_with_page(qcf: Path, network_file: Path, profile: str) -> None:
    deadline_s = time.monotonic() + PAGE_TIMEOUT_S
    with launch_ui(qcf, network_file, profile) as load_page:
        while ">Fresh<" not in load_page(""):
            assert time.monotonic() < deadline_s, "the page does not show Fresh"
            time.sleep(PAGE_POLL_INTERVAL_S)


FETCHERS: dict[str, Callable[[Path, Path, str], None]] = {
    "command": fetch_with_command,
    "bindings": fetch_with_bindings,
    "page": fetch_with_page,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    parser.add_argument("--records", type=int, default=1_750_000)
    parser.add_argument("--requests", type=int, default=233_000)
    parser.add_argument("--interfaces", nargs="+", choices=FETCHERS, default=FETCHERS)
    options = parser.parse_args()
    qcf = options.binaries / "qcf"
    with (
        hold_cluster(options.binaries, options.records, options.requests) as network,
        tempfile.TemporaryDirectory() as scratch,
    ):
        generate_bindings(options.binaries, Path(scratch))
        template = f"{scratch}/template"
        register = ["register", DESK_ADDRESS, "--maildir-root", network.parent / "mail"]
        run_program(qcf, *register, "--network", network, "--profile", template)
        for index, name in enumerate(options.interfaces):
            profile = shutil.copytree(template, f"{scratch}/{index}")
            start_s = time.perf_counter()
            FETCHERS[name](qcf, network, profile)
            print(f"{name}: {time.perf_counter() - start_s:.1f} s", flush=True)
            inbox = json.loads(
                run_program(qcf, "inbox", "--json", "--profile", profile)
            )
            kinds = [message["kind"] for message in inbox["messages"]]
            assert kinds.count("request") == options.requests
            shutil.rmtree(profile)


if __name__ == "__main__":
    main()
