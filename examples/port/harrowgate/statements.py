"""Checks the ledger's statements against the books."""

import itertools
import json
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from .books import SECOND_NS, Books, Move, Span, statement_times
from .layout import Layout

# A stop does not wait for a subscriber that is still looking for its leader, which on a busy host can take a
# whole short run. This is when the nodes call work without a deadline overdue.
OVERDUE_NS = 10 * SECOND_NS


@dataclass
class Verdict:
    checked: int = 0
    moves: int = 0
    gate_events: int = 0
    cents: int = 0
    awaited: int = 0  # Left for the subscriber to get when the next run starts.
    problems: list[str] = field(default_factory=list)


def check_statements(layout: Layout, spans: list[Span], lines: Iterable[str],
                     gate_events_by: Callable[[int], range], suspended: bool = False,
                     works_while_stopped: bool = False, logged: Iterable[str] = (),
                     surcharges: Sequence[tuple[int, int]] = (), moves: list[Move] | None = None) -> Verdict:
    """`lines` are all that `tagwarden tail` ever printed. If the stop left it behind, those that are not
    overdue may be in `logged` instead. The node stamps gate events, so only a range is known for how many
    came by a given time. A run that was suspended may still owe statements. Machines with gateways go on
    moving containers between runs."""
    verdict = Verdict()
    worked = [Span(0, spans[-1].stopped_ns)] if works_while_stopped else spans
    books = Books(layout, worked, surcharges, moves)
    due = statement_times(spans)
    seen: dict[int, int] = {}
    received = 0
    for line, was_printed in itertools.chain(((line, True) for line in lines),
                                             ((line, False) for line in logged)):
        message = json.loads(line)
        time_ns, statement = message["tag"]["time_ns"], message["value"].get("totals", message["value"])
        label = f"statement {statement['number']} at {time_ns / SECOND_NS:g} s"
        digest = hash(json.dumps(message["value"], sort_keys=True))
        if time_ns in seen:
            if seen[time_ns] != digest:
                verdict.problems.append(f"{label} came twice with different contents")
            continue
        seen[time_ns] = digest
        if due[verdict.checked:verdict.checked + 1] != [time_ns]:
            verdict.problems.append(f"{label} is not the next one due")
            return verdict
        verdict.checked += 1
        received += was_printed
        possible = gate_events_by(time_ns)
        if statement["gate_events"] not in possible:
            verdict.problems.append(f"{label} has {statement['gate_events']} gate events, "
                                    f"not {possible.start} to {possible.stop - 1}")
            return verdict
        books.advance(time_ns, statement["gate_events"])
        verdict.problems += (f"{label}: {fault}" for fault in differences(statement, books, verdict.checked))

    verdict.awaited = len(due) - received
    overdue = verdict.awaited > 0 and time_run_since(due[received], spans) > OVERDUE_NS
    missing = due[received if overdue else verdict.checked:]
    if missing and not suspended:
        verdict.problems.append(f"{len(missing)} statements never came, from {missing[0] / SECOND_NS:g} s on")
    verdict.moves, verdict.gate_events, verdict.cents = books.moves, books.gate_events, sum(books.balances)
    return verdict


def time_run_since(time_ns: int, spans: list[Span]) -> int:
    return sum(max(0, span.stopped_ns - max(span.started_ns, time_ns)) for span in spans)


def differences(statement: dict[str, Any], books: Books, number: int) -> list[str]:
    expected = {"number": number, "moves": books.moves, "unassigned_cents": 0}
    faults = [f"{key} is {statement[key]}, not {value}" for key, value in expected.items()
              if statement[key] != value]
    if statement["balances"] != books.balances:
        wrong = (f"account {account} has {stated} cents, not {right}"
                 for account, (stated, right) in enumerate(zip(statement["balances"], books.balances))
                 if stated != right)
        faults.append(next(wrong, f"it has {len(statement['balances'])} accounts, not {len(books.balances)}"))
    return faults
