"""The driver's own files, which it keeps in port/ beside the nodes' folders."""

import dataclasses
import fcntl
import json
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .layout import DEADLINE_MS
from .books import Span


class Refusal(Exception):
    """Something that the user can put right. The text names the cause."""


@dataclass(frozen=True)
class Settings:
    """What is fixed when a port is created."""
    scale: float = 1.0
    seed: int = 1
    nodes: int = 4
    copies: int = 3
    unaligned: bool = False
    pinned: bool = False
    gateways: int = 0
    vehicles: int = 0
    radio: bool = False
    free_running: bool = False
    surge: int = 0  # Its factor.
    deadline: int = DEADLINE_MS
    black_box: str = ""  # Its size.

    def __post_init__(self) -> None:
        if self.radio and not self.vehicles:
            raise Refusal("--radio needs --vehicles")
        if self.gateways and self.vehicles:
            raise Refusal("the machines are behind --gateways or are --vehicles, and cannot be both")
        for flag, given in (("--free-running", self.free_running), ("--surge", self.surge)):
            if given and self.gateways:
                raise Refusal(f"{flag} changes the sensors in the nodes, and --gateways moves them out")


class Home:
    def __init__(self, data: Path) -> None:
        self.data = data
        self.folder = data / "port"
        self.statements = self.folder / "statements.jsonl"
        self.gate_marks = self.folder / "gate-marks"  # A byte for each gate event that was ever sent.
        self.terms = self.folder / "terms.json"  # When each vehicle was commissioned and retired.
        self._settings = self.folder / "settings.json"
        self._reports = self.folder / "reports"
        self._reports.mkdir(parents=True, exist_ok=True)
        try:
            fcntl.flock(os.open(self.folder, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Refusal(f"{data} is in use by another run") from None

    def settle(self, asked: dict[str, Any]) -> Settings:
        """A port that exists keeps its settings, and refuses other ones."""
        if not (self._settings.exists() and (self.data / "cluster.toml").exists()):
            settings = Settings(**asked)
            self.gate_marks.write_bytes(b"")
            self.terms.unlink(missing_ok=True)
            self._settings.write_text(json.dumps(dataclasses.asdict(settings)))
            return settings
        stored = dataclasses.asdict(Settings(**json.loads(self._settings.read_text())))
        for name, value in asked.items():
            if value != stored[name]:
                flag = name.replace("_", "-")
                raise Refusal(f"{self.data} holds a port with {flag} {stored[name]}, not {value}: "
                              f"leave out --{flag}, or give another --data")
        return Settings(**stored)

    def next_report(self) -> Path:
        return self._reports / f"{len(list(self._reports.iterdir())):06}.json"

    def last_stop_ns(self) -> int:
        texts = [path.read_text() for path in sorted(self._reports.iterdir())]
        return next((int(json.loads(text)["stopped_ns"]) for text in reversed(texts) if text), 0)

    def spans(self) -> list[Span]:
        """When the timers ticked, over all runs. No gap follows a run that ended as an outage, or one that
        died and so left no report."""
        spans: list[Span] = []
        started_ns: int | None = None
        for number, path in enumerate(sorted(self._reports.iterdir())):
            if text := path.read_text():
                report = json.loads(text)
                if spans and spans[-1].started_ns == started_ns:
                    spans.pop()
                first, *later = report.get("before_changes", []) + [report]
                spans.append(Span(first["started_ns"] if started_ns is None else started_ns,
                                  first["stopped_ns"]))
                spans += (Span(part["started_ns"], part["stopped_ns"]) for part in later)
                started_ns = spans[-1].started_ns if report.get("ended_as_outage") else None
            elif number == 0:
                started_ns = 0
            elif started_ns is None:
                raise Refusal(f"cannot check the ledger: run {number + 1} died, so its start is not known")
        return spans

    def statement_lines(self) -> Iterator[str]:
        if self.statements.exists():
            with self.statements.open() as file:
                yield from file
