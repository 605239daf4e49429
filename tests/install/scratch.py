"""A folder outside the checkout, in which a test acts as a user."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["TAGWARDEN_BUILD"]).resolve()


class ScratchTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tagwarden-user-")))
        self.environment = {"PATH": "/usr/bin:/bin:/usr/sbin", "HOME": str(self.folder), "LANG": "C.UTF-8"}

    def use(self, prefix):
        """As if that prefix were /usr."""
        self.environment["PATH"] = f"{prefix}/bin:{self.environment['PATH']}"
        self.environment["PYTHONPATH"] = f"{prefix}/lib/python3/dist-packages"

    def shell(self, script, code=0):
        """Returns all that it printed."""
        with tempfile.TemporaryFile("w+") as output:
            done = subprocess.run(["bash", "-eo", "pipefail", "-c", script], cwd=self.folder, timeout=400,
                                  env=self.environment, input=b"", stdout=output, stderr=output)
            output.seek(0)
            printed = output.read()
        self.assertEqual(done.returncode, code, f"{script}\n{printed}")
        return printed

    def start(self, script, **environment):
        """Runs one command in the background, until the test ends."""
        process = subprocess.Popen(["bash", "-c", f"exec {script}"], cwd=self.folder, text=True,
                                   env=self.environment | environment, stdout=subprocess.PIPE)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process
