"""Background threads that stop together, and whose exceptions enter the record."""

import threading
import time
import traceback
from collections.abc import Callable

from .record import RecordWriter, ScenarioError


class Tasks:
    def __init__(self, record: RecordWriter) -> None:
        self._record = record
        self._threads: list[threading.Thread] = []
        self._stop_event = threading.Event()

    def spawn(self, action: Callable[[], object]) -> None:
        def run_action() -> None:
            try:
                action()
            except Exception:  # noqa: BLE001 - any failure must fail the run.
                self._record.append(ScenarioError(time.time(), traceback.format_exc()))

        thread = threading.Thread(target=run_action, daemon=True)
        thread.start()
        self._threads.append(thread)

    def repeat(self, action: Callable[[], object], interval_s: float) -> None:
        """Calls `action` until the stop, with `interval_s` between two calls."""

        def run_loop() -> None:
            while not self._stop_event.wait(interval_s):
                action()

        self.spawn(run_loop)

    def repeat_open_loop(self, action: Callable[[], object], interval_s: float) -> None:
        """Starts `action` every `interval_s`, however many calls are still running."""
        self.repeat(lambda: self.spawn(action), interval_s)

    def join(self) -> None:
        while self._threads:
            self._threads.pop().join()

    def stop(self) -> None:
        self._stop_event.set()
        self.join()
