"""The part of a news app that talks to qcf, on the Python bindings.

Every reader's app syncs on the same timer, whether or not she has written.

    news_app.py network.toml PROFILE_DIRECTORY [SYNC_INTERVAL_S]

Each line of standard input is `ADDRESS NOTE`. The note is queued, which needs no network.
"""

import asyncio
import sys
import threading
import time
from pathlib import Path

import qcf

DEFAULT_SYNC_INTERVAL_S = 30 * 60
# A phone gives a background task about 30 s.
SYNC_TIME_BUDGET_MS = 25_000


def show(text: str) -> None:
    print(text, flush=True)


async def queue_note(client: qcf.Client, line: str) -> None:
    address, _, note = line.rstrip("\n").partition(" ")
    draft = qcf.create_draft(
        qcf.Recipient.ADDRESS(address=address, is_named=False), note
    )
    try:
        # A real app asks first if `find_address_hint` or `measure_draft` has a warning.
        report = await client.queue_draft(draft)
    except qcf.QcfError as error:
        show(f"Not queued: {error}")
        return
    show(f"Queued {report.draft_id}")
    if report.warning:
        show(f"Warning: {report.warning}")


async def run_sync(client: qcf.Client) -> None:
    try:
        report = await client.sync(SYNC_TIME_BUDGET_MS)
    except qcf.QcfError as error:
        show(f"Offline: {error}")
        return
    for message in report.messages:
        # A note is a stranger's text, so its control characters must not reach the terminal.
        show(f"Reply: {message.note!r}")
    if report.upload:
        for entry_id in report.upload.accepted_ids:
            show(f"Accepted {entry_id}")
        for rejected in report.upload.rejected_drafts:
            show(f"Not sent: {rejected.reason}")
        for entry_id in report.upload.possibly_lost_ids:
            show(f"May not have arrived: {entry_id}")
        for warning in report.upload.warnings:
            show(f"Warning: {warning}")
    show("Synced")


async def main(network_file: str, profile_directory: str, interval_s: float) -> None:
    network_toml = Path(network_file).read_text()
    config = qcf.ClientConfig(
        network_toml=network_toml, profile_directory=profile_directory
    )
    client = await qcf.Client.open(config)
    loop = asyncio.get_running_loop()

    def read_notes() -> None:
        for line in sys.stdin:
            asyncio.run_coroutine_threadsafe(queue_note(client, line), loop).result()

    threading.Thread(target=read_notes, daemon=True).start()
    start_s = time.monotonic()
    while True:
        await run_sync(client)
        # A sync with a queued note returns later, so the next time must not follow from that.
        await asyncio.sleep(interval_s - (time.monotonic() - start_s) % interval_s)


if __name__ == "__main__":
    interval_s = float(sys.argv[3]) if len(sys.argv) > 3 else DEFAULT_SYNC_INTERVAL_S
    asyncio.run(main(sys.argv[1], sys.argv[2], interval_s))
