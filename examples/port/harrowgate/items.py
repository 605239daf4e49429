"""Checks the moves that itemised statements list against those that the vehicles made.

A spool tags a move as it takes it, so the seed does not say which statement has it. It says that each is
billed once, in its vehicle's order, not before it was made, and to whom and at what price.
"""

import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from .books import SECOND_NS, Move, Span, machine_moves
from .layout import Layout
from .roster import Duty
from .statements import OVERDUE_NS, time_run_since


@dataclass
class Billed:
    moves: list[Move] = field(default_factory=list)  # With their tags for their times.
    problems: list[str] = field(default_factory=list)


def whereabouts(number: int, spool: Sequence[int] | None) -> str:
    """Of a vehicle's move that no statement lists."""
    if spool is None:
        return "its vehicle did not say whether it has it"
    taken, unsaved = spool
    if number >= taken:
        return "its spool had yet to take it"
    return "its spool still has it" if number >= taken - unsaved else "the federation has saved it"


def check_items(layout: Layout, duties: list[Duty], spans: list[Span], lines: Iterable[str],
                spools: Mapping[str, Sequence[int]]) -> Billed:
    """`spools` has, by vehicle, how many moves its spool had taken at the end, and how many were unsaved."""
    billed = Billed()
    statements = {message["tag"]["time_ns"]: message["value"]["items"] for message in map(json.loads, lines)}
    tags: dict[int, int] = {}
    for item in (item for items in statements.values() for item in items):
        if item["container"] in tags:
            billed.problems.append(f"container {item['container']} was billed twice")
        tags[item["container"]] = item["billed_ns"]
    last_ns = max(statements, default=0)
    zone_of = [zone for zone in layout.zones for _ in zone.machines]
    for duty in duties:
        shifts = [Span(shift.start, shift.stop - 1) for shift in duty.shifts(0, last_ns + 1)]
        unbilled = None
        latest_ns = 0
        made = machine_moves(layout, zone_of[duty.post], duty.post, shifts, duty.machine)
        for number, (made_ns, account, cents, container) in enumerate(made):
            label = f"the move of {duty.name} at {made_ns / SECOND_NS:g} s"
            if (tag_ns := tags.pop(container, None)) is None:
                unbilled = unbilled or label
                if time_run_since(made_ns, spans) - time_run_since(last_ns, spans) > OVERDUE_NS:
                    billed.problems.append(
                        f"{label} was never billed, and {whereabouts(number, spools.get(duty.name))}")
                continue
            if unbilled:
                billed.problems.append(f"{unbilled} was left out")
            if tag_ns < max(made_ns, latest_ns):
                billed.problems.append(f"{label} was billed too early")
            unbilled, latest_ns = None, tag_ns
            billed.moves.append((tag_ns, account, cents, container))
    billed.problems += (f"container {container} was billed, and never moved" for container in tags)
    billed.moves.sort()
    return billed
