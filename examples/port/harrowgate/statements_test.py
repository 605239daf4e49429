import json
import unittest
from collections.abc import Iterable
from typing import Any

from .books import SECOND_NS, Books, Span
from .layout import lay_out
from .statements import check_statements

LAYOUT = lay_out(0.02, 5, unaligned=True)
SPANS = [Span(0, 3 * SECOND_NS + 5), Span(7 * SECOND_NS, 9 * SECOND_NS)]


def honest_messages(spans: list[Span] = SPANS,
                    seconds: Iterable[int] = (1, 2, 3, 7, 8, 9)) -> list[dict[str, Any]]:
    books = Books(LAYOUT, spans)
    messages = []
    for number, second in enumerate(seconds, start=1):
        books.advance(second * SECOND_NS, gate_events=number)
        messages.append({"tag": {"time_ns": second * SECOND_NS},
                         "value": {"number": number, "moves": books.moves, "gate_events": number,
                                   "unassigned_cents": 0, "balances": list(books.balances)}})
    return messages


def problems(messages: list[dict[str, Any]], least_events: int = 0,
             logged: list[dict[str, Any]] | None = None, spans: list[Span] = SPANS) -> str:
    verdict = check_statements(LAYOUT, spans, map(json.dumps, messages), lambda _: range(least_events, 99),
                               logged=map(json.dumps, logged or []))
    return "\n".join(verdict.problems)


class StatementsTest(unittest.TestCase):
    def test_accepts_a_gap_between_runs_and_a_repeat(self) -> None:
        messages = honest_messages()
        self.assertEqual(problems(messages[:3] + messages[2:]), "")

    def test_each_machine_moves_once_in_two_seconds(self) -> None:
        books = Books(lay_out(0.02, 5, unaligned=False), [Span(0, 4 * SECOND_NS - 1)])
        books.advance(10 * SECOND_NS, gate_events=0)
        self.assertEqual(books.moves, 2 * 60)

    def test_catches_a_cent_in_the_wrong_account(self) -> None:
        messages = honest_messages()
        messages[4]["value"]["balances"][2] += 1
        messages[4]["value"]["balances"][3] -= 1
        self.assertIn("statement 5 at 8 s: account 2 has", problems(messages))

    def test_catches_missing_statements_and_gate_events(self) -> None:
        messages = honest_messages()
        self.assertIn("is not the next one due", problems(messages[:1] + messages[2:]))
        self.assertIn("3 statements never came", problems(messages[:3]))
        self.assertIn("has 1 gate events", problems(messages, least_events=2))

    def test_the_last_statements_must_be_in_the_log_if_the_stop_left_the_subscriber_behind(self) -> None:
        messages = honest_messages()
        self.assertIn("1 statements never came, from 9 s on", problems(messages[:5]))
        self.assertIn("1 statements never came", problems(messages[:4], logged=messages[:5]))
        self.assertEqual(problems(messages[:4], logged=messages[2:]), "")
        messages[5]["value"]["moves"] += 1
        self.assertIn("statement 6 at 9 s: moves", problems(messages[:4], logged=messages))

    def test_a_subscriber_may_miss_a_short_run_but_not_a_long_one(self) -> None:
        spans = [Span(0, 2 * SECOND_NS), Span(30 * SECOND_NS, 32 * SECOND_NS)]
        messages = honest_messages(spans, (1, 2, 30, 31, 32))
        self.assertEqual(problems([], logged=messages, spans=spans), "")
        self.assertIn("1 statements never came, from 32 s on", problems([], logged=messages[:4], spans=spans))
        spans = [Span(0, 13 * SECOND_NS)]
        messages = honest_messages(spans, range(1, 14))
        self.assertIn("12 statements never came, from 2 s on",
                      problems(messages[:1], logged=messages, spans=spans))

    def test_catches_two_contents_for_one_tag(self) -> None:
        messages = honest_messages() + honest_messages()[-1:]
        messages[-1]["value"]["moves"] += 1
        self.assertIn("came twice with different contents", problems(messages))
