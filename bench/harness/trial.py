"""The conditions of one run, and what is measured in the same way for every system."""

import contextlib
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MS = 1_000_000
SECOND = 1000 * MS

Figures = dict[str, Any]


class Failure(Exception):
    """A run gave no figures. The text names the cause."""


@dataclass(frozen=True)
class Trial:
    seed: int
    seconds: float
    data: Path
    verify: bool = False
    realtime: bool = True
    patience_seconds: int = 20  # For the answers that are still owed at the end.
    scattered: bool = False  # Random phases, and every hop pinned to another node.
    sync_ms: int = 0  # The least that each of Tagwarden's syncs takes.

    @property
    def end_ns(self) -> int:
        return round(self.seconds * 1000) * MS

    @property
    def warm_up_ns(self) -> int:
        """As in the report of `tagwarden up`."""
        return 2 * SECOND if self.seconds >= 4 else 0

    @contextlib.contextmanager
    def folders(self) -> Iterator[tuple[Path, Path]]:
        """One for logs, and one in memory, where writing to the scoreboard cannot wait for a disk."""
        self.data.mkdir(parents=True, exist_ok=True)
        with (tempfile.TemporaryDirectory(prefix="bench-", dir=self.data) as logs,
              tempfile.TemporaryDirectory(prefix="bench-", dir="/dev/shm") as scratch):
            yield Path(logs), Path(scratch)


class Loopback:
    """Counts all that crosses loopback, which is only the run's own in a network namespace."""

    def __init__(self) -> None:
        self._before = self._read()

    @staticmethod
    def _read() -> list[int]:
        devices = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
        return [int(word) for word in devices["lo"].split()[:2]]

    def rates(self, seconds: float) -> Figures:
        sent, packets = (after - before for after, before in zip(self._read(), self._before))
        return {"packets_per_second": packets / seconds, "bytes_per_second": sent / seconds}


def passed(run: Figures) -> bool:
    return not run["failure"] and run["on_time"] >= 0.999 * run["owed"]
