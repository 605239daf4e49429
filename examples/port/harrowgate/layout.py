"""Which machines work in which zone and for which customers, drawn from a seed."""

import heapq
import itertools
import math
import random
from dataclasses import dataclass

DEADLINE_MS = 40
TICK_NS = 10_000_000
LARGEST_ZONE = 200
SMALLEST_ZONE = 2
TALLY_FAN_IN = 200
CHAIN_LENGTH = 12
BOOKINGS = 1 << 32
SENSOR_TICKS = {"lidar": 4, "radar": 2, "pose": 1}
MOST_DRIFT = 0.005
JITTER_NS = 1_000_000
SURGING_ZONES = 5


@dataclass(frozen=True)
class Beat:
    phase_ns: int
    period_ns: int


@dataclass(frozen=True)
class Machine:
    sensors: dict[str, Beat]
    guard_phase_ns: int


@dataclass(frozen=True)
class Zone:
    machines: range
    phase_ns: int
    surge: int = 1  # How many times the readings its machines send while a ship is in.


@dataclass(frozen=True)
class Tally:
    accounts: list[int]
    last_bookings: list[int]  # One for each account but the last, which takes the rest.


@dataclass(frozen=True)
class Layout:
    seed: int
    zones: list[Zone]
    ahead: list[int]  # By machine: the one that it must not run into.
    tallies: list[Tally]
    accounts: int
    free_machines: list[Machine]  # Empty unless they are free-running.

    def machine(self, zone: Zone, number: int) -> Machine:
        return self.free_machines[number] if self.free_running else machine_in_step(number, zone.phase_ns)

    @property
    def free_running(self) -> bool:
        return bool(self.free_machines)

    @property
    def surges(self) -> bool:
        return any(zone.surge > 1 for zone in self.zones)


def lay_out(scale: float, seed: int, unaligned: bool, free_running: bool = False, surge: int = 1) -> Layout:
    chance = random.Random(seed)
    zone_count = 2 * max(1, round(100 * scale))
    machines = max(SMALLEST_ZONE * zone_count, round(3000 * scale))
    sizes = zone_sizes(machines, zone_count, chance)
    # Phases are drawn either way, so that being unaligned changes nothing else.
    phases = [chance.randrange(TICK_NS // 1000) * 1000 for _ in sizes]
    # A small port keeps half of its zones outside the surge.
    busy = heapq.nlargest(min(SURGING_ZONES, zone_count // 2), range(zone_count), key=sizes.__getitem__)
    zones = [Zone(range(end - size, end), phase if unaligned or free_running else 0,
                  surge if number in busy else 1)
             for number, (size, end, phase) in enumerate(zip(sizes, itertools.accumulate(sizes), phases))]
    accounts = max(1, round(584 * scale))
    tallies = share_customers(accounts, math.ceil(machines / TALLY_FAN_IN), chance)
    ahead = neighbours(zones, chance)
    return Layout(seed, zones, ahead, tallies, accounts,
                  [free_machine(chance) for _ in ahead] if free_running else [])


def machine_in_step(number: int, phase_ns: int) -> Machine:
    return Machine({sensor: Beat(phase_ns + number % ticks * TICK_NS, ticks * TICK_NS)
                    for sensor, ticks in SENSOR_TICKS.items()}, phase_ns)


def free_machine(chance: random.Random) -> Machine:
    periods = {sensor: round(ticks * TICK_NS * (1 + chance.uniform(-MOST_DRIFT, MOST_DRIFT)))
               for sensor, ticks in SENSOR_TICKS.items()}
    return Machine({sensor: Beat(chance.randrange(period), period) for sensor, period in periods.items()},
                   chance.randrange(TICK_NS))


def zipf(count: int, chance: random.Random) -> list[float]:
    exponent = chance.uniform(0.8, 1.0)
    return [math.pow(rank, -exponent) for rank in range(1, count + 1)]


def zone_sizes(machines: int, zones: int, chance: random.Random) -> list[int]:
    """Hands out machines one at a time, each to the zone furthest below its share that is not full."""
    weights = zipf(zones, chance)
    sizes = [SMALLEST_ZONE] * zones
    queue = [(SMALLEST_ZONE / weight, zone) for zone, weight in enumerate(weights)]
    for _ in range(machines - sum(sizes)):
        _, zone = heapq.heappop(queue)
        sizes[zone] += 1
        if sizes[zone] < LARGEST_ZONE:
            heapq.heappush(queue, (sizes[zone] / weights[zone], zone))
    chance.shuffle(sizes)
    return sizes


def neighbours(zones: list[Zone], chance: random.Random) -> list[int]:
    """A ring in each zone. Then a tenth of the machines swap neighbours with one in another zone."""
    ahead = [machine for zone in zones for machine in (*zone.machines[1:], zone.machines[0])]
    zone_of = [number for number, zone in enumerate(zones) for _ in zone.machines]
    order = chance.sample(range(len(ahead)), len(ahead))
    pairs = ((one, other) for one, other in zip(order[::2], order[1::2]) if zone_of[one] != zone_of[other])
    for one, other in itertools.islice(pairs, round(len(ahead) / 20)):
        ahead[one], ahead[other] = ahead[other], ahead[one]
    return ahead


def share_customers(accounts: int, tallies: int, chance: random.Random) -> list[Tally]:
    """Every tally sees the same traffic, so each customer goes to those with the least so far."""
    weights = zipf(accounts, chance)
    fair_load = sum(weights) / tallies
    loads = [(0.0, tally) for tally in range(tallies)]
    served: list[dict[int, float]] = [{} for _ in range(tallies)]
    for account, weight in zip(chance.sample(range(accounts), accounts), weights):
        spread = min(tallies, 3 if weight > fair_load / 4 else chance.randint(1, 3))
        for load, tally in [heapq.heappop(loads) for _ in range(spread)]:
            served[tally][account] = weight / spread
            heapq.heappush(loads, (load + weight / spread, tally))
    return [split_bookings(shares) for shares in served]


def split_bookings(shares: dict[int, float]) -> Tally:
    *ends, total = itertools.accumulate(shares.values())
    return Tally(list(shares), [int(end / total * BOOKINGS) for end in ends])
