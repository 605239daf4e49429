"""Times every interface on tiny inputs."""

import json
import tempfile
import unittest
from pathlib import Path

from .cli import main


class InterfacesTest(unittest.TestCase):
    def test_each_is_run_at_two_sizes(self) -> None:
        with tempfile.TemporaryDirectory() as data:
            figures = Path(data, "figures.json")
            self.assertEqual(main(["interfaces", "--scale=0.002", "--seconds=0.5", f"--data={data}",
                                   f"--json={figures}"]), 0)
            runs = json.loads(figures.read_text())["runs"]
        self.assertEqual([run["interface"] for run in runs], ["check", "plan"] * 2 +
                         ["chain", "hub", "groups", "up", "change"] * 2 + ["publish", "tail"] * 2 +
                         ["recovery", "verify", "replay", "history"] * 2)
