import json
import subprocess
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from .changes import MOST_TRIALS, Changes, Edits
from .home import Home, Refusal


class ChangesTest(unittest.TestCase):
    def setUp(self) -> None:
        data = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (data / "federation.toml").touch()
        self.changes = Changes(Home(data), data / "federation.toml")

    def bring_code(self, *results: str) -> None:
        outputs = [json.dumps({"result": result, "obstacles": [f"why {number}"], "version": 1, "edits": []})
                   for number, result in enumerate(results, 1)]
        with mock.patch("subprocess.run") as run:
            run.side_effect = [subprocess.CompletedProcess([], 0, output) for output in outputs]
            self.changes._make("code", Edits(module="port_next.so"))

    def test_code_that_went_back_is_tried_again_and_the_reason_is_reported(self) -> None:
        self.bring_code("went back", "in force")
        self.assertEqual([change["went_back"] for change in self.changes.applied], [["why 1"]])

    def test_code_that_always_goes_back_is_a_failure(self) -> None:
        with self.assertRaisesRegex(Refusal, f"why {MOST_TRIALS}"):
            self.bring_code(*["went back"] * MOST_TRIALS, "in force")

    def test_a_refusal_is_not_tried_again(self) -> None:
        with self.assertRaisesRegex(Refusal, "why 1"):
            self.bring_code("refused", "in force")
