"""A small port on four nodes, and its page in a real browser."""

import os
import signal
import subprocess
import sys
import tomllib
from contextlib import suppress
from pathlib import Path

from browser import BrowserRig
from rig import ROOT, TAGWARDEN, eventually

CONTROL = "--control" in sys.argv


def descendants(process):
    for listing in Path(f"/proc/{process}/task").glob("*/children"):
        for child in map(int, listing.read_text().split()):
            yield child
            yield from descendants(child)


class WatchedPort(BrowserRig):
    def begin(self, *options):
        self.port = self.start(ROOT / "examples/port/run", "--scale=0.02", "--nodes=4", "--for=120s",
                               "--data", self.data, *options)
        self.addCleanup(self.end)
        eventually("current copies", lambda: self.ask("status", "--copies").returncode == 0)
        self.ports = [node["web_port"] for node in tomllib.loads(self.cluster().read_text())["node"]]

    def end(self):
        for child in list(descendants(self.port.pid)):
            with suppress(ProcessLookupError):
                os.kill(child, signal.SIGKILL)

    def cluster(self):
        return self.data / "cluster.toml"

    def ask(self, *arguments):
        return subprocess.run([TAGWARDEN, *arguments, "--cluster", self.cluster()], capture_output=True,
                              text=True)


def main(scenario):
    """`scenario` returns whether the bug shows, and one line of evidence."""
    port = WatchedPort()
    try:
        port.setUp()
        shows, evidence = scenario(port)
    finally:
        port.doCleanups()
    print(evidence)
    sys.exit(1 if shows else 0)
