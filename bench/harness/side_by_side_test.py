"""Searches for the largest load of systems that are only functions."""

import unittest

from .side_by_side import MOST_RUNS, PRECISION, REPEATS, largest, loads, search, search_widths


def best_of(first_try, passes):
    runs = list(search(first_try, lambda size: {"size": size, "failure": "", "owed": 1,
                                                "on_time": passes(size)}))
    return runs, largest(runs)


class SearchTest(unittest.TestCase):
    def test_it_comes_close_from_either_side_and_repeats_the_best(self) -> None:
        for limit in (1, 350, 999, 1000, 3000):
            _, best = best_of(min(1000, 4 * limit), lambda size: size <= limit)
            self.assertEqual(len(best), REPEATS)
            self.assertTrue(limit / PRECISION <= best[0]["size"] <= limit, (limit, best))

    def test_a_load_that_passes_only_once_is_not_the_largest(self) -> None:
        lucky = [1500]
        _, best = best_of(1000, lambda size: size <= 1450 or (size in lucky and bool(lucky.pop())))
        self.assertLessEqual(best[0]["size"], 1450)

    def test_it_ends_if_nothing_passes(self) -> None:
        runs, best = best_of(100_000, lambda size: False)
        self.assertEqual((len(runs), best), (MOST_RUNS, []))

    def test_the_best_width_counts_wherever_it_stands(self) -> None:
        limits = {1: 900, 2: 2000, 3: 1200}

        def attempt(size, width):
            return {"system": "any", "shape": "a", "size": size, "width": width, "failure": "", "owed": 1,
                    "on_time": size <= limits[width], "cores": 1, "p999_ms": 1, "peak_rss_mib": 1}

        for widths in ((1, 2, 3), (2, 1, 3)):
            runs = list(search_widths(1000, widths, attempt))
            [best] = loads(runs)
            self.assertEqual((best["width"], best["runs"]), (2, REPEATS))
            self.assertTrue(best["size"] <= 2000 < best["too_much"] <= best["size"] * PRECISION, best)
            self.assertEqual([each["width"] for each in runs].count(3), 1)
