"""Logical time. Times and durations are ints of nanoseconds, as in `40 * tw.ms`."""

from typing import Final, NamedTuple

us: Final = 1_000
ms: Final = 1_000_000
second: Final = 1_000_000_000
forever: Final = 2**63 - 1


class Tag(NamedTuple):
    """The place of an event in logical time. `time` counts from the federation's origin."""

    time: int
    microstep: int = 0


never: Final = Tag(forever)
"""Later than every event."""


def wait_of(seconds: float | None) -> int:
    """A timeout as Python gives them, in nanoseconds."""
    if seconds is None or seconds >= forever / second:
        return forever
    return max(0, round(seconds * second))
