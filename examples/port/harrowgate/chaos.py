"""Draws a run's faults from a seed: one at a time, every 2-4 s, on any node."""

import dataclasses
import itertools
import random
import re
from collections.abc import Iterator

from .gateways import UNITS_NS
from .home import Refusal

FIRST_MS = 3000
LONGEST_MS = 2000
# What the cluster is given after a fault of that kind, to start the node again and to refill its disk.
MENDING_MS = {"kill": 3000, "wipe": 7000}
LEAST_CALM_MS = 500
FORMS = {"kill": "kill={}ms", "wipe": "wipe={}ms", "cut": "cut={}ms", "mute": "mute={}ms",
         "deaf": "deaf={}ms", "pause": "pause={}ms", "pauses": "pause={}ms", "delay": "delay=15ms,for={}ms",
         "loss": "loss=20%,for={}ms", "starve": "starve=70%,for={}ms", "sync": "sync={sync}ms,for={}ms"}


@dataclasses.dataclass
class Fault:
    kind: str
    node: int
    from_ms: int
    until_ms: int
    specs: list[str]  # For `tagwarden up`. A run of short pauses has one for each.


def draw(dice: random.Random, kind: str, node: int, at_ms: int) -> Fault:
    ms = dice.randint(15, 500) if kind == "pause" else dice.randint(500, LONGEST_MS)
    spells = [(at_ms, ms)]
    if kind == "pauses":
        each_ms = dice.randint(15, 50)
        spells = [(start, each_ms) for start in range(at_ms, at_ms + ms - each_ms, dice.randint(80, 200))]
    sync = dice.randint(10, 100)
    specs = [f"at={start}ms,node={node},{FORMS[kind].format(length, sync=sync)}" for start, length in spells]
    return Fault(kind, node, at_ms, at_ms + ms, specs)


def schedule(seed: int, nodes: int) -> Iterator[Fault]:
    """It deals the kinds like a pack of cards, so that a run of a minute has them all."""
    dice = random.Random(seed)
    at_ms = FIRST_MS
    while True:
        for kind in dice.sample(list(FORMS), len(FORMS)):
            fault = draw(dice, kind, dice.randrange(nodes), at_ms)
            yield fault
            mended_ms = fault.until_ms + MENDING_MS.get(kind, LEAST_CALM_MS)
            at_ms = max(at_ms + dice.randint(2000, 4000), mended_ms)


def draw_faults(seed: int, nodes: int, run_for: str) -> list[Fault]:
    """Those that end within the run. A longer run with the same seed begins with the same."""
    length = re.fullmatch(r"\s*(\d+(?:\.\d+)?)\s*([a-z]+)\s*", run_for)
    if not length or length[2] not in UNITS_NS or float(length[1]) * UNITS_NS[length[2]] > UNITS_NS["h"]:
        raise Refusal(f"--chaos draws its faults beforehand, so it needs a --for of up to 1h, not {run_for}")
    run_ms = float(length[1]) * UNITS_NS[length[2]] / UNITS_NS["ms"]
    faults = list(itertools.takewhile(lambda fault: fault.until_ms < run_ms, schedule(seed, nodes)))
    if not faults:
        raise Refusal(f"--for {run_for} leaves --chaos no time for a fault; give it 6s or more")
    return faults
