"""Writes harbour.tar.xz in the current folder, with the programs in $TAGWARDEN_BUILD.

It needs the package libfaketime, and tests/monitoring in PYTHONPATH.
"""

import json
import os
import shutil
import subprocess
import time
import unittest
from pathlib import Path

from rig import TAGWARDEN, Rig, eventually

HERE = Path(__file__).resolve().parent
PATIENTLY = "--timeout=90s"
FEDERATION = """
module = "office.py"
ingress.moves = {{ tags = "client", count = 3 }}
ingress.gate = {{}}
federate.office = {{ type = "Office", complete = true, params.price = {price} }}
pool.tally.federates = ["moves"]
connect = [{{ from = "moves.out", to = "office" }}, {{ from = "gate.out", to = "office", apart = true }}]
subscriber.bills.from = "office.bill"
black_box = {{ federates = ["office"], size = "16MiB" }}
"""
BILLED = ["1: A for 5 by 1", "2: B for 5 by 1", "3: C for 5 by 2"]


def run_in_the_past():
    """So every run of the tests finds the files years old."""
    os.environ.update(LD_PRELOAD="/usr/$LIB/faketime/libfaketimeMT.so.1", FAKETIME="-3000d",
                      FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1", FAKE_UTIME="0")


class Harbour(Rig):
    def ask(self, *arguments, boxes=(), code=0):
        done = subprocess.run([TAGWARDEN, *arguments, "--cluster", self.cluster], cwd=self.folder, text=True,
                              input="".join(json.dumps({"box": box}) + "\n" for box in boxes),
                              capture_output=True)
        if code is not None:
            self.assertEqual(done.returncode, code, done.stdout + done.stderr)
        return done

    def run_nodes(self):
        for node in range(3):
            self.run_node(node)
        eventually("current copies", lambda: self.ask("status", "--copies", code=None).returncode == 0)

    def stop_in_the_past(self, nodes, code=0):
        # libfaketime would put its alarms off by years.
        stop = subprocess.run([TAGWARDEN, "stop", "--cluster", self.cluster], env={})
        self.assertEqual(stop.returncode, code)
        for node in nodes:
            # Under libfaketime a node with a device takes its fail-safe for stuck, and exits with 3.
            self.assertIn(self.nodes[node].wait(), (0, 3), self.nodes[node].log.read_text())

    def spool(self, holder, boxes, *options, code=0):
        self.ask("publish", "moves", f"--spool={holder}.spool", "--pool=tally", "--holder", holder, *options,
                 boxes=boxes, code=code)

    def pass_gate(self, boxes):
        """The session passes over those that it has saved."""
        self.ask("publish", "gate", "--session=gate", PATIENTLY, boxes=boxes)

    def bills(self, count):
        lines = self.ask("tail", "--durable=bills", f"--count={count}", PATIENTLY).stdout.splitlines()
        return [json.loads(line)["value"] for line in lines]

    def recorded_bills(self):
        lines = self.tagwarden("history", self.data / "black-box", "--kind=decision").splitlines()
        return [line["wrote"]["bill"] for line in map(json.loads, lines) if line["kind"] == "decision"]


class Writer(Harbour):
    def write_edition(self, folder, edition, price):
        folder.mkdir(exist_ok=True)
        source = (HERE / "module/office.py").read_text()
        (folder / "office.py").write_text(source.replace("EDITION = 1", f"EDITION = {edition}"))
        (folder / "federation.toml").write_text(FEDERATION.format(price=price))
        return folder / "federation.toml"

    def apply(self, edition, price):
        file = self.write_edition(self.folder / f"edition-{edition}", edition, price)
        self.ask("apply", file, "--trial=0s")

    def leave_work_waiting(self):
        self.write_cluster(3, web=False)
        self.ask("init", self.write_edition(self.folder, 1, 5), "--data", self.data, "--start-in=1s")
        self.run_nodes()
        self.spool("AGV-2", "A", "--then=parked")
        self.spool("AGV-1", "B", "--then=parked")
        self.assertEqual(self.bills(1), BILLED[:1])
        self.apply(2, 5)
        time.sleep(2)
        self.spool("AGV-1", "C", "--then=parked")
        eventually("the black box", lambda: len(list(self.data.rglob("*.steps"))) >= 3)
        eventually("its last step", lambda: self.recorded_bills() == BILLED)
        # From here on billing waits for this vehicle, which keeps its seat.
        self.spool("AGV-1", "D")
        self.ask("backup", "edition-2.backup")
        self.pass_gate("E")
        self.apply(3, 7)
        time.sleep(2)
        self.pass_gate("EF")
        self.ask("backup", "edition-3.backup")
        self.kill(2)
        eventually("the vacancy", lambda: "vacant" in self.ask("status", code=None).stdout)
        time.sleep(2)
        self.pass_gate("EFG")

    def keep_as(self, folder):
        self.spool("AGV-1", "HI", "--then=parked", "--timeout=1s", code=2)
        (self.folder / "history.jsonl").write_text(self.tagwarden("history", self.data))
        shutil.copytree(self.folder, folder, ignore=shutil.ignore_patterns("tmp*", "__pycache__"))

    def test_write(self):
        run_in_the_past()
        kept = self.folder
        self.setUp()
        self.leave_work_waiting()
        self.kill(0)
        self.kill(1)
        self.keep_as(kept / "killed")

        self.setUp()
        self.leave_work_waiting()
        self.stop_in_the_past((0, 1))
        self.keep_as(kept / "stopped")
        shutil.make_archive("harbour", "xztar", kept)


if __name__ == "__main__":
    unittest.main()
