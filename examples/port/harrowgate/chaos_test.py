import itertools
import unittest

from .chaos import FORMS, MENDING_MS, draw_faults, schedule
from .home import Refusal


class ChaosTest(unittest.TestCase):
    def test_ten_minutes_hold_at_least_120_faults_and_spare_no_node(self):
        for seed in range(100):
            faults = draw_faults(seed, 8, "10min")
            self.assertGreaterEqual(len(faults), 120)
            self.assertEqual({fault.node for fault in faults}, set(range(8)))

    def test_a_minute_has_every_kind(self):
        for seed in range(100):
            self.assertEqual({fault.kind for fault in draw_faults(seed, 4, "60s")}, set(FORMS))

    def test_faults_are_short_and_come_one_at_a_time(self):
        for fault, following in itertools.pairwise(itertools.islice(schedule(5, 8), 900)):
            self.assertLessEqual(fault.until_ms - fault.from_ms, 2000)
            self.assertLess(fault.until_ms, following.from_ms)
            self.assertGreaterEqual(following.from_ms - fault.from_ms, 2000)
            if fault.kind not in MENDING_MS:
                self.assertLessEqual(following.from_ms - fault.from_ms, 4000)
            self.assertEqual(len(fault.specs) > 1, fault.kind == "pauses")

    def test_the_seed_decides(self):
        short = draw_faults(1, 8, "60s")
        self.assertEqual(short, draw_faults(1, 8, "2min")[:len(short)])
        self.assertNotEqual(short, draw_faults(2, 8, "60s"))

    def test_a_run_without_an_end_or_without_room_is_refused(self):
        for run_for in ("forever", "2h", "5", "3s"):
            with self.assertRaises(Refusal):
                draw_faults(1, 8, run_for)
