"""A publisher that went without a receipt for as long as `publish` waits by default. Do faults explain it?"""

import re

from .record import Json, Record
from .verdict import Verdict
from .wiring import MS

# `status` is asked half a second after its last answer, so this measure stretches on a slow host.
ANSWERS_TO_RECOVER = 6

Span = tuple[int, int]  # Of the wall clock.


def fault_spans(record: Record) -> list[Span]:
    """As they were dealt. A node that `status` calls down for no such reason is not excused."""
    origin = record.clients_origin
    network = " ".join(fault for event in record.events("network") for fault in event["faults"])
    return [
        *((origin + int(at) * MS, origin + (int(at) + int(length)) * MS)
          for at, length in re.findall(r"at=(\d+)ms,node=\d+,cut=(\d+)ms", network)),
        *((away["since_ns"], away["wall_ns"]) for away in record.events("away")),
        *((origin + stop["tag"]["time_ns"], stop["wall_ns"])
          for stop in record.events("stop") if stop.get("tag")),
        *((origin + change["began_ns"], origin + change["ended_ns"]) for change in record.events("change"))]


def overlaps(spans: list[Span], first_ns: int, last_ns: int) -> bool:
    return any(begin <= last_ns and first_ns <= end for begin, end in spans)


def answers_without_excuse(record: Record, stall: Json, spans: list[Span]) -> int:
    """The most in a row that either came with no fault since the last, or showed a leader for the port."""
    most, in_a_row, last_ns = 0, 0, stall["since_ns"]
    for answer in record.events("status"):
        if stall["since_ns"] <= answer["asked_ns"] and answer["wall_ns"] <= stall["wall_ns"]:
            is_led = record.shards_at(answer["asked_ns"])[stall["port"]] in answer["led"]
            in_a_row = in_a_row + 1 if is_led or not overlaps(spans, last_ns, answer["wall_ns"]) else 0
            most, last_ns = max(most, in_a_row), answer["wall_ns"]
    return most


def check_stalls(record: Record, verdict: Verdict) -> None:
    for stall in record.events("stall"):
        spans, port = fault_spans(record), stall["port"]
        if not overlaps(spans, stall["since_ns"], stall["wall_ns"]):
            verdict.fail("clients go on", f"{port} got no receipt, with no fault at all")
        elif (answers := answers_without_excuse(record, stall, spans)) >= ANSWERS_TO_RECOVER:
            verdict.fail("clients go on", f"{port} got no receipt through {answers} answers of `status`")
        else:
            verdict.checked["long waits of publishers that faults explain"] += 1
