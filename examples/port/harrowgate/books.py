"""What the ledger must say, worked out from the seed and the gate events.

It shares no code with the federates. It lists each machine's moves directly, where they test each tick.
"""

import bisect
import heapq
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from .layout import TALLY_FAN_IN, Layout, Zone

SECOND_NS = 1_000_000_000
TICKS_PER_MOVE = 200
WORD = 1 << 64

Move = tuple[int, int, int, int]  # Its time, account, price and container.


@dataclass(frozen=True)
class Span:
    """A time during which timers ticked, with both ends included."""
    started_ns: int
    stopped_ns: int


@dataclass(frozen=True)
class GateEvent:
    truck: int
    account: int
    cents: int


def splitmix(state: int, position: int) -> int:
    value = (state + (position + 1) * 0x9E3779B97F4A7C15) % WORD
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % WORD
    value = (value ^ value >> 27) * 0x94D049BB133111EB % WORD
    return value ^ value >> 31


def gate_event(layout: Layout, number: int) -> GateEvent:
    bits = splitmix(layout.seed + WORD // 2, number)
    return GateEvent(truck=number, account=(bits >> 32) % layout.accounts, cents=1500 + bits % 6000)


def price_cents(container: int) -> int:
    details = splitmix(container, 0)
    lift = 3000 if (details >> 32) % 3 == 0 else 6000
    power = 2500 if (details >> 48) % 8 == 0 else 0
    return lift + power + (2200 + details % 28000) // 20


def machine_moves(layout: Layout, zone: Zone, machine: int, spans: list[Span],
                  successor: int | None = None) -> Iterator[Move]:
    """In order. A successor has that machine's place, and containers of its own."""
    key = splitmix(layout.seed, machine if successor is None else successor)
    tally = layout.tallies[machine // TALLY_FAN_IN]
    pose = layout.machine(zone, machine).sensors["pose"]
    window_ns = TICKS_PER_MOVE * pose.period_ns
    for span in spans:
        for window in range(span.started_ns // window_ns, span.stopped_ns // window_ns + 1):
            container = splitmix(key, window)
            time_ns = window * window_ns + container % TICKS_PER_MOVE * pose.period_ns + pose.phase_ns
            if span.started_ns <= time_ns <= span.stopped_ns:
                slot = bisect.bisect_left(tally.last_bookings, container >> 32)
                yield time_ns, tally.accounts[slot], price_cents(container), container


def statement_times(spans: list[Span]) -> list[int]:
    return [second * SECOND_NS for span in spans
            for second in range(max(1, -(-span.started_ns // SECOND_NS)), span.stopped_ns // SECOND_NS + 1)]


class Books:
    """Running totals, which only go forwards."""

    def __init__(self, layout: Layout, spans: list[Span], surcharges: Sequence[tuple[int, int]] = (),
                 moves: Iterable[Move] | None = None) -> None:
        """Each surcharge is a time, and the cents that a move costs extra from then on. Without `moves`, each
        is billed at the time that it was made."""
        self._surcharges = [(0, 0), *surcharges]
        self.moves = 0
        self.gate_events = 0
        self.balances = [0] * layout.accounts
        self._layout = layout
        if moves is None:
            moves = heapq.merge(*(machine_moves(layout, zone, machine, spans)
                                  for zone in layout.zones for machine in zone.machines))
        self._moves = iter(moves)
        self._next_move = next(self._moves, None)

    def advance(self, time_ns: int, gate_events: int) -> None:
        while self._next_move and self._next_move[0] <= time_ns:
            moved_ns, account, cents, _ = self._next_move
            surcharge = next(extra for since, extra in reversed(self._surcharges) if since <= moved_ns)
            self.balances[account] += cents + surcharge
            self.moves += 1
            self._next_move = next(self._moves, None)
        while self.gate_events < gate_events:
            self.gate_events += 1
            event = gate_event(self._layout, self.gate_events)
            self.balances[event.account] += event.cents
