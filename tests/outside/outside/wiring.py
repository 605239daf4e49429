"""What the federation file says, read as docs/federation-file.md describes it."""

import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Tag = tuple[int, int]  # Nanoseconds since the origin, and the microstep.
MS = 1_000_000
SECOND = 1000 * MS
FOREVER = 2**63


def duration(text: str) -> int:
    match = re.fullmatch(r"(\d+)(ms|s)", text)
    if not match:
        raise ValueError(f"{text!r} is not a whole number of ms or s")
    return int(match[1]) * (MS if match[2] == "ms" else SECOND)


@dataclass(frozen=True)
class Connection:
    sender: str
    after: int
    microsteps: int
    wait: int | None  # None is forever.

    def arrival(self, sent: Tag) -> Tag:
        return sent[0] + self.after, sent[1] + self.microsteps


@dataclass(frozen=True)
class Federate:
    period: int
    inputs: list[Connection]  # In source order, so a position is a slot.


@dataclass(frozen=True)
class Sink:
    sender: str
    deadline: int | None
    pinned: bool


@dataclass(frozen=True)
class Wiring:
    client_tags: dict[str, bool]  # By ingress port.
    federates: dict[str, Federate]
    sinks: dict[str, Sink]
    replay_window: int
    pinned: set[str]
    spinners: set[str]

    @property
    def streams(self) -> list[str]:
        return [*self.client_tags, *self.federates]


def read_wiring(path: Path) -> Wiring:
    text = path.read_text()
    file = tomllib.loads(text)
    # Source order runs across two tables, which a TOML reader keeps apart.
    source_order = re.findall(r"^\[(?:federate|ingress)\.(\w+)\]", text, re.MULTILINE)

    def inputs(name: str, declared: dict[str, Any]) -> list[Connection]:
        found = []
        for entry in file["connect"]:
            if entry["to"] == f"{name}.in":
                waits = [wait for wait in (declared.get("maxwait"), entry.get("absent_after")) if wait]
                found.append(Connection(
                    entry["from"].removesuffix(".out"), duration(entry.get("after", "0s")),
                    int(entry.get("microstep", False)), min(map(duration, waits), default=None)))
        return sorted(found, key=lambda connection: source_order.index(connection.sender))

    federates, sinks = {}, {}
    for name, declared in file["federate"].items():
        if declared["type"] == "Scribe":
            deadline = duration(declared["deadline"]) if "deadline" in declared else None
            sinks[name] = Sink(inputs(name, declared)[0].sender, deadline, "pin" in declared)
        elif declared["type"] != "Spinner":
            federates[name] = Federate(duration(declared["timers"]["tick"]["period"]), inputs(name, declared))
    ports = file.get("ingress", {})
    return Wiring({name: port.get("tags") == "client" for name, port in ports.items()}, federates, sinks,
                  duration(file["retention"]["replay_window"]),
                  {name for name, declared in (ports | file["federate"]).items() if "pin" in declared},
                  file["federate"].keys() - federates.keys() - sinks.keys())
