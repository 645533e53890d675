#!/usr/bin/env python3
"""Measures what a watched connection and the public logs show of a send, for any release of qcf.

It starts a local cluster. Each source sends once through a TCP tap, to her own suspect or to
someone else. The tap holds her first connection while the observer reads the length of the
suspect's mailbox. He reads it again after her last connection, and guesses from the growth.

Example: benchmarks/link_observer.py target/release/qcf --sources 400 --slot-s 600
"""

import argparse
import asyncio
import contextlib
import json
import os
import tempfile
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]
# Whether the send went to the suspect, and the growth of the suspect's mailbox.
Trial = tuple[bool, int]
UNSUSPECTED_ADDRESS = "other@example.org"


class Experiment:
    def __init__(self, qcf: Path, directory: Path) -> None:
        self.qcf = qcf
        self.directory = directory
        self.network_file = directory / "cluster" / "network.toml"
        self.cores = asyncio.Semaphore(os.cpu_count() or 1)

    async def run_qcf(self, *arguments: str | Path) -> JsonObject:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            self.qcf,
            *arguments,
            "--json",
            stdout=pipe,
            stderr=pipe,
            env={"PATH": os.defpath},
        )
        output, errors = await process.communicate()
        if process.returncode != 0:
            raise RuntimeError(
                f"qcf {arguments[0]} exited with {process.returncode}: {errors!r}"
            )
        return dict(json.loads(output))

    async def run_observer(self, address: str, *arguments: str | Path) -> JsonObject:
        options: list[str | Path] = ["--network", self.network_file]
        async with self.cores:
            return await self.run_qcf(
                *arguments, *options, "--profile", self.directory / address
            )

    async def register_suspects(self, count: int) -> list[str]:
        """Returns addresses of distinct mailboxes. A profile is only the means to read a length."""
        addresses: dict[int, str] = {}
        address = UNSUSPECTED_ADDRESS
        while len(addresses) <= count:
            mailbox = (await self.run_observer(address, "address", address))["mailbox"]
            addresses.setdefault(mailbox, address)
            address = f"suspect-{os.urandom(6).hex()}@example.org"
        suspects = list(addresses.values())[1:]
        options: list[str | Path] = [
            "--maildir-root",
            self.directory / "cluster" / "mail",
        ]
        await asyncio.gather(
            *(self.run_observer(name, "register", name, *options) for name in suspects)
        )
        return suspects

    async def read_length(self, suspect: str) -> int:
        mailboxes = (await self.run_observer(suspect, "fetch"))["mailboxes"]
        return sum(mailbox["end"] for mailbox in mailboxes)

    async def watch_send(
        self, relay_address: str, suspect: str, is_to_suspect: bool
    ) -> Trial:
        first_reads: list[asyncio.Task[int]] = []

        async def forward_connection(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            if not first_reads:
                first_reads.append(asyncio.create_task(self.read_length(suspect)))
            await first_reads[0]
            relay_reader, relay_writer = await asyncio.open_connection(
                *relay_address.split(":")
            )
            await asyncio.gather(
                copy_bytes(reader, relay_writer), copy_bytes(relay_reader, writer)
            )

        async with await asyncio.start_server(
            forward_connection, "127.0.0.1", 0
        ) as tap:
            tap_address = f"127.0.0.1:{tap.sockets[0].getsockname()[1]}"
            tapped_file = self.directory / f"tapped-{suspect}.toml"
            tapped_file.write_text(
                self.network_file.read_text().replace(relay_address, tap_address, 1)
            )
            recipient = suspect if is_to_suspect else UNSUSPECTED_ADDRESS
            profile = self.directory / f"source-{suspect}"
            options: list[str | Path] = ["--network", tapped_file, "--profile", profile]
            await self.run_qcf("send", recipient, "--note", "Can we talk?", *options)
        return is_to_suspect, await self.read_length(suspect) - await first_reads[0]

    async def run_trials(self, options: argparse.Namespace) -> list[Trial]:
        directory_option: list[str | Path] = ["--dir", self.directory / "cluster"]
        size_options = ["--servers", "4", "--relays", "1"]
        size_options += ["--slot-s", options.slot_s] if options.slot_s else []
        status = await self.run_qcf("cluster", "up", *directory_option, *size_options)

        async def run_trial(index: int, suspect: str) -> Trial:
            await asyncio.sleep(index * options.interval_s)
            return await self.watch_send(
                status["relays"][0]["address"], suspect, index % 2 == 1
            )

        try:
            suspects = await self.register_suspects(options.sources)
            return await asyncio.gather(
                *(run_trial(*item) for item in enumerate(suspects))
            )
        finally:
            await self.run_qcf("cluster", "down", *directory_option)


async def copy_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with contextlib.suppress(ConnectionError), contextlib.closing(writer):
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()


def compute_advantage(trials: list[Trial]) -> tuple[float, float]:
    """Returns the advantage of the likelihood-ratio test, and the mean growth from cover."""
    negatives = [growth for is_to_suspect, growth in trials if not is_to_suspect]
    positives = [growth for is_to_suspect, growth in trials if is_to_suspect]
    mean_cover = sum(negatives) / len(negatives)
    true_rate = sum(growth > mean_cover for growth in positives) / len(positives)
    return true_rate - sum(growth > mean_cover for growth in negatives) / len(
        negatives
    ), mean_cover


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    parser.add_argument("qcf", type=Path, help="the executable")
    parser.add_argument(
        "--sources", type=int, default=200, help="2 to 1,000; each sends once"
    )
    parser.add_argument(
        "--interval-s", type=float, default=0.25, help="between two sends"
    )
    parser.add_argument("--slot-s", help="for `qcf cluster up` of a release with mixes")
    options = parser.parse_args()
    if not 2 <= options.sources <= 1000:
        parser.error(f"--sources {options.sources} is not between 2 and 1000")
    with tempfile.TemporaryDirectory() as directory:
        trials = asyncio.run(
            Experiment(options.qcf.resolve(), Path(directory)).run_trials(options)
        )
    advantage, mean_cover = compute_advantage(trials)
    margin = 1.96 / len(trials) ** 0.5
    print(
        f"advantage {advantage:.2f} ± {margin:.2f} at most; mean cover {mean_cover:.2f} records"
    )


if __name__ == "__main__":
    main()
