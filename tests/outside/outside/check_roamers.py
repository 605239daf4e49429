"""What each run of a roamer sent, heard and did, held against what its guards saw and ordered.

No check bounds a delay by the clock. A command is called stale only by a time from before it was judged, and
a fail-safe late only by the laps that the vehicle's own loop has made since.
"""

import json
import re
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

from .check_fleet import SIGN_ON_AHEAD
from .check_tenures import POSE, SCAN, Tenure, Tenures, check_tenures
from .record import Json, Record, whole_lines
from .roam import PERIODS_IN_A_DEADLINE
from .verdict import Verdict
from .wiring import FOREVER, MS

LAPS_TO_STOP = 500  # Each sleeps for a millisecond, so the watchdog's threads have had their turn.
BROKEN_SESSION = "had saved|no longer has|next message is number|opened no session|malformed|not asked for"
Reading = tuple[str, int, int, int]  # Its vehicle, run, port and number.


@dataclass
class Run:
    vehicle: str
    number: int
    lines: list[Json]

    def __str__(self) -> str:
        return f"run {self.number} of {self.vehicle}"

    def of(self, kind: str) -> list[Json]:
        return [line for line in self.lines if line["is"] == kind]


@dataclass
class Truth:
    """What the federation did."""

    tenures: Tenures
    is_whole: bool
    period: int
    skew: int

    @property
    def deadline(self) -> int:
        return self.period * PERIODS_IN_A_DEADLINE

    def stale_at(self, order: Json) -> int:
        return int(order["time_ns"]) + self.deadline + self.skew

    def lapses_at(self, order: Json) -> int:
        return self.stale_at(order) + self.period

    def tenure_of(self, order: Json) -> Tenure | None:
        return self.tenures.get((order["seat"], order["since_ns"]))

    def is_first_after_a_change(self, order: Json) -> bool:
        tenure = self.tenure_of(order)
        seats = {step["given"]["n"]: step["seats"] for step in (tenure.steps if tenure else [])
                 if step.get("given")}
        return order["n"] in seats and seats[order["n"]] > seats.get(order["n"] - 1, FOREVER)

    @cached_property
    def orders(self) -> set[tuple[int, ...]]:
        return {(*key, step["tag"][0], step["given"]["n"], step["given"]["sum"])
                for key, tenure in self.tenures.items() for step in tenure.steps if step.get("given")}

    @cached_property
    def readings(self) -> dict[Reading, list[tuple[Tenure, Json]]]:
        readings = defaultdict(list)
        for tenure in self.tenures.values():
            for got in tenure.got():
                readings[got["vehicle"], got["run"], got["port"], got["n"]].append((tenure, got))
        return dict(readings)


def is_lost(zone: int, trouble: Json) -> bool:
    return f"near[{zone}]" in trouble["text"]


def check_order(run: Run, order: Json, truth: Truth, verdict: Verdict) -> None:
    if order["holder"] != run.vehicle:
        verdict.fail("own commands", f"{run} was given {order}")
    elif truth.is_whole and tuple(
            order[key] for key in ("seat", "since_ns", "time_ns", "n", "sum")) not in truth.orders:
        verdict.fail("same content", f"{run} was given {order}, which no guard gave")


def check_commands(run: Run, truth: Truth, verdict: Verdict) -> None:
    last: dict[int, Json] = {}  # By zone.
    unbroken: set[int] = set()  # Zones that it has stayed in, with no trouble, since their last command.
    zones: list[int] = []
    for line in run.lines:
        if line["is"] == "stay":
            zones = line["zones"]
            unbroken &= {*zones}
        elif line["is"] == "trouble":
            unbroken -= {zone for zone in zones if is_lost(zone, line)}
        elif line["is"] == "command":
            order, zone = line["order"], line["order"]["zone"]
            check_order(run, order, truth, verdict)
            before = last.get(zone)
            if zone not in zones or line["pool"] != f"near[{zone}]" or line["id"] != (
                    f"guard[{order['seat']}].brake@{order['time_ns']}+0"):
                verdict.fail("own commands", f"{run} was in {zones}, and heard {line}")
            elif before and order["time_ns"] <= before["time_ns"]:
                verdict.fail("order", f"{run} heard {order} after {before}")
            elif before and zone in unbroken and order["since_ns"] == before["since_ns"] and (
                    order["n"] != before["n"] + 1 and not truth.is_first_after_a_change(order)
                    and not line.get("in_obey")):
                verdict.fail("no gap", f"{run} heard {order} next to {before}")
            elif line["at_ns"] < order["time_ns"] - truth.skew:
                verdict.fail("never early", f"{run} heard {line}")
            # One that shows only in `obey` may have come earlier, while another seat had lapsed.
            elif line["fresh"] and line["polled_ns"] > (
                    truth.lapses_at(order) if line.get("in_obey") else truth.stale_at(order)):
                verdict.fail("stale", f"{run} was told {line}")
            if before and order["since_ns"] == before["since_ns"] and order["n"] > before["n"] + 1:
                verdict.checked["gaps at a change"] += truth.is_first_after_a_change(order)
            last[zone] = order
            unbroken.add(zone)
            verdict.checked["commands: " + ("fresh" if line["fresh"] else "stale")] += 1


