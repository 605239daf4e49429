"""Each shape as a function of its size and a seed. The federates and the wiring are in ../shapes."""

import itertools
import random
from collections.abc import Callable
from dataclasses import dataclass, field

from harrowgate.files import Row
from harrowgate.layout import SMALLEST_ZONE, zone_sizes

from .board import ALWAYS, Sheet
from .random_federation import NODES, Drawing
from .scatter import Route
from .trial import MS, Trial

ONE_PERCENT = ALWAYS // 100
SHORTEST_SENSOR_PERIOD_NS = 4 * MS
FAR_APART = ("at=0s,node=all,delay=10ms",)
FAULT_AT_MS = 2500
OUTAGES_MS = {"kill": 1000, "pause": 300}


@dataclass(frozen=True)
class Workload:
    template: str
    sheet: Sheet
    values: dict[str, object] = field(default_factory=dict)
    tables: dict[str, list[Row]] = field(default_factory=dict)
    nodes: int = 4
    copies: int = 3
    threads: int | None = None  # By default, as the planner chooses.
    faults: tuple[str, ...] = ()
    route: Route | None = None
    scattered: bool = False  # Whatever the trial says.


def chains(count: int, depth: int) -> dict[str, object]:
    return {"depth": depth, "last": depth - 1, "relays": count * depth}


