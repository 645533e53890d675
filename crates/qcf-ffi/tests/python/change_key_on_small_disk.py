"""Encrypts a new profile in the directory of the first argument, and prints any error."""

import asyncio
import os
import sys
from pathlib import Path

import qcf


async def main() -> None:
    network_file = Path(os.environ["CLUSTER_DIRECTORY"]) / "network.toml"
    config = qcf.ClientConfig(
        network_toml=network_file.read_text(), profile_directory=sys.argv[1]
    )
    client = await qcf.Client.open(config)
    try:
        await client.set_profile_key(bytes(32))
    except qcf.QcfError as error:
        print(error)
        await qcf.Client.open(config)


asyncio.run(main())
