"""The users who send, fetch, reply and register throughout a scenario."""

import itertools
import random
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .client import ADDRESS_DOMAIN, Client
from .cluster import ClusterError
from .record import Command
from .tasks import Tasks

REPORTER_COUNT = 3
SENDER_COUNT = 6
KILL_PROBABILITY = 0.15
SYNC_PROBABILITY = 0.3
# A command takes about half of this, so a kill falls in any of its steps.
MAX_KILL_DELAY_S = 1.0
# A send also waits for its slot and its receipt.
MAX_SEND_KILL_DELAY_S = 6.0
NO_WAIT_PROBABILITY = 0.1
# These come on top of the sends, since the rule `sizes` needs those with one record and a receipt.
VISITORS_PER_SEND = 0.2
LONG_NOTES_PER_SEND = 0.05
# For notes of two to four records.
FILLER_LENGTHS = (350, 600, 850)
UNREGISTERED_ADDRESS = f"unregistered@{ADDRESS_DOMAIN}"


def require_success(command: Command) -> Command:
    if command.exit_code != 0:
        raise ClusterError(
            f"{command.describe()} exited with {command.exit_code}: {command.error_text}"
        )
    return command


def require_acceptance(send: Command) -> None:
    """A late receipt stops no scenario. The rule `availability` reports it."""
    if not send.output.get("is_accepted"):
        require_success(send)


class Workload:
    """`readers` are the profiles that must have every message at the end."""

    def __init__(self, create_client: Callable[[str], Client], seed: int) -> None:
        self._create_client = create_client
        self._random = random.Random(seed)
        self._newcomer_numbers = itertools.count()
        self._visitor_numbers = itertools.count()
        self._request_ids: list[str] = []
        self._senders = [create_client(f"sender-{n}") for n in range(SENDER_COUNT)]
        self._source = create_client("source")
        self._registered_source = create_client("registered-source")
        self._watcher = create_client("watcher")
        self._reporters = [
            create_client(f"reporter-{n}") for n in range(REPORTER_COUNT)
        ]
        self.registered_readers = [
            *self._reporters,
            self._registered_source,
            self._watcher,
        ]
        self.readers = [*self.registered_readers, self._source]
        self.tasks = Tasks(self._source.record)

    def start(self, sends_per_s: float) -> None:
        self._open_conversations()
        self.tasks.repeat_open_loop(self._send_request, 1 / sends_per_s)
        self.tasks.repeat_open_loop(
            lambda: self.send_and_depart(
                self._random.choice((0, 0, 0, *FILLER_LENGTHS))
            ),
            1 / (VISITORS_PER_SEND * sends_per_s),
        )
        self.tasks.repeat_open_loop(
            lambda: self._send_request(self._random.choice(FILLER_LENGTHS)),
            1 / (LONG_NOTES_PER_SEND * sends_per_s),
        )
        self.tasks.repeat_open_loop(self._register_newcomer, 1.5)
        self.tasks.repeat(self._send_reply, 1)
        self.tasks.repeat(self._watch, 0.5)
        self.tasks.repeat(self._fetch_beside_watch, 1.5)
        # Two loops share the first reporter's profile, and the sources have several mailboxes.
        shared, *others = self._reporters
        for client in (shared, shared):
            self.tasks.repeat(partial(self._fetch, client, False), 1)
        for client in (*others, self._source, self._registered_source):
            self.tasks.repeat(partial(self._fetch, client, True), 1)

    def send_and_depart(self, filler_length: int = 0) -> Command:
        """A new source writes to a registered address, and is gone for good once accepted."""
        client = self._create_client(f"visitor-{next(self._visitor_numbers)}")
        recipient = self._random.choice(self.registered_readers)
        return client.send_and_depart(recipient.address, filler_length)

    def _open_conversations(self) -> None:
        for client in self.registered_readers:
            require_success(client.register())
        reporter = self._reporters[0]
        sources = (
            (self._source, False),
            (self._source, False),
            (self._registered_source, False),
            (self._registered_source, True),
            (self._watcher, False),
        )
        with ThreadPoolExecutor(len(sources)) as pool:
            requests = [
                pool.submit(client.send, reporter.address, is_named=is_named)
                for client, is_named in sources
            ]
        self._request_ids = [require_success(x.result()).output["id"] for x in requests]
        require_success(reporter.fetch())

    def _draw_kill_delay(self, max_delay_s: float = MAX_KILL_DELAY_S) -> float | None:
        if self._random.random() >= KILL_PROBABILITY:
            return None
        return self._random.uniform(0.01, max_delay_s)

    def _draw_send_kill_delay(self) -> float | None:
        """Half of the kills fall around the upload, which is a small part of a send."""
        max_delays_s = (MAX_KILL_DELAY_S, MAX_SEND_KILL_DELAY_S)
        return self._draw_kill_delay(self._random.choice(max_delays_s))

    def _send_request(self, filler_length: int = 0) -> None:
        addresses = [client.address for client in self.registered_readers]
        address = self._random.choice([*addresses, UNREGISTERED_ADDRESS])
        self._random.choice(self._senders).send(
            address,
            self._draw_send_kill_delay(),
            is_waiting=self._random.random() >= NO_WAIT_PROBABILITY,
            filler_length=filler_length,
        )

    def _send_reply(self) -> None:
        request_id = self._random.choice(self._request_ids)
        self._reporters[0].reply(request_id, self._draw_send_kill_delay())

    def _fetch(self, client: Client, is_success_expected: bool) -> None:
        has_sync = self._random.random() < SYNC_PROBABILITY
        for name in ("sync", "fetch") if has_sync else ("fetch",):
            client.fetch(
                name=name,
                kill_after_s=self._draw_kill_delay(),
                is_success_expected=is_success_expected,
            )

    def _watch(self) -> None:
        kill_signal = self._random.choice([signal.SIGTERM, signal.SIGKILL])
        self._watcher.watch(self._random.uniform(1, 3), kill_signal)

    def _fetch_beside_watch(self) -> None:
        options = [[], ["--request", self._request_ids[-1]], ["--time-budget-s", "1"]]
        self._watcher.fetch(
            *self._random.choice(options),
            kill_after_s=self._draw_kill_delay(),
            is_success_expected=False,
        )

    def _register_newcomer(self) -> None:
        client = self._create_client(f"newcomer-{next(self._newcomer_numbers)}")
        command = client.register(kill_after_s=self._draw_kill_delay())
        if command.is_killed:
            command = client.register()
        if command.exit_code == 0:
            client.fetch()