def groups(sheet: Sheet, pinned: bool = False) -> dict[str, list[Row]]:
    return {"sources.csv": [{"group": source // sheet.fan_in, "node": source if pinned else ""}
                            for source in range(sheet.columns * sheet.fan_in)]}


def feeders(bank: str, sheet: Sheet) -> tuple[str, list[int]]:
    return bank, [source // sheet.fan_in for source in range(sheet.columns * sheet.fan_in)]


def gathering(sheet: Sheet, depth: int) -> Route:
    return Route({"gather": 1, "relay": depth, "sink": 1}, ("source",), feeders("source", sheet))


def pipelines(count: int, depth: int) -> Workload:
    # The planner allows 4 ms for each hop, and refuses a budget that is shorter than their sum.
    sheet = Sheet(count, within_ms=40 if depth < 7 else 100)
    stages = {"relay_nodes": list(range(1, depth + 1)), "sink_node": depth + 1}
    return Workload("pipelines", sheet, chains(count, depth) | stages, nodes=depth + 2, copies=1,
                    route=Route({"source": 1, "relay": depth, "sink": 1}, ("source",)))


def fan_in(sources: int, per_million: int) -> Workload:
    sheet = Sheet(1, sources, per_million)
    return Workload("fan_in", sheet, nodes=2, copies=1,
                    route=Route({"sink": 1}, ("source",), feeders("source", sheet)))


def fault_at_ms(trial: Trial) -> int:
    return min(FAULT_AT_MS, trial.end_ns // MS // 2 + 500)


def failover(count: int, trial: Trial, kind: str) -> Workload:
    return Workload("failover", Sheet(count),
                    faults=(f"at={fault_at_ms(trial)}ms,node=1,{kind}={OUTAGES_MS[kind]}ms",))


def burst(machines: int, trial: Trial) -> Workload:
    """The hot zones are the largest, up to a quarter of all machines. They send all of the extra traffic."""
    sizes = zone_sizes(machines, -(-machines // 15), random.Random(trial.seed))
    sizes.sort(reverse=True)
    ends = list(itertools.accumulate(sizes))
    hot = next(end for end in ends if end >= machines / 4)
    zones: list[Row] = []
    rows: list[Row] = []
    for size, end in zip(sizes, ends):
        in_burst = round(1 + 2 * machines / hot) if end <= hot else 1
        rows += [{"zone": len(zones), "in_burst": in_burst}] * size
        zones.append({"first": end - size, "machines": size, "in_burst": in_burst})
    zone_of = [zone for zone, size in enumerate(sizes) for _ in range(size)]
    return Workload("burst", Sheet(len(zones)), tables={"zones.csv": zones, "machines.csv": rows},
                    route=Route({"zone": 1, "sink": 1}, ("machine", "zone"), ("machine", zone_of)))


def jitter(mergers: int, sensors_each: int) -> Workload:
    sheet = Sheet(mergers, sensors_each, period_ns=SHORTEST_SENSOR_PERIOD_NS // (sensors_each + 1))
    return Workload("jitter", sheet, tables=groups(sheet),
                    route=Route({"merger": 1, "sink": 1}, (), feeders("sensor", sheet)))


def silent(count: int, _: Trial) -> Workload:
    sheet = Sheet(count, 200, ONE_PERCENT, within_ms=100)
    return Workload("gather", sheet, chains(count, 12), groups(sheet), route=gathering(sheet, 12))


def cycles(rings: int, _: Trial) -> Workload:
    return Workload("cycles", Sheet(rings, period_ns=50 * MS, within_ms=50), nodes=3,
                    route=Route({"sink": 1, "head": 1, "near": 1, "far": 1}, ("head",)))


def payloads(most_kib: int, _: Trial) -> Workload:
    return Workload("payloads", Sheet(4, period_ns=100 * MS, within_ms=100),
                    {"most_kib": most_kib, "burst_bytes": 0})


def sites(count: int, _: Trial) -> Workload:
    """Each node is a site, so every commit of three copies takes a round trip."""
    sheet = Sheet(count, 9, ALWAYS // 2, within_ms=200)
    return Workload("gather", sheet, chains(count, 2), groups(sheet, pinned=True), nodes=3,
                    faults=FAR_APART, route=gathering(sheet, 2))


def far(count: int, _: Trial) -> Workload:
    """2,500 pipelines carry 500,000 messages a second, and in a burst 300 MB, all of it between sites."""
    return Workload("payloads", Sheet(count, within_ms=200), {"most_kib": 1, "burst_bytes": 600}, nodes=3,
                    faults=FAR_APART, route=Route({"camera": 1, "relay": 1, "sink": 1}, ("camera",)),
                    scattered=True)


def drawn(size: int, trial: Trial) -> Workload:
    drawing = Drawing(size, trial.seed)
    sheet = Sheet(len(drawing.ends), period_ns=min(member.period_ns for member in drawing.ends),
                  within_ms=drawing.within_ms)
    return Workload("random", sheet, tables=drawing.tables(trial.scattered), nodes=NODES)


@dataclass(frozen=True)
class Shape:
    about: str
    size: int
    tiny: int
    workload: Callable[[int, Trial], Workload] | None  # The port has a driver of its own.
    sizes: range = range(1, 200_001)
    full: int = 0  # Its size when scattered: about 20,000 federates. Zero if it cannot be.


SHAPES = {
    "port": Shape("the port, with SIZE machines", 3000, 12, None, range(4, 150_001)),
    "burst": Shape("SIZE machines, whose traffic triples in a few hot zones", 3000, 40, burst,
                   range(SMALLEST_ZONE, 200_001), full=17_650),
    "jitter": Shape("SIZE mergers of 8 sensors at unrelated rates, with jittered tags", 500, 2,
                    lambda size, _: jitter(size, 8), full=2000),
    "hub": Shape("one merger of SIZE such sensors", 2000, 5, lambda size, _: jitter(1, size),
                 full=19_998),
    "silent": Shape("SIZE chains of 12, each behind 200 sources with data on 1% of ticks", 50, 1, silent,
                    full=94),
    "cycles": Shape("SIZE rings over three nodes, with 1 to 3 microsteps a tick", 1000, 2, cycles,
                    full=5000),
    "payloads": Shape("four cameras at 10 Hz, with pictures of up to SIZE KiB", 1024, 16, payloads,
                      range(1, 1025)),
    "sites": Shape("SIZE groups of 9 sources over three sites, 20 ms of round trip apart", 300, 1, sites,
                   full=1540),
    "far": Shape("SIZE pipelines over such sites, whose messages grow to 600 B in bursts", 2500, 2, far,
                 full=2500),
    "random": Shape("a federation of about SIZE federates, drawn from the seed", 2000, 60, drawn,
                    range(20, 200_001), full=20_000),
    "a": Shape("SIZE pipelines of source, relay, relay and sink, a node for each stage", 5000, 3,
               lambda size, _: pipelines(size, 2), full=5000),
    "b": Shape("one chain of SIZE hops, a node for each stage", 12, 3,
               lambda size, _: pipelines(1, size - 1), range(3, 21)),
    "c": Shape("SIZE sources into one receiver", 200, 5, lambda size, _: fan_in(size, ALWAYS),
               full=19_999),
    "c-sparse": Shape("the same, with data on 1% of ticks", 200, 50, lambda size,
                      _: fan_in(size, ONE_PERCENT), full=19_999),
    "d-kill": Shape("a with three copies, and a node of relays killed for 1 s", 1000, 3,
                    lambda size, trial: failover(size, trial, "kill")),
    "d-pause": Shape("the same, paused for 300 ms", 1000, 3, lambda size,
                     trial: failover(size, trial, "pause")),
}
