"""Judges a record. It runs no part of Tagwarden and reads none of its files."""

from .check_edges import (check_cursor_subscriber, check_forgeries, check_from_start, check_ingress,
                          check_refusals, durable_stream)
from .check_edits import check_tariffs, stops_of_changes
from .check_federates import check_connection, check_editions, check_steps, check_ticks
from .check_fleet import check_fleet
from .check_growth import check_growth
from .check_outages import check_outage, check_stops
from .check_roamers import check_roamers
from .check_sinks import check_sink
from .check_stalls import check_stalls
from .check_status import check_decisions, check_health, check_quarantines
from .record import Record
from .runaway import check_runaway
from .verdict import Verdict


def check_progress(record: Record, verdict: Verdict) -> None:
    for event in record.events("stuck"):
        troubles = [trouble["text"] for trouble in event.get("status", {}).get("troubles", [])[:3]]
        verdict.fail("progress", "; ".join([event["what"], *troubles]))
    for event in record.events("node failed"):
        verdict.fail("progress", f"{event['node']} exited with {event['code']}: {event['said']}")
    for event in record.events("exit"):
        if not event["output"].endswith((".cursor", ".backdated", ".wild", ".forged")):
            verdict.fail("clients go on", f"{event['output']} ended with {event['code']}: {event['said']}")
    for event in record.events("upgraded"):
        if [version == "next" for version in event["versions"]] != event["wanted"]:
            verdict.fail("upgrade", f"the nodes run {event['versions']}, and next is on {event['wanted']}")
    check_stalls(record, verdict)
    for event in record.events("fault"):
        verdict.checked[f"faults: {event['kind']}"] += 1


def check(record: Record, skew: int) -> Verdict:
    """`skew` is the most that any two of the clocks differed by."""
    verdict, wiring = Verdict(), record.wiring
    check_progress(record, verdict)
    if wiring.spinners:
        check_runaway(record, skew, verdict)
        return verdict
    if not record.events("settled"):
        verdict.fail("progress", "the recording did not come to its end")
    elif [event.get("result") for event in record.events("stop")][-1:] != ["stopped"]:
        verdict.fail("progress", "the last stop did not complete")
    if record.is_of_fleet:
        check_fleet(record, skew, verdict)
        return verdict
    if record.is_of_roamers:
        check_roamers(record, skew, verdict)
        return verdict
    if record.is_of_growth:
        check_growth(record, verdict)
        return verdict
    # Everything through the horizon is owed. What came after it must still be right.
    horizon = max((event["horizon_ns"] for event in record.events("settled")), default=-1)
    stops = [event["tag"]["time_ns"] for event in record.events("stop") if event.get("tag")]
    stops += [event["at_ns"] for event in record.events("stop killed")]
    editions, tariffs = ({0, *(event["number"] for event in record.events(kind))}
                         for kind in ("edition", "tariff"))

    streams = {name: durable_stream(record, name, verdict) for name in wiring.streams}
    stops += stops_of_changes(record, streams)
    check_tariffs(record, streams, verdict)
    for port in wiring.client_tags:
        check_ingress(record, port, streams[port], horizon >= 0, skew, verdict)
    for name, federate in wiring.federates.items():
        echoes = streams[name]
        if not echoes or echoes[-1].tag[0] <= horizon:
            verdict.fail("no gap", f"{name} ends before the horizon")
        check_steps(name, federate, echoes, verdict)
        check_editions(name, echoes, editions, tariffs, verdict)
        check_ticks(name, federate.period, echoes, stops, verdict)
        for slot, connection in enumerate(federate.inputs):
            check_connection(name, slot, connection, streams[connection.sender], echoes, horizon, verdict)
    for name in record.cursor_subscribers():
        check_cursor_subscriber(record, name, streams, skew, verdict)
    check_from_start(record, streams, skew, verdict)
    check_refusals(record, verdict)
    check_forgeries(record, verdict)
    for name in wiring.sinks:
        check_sink(record, name, streams, horizon, skew, verdict)
    for outage in record.events("outage"):
        check_outage(record, outage, skew, verdict)
    check_stops(record, streams, skew, verdict)
    check_quarantines(record, set(), verdict)
    check_decisions(record, skew, verdict)
    check_health(record, skew, verdict)
    return verdict
