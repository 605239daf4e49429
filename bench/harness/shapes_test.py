"""Runs a tiny size of every shape on real processes."""

import dataclasses
import json
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harrowgate.processes import TAGWARDEN

from .ours import run_shape, run_workload, write_federation
from .port_settings import FIELD_COLUMNS, run_setting
from .random_federation import Drawing
from .shapes import SHAPES
from .trial import Figures, Trial


class ShapesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.trial = Trial(seed=5, seconds=0.5, data=Path(self.enterContext(tempfile.TemporaryDirectory())),
                           verify=True, realtime=False, patience_seconds=120)

    def run_tiny(self, name: str, cluster: dict[str, int] | None = None) -> Figures:
        seconds = {"burst": 2.2, "far": 2.1, "d-kill": 2, "d-pause": 1.5}.get(name, self.trial.seconds)
        return run_shape(name, SHAPES[name].tiny, dataclasses.replace(self.trial, seconds=seconds),
                         cluster or {})

    def test_every_answer_of_every_shape_comes_and_is_right(self) -> None:
        with ThreadPoolExecutor(2) as pool:
            others = pool.map(self.run_tiny, [name for name in SHAPES if name != "port"])
            for run in [self.run_tiny("port"), *others]:
                with self.subTest(run["shape"]):
                    self.assertEqual((run["failure"], run["wrong"]), ("", 0))
                    self.assertGreater(run["owed"], 0)

    def test_scattered_shapes_give_every_answer_too(self) -> None:
        self.trial = dataclasses.replace(self.trial, scattered=True)
        for name in ("burst", "jitter", "silent", "cycles", "a", "c", "random"):
            with self.subTest(name):
                run = self.run_tiny(name, {"nodes": 4} if name != "random" else {})
                self.assertEqual((run["failure"], run["wrong"]), ("", 0))
                self.assertGreater(run["owed"], 0)

    def test_in_a_scattered_shape_every_message_crosses_nodes(self) -> None:
        trial = dataclasses.replace(self.trial, scattered=True)
        for name, shape in SHAPES.items():
            if shape.full and name != "random":
                with self.subTest(name), trial.folders() as (_, folder):
                    workload = shape.workload(10 * shape.tiny, trial)
                    file, _ = write_federation(workload, trial, folder)
                    plan = json.loads(subprocess.check_output(
                        [TAGWARDEN, "plan", file, f"--nodes={workload.nodes}", "--json"]))
                    self.assertEqual(plan["between_nodes"], plan["delivered"])

    def test_a_random_federation_has_the_size_asked_and_its_sinks_catch_a_wrong_delay(self) -> None:
        for seed in range(5):
            drawing = Drawing(3000, seed)
            self.assertAlmostEqual(len(drawing.members) + len(drawing.ends), 3000, delta=150)
            self.assertFalse([member for member in drawing.members for sender in member.feeds
                              if sender.node == member.node])
        workload = SHAPES["random"].workload(40, self.trial)
        for row in workload.tables["timed.csv"]:
            row["maxwait"] = "forever"
        for row in workload.tables["feeds.csv"]:
            if row["to_timed"] != "" or row["to_led"] != "":
                row["after"] = "200ms"
        self.assertRegex(run_workload(dataclasses.replace(workload, nodes=2), self.trial)["failure"],
                         r"\d+ answers were wrong")

    def test_the_table_of_the_field_has_the_zones_outside_a_surge(self) -> None:
        run = run_setting("surge", self.trial, scale=0.002)
        self.assertEqual(run["failure"], "")
        self.assertTrue(0 < run["outside_owed"] < run["owed"])
        self.assertRegex({title: show(run) for title, _, show in FIELD_COLUMNS}["outside"], r"[\d.]+%")

    def test_answers_that_the_seed_does_not_give_fail_the_run(self) -> None:
        workload = SHAPES["c"].workload(3, self.trial)
        run = run_workload(dataclasses.replace(workload, values={"per_million": 0}), self.trial)
        self.assertEqual(run["failure"], "50 answers never came")

        workload = dataclasses.replace(SHAPES["jitter"].workload(1, self.trial), values={"fan_in": 7})
        self.assertRegex(run_workload(workload, self.trial)["failure"], r"\d+ answers were wrong")
