"""What may be seen while no shard has a majority, and what a clean stop leaves behind."""

from typing import NamedTuple

from .check_edges import Streams
from .record import Json, Record, last_line, tag_of
from .verdict import Verdict
from .wiring import Tag

NEVER = 2**63


class Stop(NamedTuple):
    tag: Tag
    until_ns: int  # The wall clock at which a majority was started again.
    printed: dict[str, int]  # The sizes of the clients' files by then.


def check_nothing_after(record: Record, last: Tag, until_ns: int, printed: dict[str, int], promise: str,
                        verdict: Verdict) -> None:
    """No federate's work for a later tag had left by that time."""
    for output, size in printed.items():
        line = last_line(record.folder / output, size)
        if line and line.get("port", "").endswith(".echo") and tag_of(line["tag"]) > last:
            verdict.fail(promise, f"{output} already had {line['id']}, which is past {last}")
    for sink in record.instances:
        latest = max((got.tag for got in record.deliveries(sink) if got.wall_ns < until_ns), default=last)
        if latest > last:
            verdict.fail(promise, f"{sink} already had {latest}, which is past {last}")


def check_outage(record: Record, outage: Json, skew: int, verdict: Verdict) -> None:
    """A lone node cannot commit."""
    last = (outage["since_ns"] - record.origin + skew, 0)
    for output, size in outage["printed"].items():
        if output.endswith(".receipts") and (receipt := last_line(record.folder / output, size)):
            line = next(filter(None, reversed(record.sent[output.split(".")[0]][:receipt["line"]])), None)
            if line and line.written_ns > outage["since_ns"] - record.clients_origin:
                verdict.fail("majority", f"{output} was told by a lone node that {line} is saved")
    check_nothing_after(record, last, outage["wall_ns"], outage["printed"], "majority", verdict)
    verdict.checked["outages with no majority"] += 1


def clean_stops(record: Record) -> list[Stop]:
    stops = []
    for stop in record.events("stop"):
        if stop.get("result") == "stopped":
            later = (outage for outage in record.events("outage") if outage["wall_ns"] > stop["wall_ns"])
            if outage := next(later, None):
                stops.append(Stop(tag_of(stop["tag"]), outage["wall_ns"], outage["printed"]))
            else:
                printed = {path.name: path.stat().st_size for path in record.runs("*", "durable")}
                stops.append(Stop(tag_of(stop["tag"]), NEVER, printed))
    return stops


def check_stops(record: Record, streams: Streams, skew: int, verdict: Verdict) -> None:
    earlier: Tag = (-1, 0)
    for stop in clean_stops(record):
        check_nothing_after(record, stop.tag, stop.until_ns, stop.printed, "stop", verdict)
        for name in record.wiring.federates:
            for echo in streams[name]:
                if echo.ticked and stop.tag < echo.tag < (stop.until_ns - record.origin - skew, 0):
                    verdict.fail("ticks", f"{name} ticked at {echo.tag}, while it was stopped")
        for name in record.wiring.sinks:
            check_drained(record, name, streams, earlier, stop, verdict)
        earlier = stop.tag
        verdict.checked["clean stops"] += 1


def check_drained(record: Record, name: str, streams: Streams, earlier: Tag, stop: Stop,
                  verdict: Verdict) -> None:
    """Subscribers may be cut short by a stop, so the sender's timer says how far it must have got."""
    sender = record.wiring.sinks[name].sender
    sent = [echo for echo in streams[sender] if earlier < echo.tag <= stop.tag]
    owed = [echo.tag for echo in sent[-1:]]
    if any(echo.ticked for echo in sent):
        period = record.wiring.federates[sender].period
        owed.append((stop.tag[0] // period * period, 0))
    given = {got.tag: got.token[0] for got in record.deliveries(name) if got.wall_ns < stop.until_ns}
    if any(tag not in given for tag in owed) or len(given) != max(given.values(), default=0):
        verdict.fail("stop", f"{name} lacked messages through {stop.tag} when the nodes exited")
