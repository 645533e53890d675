"""What one rule found in one record."""

from dataclasses import dataclass, field

from .history import History


@dataclass(frozen=True)
class Finding:
    time_s: float
    message: str
    # A missed time limit on a starved host shows nothing about the product, and is no pass.
    is_starved: bool


@dataclass
class Verdict:
    history: History
    check_count: int = 0
    findings: list[Finding] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def expect(self, is_true: object, time_s: float, message: str) -> None:
        self.check_count += 1
        if not is_true:
            self.findings.append(Finding(time_s, message, is_starved=False))

    def expect_in_time(
        self, is_true: object, start_s: float, end_s: float, message: str
    ) -> None:
        """Like `expect`, for a condition that a slow host can break in the given interval."""
        self.check_count += 1
        if not is_true:
            is_starved = self.history.timeline.is_starved(start_s, end_s)
            self.findings.append(Finding(start_s, message, is_starved))

    @property
    def status(self) -> str:
        if any(not finding.is_starved for finding in self.findings):
            return "violated"
        if self.findings:
            return "unproven"
        return "holds" if self.check_count else "not_exercised"
