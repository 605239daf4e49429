"""A record: the folder in which clients wrote down what they sent and got, and how to read it back.

federation.toml      what ran
PORT.sent            the lines given to `publish`, each written before it was first sent
PORT.RUN.receipts    what each run of `publish` printed
NAME.RUN.durable     what each run of the durable subscriber NAME printed
NAME.RUN.cursor      the same for a subscriber that resumes from its cursor
events.jsonl         the recorder's and the operator's diary: clients' starts and exits, faults, stops
**/SINK.*.sink       what each process's instance of a sink was given
"""

import json
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator, NamedTuple

from .wiring import Tag, Wiring, read_wiring

Json = dict[str, Any]
Token = tuple[int, int]  # A sender's count of its messages, and a hash.


class Late(NamedTuple):
    slot: int
    token: Token
    intended: Tag
    delivered: Tag


class Message(NamedTuple):
    """A message of an ingress port, or a federate's echo of one tag."""

    tag: Tag
    token: Token
    ticked: bool = False
    present: tuple[tuple[int, Token], ...] = ()
    timed_out: tuple[int, ...] = ()
    late: tuple[Late, ...] = ()


class Sent(NamedTuple):
    token: Token
    tag: Tag | None  # If the client tags.
    written_ns: int  # The client's clock, as a tag time.


class Delivery(NamedTuple):
    id: str
    tag: Tag
    token: Token
    wall_ns: int
    lag_ns: int
    stale: bool
    tardy: bool


def tag_of(value: Json) -> Tag:
    return value["time_ns"], value["microstep"]


def token_of(value: Json) -> Token:
    return value["n"], value["hash"]


def message_of(line: Json) -> Message:
    value = line["value"]
    if "sent" not in value:
        return Message(tag_of(line["tag"]), token_of(value))
    return Message(
        tag_of(line["tag"]), token_of(value["sent"]), value["ticked"],
        tuple((seen["slot"], token_of(seen["token"])) for seen in value["present"]),
        tuple(value["timed_out"]),
        tuple(Late(late["seen"]["slot"], token_of(late["seen"]["token"]), tag_of(late["intended"]),
                   tag_of(late["delivered"])) for late in value["late"]))


def whole_lines(path: Path) -> Iterator[str]:
    """A killed writer may leave half a line."""
    with path.open() as file:
        yield from (line for line in file if line.endswith("\n"))


def last_line(path: Path) -> Json | None:
    with path.open("rb") as file:
        size, reach = file.seek(0, 2), 4096
        while True:
            file.seek(max(0, size - reach))
            lines = file.read(reach).split(b"\n")[0 if reach >= size else 1:-1]
            if lines or reach >= size:
                return json.loads(lines[-1]) if lines else None
            reach *= 8


def note(folder: Path, event: str, **details: Any) -> None:
    with (folder / "events.jsonl").open("a") as file:
        file.write(json.dumps({"event": event, "wall_ns": time.time_ns(), **details}) + "\n")


@dataclass
class Record:
    folder: Path
    wiring: Wiring

    @classmethod
    def open(cls, folder: Path) -> "Record":
        return cls(folder, read_wiring(folder / "federation.toml"))

    def events(self, kind: str) -> list[Json]:
        lines = map(json.loads, whole_lines(self.folder / "events.jsonl"))
        return [event for event in lines if event["event"] == kind]

    def runs(self, name: str, kind: str) -> list[Path]:
        return sorted(self.folder.glob(f"{name}.*.{kind}"))

    def cursor_subscribers(self) -> list[str]:
        return sorted({path.name.split(".")[0] for path in self.runs("*", "cursor")})

    def sent(self, port: str) -> list[Sent | None]:
        """One for each line. None stands for a line with no message."""
        lines = (line.split(" ", 1) for line in whole_lines(self.folder / f"{port}.sent"))
        return [Sent(token_of(line["value"]), tag_of(line["tag"]) if "tag" in line else None, written)
                if "value" in line else None
                for written, line in ((int(written), json.loads(text)) for written, text in lines)]

    def deliveries(self, sink: str) -> list[list[Delivery]]:
        def parse(line: str) -> Delivery:
            name, *numbers = line.split()
            time_ns, microstep, n, digest, wall, lag, stale, tardy = map(int, numbers)
            return Delivery(name, (time_ns, microstep), (n, digest), wall, lag, bool(stale), bool(tardy))

        return [[*map(parse, whole_lines(path))] for path in sorted(self.folder.rglob(f"{sink}.*.sink"))]
