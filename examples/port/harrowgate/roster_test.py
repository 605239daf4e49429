import json
import unittest
from collections import Counter

from .books import Span, machine_moves
from .items import check_items
from .layout import lay_out
from .roster import SECOND_NS, draw_duties, seats_by_zone


class RosterTest(unittest.TestCase):
    def test_the_full_port_roams_and_parks_as_its_readme_says(self) -> None:
        layout = lay_out(1, 5, False, True, 3)
        duties, seats = draw_duties(layout), seats_by_zone(layout)
        self.assertEqual(sum(duty.zones[0] != duty.zones[1] for duty in duties), 2400)
        self.assertEqual(sum(duty.owed(range(200, 70_200)) for duty in duties), 2970 * 70_000)
        for time_ns in range(0, 130 * SECOND_NS, 2_300_000_000):
            sizes: Counter[int] = Counter()
            leaving: Counter[int] = Counter()
            for duty in duties:
                crossed, since_ns = divmod(time_ns - duty.crossing.first, duty.crossing.period)
                sizes[duty.zones[(crossed + 1) % 2]] += 1
                leaving[duty.zones[crossed % 2]] += crossed >= 0 and since_ns < duty.crossing.length
            self.assertAlmostEqual(leaving.total(), 200, delta=70)
            for number, zone in enumerate(layout.zones):
                self.assertAlmostEqual(sizes[number], len(zone.machines), delta=2)
                self.assertLess(sizes[number] + leaving[number], seats[number])

    def test_a_move_that_is_lost_doubled_made_up_or_early_is_found(self) -> None:
        layout, spans = lay_out(0.002, 1, False), [Span(0, 30 * SECOND_NS)]
        duty = max(draw_duties(layout), key=lambda duty: duty.parking.first)
        items = [{"container": container, "billed_ns": made_ns + 5} for made_ns, _, _, container
                 in machine_moves(layout, layout.zones[duty.zones[0]], duty.post, spans)]

        def problems(listed: list[dict[str, int]], taken: int = 0, unsaved: int = 0) -> str:
            line = json.dumps({"tag": {"time_ns": 30 * SECOND_NS}, "value": {"items": listed}})
            spools = {duty.name: [taken, unsaved]}
            return " ".join(check_items(layout, [duty], spans, [line, line], spools).problems)

        self.assertEqual(problems(items), "")
        self.assertEqual(problems(items[:-1]), "")
        self.assertIn("never billed", problems(items[:5]))
        self.assertRegex(problems(items[:5], 7, 1), "^[^,]*, and the federation has saved it[^,]*, "
                                                    "and its spool still has it[^,]*, and its spool had yet")
        self.assertIn("left out", problems(items[:-2] + items[-1:]))
        self.assertIn("twice", problems(items + items[:1]))
        self.assertIn("never moved", problems([*items, {"container": 1, "billed_ns": 0}]))
        self.assertIn("too early", problems([*items[:-1], items[-1] | {"billed_ns": 1}]))
