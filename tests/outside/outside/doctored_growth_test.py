"""The check of growth and gaps can fail: a sound record passes, and each lie told in it is caught."""

import json
import tempfile
import unittest
from pathlib import Path

from .check_growth import check_growth, extras
from .record import Json, Record, note
from .verdict import Verdict


def move(number: int) -> Json:
    return {"tag": {"time_ns": number, "microstep": 0},
            "value": {"n": number, "known": number // 3, **extras(number, number // 3)}}


class DoctoredGrowth(unittest.TestCase):
    def setUp(self) -> None:
        self.moves, self.relay = ([*map(move, range(1, 8))] for _ in range(2))
        self.gap = {"gap": 3, "first": [3, 0], "last": [5, 0]}
        self.archive = [move(1), move(2), self.gap, move(6), move(7)]

    def broken(self) -> list[str]:
        files = {"mover.0.untyped": [{"saved": 7}], "archive.0.untyped": self.archive,
                 "moves.0.durable": self.moves, "relay.0.durable": self.relay, "grow.toml": []}
        verdict = Verdict()
        with tempfile.TemporaryDirectory() as folder:
            for name, lines in files.items():
                Path(folder, name).write_text("".join(json.dumps(line) + "\n" for line in lines))
            note(Path(folder), "settled")
            check_growth(Record.open(Path(folder)), verdict)
        return sorted(verdict.broken)

    def test_a_sound_record_passes(self) -> None:
        self.relay.insert(3, move(2))
        self.assertEqual(self.broken(), [])

    def test_a_field_that_was_left_out(self) -> None:
        del self.moves[6]["value"]["extra1"]
        self.assertEqual(self.broken(), ["fields"])

    def test_a_field_under_another_name(self) -> None:
        self.relay[3]["value"]["extra1"] = self.relay[3]["value"].pop("extra0")
        self.assertEqual(self.broken(), ["fields"])

    def test_a_lost_last_move(self) -> None:
        self.relay.pop()
        self.assertEqual(self.broken(), ["saved is kept"])

    def test_a_move_that_was_saved_twice(self) -> None:
        self.relay.append(move(7) | {"tag": {"time_ns": 9, "microstep": 0}})
        self.assertEqual(self.broken(), ["same content"])

    def test_swapped_moves(self) -> None:
        self.archive[:2] = move(2), move(1)
        self.assertEqual(self.broken(), ["order"])

    def test_a_gap_that_was_not_told(self) -> None:
        self.archive.remove(self.gap)
        self.assertEqual(self.broken(), ["gap"])

    def test_a_gap_that_counts_too_few(self) -> None:
        self.gap["gap"] = 2
        self.assertEqual(self.broken(), ["gap"])

    def test_a_gap_that_ends_too_soon(self) -> None:
        self.gap["last"] = [4, 0]
        self.assertEqual(self.broken(), ["gap"])
