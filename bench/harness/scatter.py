"""Makes a shape unkind: each timer gets a phase of its own, and every hop is pinned to another node."""

import json
import random
import re
from dataclasses import dataclass

from harrowgate.books import WORD, splitmix


@dataclass(frozen=True)
class Route:
    """The banks that the work of each of the board's columns passes, in order."""
    stages: dict[str, int]  # With the members that each has in one column.
    timed: tuple[str, ...]  # The banks with a timer named `timer`.
    feeders: tuple[str, list[int]] | None = None  # A bank before the first stage, and each member's column.


def phase_of(seed: int, index: int, spread_ns: int) -> int:
    """As in ../shapes/judge.hpp."""
    return splitmix(WORD - 1 - seed, index) % spread_ns


def pins(route: Route, columns: int, nodes: int, seed: int) -> dict[str, list[int]]:
    """Each column goes round the nodes in an order of its own, and its feeders are on any but the first."""
    chance = random.Random(seed)
    orders = [chance.sample(range(nodes), nodes) for _ in range(columns)]
    pinned = {}
    passed = 0
    for bank, each in route.stages.items():
        pinned[bank] = [order[(passed + stage) % nodes] for order in orders for stage in range(each)]
        passed += each
    if route.feeders:
        bank, fed = route.feeders
        pinned[bank] = [chance.choice(orders[column][1:] or [0]) for column in fed]
    return pinned


def scatter(federation: str, route: Route, columns: int, nodes: int, seed: int, spread_ns: int) -> str:
    """Puts its own pins in place of those in the federation file's text, and adds the phases."""
    federation = re.sub(r"^pin = .*\n", "", federation, flags=re.MULTILINE)
    for bank, members in pins(route, columns, nodes, seed).items():
        keys = f"pin = {{ cycle = {members} }}\n"
        if bank in route.timed:
            phases = [f"{phase_of(seed, index, spread_ns)}ns" for index in range(len(members))]
            keys += f"timers.timer.offset = {{ cycle = {json.dumps(phases)} }}\n"
        heading = f"[federate.{bank}]\n"
        federation = federation.replace(heading, heading + keys)
    return federation
