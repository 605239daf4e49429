"""Sets the timeouts and tardy messages of a run against the feeds that were made late."""

import csv
import json
import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harrowgate.processes import TAGWARDEN

from .trial import MS, SECOND, Figures

START, END = 3 * SECOND, 7 * SECOND

Record = dict[str, Any]


@dataclass(frozen=True)
class LateFeeds:
    """Members of one bank whose ticks run late, from START to END."""

    bank: str
    members: range
    delay_ms: int
    period_ms: int
    phase_column: str = ""  # Of the port's machines.csv.

    def fault(self) -> str:
        chosen = f"{self.bank}[{self.members[0]}..{self.members[-1]} by {self.members.step}]"
        return f"--fault=at={START}ns,federates={chosen},delay={self.delay_ms}ms,for={END - START}ns"

    def messages(self, logs: Path) -> set[tuple[str, int]]:
        """The sender and the tag of each one that is held up."""
        phases = dict.fromkeys(self.members, 0)
        if self.phase_column:
            with (logs / "port/machines.csv").open() as file:
                phases = {member: int(row[self.phase_column].removesuffix("ns"))
                          for member, row in enumerate(csv.DictReader(file)) if member in self.members}
        return {(f"{self.bank}[{member}]", tag) for member, phase in phases.items()
                for tag in range(phase, END, self.period_ms * MS) if tag >= START}

    def account(self, logs: Path, records: Iterable[Record]) -> Figures:
        late = self.messages(logs)
        timeouts: Counter[tuple[str, int]] = Counter()
        tardy: Counter[tuple[str, int]] = Counter()
        for record in records:
            counts, tag = (timeouts, "tag") if record["kind"] == "timeout" else (tardy, "intended")
            counts[record["sender"], record[tag]["time_ns"]] += 1
        # The last few are let go when the fault ends, and may still be in time.
        owed = {each for each in late if each[1] + self.delay_ms * MS <= END or each in timeouts}
        direct, reported = len(late & timeouts.keys()), len(owed & tardy.keys())
        return {"late_messages": len(late), "in_time": len(late - owed),
                "direct": direct, "incident_timeouts": timeouts.total(),
                "unreported": len(owed) - reported, "other_tardy": tardy.total() - reported}


def late_records(logs: Path) -> Iterator[Record]:
    """From the incidents, which outlast the replay window."""
    def ask(*more: str) -> str:
        return subprocess.check_output([TAGWARDEN, "incidents", logs, "--json", *more], text=True)

    for incident in json.loads(ask())["incidents"]:
        yield from map(json.loads, ask(f"--list={incident['number']}").splitlines())
