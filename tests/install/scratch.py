"""A folder outside the checkout, in which a test acts as a user."""

import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from pages import blocks_of

SOURCE = Path(__file__).resolve().parents[2]
RUNBOOKS = SOURCE / "docs/runbooks"
BUILD = Path(os.environ["TAGWARDEN_BUILD"]).resolve()


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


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

    def run_block(self, block, expected):
        """Each expected line must begin a printed line, in order. "..." stands for anything."""
        lines = [re.escape(line).replace(r"\.\.\.", ".*") for line in expected.splitlines() if line]
        give_up = time.monotonic() + (120 if "retry" in block.marks else 0)
        while True:
            try:
                printed = self.shell(f"{block.text}\necho $PWD >~/folder", int(block.marks.get("exit", 0)))
                self.assertRegex(printed, "(?m)" + r"[\s\S]*".join(f"^{line}" for line in lines), block.place)
                break
            except AssertionError:
                if time.monotonic() >= give_up:
                    raise
        self.folder = self.folder / self.shell("cat ~/folder").strip()

    def follow(self, page):
        blocks = blocks_of(page)
        self.assertTrue(any("run" in block.marks for block in blocks))
        for block, after in zip(blocks, blocks[1:] + blocks[:1]):
            if port := block.marks.get("port"):
                block.text = block.text.replace(port, str(free_port()))
            if name := block.marks.get("file") or block.marks.get("append"):
                with open(self.folder / name, "w" if "file" in block.marks else "a") as file:
                    file.write(block.text)
            elif "background" in block.marks:
                if "again" in block.marks:
                    self.background.communicate()
                self.background = self.start(block.text)
                self.assertTrue(any(line.startswith("ready") for line in self.background.stdout), block.place)
            elif "run" in block.marks:
                self.run_block(block, after.text if "output" in after.marks else "")

    def practise(self, page):
        """Follows a runbook on a fresh practice federation."""
        self.use(BUILD)
        self.folder = shutil.copytree(RUNBOOKS / "practice", self.folder / "practice")
        self.follow(RUNBOOKS / "README.md")
        self.follow(page)
