import itertools
import unittest

from .chaos import draw_faults, schedule
from .home import Refusal


class ChaosTest(unittest.TestCase):
    def test_ten_minutes_hold_at_least_120_faults_on_every_node(self):
        for seed in range(100):
            faults = draw_faults(seed, 8, "10min")
            self.assertGreaterEqual(len(faults), 120)
            self.assertEqual(len({fault.split(",")[1] for fault in faults}), 8)

    def test_faults_are_short_and_come_one_at_a_time(self):
        faults = itertools.islice(schedule(5, 8), 900)
        for (start, end, spec), (following, _, _) in itertools.pairwise(faults):
            self.assertLessEqual(end - start, 2000)
            self.assertLess(end, following)
            self.assertGreaterEqual(following - start, 2000)
            if "kill" not in spec and "wipe" not in spec:
                self.assertLessEqual(following - start, 4000)

    def test_the_seed_decides(self):
        short = draw_faults(1, 8, "60s")
        self.assertEqual(short, draw_faults(1, 8, "2min")[:len(short)])
        self.assertNotEqual(short, draw_faults(2, 8, "60s"))

    def test_a_run_without_an_end_or_without_room_is_refused(self):
        for run_for in ("forever", "2d", "5", "3s"):
            with self.assertRaises(Refusal):
                draw_faults(1, 8, run_for)
