"""A backup has every module that a schedule names, or it fails."""

import json
import shutil
import subprocess
import unittest

from rig import ROOT, TAGWARDEN, Rig, eventually

FEDERATION = """
module = "office.py"
ingress.truck.tags = "client"
ingress.gate = {}
federate.office = { type = "Office", maxwait = "1h" }
connect = [{ from = "truck.out", to = "office" }, { from = "gate.out", to = "office" }]
"""


class LostCodeTest(Rig):
    def ask(self, *arguments, text=""):
        return subprocess.run([TAGWARDEN, *arguments, "--cluster", self.cluster], cwd=self.folder, text=True,
                              input=text, capture_output=True)

    def require(self, *arguments, text=""):
        done = self.ask(*arguments, text=text)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def write_edition(self, edition):
        source = (ROOT / "tests/stored_format/module/office.py").read_text()
        (self.folder / "office.py").write_text(source.replace("EDITION = 1", f"EDITION = {edition}"))

    def test_a_backup_that_is_made_can_be_restored_though_no_complete_federate_needs_its_code(self):
        self.write_edition(1)
        (self.folder / "federation.toml").write_text(FEDERATION)
        self.write_cluster(3, web=False)
        self.require("init", "federation.toml", "--data", self.data, "--start-in=1s")
        for node in range(3):
            self.run_node(node)
        eventually("current copies", lambda: self.ask("status", "--copies").returncode == 0)
        self.require("publish", "gate", "--timeout=90s", text=json.dumps({"box": "A"}) + "\n")
        earlier = list(self.data.glob("*/code/*"))
        self.write_edition(2)
        self.require("apply", "federation.toml", "--trial=0s", "--timeout=90s")

        for kept in earlier:
            shutil.move(kept, self.folder / kept.parents[1].name)
        failed = self.ask("backup", "monday", "--timeout=5s")
        self.assertEqual(failed.returncode, 2, failed.stderr)
        self.assertEqual(list(self.folder.glob("monday*")), [])

        shutil.move(self.folder / earlier[0].parents[1].name, earlier[0])
        self.require("backup", "monday", "--timeout=90s")
        self.require("restore", "monday", "federation.toml", "--dry-run")


if __name__ == "__main__":
    unittest.main()
