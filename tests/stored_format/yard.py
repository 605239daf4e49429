"""Writes yard.tar.xz in the current folder, as harbour.py does. It has what format 6 added."""

import json
import shutil
import subprocess
import unittest

from harbour import HERE, PATIENTLY, Harbour, run_in_the_past
from rig import TAGWARDEN, eventually

NODES = 5
FEDERATION = """
module = "office.py"
ingress.moves = { tags = "client", count = 2 }
ingress.gate = {}
federate.office = { type = "Office", complete = true }
pool.tally.federates = ["moves"]
connect = [{ from = "moves.out", to = "office" }, { from = "gate.out", to = "office", apart = true }]
subscriber.bills.from = "office.bill"
black_box = { federates = ["office"], size = "16MiB" }
"""
ADDED = 'subscriber.archive = { from = "office.bill", allowance = "1MiB" }\n'
BILLED = ["1: A for 0 by 1", "2: B of 20 kg for 0 by 2", "3: C of None kg for 0 by 2"]


class Yard(Harbour):
    def write_five(self):
        self.write_cluster(NODES, web=False)
        self.cluster.write_text("copies = 5\n" + self.cluster.read_text())

    def run_nodes(self):
        for node in range(NODES):
            self.run_node(node)
        eventually("current copies", lambda: self.ask("status", "--copies", code=None).returncode == 0)

    def send(self, port, moves, *options, code=0):
        done = subprocess.run([TAGWARDEN, "publish", port, *options, "--cluster", self.cluster],
                              input="".join(json.dumps(move) + "\n" for move in moves),
                              cwd=self.folder, text=True, capture_output=True)
        self.assertEqual(done.returncode, code, done.stdout + done.stderr)

    def drive(self, moves, *options, code=0):
        self.send("moves", moves, "--spool=AGV.spool", "--pool=tally", "--holder=AGV", *options, code=code)


class Writer(Yard):
    def write_edition(self, folder, is_grown):
        folder.mkdir(exist_ok=True)
        source = (HERE / "module/office.py").read_text()
        if is_grown:
            source = (source.replace("EDITION = 1", "EDITION = 2")
                      .replace("= None\n", "= None\n    kg: int | None = None\n")
                      .replace("{move.box}", "{move.box} of {move.kg} kg"))
        (folder / "office.py").write_text(source)
        (folder / "federation.toml").write_text(FEDERATION + ADDED * is_grown)
        return folder / "federation.toml"

    def leave_work_waiting(self):
        self.write_five()
        self.ask("init", self.write_edition(self.folder, False), "--data", self.data, "--start-in=1s")
        self.run_nodes()
        self.drive([{"box": "A"}], "--then=parked")
        self.assertEqual(self.bills(1), BILLED[:1])
        self.ask("apply", self.write_edition(self.folder / "grown", True), "--trial=0s")
        self.drive([{"box": "B", "kg": 20}, {"box": "C"}], "--then=parked")
        eventually("the black box", lambda: list(self.data.rglob("*.steps")))
        eventually("its last step", lambda: self.recorded_bills() == BILLED)
        # From here on billing waits for this vehicle, which keeps its seat.
        self.drive([{"box": "D", "kg": 40}])
        self.ask("backup", "grown.backup")
        self.kill(3)
        self.kill(4)
        self.send("gate", [{"box": "E", "kg": 50}], "--session=gate", PATIENTLY)

    def keep_as(self, folder):
        self.drive([{"box": "F", "kg": 60}], "--then=parked", "--timeout=1s", code=2)
        (self.folder / "history.jsonl").write_text(self.tagwarden("history", self.data))
        shutil.copytree(self.folder, folder, ignore=shutil.ignore_patterns("tmp*", "__pycache__"))

    def test_write(self):
        run_in_the_past()
        kept = self.folder
        self.setUp()
        self.leave_work_waiting()
        for node in range(3):
            self.kill(node)
        self.keep_as(kept / "killed")

        self.setUp()
        self.leave_work_waiting()
        self.stop_in_the_past(range(3))
        self.keep_as(kept / "stopped")
        shutil.make_archive("yard", "xztar", kept)


if __name__ == "__main__":
    unittest.main()
