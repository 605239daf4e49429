import unittest
from collections import Counter

from .layout import lay_out


class LayoutTest(unittest.TestCase):
    def test_scale_one_is_the_reference_port(self) -> None:
        for seed in range(10):
            layout = lay_out(1, seed, unaligned=False)
            sizes = [len(zone.machines) for zone in layout.zones]
            self.assertEqual((len(sizes), sum(sizes), max(sizes)), (200, 3000, 200))
            self.assertEqual((len(layout.tallies), layout.accounts), (15, 584))
            zone_of = [number for number, size in enumerate(sizes) for _ in range(size)]
            crossings = sum(zone_of[one] != zone_of[other] for one, other in enumerate(layout.ahead))
            self.assertEqual(crossings, 300)

    def test_the_field_changes_only_the_beats_and_the_five_largest_zones(self) -> None:
        plain, field = lay_out(1, 4, False), lay_out(1, 4, False, free_running=True, surge=3)
        self.assertEqual((field.ahead, field.tallies), (plain.ahead, plain.tallies))
        sizes = sorted((len(zone.machines), zone.surge) for zone in field.zones)
        self.assertEqual([surge for _, surge in sizes], [1] * 195 + [3] * 5)
        poses = [machine.sensors["pose"] for machine in field.free_machines]
        self.assertTrue(all(9_950_000 <= pose.period_ns <= 10_050_000 for pose in poses))
        for drawn in ({pose.period_ns for pose in poses}, {pose.phase_ns for pose in poses},
                      {machine.guard_phase_ns for machine in field.free_machines}):
            self.assertGreater(len(drawn), 2900)

    def test_every_scale_is_fully_wired(self) -> None:
        for scale in (0.001, 0.013, 0.25, 10):
            layout = lay_out(scale, 3, unaligned=True)
            self.assertEqual(sorted(layout.ahead), list(range(len(layout.ahead))))
            self.assertFalse([machine for machine, ahead in enumerate(layout.ahead) if machine == ahead])
            self.assertLessEqual(max(len(zone.machines) for zone in layout.zones), 200)
            heard_from = Counter(account for tally in layout.tallies for account in tally.accounts)
            self.assertEqual(len(heard_from), layout.accounts)
            self.assertLessEqual(max(heard_from.values()), 3)
