"""What the guards of roam.toml saw, tenure by tenure, held against the ledger and against itself."""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise

from .check_edges import ORIGIN_ERROR
from .check_fleet import SIGN_ON_AHEAD, SIGNS, read_pages
from .record import Json, Record
from .verdict import Verdict
from .wiring import FOREVER

POSE, SCAN = 0, 1


@dataclass
class Tenure:
    holder: str
    seat: int
    zone: int
    since_ns: int
    until_ns: int = FOREVER
    ended: str = ""  # By which sign.
    steps: list[Json] = field(default_factory=list)  # Each with its `tag`.

    def __str__(self) -> str:
        return f"{self.holder} in seat {self.seat} from {self.since_ns}"

    def got(self) -> list[Json]:
        return [got for step in self.steps for got in step["got"]]


Tenures = dict[tuple[int, int], Tenure]  # By seat and `since_ns`.


def read_tenures(record: Record, book: str, verdict: Verdict) -> Tenures:
    tenures: Tenures = {}
    latest: dict[int, Tenure] = {}
    for page in read_pages(record, book, verdict):
        # A seat's pose and presence may share a tag.
        for step in sorted(page["steps"], key=lambda each: (each.get("told") or {}).get("sign") != 0):
            seat, told, time_ns = step["seat"], step.get("told") or {}, page["tag"][0]
            sign, tenure = told and SIGNS[told["sign"]], latest.get(seat)
            if sign == "on":
                if tenure and not tenure.ended:
                    verdict.fail("sign-off", f"the {book} has a sign-on at {time_ns}, beside {tenure}")
                tenure = latest[seat] = Tenure(told["holder"], seat, step["zone"], time_ns)
                tenures[seat, time_ns] = tenure
            if tenure is None or (tenure.ended and (sign or time_ns > tenure.until_ns)):
                verdict.fail("sign-off", f"the {book} has {step} at {time_ns}, while the seat is vacant")
                continue
            if told and told["holder"] != tenure.holder:
                verdict.fail("seat", f"the {book} has {told} for {tenure}")
            if sign and sign not in ("on", "unheard"):
                tenure.ended, tenure.until_ns = sign, time_ns
            tenure.steps.append({**step, "tag": page["tag"]})
    return tenures


def check_steps(tenure: Tenure, verdict: Verdict) -> None:
    for number, step in enumerate(tenure.steps, 1):
        if step["n"] != number:
            return verdict.fail("seat", f"step {number} of {tenure} was counted as {step['n']}")
    steps = {step["tag"]: step for step in tenure.steps}
    for step in tenure.steps:
        for got in step["got"]:
            if got["vehicle"] != tenure.holder or not tenure.since_ns <= got["time_ns"] <= tenure.until_ns:
                verdict.fail("seat", f"{tenure} got {got}")
            elif got.get("delivered_ns") is None:
                verdict.checked["readings in order"] += 1
            elif got["delivered_ns"] < got["time_ns"]:
                verdict.fail("not tardy", f"{tenure} got {got} before its tag")
            elif (got["time_ns"], 0) not in steps:
                verdict.checked["readings that were caught as tardy, after a skipped tick"] += 1
            elif got["port"] not in steps[got["time_ns"], 0]["timed_out"]:
                verdict.fail("absence", f"{tenure} took {got} for absent")
            else:
                verdict.checked["readings that were caught as tardy"] += 1


def check_ledger(tenures: Tenures, ledger: Tenures, verdict: Verdict) -> None:
    """The ledger has each pose that was saved, so the guard must have it too, in order or as tardy."""
    def poses(tenure: Tenure) -> list[tuple[int, int, int, int]]:
        return sorted((got["time_ns"], got["run"], got["n"], got["sum"]) for got in tenure.got()
                      if got["port"] == POSE)

    for key in tenures.keys() | ledger.keys():
        seen, billed = tenures.get(key), ledger.get(key)
        if not seen or not billed or (seen.holder, seen.ended, seen.until_ns) != (
                billed.holder, billed.ended, billed.until_ns):
            verdict.fail("ledger", f"the office and the ledger disagree on {seen or billed}")
        elif poses(seen) != poses(billed):
            odd = sorted({*poses(seen)} ^ {*poses(billed)})[:3]
            verdict.fail("ledger", f"of {seen}, the guard has {len(poses(seen))} poses and the ledger "
                                   f"{len(poses(billed))}, and only one has {odd}")
        elif not seen.ended:
            verdict.fail("sign-off", f"{seen} is still there, though all have parked")
        else:
            verdict.checked["poses billed"] += len(poses(billed))


def check_holders(record: Record, tenures: Tenures, skew: int, verdict: Verdict) -> None:
    forced = {order["vehicle"] for order in record.events("forcing")}
    stays = defaultdict(list)
    for tenure in tenures.values():
        stays[tenure.holder, tenure.zone].append(tenure)
        verdict.checked[f"tenures: {tenure.ended or 'open'}"] += 1
        if tenure.ended == "expired" or tenure.ended == "forced" and tenure.holder not in forced:
            verdict.fail("sign-off", f"{tenure} ended as {tenure.ended}, which nobody asked for")
        for bar in record.events("barred"):
            since_ns = bar["since_ns"] + ORIGIN_ERROR + SIGN_ON_AHEAD + skew
            if bar["vehicle"] == tenure.holder and since_ns < tenure.since_ns < bar["until_ns"] - skew:
                verdict.fail("barred", f"{tenure} began before it was readmitted")
    for each in stays.values():
        for one, other in pairwise(each):
            if other.since_ns <= one.until_ns:
                verdict.fail("seat", f"{other} began while it held seat {one.seat} of that pool")


def check_tenures(record: Record, skew: int, verdict: Verdict) -> Tenures:
    tenures = read_tenures(record, "office", verdict)
    ledger = read_tenures(record, "ledger", verdict)
    for tenure in tenures.values():
        check_steps(tenure, verdict)
    check_holders(record, tenures, skew, verdict)
    if record.events("settled"):
        check_ledger(tenures, ledger, verdict)
    return tenures
