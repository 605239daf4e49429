"""What a check found."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Verdict:
    checked: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)  # By promise, as README.md names them.
    examples: list[str] = field(default_factory=list)

    def fail(self, promise: str, what: str) -> None:
        self.broken[promise] += 1
        if self.broken[promise] <= 5:
            self.examples.append(f"{promise}: {what}")

    def __str__(self) -> str:
        counts = [f"{count:>12,}  {what}" for what, count in sorted(self.checked.items())]
        outcome = f"BROKEN: {dict(self.broken)}" if self.broken else "No promise was broken."
        return "\n".join([*counts, *self.examples, outcome])
