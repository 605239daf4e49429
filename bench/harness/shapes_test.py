"""Runs a tiny size of every shape on real processes."""

import dataclasses
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .ours import run_shape, run_workload
from .shapes import SHAPES
from .trial import Figures, Trial


class ShapesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.trial = Trial(seed=5, seconds=0.5, data=Path(self.enterContext(tempfile.TemporaryDirectory())),
                           verify=True, realtime=False, patience_seconds=120)

    def run_tiny(self, name: str) -> Figures:
        seconds = {"burst": 2.2, "d-kill": 2, "d-pause": 1.5}.get(name, self.trial.seconds)
        return run_shape(name, SHAPES[name].tiny, dataclasses.replace(self.trial, seconds=seconds), {})

    def test_every_answer_of_every_shape_comes_and_is_right(self) -> None:
        with ThreadPoolExecutor(2) as pool:
            others = pool.map(self.run_tiny, [name for name in SHAPES if name != "port"])
            for run in [self.run_tiny("port"), *others]:
                with self.subTest(run["shape"]):
                    self.assertEqual((run["failure"], run["wrong"]), ("", 0))
                    self.assertGreater(run["owed"], 0)

    def test_answers_that_the_seed_does_not_give_fail_the_run(self) -> None:
        workload = SHAPES["c"].workload(3, self.trial)
        run = run_workload(dataclasses.replace(workload, values={"per_million": 0}), self.trial)
        self.assertEqual(run["failure"], "50 answers never came")

        workload = dataclasses.replace(SHAPES["jitter"].workload(1, self.trial), values={"fan_in": 7})
        self.assertRegex(run_workload(workload, self.trial)["failure"], r"\d+ answers were wrong")
