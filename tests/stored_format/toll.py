"""Writes toll.tar.xz and toll-change.tar.xz here, with the programs of version 0.4.0 in $TAGWARDEN_BUILD.

They hold each way in which that version chose code. It needs what harbour.py needs, and a C++ compiler.
"""

import json
import os
import re
import shutil
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from harbour import HERE, PATIENTLY, Harbour, run_in_the_past
from rig import BUILD, TAGWARDEN, eventually

FEDERATION = """
module = ["ledger.so", "duty.py", "outlets.py", "scales.py", "sign.py"]
ingress.moves = {{ tags = "client", count = 2 }}
pool.tally.federates = ["moves"]
ingress.gate = {{}}
ingress.heavy = {{}}
ingress.news = {{}}
federate.ledger = {{ type = "Ledger", complete = true, params.price = {price} }}
federate.customs = {{ type = "Customs", complete = true }}
federate.scale = {{ type = "Scale", complete = true }}
federate.sign = {{ type = "Sign", params.colour = "{colour}" }}
federate.printer = {{ type = "Printer", params.file = "printed.txt" }}
connect = [
  {{ from = "moves.out", to = "ledger" }}, {{ from = "gate.out", to = "ledger", apart = true }},
  {{ from = "moves.out", to = "customs" }}, {{ from = "gate.out", to = "customs" }},
  {{ from = "heavy", to = "scale" }}, {{ from = "news", to = "sign" }},
  {{ from = "sign", to = "printer" }},{to_barrier}
]
subscriber.bills.from = "ledger.bill"
subscriber.duties.from = "customs.duty"
subscriber.weights.from = "scale.weighed"
subscriber.signs.from = "sign.shown"
black_box = {{ federates = ["ledger", "customs", "scale", "sign"], size = "16MiB" }}
{barrier}"""
BARRIER = """
[federate.barrier]
type = "Barrier"
params.file = "obeyed.txt"
pin = "node0"
deadline = "1s"
command_period = "1h"
"""


class Toll(Harbour):
    def send(self, port, boxes):
        self.ask("publish", port, PATIENTLY, boxes=boxes)

    def read(self, subscriber, count):
        lines = self.ask("tail", f"--durable={subscriber}", f"--count={count}", PATIENTLY).stdout.splitlines()
        return [json.loads(line)["value"] for line in lines]

    def run_nodes(self):
        """A quarantine is a trouble, so this cannot wait for good health."""
        for node in range(3):
            self.run_node(node)
        for node in self.nodes.values():
            eventually("its start", lambda: "ready on" in node.log.read_text() or node.poll() is not None)
            self.assertIsNone(node.poll(), node.log.read_text())


