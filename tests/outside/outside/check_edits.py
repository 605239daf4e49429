"""The promises of `tagwarden apply`."""

from itertools import pairwise

from .check_edges import ORIGIN_ERROR, Streams
from .record import Record
from .verdict import Verdict

# As in federation.toml.
COMPLETE, FASTEST = "ledger", "beat"


def stops_of_changes(record: Record, streams: Streams) -> list[int]:
    """A killed `apply` tells no stop tag. So one timer's gaps stand for those, and all others must agree."""
    ticks = (echo.tag[0] for echo in streams[FASTEST] if echo.ticked)
    return [last for last, then in pairwise(ticks) if then - last > record.wiring.federates[FASTEST].period
            and record.was_changing(last - ORIGIN_ERROR, last)]


def check_tariffs(record: Record, streams: Streams, verdict: Verdict) -> None:
    seen, unseen = {COMPLETE}, [COMPLETE]
    while unseen:
        senders = {connection.sender for connection in record.wiring.federates[unseen.pop()].inputs}
        unseen += senders & record.wiring.federates.keys() - seen
        seen.update(unseen)
    steps = sorted((echo.tag[0], echo.tariff, name) for name in seen for echo in streams[name])
    for before, after in pairwise(steps):
        if after[1] < before[1] or (after[1] > before[1] and after[0] == before[0]):
            verdict.fail("one tag", f"{before} and {after} are a time, a tariff and who had it")
        verdict.checked["tariffs that changed at one tag"] += after[1] > before[1]
    last = max((event["number"] for event in record.events("tariff")), default=0)
    for name in record.wiring.federates:
        tariffs = [echo.tariff for echo in streams[name]]
        if tariffs and (tariffs != sorted(tariffs) or tariffs[-1] < last):
            verdict.fail("settings", f"{name} went back to an earlier tariff, or never got number {last}")