def check_obedience(run: Run, truth: Truth, verdict: Verdict) -> None:
    """It obeys the latest fresh command of each zone that it is in, once that has given one."""
    fresh = {json.dumps(line["order"]) for line in run.of("command") if line["fresh"]}
    latest: dict[int, Json] = {}  # By zone.
    zones: list[int] = []
    for place, line in enumerate(run.lines):
        if line["is"] == "stay":
            zones = line["zones"]
            latest = {zone: order for zone, order in latest.items() if zone in zones}
        elif line["is"] == "command" and line["fresh"]:
            latest[line["order"]["zone"]] = line["order"]
        elif line["is"] == "obey":
            orders = {order["zone"]: order for order in line["orders"]}
            if sorted(orders) != line["counting"] or not latest.keys() <= orders.keys() <= {*zones}:
                verdict.fail("strictest", f"{run} was in {zones}, had heard {[*latest]}, and has {line}")
            if "chosen" in line and line["chosen"] < max(order["sum"] for order in line["orders"]):
                verdict.fail("strictest", f"{run} did not pick the strictest in {line}")
            for zone, order in orders.items():
                if order == latest.get(zone):
                    continue
                check_order(run, order, truth, verdict)
                if zone in latest and order["time_ns"] <= latest[zone]["time_ns"]:
                    verdict.fail("strictest", f"{run} obeyed {order} after {latest[zone]}")
                # A run that was killed may have had no time to say that it was fresh.
                elif line["polled_ns"] > truth.stale_at(order) or (
                        json.dumps(order) not in fresh
                        and any(later["is"] == "sent" for later in run.lines[place:])):
                    verdict.fail("stale", f"{run} has {line}")
            if "chosen" in line and line["polled_ns"] > max(map(truth.stale_at, line["orders"])):
                verdict.fail("stale", f"{run} had no fresh command for {line}")
            latest |= orders
            verdict.checked[f"obeyed, with {len(orders)} zones"] += 1


def check_fail_safe(run: Run, truth: Truth, verdict: Verdict) -> None:
    orders: dict[int, Json] = {}  # By zone, those that it drives by. It has none once it has been stopped.
    lapsed: Json | None = None  # The first line since it should have been.
    for line in run.lines:
        if line["is"] == "write":
            continue
        if orders and not lapsed and (line["at_ns"] > min(map(truth.lapses_at, orders.values()))
                                      or line["is"] == "stay" and not orders.keys() & line["zones"]):
            lapsed = line
        if line["is"] == "stop":
            verdict.checked["fail-safe stops"] += bool(orders)
            if lapsed and line["lap"] > lapsed["lap"] + 10:
                verdict.checked["fail-safe stops that were over 10 laps late"] += 1
            orders, lapsed = {}, None
        elif line["is"] == "obey":
            for order in line["orders"]:
                before = orders.get(order["zone"], order)
                if before != order and line["polled_ns"] > truth.lapses_at(before):
                    return verdict.fail("fail-safe", f"{run} drove on from {before} to {line}")
            orders = {order["zone"]: order for order in line["orders"]}
            if line["at_ns"] <= min(map(truth.lapses_at, orders.values())):
                lapsed = None
        elif line["is"] == "stay" and orders.keys() & line["zones"]:
            orders = {zone: order for zone, order in orders.items() if zone in line["zones"]}
            if line["at_ns"] <= min(map(truth.lapses_at, orders.values())):
                lapsed = None
        if lapsed and line["lap"] > lapsed["lap"] + LAPS_TO_STOP:
            return verdict.fail("fail-safe", f"{run} was due to stop at {lapsed}, and drove on to {line}")
    kinds = [line["is"] for line in run.lines if line["is"] in ("obey", "write")]
    if kinds[-1:] == ["obey"]:
        verdict.fail("fail-safe", f"{run} ended, and its stop was not written")


