"""Searches for the largest load of systems that are only functions."""

import unittest

from .side_by_side import MOST_RUNS, PRECISION, REPEATS, largest, search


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
