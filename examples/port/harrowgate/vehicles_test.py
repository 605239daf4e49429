import unittest

from .layout import TICK_NS
from .vehicles import count_informed

TICKS = range(100, 110)


def tags(first: int, last: int) -> list[int]:
    return [first * TICK_NS + 7, last * TICK_NS + 7]


class InformedTest(unittest.TestCase):
    def test_a_seat_spoils_only_the_decisions_that_it_was_part_of(self) -> None:
        uninformed = {"guard[0]": [tags(0, 103)], "guard[9]": [tags(100, 109)]}
        self.assertEqual(count_informed(TICKS, uninformed, [[["guard[0]", 102, 200]]]), 6)

    def test_a_decision_on_a_border_counts_once(self) -> None:
        uninformed = {"guard[0]": [tags(103, 104)], "guard[1]": [tags(104, 105)]}
        vehicle = [["guard[0]", 100, 106], ["guard[1]", 102, 108]]
        self.assertEqual(count_informed(TICKS, uninformed, [vehicle]), 6)