def find_missing(run: Run, truth: Truth, verdict: Verdict) -> tuple[list[Json], list[Json]]:
    """Readings for a seat that counts which never arrived, though a later one did or the sign-off was saved.
    The second list has those that went with a seat that was lost."""
    counted: dict[int, Tenure | None] = {}  # By zone, that of its last command.
    silent_until: dict[tuple[int, int], int] = {}  # By zone and port. A seat is taken with such a promise.
    unconfirmed: dict[tuple[int, int], list[tuple[Tenure, Json]]] = defaultdict(list)
    missing: list[Json] = []
    with_seat: list[Json] = []
    for line in run.lines:
        if line["is"] == "stay":
            counted = {zone: tenure for zone, tenure in counted.items() if zone in line["zones"]}
        elif line["is"] == "trouble":
            counted = {zone: tenure for zone, tenure in counted.items() if not is_lost(zone, line)}
            with_seat += [sent for key in [*unconfirmed] if is_lost(key[0], line)
                          for _, sent in unconfirmed.pop(key)]
        elif line["is"] == "command":
            zone, tenure = line["order"]["zone"], truth.tenure_of(line["order"])
            if counted.get(zone) is not tenure:
                silent_until |= {(zone, port): line["at_ns"] + SIGN_ON_AHEAD for port in (POSE, SCAN)}
            counted[zone] = tenure
        elif line["is"] == "sent":
            port = line["port"]
            arrivals = truth.readings.pop((run.vehicle, run.number, port, line["n"]), [])
            for tenure, got in arrivals:
                if (got["time_ns"], got["sum"]) != (line["time_ns"], line["sum"]):
                    verdict.fail("ingress", f"{run} has {line}, and {tenure} got {got}")
                missing += [sent for its, sent in unconfirmed.pop((tenure.zone, port), []) if its is tenure]
                silent_until[tenure.zone, port] = 0
            zones = {tenure.zone for tenure, _ in arrivals}
            if len(zones) < len(arrivals):
                verdict.fail("exactly once", f"{run} has {line}, which one zone got twice")
            for zone in {*line["counting"]} - zones:
                if (owed_to := counted.get(zone)) and line["time_ns"] > silent_until[zone, port]:
                    unconfirmed[zone, port].append((owed_to, line))
        elif line["is"] == "off":
            missing += [sent for each in unconfirmed.values() for _, sent in each]
            unconfirmed.clear()
    return missing, with_seat


def check_readings(run: Run, truth: Truth, verdict: Verdict) -> None:
    """A pose is dropped at once, or with its seat. A run that was killed may not have told of later drops."""
    missing, with_seat = (Counter((sent["port"], sent["n"]) for sent in each)
                          for each in find_missing(run, truth, verdict))
    so_far = 0
    for line, after in pairwise(line for line in run.lines if "dropped" in line):
        reading = line.get("port"), line.get("n")
        lost = missing[reading]
        so_far += lost + with_seat[reading]
        if lost and line["port"] == POSE and after["dropped"] < line["dropped"] + lost:
            verdict.fail("saved is kept", f"{run} has {line}, which was taken and never arrived")
        elif after["is"] == "off" and after["dropped"] < so_far:
            verdict.fail("dropped", f"{run} has {after}, but {so_far} readings never arrived")
            so_far = after["dropped"]
    verdict.checked["readings that were dropped, and counted"] += missing.total() + with_seat.total()


def check_troubles(run: Run, _: Truth, verdict: Verdict) -> None:
    for line in run.of("trouble"):
        verdict.checked["trouble: " + re.sub(r"\d[\d.]*", "N", line["text"].partition(": ")[2])[:60]] += 1
        if re.search(BROKEN_SESSION, line["text"]):
            verdict.fail("clients go on", f"{run} has {line}")


def check_sign_offs(run: Run, truth: Truth, verdict: Verdict) -> None:
    own = [tenure for tenure in truth.tenures.values() if tenure.holder == run.vehicle]
    for line in run.of("off"):
        verdict.checked["times that a roamer was signed off"] += 1
        for tenure in own:
            if tenure.since_ns < line["at_ns"] - truth.skew and (
                    tenure.until_ns > line["at_ns"] + SIGN_ON_AHEAD + truth.skew):
                verdict.fail("sign-off", f"{run} has {line}, and {tenure} lasted to {tenure.until_ns}")


def check_roamers(record: Record, skew: int, verdict: Verdict) -> None:
    guard = tomllib.loads((record.folder / "roam.toml").read_text())["federate"]["guard"]
    period = int(guard["timers"]["tick"]["period"].removesuffix("ms")) * MS
    truth = Truth(check_tenures(record, skew, verdict), bool(record.events("settled")), period, skew)
    for path in record.runs("*", "roamed"):
        vehicle, number, _ = path.name.split(".")
        run = Run(vehicle, int(number), [*map(json.loads, whole_lines(path))])
        for check in (check_commands, check_obedience, check_fail_safe, check_troubles):
            check(run, truth, verdict)
        if truth.is_whole:
            check_readings(run, truth, verdict)
            check_sign_offs(run, truth, verdict)
    if truth.is_whole:
        for reading in truth.readings:
            verdict.fail("ingress", f"a guard got {reading}, which nobody sent")
    for event in record.events("radio"):
        verdict.checked.update({f"radio: {what}": count for what, count in event["counts"].items()})
        verdict.checked.update(f"radio: {what}" for _, what in event["changes"])
