"""Writes books.tar.xz here, with the programs of version 0.4.0 in $TAGWARDEN_BUILD.

Each release moves a factor between a ledger and its sink, which have a module each. It bills 12, and half
of one release beside half of another does not. It needs what harbour.py needs.
"""

import json
import shutil
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from harbour import PATIENTLY, Harbour, run_in_the_past
from rig import TAGWARDEN, eventually

FEDERATION = """
module = ["ledger.py", "printer.py"]
ingress.gate = {}
connect = [{ from = "gate.out", to = "ledger.move" }, { from = "ledger.out", to = "printer.move" }]
federate.ledger = { type = "Ledger", complete = true }
federate.printer.type = "Printer"
"""
LEDGER = """from dataclasses import dataclass
import tagwarden as tw

class Ledger(tw.Federate):
    @dataclass
    class State:
        unused: int = 0

    state: State
    move = tw.Input(int)
    out = tw.Output(int)

    @tw.on(move, writes=[out])
    def bill(self, move: int) -> None:
        self.out.set(move * {})
"""
PRINTER = """import os
import tagwarden as tw

class Printer(tw.Sink):
    move = tw.Input(int)

    @tw.on(move)
    def put(self, move: tw.Delivery[int]) -> None:
        assert not os.path.exists("jammed")
        with open("printed.txt", "a") as file:
            print(move.value * {}, file=file)
"""
CASES = ("started-after-apply", "missed-apply", "missed-start", "pinned-missed-start", "first-release")


class Books(Harbour):
    is_pinned = False

    def write_release(self, factor):
        (self.folder / "ledger.py").write_text(LEDGER.format(12 // factor))
        (self.folder / "printer.py").write_text(PRINTER.format(factor))
        (self.folder / "federation.toml").write_text(FEDERATION + 'federate.printer.pin = 2' * self.is_pinned)

    def sinks_leader(self):
        said = self.ask("status", "--json", code=None).stdout
        return json.loads(said)["shards"][-1].get("leader") if said else None

    def move(self):
        subprocess.run([TAGWARDEN, "publish", "gate", PATIENTLY, "--cluster", self.cluster], input=b"1\n",
                       check=True)

    def assert_bills_12(self, count):
        printed = self.folder / "printed.txt"
        eventually("the bills", lambda: printed.exists() and printed.read_text().count("\n") >= count)
        self.assertEqual(set(printed.read_text().split()), {"12"})


class Writer(Books):
    def apply(self, factor):
        self.write_release(factor)
        self.ask("apply", "federation.toml", "--trial=0s")
        time.sleep(2)

    def restart(self, running):
        if not self.is_pinned:  # Otherwise the stop would wait for the sink.
            self.stop_in_the_past(running)
        for node in running:
            self.kill(node)
            self.run_node(node)
            time.sleep(4)

    def leave(self, case):
        self.is_pinned = "pinned" in case
        self.write_release(1)
        self.write_cluster(3, web=False)
        self.ask("init", "federation.toml", "--data", self.data, "--start-in=1s")
        self.run_nodes()
        running = [0, 1, 2]
        (self.folder / "planned-leader").write_text(planned := self.sinks_leader())
        if "missed" in case:
            running.remove(int(planned[-1]))
            self.kill(int(planned[-1]))
            eventually("the vacancy", lambda: "vacant" in self.ask("status", code=None).stdout)
            time.sleep(4)
        if "apply" in case:
            self.apply(2)
        self.write_release(3 if "start" in case else 1)
        if "start" in case:
            self.restart(running)
        self.move()
        if self.is_pinned:
            return
        self.assert_bills_12(1)
        (self.folder / "last-leader").write_text(self.sinks_leader())
        (self.folder / "jammed").touch()
        self.move()
        time.sleep(1)
        if case == "first-release":
            self.ask("backup", "books.backup")
        subprocess.run([TAGWARDEN, "stop", "--timeout=4s", "--cluster", self.cluster], env={})

    def write(self, kept):
        """Each case leaves one bill to be printed."""
        self.setUp()
        try:
            self.leave(kept.name)
            for node in self.nodes:
                self.kill(node)
            shutil.copytree(self.folder, kept,
                            ignore=shutil.ignore_patterns("tmp*", "__pycache__", "jammed", "printed.txt"))
        finally:
            self.doCleanups()

    def test_write(self):
        run_in_the_past()
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda case: Writer().write(self.folder / case), CASES))
        subprocess.run(["tar", "-cf", "books.tar.xz", "--use-compress-program=xz -9e", "-C", self.folder,
                        "."], check=True)


if __name__ == "__main__":
    unittest.main()
