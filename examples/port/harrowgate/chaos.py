"""Draws a run's faults from a seed: one at a time, every 2-4 s, on any node."""

import random
import re
from collections.abc import Iterator

from .gateways import UNITS_NS
from .home import Refusal

FIRST_MS = 3000
LONGEST_MS = 2000
# What the product is given after a fault of that kind, to start the node again and to refill its disk.
MENDING_MS = {"kill": 3000, "wipe": 7000}
LEAST_CALM_MS = 500


def one_of_each(dice: random.Random) -> list[tuple[str, int]]:
    """Each kind of fault, with how long it lasts."""
    def lasting(form: str, least_ms: int = 500, most_ms: int = LONGEST_MS) -> tuple[str, int]:
        ms = dice.randint(least_ms, most_ms)
        return form.format(f"{ms}ms"), ms

    return [lasting("kill={}"), lasting("wipe={}"), lasting("cut={}"), lasting("pause={}", 15, 500),
            lasting(f"pause={dice.randint(15, 50)}ms,every={dice.randint(80, 200)}ms,for={{}}"),
            lasting("delay=15ms,for={}"), lasting("loss=20%,for={}"), lasting("starve=70%,for={}"),
            lasting(f"sync={dice.randint(10, 100)}ms,for={{}}")]


def schedule(seed: int, nodes: int) -> Iterator[tuple[int, int, str]]:
    """The start and end of each fault in ms, and its spec. Every nine have all nine kinds."""
    dice = random.Random(seed)
    at_ms = FIRST_MS
    while True:
        kinds = one_of_each(dice)
        dice.shuffle(kinds)
        for kind, ms in kinds:
            yield at_ms, at_ms + ms, f"at={at_ms}ms,node={dice.randrange(nodes)},{kind}"
            at_ms += max(dice.randint(2000, 4000), ms + MENDING_MS.get(kind.partition("=")[0], LEAST_CALM_MS))


def draw_faults(seed: int, nodes: int, run_for: str) -> list[str]:
    """Those that end within the run. A longer run with the same seed begins with the same."""
    length = re.fullmatch(r"\s*(\d+(?:\.\d+)?)\s*([a-z]+)\s*", run_for)
    if not length or length[2] not in UNITS_NS or float(length[1]) * UNITS_NS[length[2]] > UNITS_NS["d"]:
        raise Refusal(f"--chaos draws its faults beforehand, so it needs a --for of up to 1d, not {run_for}")
    run_ms = float(length[1]) * UNITS_NS[length[2]] / UNITS_NS["ms"]
    faults: list[str] = []
    for _, until_ms, spec in schedule(seed, nodes):
        if until_ms >= run_ms:
            break
        faults.append(spec)
    if not faults:
        raise Refusal(f"--for {run_for} leaves --chaos no time for a fault; give it 6s or more")
    return faults
