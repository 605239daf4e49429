"""With no timeouts, the port's outputs follow from its seed alone, on any number of real nodes."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path

from harrowgate.files import write_federation
from harrowgate.layout import lay_out
from harrowgate.processes import TAGWARDEN


class PortDigestsTest(unittest.TestCase):
    def tagwarden(self, *arguments: object) -> str:
        done = subprocess.run([TAGWARDEN, *map(str, arguments)], capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def digests(self, seed: int, nodes: int) -> dict[str, tuple[int, str]]:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        federation = write_federation(lay_out(0.01, seed, False), folder, None)
        # However loaded the machine is, nothing times out or is trimmed.
        text = federation.read_text().replace('maxwait = "auto"', 'maxwait = "forever"')
        federation.write_text('retention.replay_window = "forever"\n' + text)
        self.tagwarden("up", federation, "--data", folder / "data", "--nodes", nodes, "--for=2s",
                       "--stop-timeout=3min", "--no-realtime")
        findings = json.loads(self.tagwarden("verify", folder / "data", "--stopped", "--digest=2s", "--json"))
        return {each["output"]: (each["messages"], each["digest"]) for each in findings["digests"]}

    def test_one_three_and_eight_nodes_give_the_same_bytes(self) -> None:
        alone = self.digests(seed=1, nodes=1)
        self.assertEqual(alone["guard[0].brake"][0], 201)
        self.assertGreater(alone["ledger.statement"][0], 0)
        self.assertEqual(self.digests(seed=1, nodes=3), alone)
        self.assertEqual(self.digests(seed=1, nodes=8), alone)
        self.assertNotEqual(self.digests(seed=2, nodes=1)["all"], alone["all"])


if __name__ == "__main__":
    unittest.main()
