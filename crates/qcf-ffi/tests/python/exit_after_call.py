"""Exits right after a call, while the library's threads are slow to leave Python code.

CPython terminates a thread that takes the GIL during finalization, which aborts the
process if the thread has Rust frames. The sleeps make that race certain.

Arguments: PROFILE_DIRECTORY finished|cancelled
"""

import asyncio
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import qcf

CALLBACK_DELAY_S = 0.2


class SlowWakeLoop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, *arguments: Any, **options: Any) -> asyncio.Handle:  # type: ignore[override]
        handle = super().call_soon_threadsafe(*arguments, **options)
        time.sleep(CALLBACK_DELAY_S)
        return handle


class SlowFinalizer:
    def __del__(
        self,
        sleep: Callable[[float], None] = time.sleep,
        delay_s: float = 3 * CALLBACK_DELAY_S,
    ) -> None:
        sleep(delay_s)


class FetchedEvent(qcf.WatchListener):
    def __init__(self) -> None:
        self.loop, self.event = asyncio.get_running_loop(), asyncio.Event()

    def on_messages(self, messages: list[qcf.Message]) -> None:
        pass

    def on_unreachable(self, request_id: str | None, reason: str) -> None:
        pass

    def on_fetched(self, report: qcf.FetchReport) -> None:
        self.loop.call_soon_threadsafe(self.event.set)


async def main(profile_directory: str, last_call: str) -> None:
    network_file = Path(os.environ["CLUSTER_DIRECTORY"]) / "network.toml"
    config = qcf.ClientConfig(
        network_toml=network_file.read_text(), profile_directory=profile_directory
    )
    client = await qcf.Client.open(config)
    await client.send("nobody@news.example", "")
    if last_call == "cancelled":
        listener = FetchedEvent()
        watch = asyncio.create_task(client.watch(listener, mean_interval_ms=100))
        await listener.event.wait()
        watch.cancel()


if __name__ == "__main__":
    # Finalization clears sys.modules even while another thread holds this module's globals.
    sys.modules["slow_finalizer"] = SlowFinalizer()  # type: ignore[assignment]
    with asyncio.Runner(loop_factory=SlowWakeLoop) as runner:
        runner.run(main(*sys.argv[1:]))