class Writer(Toll):
    def edit(self, folder, **edits):
        """Writes the files as all edits so far have left them."""
        self.editions |= edits
        folder = self.folder / folder
        folder.mkdir(exist_ok=True)
        for source in (HERE / "module/toll").glob("*.py"):
            edition = f"EDITION = {self.editions.get(source.stem)}"
            (folder / source.name).write_text(re.sub("EDITION = 0", edition, source.read_text()))
        (folder / "tariff.csv").write_text(f"{self.editions['tariff']}\n")
        (folder / "ledger.so").unlink(missing_ok=True)
        subprocess.run(["c++", "-std=c++20", "-Os", "-s", "-shared", "-fPIC", "-fvisibility=hidden",
                        f"-DEDITION={self.editions['ledger']}", f"-I{BUILD.parent}/include",
                        HERE / "module/toll/ledger.cpp", "-o", folder / "ledger.so"], check=True,
                       env={"PATH": os.environ["PATH"]})
        (folder / "federation.toml").write_text(FEDERATION.format(**self.editions))
        return folder / "federation.toml"

    def apply(self, **edits):
        self.ask("apply", self.edit("applied", **edits), "--trial=0s")
        time.sleep(2)

    def await_quarantine(self):
        eventually("the quarantine", lambda: "too heavy" in self.ask("status", code=None).stdout)

    def leave_work_waiting(self):
        self.editions = dict(ledger=1, rates=1, tariff=1, outlets=1, scales=1, sign=1, price=5, colour="red",
                             barrier="", to_barrier="")
        self.write_cluster(3, web=False)
        self.ask("init", self.edit("."), "--data", self.data, "--start-in=1s")
        self.run_nodes()
        self.spool("AGV-1", "A", "--then=parked")
        self.assertEqual(self.read("bills", 1), ["1: A for 5 by 1"])
        # From here on billing waits for this vehicle.
        self.spool("AGV-1", "B")

        # A start brings code, and the hosts keep these files.
        self.edit(".", ledger=2, rates=2)
        self.stop_in_the_past(range(3))
        self.run_nodes()
        time.sleep(2)
        self.send("gate", "C")

        # A fix gets the backlog at the release. The sink gets new code too.
        self.send("heavy", "WX")
        self.await_quarantine()
        self.apply(scales=2, outlets=2)
        self.ask("release", "scale", PATIENTLY)

        self.apply(ledger=3, tariff=2, price=7)
        self.send("gate", "D")

        # This fix is still waiting for its release.
        self.send("heavy", "Y")
        self.await_quarantine()
        self.apply(scales=3)

        # The device comes last, since it makes each trial take two minutes.
        file = self.edit("applied", barrier=BARRIER, to_barrier=' { from = "sign", to = "barrier" },')
        subprocess.run([TAGWARDEN, "apply", file, "--stop", "--cluster", self.cluster, PATIENTLY],
                       env={}, check=True)
        self.apply(price=9)
        self.send("gate", "E")
        self.send("news", "M")
        self.ask("backup", "toll.backup", PATIENTLY)

        trial = self.edit("tried", sign=2, colour="blue")
        applying = self.start(TAGWARDEN, "apply", trial, "--cluster", self.cluster, "--trial=10min")
        time.sleep(5)
        self.send("news", "N")
        self.assertEqual(self.read("signs", 2), ["M in red by 1", "N in blue by 2"])
        eventually("the black box", lambda: "N in blue" in self.tagwarden(
            "history", self.data / "black-box", "--kind=decision"))
        self.assertIsNone(applying.poll(), applying.log.read_text())
        applying.kill()

    def keep_as(self, folder):
        (self.folder / "history.jsonl").write_text(self.tagwarden("history", self.data))
        shutil.copytree(self.folder, folder, ignore=shutil.ignore_patterns("tmp*", "__pycache__", "tried"))

    def write(self, kept):
        self.setUp()
        try:
            self.leave_work_waiting()
            if kept.name == "stopped":
                self.stop_in_the_past(range(3), code=2)  # Billing still waits.
            for node in range(3):
                self.kill(node)
            self.keep_as(kept)
        finally:
            self.doCleanups()

    def test_write(self):
        run_in_the_past()
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda end: Writer().write(self.folder / end), ("killed", "stopped")))
        subprocess.run(["tar", "-cf", "toll.tar.xz", "--use-compress-program=xz -9e", "-C", self.folder, "."],
                       check=True)

    def test_write_a_change_under_way(self):
        """It goes on top of the stopped folders."""
        shutil.unpack_archive("toll.tar.xz", self.folder)
        self.folder /= "stopped"
        file = self.folder / "applied/changed.toml"
        file.write_text('subscriber.added.from = "sign.shown"' + file.with_stem("federation").read_text())
        exports = [self.folder / f"node{node}.export" for node in range(3)]
        for export in exports:
            self.tagwarden("change", "export", self.folder / "data" / export.stem, "--out", export)
        self.tagwarden("change", "combine", file, *exports, "--out", self.folder / "pack")
        made = [*exports, file, self.folder / "pack", *self.folder.glob("data/*/frozen")]
        subprocess.run(["tar", "-cJf", "toll-change.tar.xz", "-C", self.folder,
                        *(path.relative_to(self.folder) for path in made)], check=True)


if __name__ == "__main__":
    unittest.main()
