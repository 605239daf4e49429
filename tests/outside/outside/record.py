"""A record: the folder in which clients wrote down what they sent and got, and how to read it back.

federation.toml      what ran; or fleet.toml, roam.toml or grow.toml
NAME.RUN.untyped     what each run of a Python client with no type printed
VEHICLE.RUN.roamed   what each run of a roamer sent, heard and did
VEHICLE.RUN.spooled  what each run of `publish --spool` printed
PORT.sent            the lines given to `publish`, each written before it was first sent
PORT.RUN.receipts    what each run of `publish` printed
NAME.RUN.durable     what each run of the durable subscriber NAME printed
NAME.RUN.cursor      the same for a subscriber that resumes from its cursor
PORT.RUN.backdated   what `publish` printed for a line that it should refuse
PORT.RUN.wild        the same for a line with a tag that is far ahead
PORT.RUN.forged      the same for a replay of the session in which saved lines were changed or swapped
events.jsonl         the diary: clients' starts and exits, faults, stops, and what `status` said
HOST/SINK.*.sink     what each process's instance of a sink was given
"""

import json
import time
from dataclasses import dataclass
from functools import cached_property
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
    edition: int = 0
    tariff: int = 0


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


class Instance(NamedTuple):
    """A sink in one process."""

    host: Path
    given: list[Delivery]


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
                   tag_of(late["delivered"])) for late in value["late"]),
        value["edition"], value["tariff"])


def whole_lines(path: Path) -> Iterator[str]:
    """A killed writer may leave half a line."""
    with path.open() as file:
        yield from (line for line in file if line.endswith("\n"))


def last_line(path: Path, size: int | None = None) -> Json | None:
    """The last whole one, now or when the file had that size."""
    with path.open("rb") as file:
        size, reach = file.seek(0, 2) if size is None else size, 4096
        while True:
            file.seek(max(0, size - reach))
            lines = file.read(min(reach, size)).split(b"\n")[0 if reach >= size else 1:-1]
            if lines or reach >= size:
                return json.loads(lines[-1]) if lines else None
            reach *= 8


def latest_given(folder: Path, sink: str) -> int:
    """The latest tag time that it has had so far, if its files are on this machine."""
    lines = (line for path in folder.glob(f"*/{sink}.*.sink") for line in whole_lines(path))
    return max((int(line.split()[1]) for line in lines), default=0)


def note(folder: Path, event: str, **details: Any) -> None:
    with (folder / "events.jsonl").open("a") as file:
        file.write(json.dumps({"event": event, "wall_ns": time.time_ns(), **details}) + "\n")


@dataclass
class Record:
    folder: Path
    wiring: Wiring
    is_of_fleet: bool = False
    is_of_roamers: bool = False
    is_of_growth: bool = False

    @classmethod
    def open(cls, folder: Path) -> "Record":
        if (folder / "fleet.toml").exists():
            return cls(folder, Wiring({}, {}, {}, 0, set(), set()), is_of_fleet=True)
        if (folder / "roam.toml").exists():
            return cls(folder, Wiring({}, {}, {}, 0, set(), set()), is_of_roamers=True)
        if (folder / "grow.toml").exists():
            return cls(folder, Wiring({}, {}, {}, 0, set(), set()), is_of_growth=True)
        return cls(folder, read_wiring(folder / "federation.toml"))

    @cached_property
    def diary(self) -> list[Json]:
        return [*map(json.loads, whole_lines(self.folder / "events.jsonl"))]

    def events(self, kind: str) -> list[Json]:
        return [event for event in self.diary if event["event"] == kind]

    def runs(self, name: str, kind: str) -> list[Path]:
        return sorted(self.folder.glob(f"{name}.*.{kind}"))

    def cursor_subscribers(self) -> list[str]:
        return sorted({path.name.split(".")[0] for path in self.runs("*", "cursor")})

    @cached_property
    def sent(self) -> dict[str, list[Sent | None]]:
        """By port, one for each line. None stands for a line with no message."""
        def parse(text: str) -> Sent | None:
            written, text = text.split(" ", 1)
            line = json.loads(text)
            tag = tag_of(line["tag"]) if "tag" in line else None
            return Sent(token_of(line["value"]), tag, int(written)) if "value" in line else None

        return {port: [*map(parse, whole_lines(self.folder / f"{port}.sent"))]
                for port in self.wiring.client_tags}

    @cached_property
    def instances(self) -> dict[str, list[Instance]]:
        """By sink."""
        def parse(line: str) -> Delivery:
            name, *numbers = line.split()
            time_ns, microstep, n, digest, wall, lag, stale, tardy = map(int, numbers)
            return Delivery(name, (time_ns, microstep), (n, digest), wall, lag, bool(stale), bool(tardy))

        return {sink: [Instance(path.parent, [*map(parse, whole_lines(path))])
                       for path in sorted(self.folder.rglob(f"{sink}.*.sink"))] for sink in self.wiring.sinks}

    def deliveries(self, sink: str) -> Iterator[Delivery]:
        return (got for instance in self.instances[sink] for got in instance.given)

    @cached_property
    def shards(self) -> dict[str, int]:
        """By federate, port or sink."""
        return dict(self.events("placed")[0]["shards"])

    def shards_at(self, wall_ns: int) -> dict[str, int]:
        """As they were last looked up, since a change cuts them afresh."""
        return [self.shards, *(event["shards"] for event in self.placings if event["wall_ns"] < wall_ns)][-1]

    @cached_property
    def placings(self) -> list[Json]:
        return self.events("placed")

    def was_changing(self, first_ns: int, last_ns: int) -> bool:
        """Whether an `apply --stop` was under way at some time between those two."""
        return any(each["began_ns"] <= last_ns and first_ns <= each["ended_ns"]
                   for each in self.events("change"))

    @cached_property
    def clients_origin(self) -> int:
        """The wall-clock time that the clients took for tag 0."""
        return int(self.events("origin")[0]["origin_ns"])

    @cached_property
    def origin(self) -> int:
        """The clients' estimate is late by as long as `status` took, and a sink's only by microseconds."""
        return min([self.clients_origin, *(got.wall_ns - got.lag_ns - got.tag[0]
                                           for sink in self.instances for got in self.deliveries(sink))])
