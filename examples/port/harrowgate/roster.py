"""Where each vehicle goes and when it parks, and the seats that this needs, drawn from a seed."""

import dataclasses
import random
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from .layout import TICK_NS, Layout

SECOND_NS = 10**9
NEVER_NS = 2**62
BETWEEN_CROSSINGS_S = 60
CROSSING_S = 5
BETWEEN_PARKINGS_S = 600
PARKING_S = 6
SPARE_SEATS = 2  # In each pool, so that two full zones can still swap vehicles.


@dataclass(frozen=True)
class Recurring:
    """In nanoseconds."""
    first: int
    period: int
    length: int


@dataclass(frozen=True)
class Duty:
    machine: int
    post: int  # The machine of the layout whose sensors, tally and route it has.
    zones: tuple[int, int]  # It starts in the first, and goes to the other at each crossing.
    crossing: Recurring
    parking: Recurring
    commissioned: int = 0
    retired: int = NEVER_NS

    @property
    def name(self) -> str:
        return f"vehicle{self.machine}"

    def shifts(self, from_ns: int, until_ns: int) -> Iterator[range]:
        """The parts of that time in which it works."""
        start, end = max(from_ns, self.commissioned), min(until_ns, self.retired)
        for parks in range(self.parking.first, end, self.parking.period):
            if parks > start:
                yield range(start, parks)
            start = max(start, parks + self.parking.length)
        if start < end:
            yield range(start, end)

    def owed_ticks(self, ticks: range) -> Iterator[range]:
        for shift in self.shifts(ticks.start * TICK_NS, ticks.stop * TICK_NS):
            yield range(-(-shift.start // TICK_NS), -(-shift.stop // TICK_NS))

    def owed(self, ticks: range) -> int:
        return sum(map(len, self.owed_ticks(ticks)))


def is_carrier(post: int) -> bool:
    return post % 5 != 4


def draw_duties(layout: Layout) -> list[Duty]:
    """Carriers swap zones in pairs, which keeps the zones' sizes. Machines park in turn."""
    chance = random.Random(f"duties {layout.seed}")
    home = [number for number, zone in enumerate(layout.zones) for _ in zone.machines]
    turns = chance.sample(range(len(home)), len(home))
    between_turns = BETWEEN_PARKINGS_S * SECOND_NS // len(home)
    first_turn = min(between_turns - PARKING_S * SECOND_NS, 2 * SECOND_NS)  # Even a small port sees one.
    duties = [Duty(machine, machine, (zone, zone), Recurring(NEVER_NS, NEVER_NS, 0),
                   Recurring(first_turn + turn * between_turns,
                             BETWEEN_PARKINGS_S * SECOND_NS, PARKING_S * SECOND_NS))
              for machine, (zone, turn) in enumerate(zip(home, turns))]

    def send(*trips: tuple[int, int]) -> None:
        crossing = Recurring(chance.randrange(BETWEEN_CROSSINGS_S * SECOND_NS) - CROSSING_S * SECOND_NS,
                             BETWEEN_CROSSINGS_S * SECOND_NS, CROSSING_S * SECOND_NS)
        for carrier, zone in trips:
            duties[carrier] = dataclasses.replace(duties[carrier], zones=(home[carrier], zone),
                                                  crossing=crossing)

    single: list[int] = []  # They are all of one zone.
    for carrier in filter(is_carrier, chance.sample(range(len(home)), len(home))):
        if single and home[single[-1]] != home[carrier]:
            partner = single.pop()
            send((carrier, home[partner]), (partner, home[carrier]))
        else:
            single.append(carrier)
    for carrier in single:
        send((carrier, (home[carrier] + 1) % len(layout.zones)))
    return duties


def seats_by_zone(layout: Layout) -> list[int]:
    """Each zone has seats for the most that are ever in it, counting a second to take and give up each."""
    cycle_s = 2 * BETWEEN_CROSSINGS_S
    present: list[Counter[int]] = [Counter() for _ in layout.zones]
    for duty in draw_duties(layout):
        if duty.zones[0] == duty.zones[1]:
            present[duty.zones[0]].update(range(cycle_s))
            continue
        for crossings, zone in enumerate(reversed(duty.zones)):
            comes_s = duty.crossing.first // SECOND_NS + crossings * BETWEEN_CROSSINGS_S
            stay = range(comes_s, comes_s + BETWEEN_CROSSINGS_S + CROSSING_S + 2)
            present[zone].update(second % cycle_s for second in stay)
    return [max(seconds.values()) + SPARE_SEATS for seconds in present]
