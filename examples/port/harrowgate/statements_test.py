import json
import unittest
from typing import Any

from .books import SECOND_NS, Books, Span
from .layout import lay_out
from .statements import check_statements

LAYOUT = lay_out(0.02, 5, unaligned=True)
SPANS = [Span(0, 3 * SECOND_NS + 5), Span(7 * SECOND_NS, 9 * SECOND_NS)]


def honest_messages() -> list[dict[str, Any]]:
    books = Books(LAYOUT, SPANS)
    messages = []
    for number, second in enumerate([1, 2, 3, 7, 8, 9], start=1):
        books.advance(second * SECOND_NS, gate_events=number)
        messages.append({"tag": {"time_ns": second * SECOND_NS},
                         "value": {"number": number, "moves": books.moves, "gate_events": number,
                                   "unassigned_cents": 0, "balances": list(books.balances)}})
    return messages


def problems(messages: list[dict[str, Any]], least_events: int = 0,
             logged: list[dict[str, Any]] | None = None) -> str:
    verdict = check_statements(LAYOUT, SPANS, map(json.dumps, messages), lambda _: range(least_events, 9),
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
        self.assertIn("3 statements never came", problems(messages[:3], logged=messages))
        messages[5]["value"]["moves"] += 1
        self.assertIn("statement 6 at 9 s: moves", problems(messages[:4], logged=messages))

    def test_catches_two_contents_for_one_tag(self) -> None:
        messages = honest_messages() + honest_messages()[-1:]
        messages[-1]["value"]["moves"] += 1
        self.assertIn("came twice with different contents", problems(messages))
