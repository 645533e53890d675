"""The background load: `qcf-lab load`, whose results enter the record."""

import json
import subprocess
import time
from pathlib import Path

from .client import ENVIRONMENT
from .cluster import Cluster
from .record import LoadOperation, ScenarioError

# Above the 60 s for which its sends wait for their receipts after the stop.
STOP_TIMEOUT_S = 90


class Load:
    def __init__(self, cluster: Cluster, network_file: Path, rate_per_s: int) -> None:
        self._record = cluster.record
        self._path = cluster.directory.parent / "load.jsonl"
        options = [f"--{name}-per-s={rate_per_s}" for name in ("sends", "fetches")]
        with self._path.open("w") as output:
            self._process = subprocess.Popen(
                [str(cluster.qcf_lab), "load", f"--network={network_file}", *options],
                stdin=subprocess.PIPE,
                stdout=output,
                env=ENVIRONMENT,
            )

    def stop(self) -> None:
        try:
            self._process.communicate(timeout=STOP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self._process.kill()
        if exit_code := self._process.wait():
            message = f"`qcf-lab load` exited with {exit_code}"
            self._record.append(ScenarioError(time.time(), message))
        for line in filter(None, self._path.read_text().splitlines()):
            self._record.append(LoadOperation(**json.loads(line)))
        self._path.unlink()
