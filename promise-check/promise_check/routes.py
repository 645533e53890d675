"""Which faults of mixes can explain that a send has no receipt."""

import math
from dataclasses import dataclass

from .history import History
from .record import Command, LoadOperation

# A sender waits this long for her receipt, so the entry has it by then unless a fault delays it.
ANSWER_TIMEOUT_S = 20


@dataclass(frozen=True)
class Upload:
    """The envelope of one send. `slot_end_ms` is None if no output shows its slot."""

    history: History
    start_s: float
    end_s: float
    slot_end_ms: int | None
    # When its sender had the entry's last word.
    collection_s: float

    @staticmethod
    def from_command(history: History, send: Command, record_id: str) -> "Upload":
        due_ms = history.receipt_due_times_ms.get(record_id)
        collection_s = history.final_outcome_times_s.get(record_id, math.inf)
        has_waited = not send.is_killed and "--no-wait" not in send.arguments
        if has_waited and not send.output.get("receipt_due_ms"):
            collection_s = send.end_s
        return Upload(history, send.start_s, send.end_s, due_ms, collection_s)

    @staticmethod
    def from_load(history: History, send: LoadOperation) -> "Upload":
        upload = send.upload or {}
        end_s, slot_end_ms = upload.get("end_s", send.end_s), upload.get("slot_end_ms")
        return Upload(history, send.start_s, end_s, slot_end_ms, send.end_s)

    def may_be_interrupted(self) -> bool:
        entries = self._list_mixes(1)
        return self.history.timeline.may_delay_send(entries, self.start_s, self.end_s)

    def may_lose_receipt(self, period: int, is_logged: bool) -> bool:
        """No scenario lasts an hour, so a slot can expire only when its period closes."""
        time_s = self.history.run.get_closing_time_s(period)
        is_in_service = self.history.timeline.is_service_expected(
            "send", time_s, time_s
        )
        return not is_in_service or self.has_lost_disk(is_logged)

    def has_lost_disk(self, is_logged: bool) -> bool:
        """Returns whether a mix of the route lost its disk before the slot was answered, or the
        entry lost the uncollected receipt of a record that `is_logged`."""
        timeline, route = self.history.timeline, self._list_mixes(2)
        answer_s = max(self.end_s, (self.slot_end_ms or 0) / 1000) + ANSWER_TIMEOUT_S
        if timeline.may_delay_send(route, self.start_s, answer_s):
            answer_s = math.inf
        return timeline.has_lost_mix_disk(
            route, self.start_s, min(answer_s, self.collection_s)
        ) or (
            is_logged
            and timeline.has_lost_mix_disk(
                self._list_mixes(1), self.start_s, self.collection_s
            )
        )

    def _list_mixes(self, hop_count: int) -> list[int]:
        """Returns the mixes that can be among the first `hop_count` of the route."""
        if self.slot_end_ms is None:
            return self.history.timeline.mixes
        return self.history.run.get_route(self.slot_end_ms)[:hop_count]
