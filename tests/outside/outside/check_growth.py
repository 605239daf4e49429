"""Each move comes once with just the fields that it was given, or lies in a gap that was told."""

import json
from itertools import groupby

from .record import Json, Record, tag_of, whole_lines
from .verdict import Verdict
from .wiring import Tag


def extras(number: int, known: int) -> dict[str, int]:
    return {f"extra{place}": number * 100 + place for place in range(known)}


def lines_of(record: Record, name: str, kind: str) -> list[Json]:
    return [json.loads(line) for path in record.runs(name, kind) for line in whole_lines(path)]


def read_moves(name: str, lines: list[Json], verdict: Verdict) -> dict[int, tuple[Tag, int]]:
    """By number, each one's tag and how many further fields it has."""
    moves: dict[int, tuple[Tag, int]] = {}
    for line in lines:
        value = line["value"]
        number, move = value["n"], (tag_of(line["tag"]), value["known"])
        got = {key: each for key, each in value.items() if key.startswith("extra") and each is not None}
        if got != extras(number, value["known"]):
            verdict.fail("fields", f"{name} has move {number} with {got}, and it had {value['known']}")
        if moves and number not in moves and number < next(reversed(moves)):
            verdict.fail("order", f"{name} has move {number} after a later one")
        if moves.setdefault(number, move) != move:
            verdict.fail("same content", f"{name} has move {number} as {moves[number]} and as {move}")
    verdict.checked[f"moves read by {name}"] += len(moves)
    return moves


def check_gaps(lines: list[Json], moves: dict[int, tuple[Tag, int]], verdict: Verdict) -> None:
    gaps = {(tuple(line["first"]), tuple(line["last"]), line["gap"]) for line in lines if "gap" in line}
    kept = read_moves("archive", [line for line in lines if "value" in line], verdict)
    for number, move in kept.items():
        if moves.get(number) != move:
            verdict.fail("same content", f"the archive has move {number} as {move}")
    for is_kept, numbers in groupby(moves, lambda number: number in kept):
        tags = [moves[number][0] for number in numbers]
        if is_kept:
            continue
        told = [gap for gap in gaps if gap[0] <= tags[-1] and tags[0] <= gap[1]]
        if sum(gap[2] for gap in told) < len(tags) or not all(
                any(first <= tag <= last for first, last, _ in told) for tag in tags):
            verdict.fail("gap", f"the archive lacks {len(tags)} from {tags[0]} on, and was told {told}")
        verdict.checked["moves in gaps"] += len(tags)
        verdict.checked["gaps"] += 1


def check_growth(record: Record, verdict: Verdict) -> None:
    if not record.events("settled"):
        return
    saved = max(line["saved"] for line in lines_of(record, "mover", "untyped"))
    moves, relayed = (read_moves(name, lines_of(record, name, "durable"), verdict)
                      for name in ("moves", "relay"))
    for name, got in (("moves", moves), ("relay", relayed)):
        if [*got] != [*range(1, saved + 1)]:
            verdict.fail("saved is kept", f"{saved} were saved, and {name} has {len(got)}")
    verdict.checked["versions of a move"] = len({known for _, known in moves.values()})
    verdict.checked["moves that met an earlier version"] = len(relayed.items() - moves.items())
    check_gaps(lines_of(record, "archive", "untyped"), moves, verdict)
