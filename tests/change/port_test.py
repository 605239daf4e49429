"""Changes the port four times on real processes. Its statements are read only at the end, and must be exact.

TAGWARDEN_SCALE sets the port's size, and prints how long each change took.
"""

import dataclasses
import json
import os
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from harrowgate.books import Books, Span, statement_times
from harrowgate.files import write_federation
from harrowgate.layout import TALLY_FAN_IN, Zone, lay_out
from harrowgate.processes import BUILD, TAGWARDEN


def with_crane(layout):
    *zones, last = layout.zones
    grown = Zone(range(last.machines.start, last.machines.stop + 1), last.phase_ns)
    assert len(layout.ahead) % TALLY_FAN_IN, "it would need a tally of its own"
    return dataclasses.replace(layout, zones=[*zones, grown], ahead=[*layout.ahead, last.machines.start])


def with_a_machine_in_the_next_zone(layout):
    first, second, *zones = layout.zones
    border = first.machines.stop - 1
    redrawn = [Zone(range(0, border), first.phase_ns),
               Zone(range(border, second.machines.stop), second.phase_ns)]
    return dataclasses.replace(layout, zones=[*redrawn, *zones])


class PortTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.data = self.folder / "data"
        self.file = self.folder / "federation.toml"
        self.spans = []

    def tagwarden(self, *arguments, code=0):
        done = subprocess.run([TAGWARDEN, *arguments], capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, code, done.stdout + done.stderr)
        return done.stdout

    def run_port(self, *arguments, meanwhile=lambda: None, until=None):
        report = self.folder / "report.json"
        with subprocess.Popen([TAGWARDEN, "up", self.file, "--data", self.data, "--verify",
                               "--report", report, "--no-realtime", "--stop-timeout", "90s", *arguments],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as up:
            said = ""
            for line in up.stdout:
                said += line
                if line.startswith("ready"):
                    meanwhile()
                if until and until in line:
                    up.terminate()
        self.assertEqual(up.returncode, 0, said)
        figures = json.loads(report.read_text())
        self.assertEqual(figures["verify"]["violations"], 0)
        self.spans.append(Span(figures["started_ns"], figures["stopped_ns"]))

    def change(self, *arguments):
        began = time.monotonic()
        review = json.loads(self.tagwarden("change", self.file, "--data", self.data, "--json", *arguments))
        if "TAGWARDEN_SCALE" in os.environ:
            print(f"{time.monotonic() - began:.2f} s, {len(review['edits'])} edits, {review['kept']}")
        self.assertTrue(review["made"])
        self.assertEqual(review["losses"], [])
        return {(edit["kind"], edit["name"]) for edit in review["edits"]}

    def test_a_crane_a_zone_a_node_and_new_code(self):
        small = lay_out(float(os.environ.get("TAGWARDEN_SCALE", "0.004")), 1, False)
        write_federation(small, self.folder, None)
        self.run_port("--nodes", "3", "--for", "1300ms",
                      "--fault", "at=200ms,federates=lidar[0..1],delay=200ms,for=300ms")
        incidents = json.loads(self.tagwarden("incidents", self.data, "--json"))["incidents"]
        records = self.tagwarden("incidents", self.data, "--list", "1")

        large = with_crane(small)
        write_federation(large, self.folder, None)
        self.tagwarden("up", self.file, "--data", self.data, code=1)
        self.assertIn(("federate added", f"drive[{len(small.ahead)}]"), self.change())
        self.run_port("--for", "2100ms")

        write_federation(with_a_machine_in_the_next_zone(large), self.folder, None)
        moved = large.zones[0].machines[-1]
        self.assertIn(("connection added", f"fusion[{moved}].track -> zone[1].tracks"), self.change())
        self.run_port("--for", "500ms")

        self.assertIn(("node added", "node3"), self.change("--nodes", "4"))
        self.run_port("--fault", "at=200ms,node=3,wipe=100ms", until="node3 starts again")
        # Moves are rare, and which ticks a run covers depends on how long its start took.
        while len(self.spans) < 30 and not self.crane_has_moved(small, large, self.spans[-1].stopped_ns):
            self.run_port("--for", "1s")

        self.file.write_text(self.file.read_text().replace("port.so", "port_v2.so"))
        self.assertIn(("state migrated", "Ledger"), self.change())
        lines = []
        self.run_port("--for", "2s", meanwhile=lambda: lines.extend(self.tagwarden(
            "tail", "--durable", "statements", "--cluster", self.data / "cluster.toml").splitlines()))

        self.expect_exact(small, large, [json.loads(line) for line in lines])
        self.tagwarden("replay", "--module", BUILD / "lib" / "port_v2.so", self.data)
        kept = json.loads(self.tagwarden("incidents", self.data, "--json"))["incidents"]
        self.assertEqual(kept[:len(incidents)], incidents)
        self.assertEqual(self.tagwarden("incidents", self.data, "--list", "1"), records)
        self.assertIn("ledger", self.tagwarden("history", self.data, "--federate=ledger", "--kind=step"))
        self.tagwarden("verify", self.data)
        self.tagwarden("verify", *self.data.glob("*/generation-1"))

    def expect_exact(self, small, large, statements):
        self.assertEqual([each["tag"]["time_ns"] for each in statements], statement_times(self.spans))
        first, later = Books(small, self.spans[:1]), Books(large, self.spans[1:])
        for number, statement in enumerate(statements, 1):
            for books in (first, later):
                books.advance(statement["tag"]["time_ns"], 0)
            value = statement["value"]
            self.assertEqual((value["number"], value["moves"]), (number, first.moves + later.moves))
            self.assertEqual(value["balances"], [a + b for a, b in zip(first.balances, later.balances)])
        self.assertTrue(self.crane_has_moved(small, large, statements[-1]["tag"]["time_ns"]))

    def crane_has_moved(self, small, large, time_ns):
        without, with_it = Books(small, self.spans[1:]), Books(large, self.spans[1:])
        for books in (without, with_it):
            books.advance(time_ns, 0)
        return with_it.moves > without.moves


if __name__ == "__main__":
    unittest.main()
