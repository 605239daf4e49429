"""The promises about sessions, sign-offs, seats and spools, held against all that the office saw."""

import json
from itertools import zip_longest

from .check_edges import ORIGIN_ERROR
from .fleet import CRANE, RIDERS
from .record import Json, Record, tag_of, whole_lines
from .verdict import Verdict
from .wiring import MS

CRANE_SLOT, GATE_SLOT = 3, 4  # The seats come before.
SIGNS = ["on", "left", "parked", "forced", "expired", "unheard"]
SIGN_ON_AHEAD = 250 * MS  # Of the clock: what a seat's last holder may have promised, and the shard.


def read_pages(record: Record, subscriber: str, verdict: Verdict) -> list[Json]:
    """In order, each with its `tag`."""
    pages: list[Json] = []
    for path in record.runs(subscriber, "durable"):
        for line in map(json.loads, whole_lines(path)):
            page = {**line["value"], "tag": tag_of(line["tag"])}
            if page["n"] <= len(pages):
                if page != pages[page["n"] - 1]:
                    verdict.fail("same content", f"{path.name} has another page {page['n']}")
                continue
            if page["n"] != len(pages) + 1:
                verdict.fail("no gap", f"{path.name} has page {page['n']} after {len(pages)}")
            if pages and page["tag"] <= pages[-1]["tag"]:
                verdict.fail("order", f"{path.name} has {page['tag']} after {pages[-1]['tag']}")
            pages.append(page)
    return pages


def read_office(record: Record, verdict: Verdict) -> list[Json]:
    """Its entries in order, each with its `tag`. A move's `sign` is None."""
    return [{**entry, "tag": page["tag"], "sign": None if entry.get("move") else SIGNS[entry["sign"]]}
            for page in read_pages(record, "office", verdict) for entry in page["entries"]]


def check_signs(entries: list[Json], verdict: Verdict) -> None:
    signed_on = {CRANE_SLOT, GATE_SLOT}
    for entry in entries:
        slot, sign = entry["slot"], entry["sign"]
        if (slot in signed_on) == (sign == "on"):
            verdict.fail("sign-off", f"slot {slot} has {sign or 'a move'} at {entry['tag']}, and was signed "
                                     + ("on" if slot in signed_on else "off"))
        if sign == "on":
            signed_on.add(slot)
        elif sign not in (None, "unheard"):
            signed_on.discard(slot)
            verdict.checked[f"sign-offs: {sign}"] += 1


def check_seats(entries: list[Json], verdict: Verdict) -> None:
    holders: dict[int, str] = {}
    counts: dict[int, int] = {}
    for entry in entries:
        if (seat := entry["slot"]) >= CRANE_SLOT:
            continue
        if entry["sign"] == "on":
            holders[seat], counts[seat] = entry["holder"], 0
            verdict.checked["tenures"] += 1
            continue
        sender = entry["holder"] if entry["sign"] else entry["move"]["vehicle"]
        if not entry["holder"] == sender == holders.get(seat):
            verdict.fail("seat", f"seat {seat} is held by {holders.get(seat)}, and has {entry}")
        if entry["sign"] is None:
            counts[seat] = counts.get(seat, 0) + 1
            if entry["count"] != counts[seat]:
                verdict.fail("seat", f"move {counts[seat]} of a tenure was counted as {entry}")


def check_bars(record: Record, entries: list[Json], skew: int, verdict: Verdict) -> None:
    for bar in record.events("barred"):
        since, until = bar["since_ns"] + ORIGIN_ERROR + SIGN_ON_AHEAD + skew, bar["until_ns"] - skew
        for entry in entries:
            vehicle = CRANE if entry["slot"] == CRANE_SLOT else entry["holder"]
            if entry["sign"] == "on" and vehicle == bar["vehicle"] and since < entry["tag"][0] < until:
                verdict.fail("barred", f"{vehicle} signed on at {entry['tag']}, before it was readmitted")


def taken_by(record: Record, vehicle: str, verdict: Verdict) -> list[int | None]:
    """For each move that the spool took, a tag time by which it had. That is when its next run began."""
    began = {event["output"]: event["wall_ns"] - record.clients_origin for event in record.events("start")}
    times: list[int | None] = []
    taken = 0
    for path in record.runs(vehicle, "spooled"):
        for line in map(json.loads, whole_lines(path)):
            if "taken" in line:
                # A run that was killed may have taken one more than it could say.
                if line["taken"] not in (taken, taken + 1):
                    verdict.fail("spool", f"{path.name} begins with {line['taken']} moves, and had {taken}")
                times += [began[path.name]] * (line["taken"] - len(times))
            taken = line.get("taken", line.get("spooled"))
    return times + [None] * (taken - len(times))


def check_spool(record: Record, vehicle: str, entries: list[Json], skew: int, verdict: Verdict) -> None:
    billed = [entry for entry in entries if entry["sign"] is None and entry["move"]["vehicle"] == vehicle]
    times = taken_by(record, vehicle, verdict)
    if len(billed) > len(times) or (record.events("settled") and len(billed) < len(times)):
        verdict.fail("spool", f"{vehicle} made {len(times)} moves, and {len(billed)} were billed")
    for number, (entry, by) in enumerate(zip(billed, times), 1):
        move = entry["move"]
        if move["n"] != number:
            return verdict.fail("spool", f"{vehicle} has move {move['n']} in place of {number}")
        too_late = by is not None and entry["first_ns"] > by + ORIGIN_ERROR + skew
        if too_late or entry["first_ns"] < move["written_ns"] - ORIGIN_ERROR - skew:
            verdict.fail("correction", f"{entry} was made by {by}")
        verdict.checked["moves billed" + (" as corrections" if move.get("first_tag") else "")] += 1


def check_session(record: Record, entries: list[Json], verdict: Verdict) -> None:
    lines = [json.loads(text.split(" ", 1)[1]) for text in whole_lines(record.folder / "gate.sent")]
    sent = [line.get("sign") or line["value"]["n"] for line in lines]
    seen = [entry["sign"] or entry["move"]["n"] for entry in entries if entry["slot"] == GATE_SLOT]
    if not record.events("settled"):
        del sent[len(seen):]
    for number, (one, other) in enumerate(zip_longest(sent, seen), 1):
        if one != other:
            return verdict.fail("session", f"line {number} of the gate is {one}, and the office saw {other}")
    verdict.checked["lines of a session that signs off and on"] += len(sent)


def check_fleet(record: Record, skew: int, verdict: Verdict) -> None:
    entries = read_office(record, verdict)
    check_signs(entries, verdict)
    check_seats(entries, verdict)
    check_bars(record, entries, skew, verdict)
    check_session(record, entries, verdict)
    for vehicle in (*RIDERS, CRANE):
        check_spool(record, vehicle, entries, skew, verdict)
