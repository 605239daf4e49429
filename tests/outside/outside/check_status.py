"""What `status` said, held against what the sinks were given meanwhile."""

from bisect import bisect_left
from itertools import groupby, pairwise
from typing import Callable, Iterator

from .record import Json, Record, tag_of
from .verdict import Verdict
from .wiring import SECOND, Wiring

# Both are far from the promised times, so that only a standstill fails on a busy machine.
LONGEST_HEALTHY_STANDSTILL = 16 * SECOND  # `status` may take 10 s, and a tick up to 2 s.
LONGEST_UNDECIDED = 10 * SECOND


def stretches(record: Record, wanted: Callable[[Json], bool]) -> Iterator[tuple[int, int]]:
    """Spans of the wall clock in which every answer was as wanted."""
    for found, answers in groupby(record.events("status"), wanted):
        run = list(answers)
        if found and run[0]["wall_ns"] < run[-1]["asked_ns"]:
            yield run[0]["wall_ns"], run[-1]["asked_ns"]


def news(record: Record, sink: str) -> list[int]:
    """When it was given each message for the first time."""
    first: dict[str, int] = {}
    for got in record.deliveries(sink):
        first[got.id] = min(got.wall_ns, first.get(got.id, got.wall_ns))
    return sorted(first.values())


def within(times: list[int], stretch: tuple[int, int]) -> list[int]:
    return times[bisect_left(times, stretch[0]):bisect_left(times, stretch[1])]


def longest_gap(times: list[int], stretch: tuple[int, int]) -> int:
    moments = [stretch[0], *within(times, stretch), stretch[1]]
    return max(later - earlier for earlier, later in pairwise(moments))


def check_health(record: Record, skew: int, verdict: Verdict) -> None:
    """Every sink's sender has a timer, so work is always owed."""
    for sink in record.wiring.sinks:
        times = news(record, sink)
        for stretch in stretches(record, lambda answer: bool(answer["healthy"])):
            if (gap := longest_gap(times, stretch)) > LONGEST_HEALTHY_STANDSTILL + skew:
                verdict.fail("health", f"all was healthy while {sink} got nothing for {gap / SECOND:.1f} s")
    for answer in record.events("status"):
        verdict.checked["answers of status, " + ("healthy" if answer["healthy"] else "not healthy")] += 1
        if answer["healthy"] and answer["quarantined"]:
            verdict.fail("health", f"all was healthy with {answer['quarantined'][0]} in quarantine")


def check_quarantines(record: Record, culprits: set[str], verdict: Verdict) -> None:
    reasons = {each["federate"]: each["reason"]
               for answer in record.events("status") for each in answer["quarantined"]}
    for name in sorted(reasons.keys() - culprits):
        verdict.fail("quarantine", f"{name} has sound code, and was quarantined: {reasons[name]}")
    for name in sorted(culprits - reasons.keys()):
        verdict.fail("quarantine", f"{name} never ends its tag, and was not quarantined")
    verdict.checked["federates quarantined"] += len(reasons)


def needed_by(wiring: Wiring, name: str) -> set[str]:
    """Itself, and the senders that a lease may have it wait for after a power cut, with theirs."""
    needed, unseen = {name}, [name]
    while unseen:
        federate = wiring.federates.get(unseen.pop())
        senders = {connection.sender for connection in federate.inputs} if federate else set()
        unseen += senders - wiring.pinned - needed
        needed.update(unseen)
    return needed


def waits_at_stops(record: Record, sink: str) -> Iterator[tuple[int, int]]:
    """Spans in which it had had its last command before a stop tag, and slower shards were getting there."""
    for stop in record.events("stop"):
        if stop.get("result") != "stopped":
            continue
        tag = tag_of(stop["tag"])
        last = max((got for got in record.deliveries(sink) if got.tag <= tag),
                   key=lambda got: (got.tag, -got.wall_ns), default=None)
        if last is not None and tag[0] - last.tag[0] <= SECOND:
            yield last.wall_ns, stop["wall_ns"]


def check_decisions(record: Record, skew: int, verdict: Verdict) -> None:
    """A federate with a finite maxwait goes on while it can commit, whatever becomes of pinned senders."""
    for name, sink in record.wiring.sinks.items():
        inputs = record.wiring.federates[sink.sender].inputs
        if not inputs or any(connection.wait is None for connection in inputs):
            continue
        needed = {name, *needed_by(record.wiring, sink.sender)}
        times = news(record, name)
        waits = list(waits_at_stops(record, name))

        def can_commit(answer: Json) -> bool:
            shards = record.shards_at(answer["asked_ns"])
            return {shards[each] for each in needed} <= set(answer["current"])

        def owes(answer: Json) -> bool:
            return can_commit(answer) and not any(start < answer["asked_ns"] < end for start, end in waits)

        for stretch in stretches(record, owes):
            if (gap := longest_gap(times, stretch)) > LONGEST_UNDECIDED + skew:
                verdict.fail("decides", f"{sink.sender} gave {name} nothing for {gap / SECOND:.1f} s, "
                                        "while their shards had leaders and every copy")
        for stretch in stretches(record, lambda answer: can_commit(answer) and bool(answer["down"])):
            verdict.checked["decisions while a node was down"] += len(within(times, stretch))
