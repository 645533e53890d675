"""Makes the first call while no thread can start, and a second one afterwards.

RUST_MIN_STACK must exceed MARGIN_SIZE, so that a thread's stack does not fit.
"""

import asyncio
import os
import resource
from pathlib import Path

import qcf

MARGIN_SIZE = 128 << 20


async def main() -> None:
    network_file = Path(os.environ["CLUSTER_DIRECTORY"]) / "network.toml"
    config = qcf.ClientConfig(
        network_toml=network_file.read_text(), profile_directory=None
    )
    limits = resource.getrlimit(resource.RLIMIT_AS)
    page_count = int(Path("/proc/self/statm").read_text().split()[0])
    size = page_count * resource.getpagesize() + MARGIN_SIZE
    resource.setrlimit(resource.RLIMIT_AS, (size, limits[1]))
    try:
        await qcf.Client.open(config)
    except qcf.QcfError as error:
        print(error)
    resource.setrlimit(resource.RLIMIT_AS, limits)
    await qcf.Client.open(config)


asyncio.run(main())
