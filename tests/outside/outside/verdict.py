"""What a check found."""

import textwrap
from collections import Counter
from dataclasses import dataclass, field

# tools/failures.py keeps so much of a test's output, from lines that begin like an exception's.
KEPT_LINES, KEPT_WIDTH = 4, 200
COMPLAINT = "PromiseError: "


@dataclass
class Verdict:
    checked: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)  # By promise, as README.md names them.
    examples: list[str] = field(default_factory=list)

    def fail(self, promise: str, what: str) -> None:
        self.broken[promise] += 1
        if self.broken[promise] <= 5:
            self.examples.append(f"{promise}: {what}")

    def causes(self) -> list[str]:
        """The first example of each broken promise, in as many lines as are kept."""
        lines: list[str] = []
        for promise, count in [*self.broken.items()][:KEPT_LINES]:
            example = next(each for each in self.examples if each.startswith(f"{promise}: "))
            lines += textwrap.wrap(f"{count} x {example}".replace("'", ""), KEPT_WIDTH,
                                   initial_indent=COMPLAINT, subsequent_indent=COMPLAINT,
                                   max_lines=max(1, KEPT_LINES // len(self.broken)))
        return lines

    def __str__(self) -> str:
        counts = [f"{count:>12,}  {what}" for what, count in sorted(self.checked.items())]
        outcome = f"BROKEN: {dict(self.broken)}" if self.broken else "No promise was broken."
        return "\n".join([*counts, *self.examples, outcome, *self.causes()])
