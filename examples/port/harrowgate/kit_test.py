"""Rehearses a run on many hosts, with loopback for their network."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from .clocks import judge
from .kit import main
from .short_report import shorten

NODES = ["quay", "yard", "gate"]
NETWORK = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"


class KitTest(unittest.TestCase):
    def write_kit(self, vehicle_hosts=()):
        folder = self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "cluster.toml").write_text("".join(
            f'[[node]]\nname = "{name}"\nhost = "{NETWORK}.{number}"\nport = 7300\n'
            for number, name in enumerate(NODES, 1)))
        flags = ["--scale=0.004", *(["--vehicles-on", ",".join(vehicle_hosts)] if vehicle_hosts else [])]
        self.assertEqual(main([str(folder / "cluster.toml"), str(folder / "kit"), *flags]), 0)

    def start(self, name, start_in=15, patience=120, flags=()):
        data = self.folder / name / "run"
        data.parent.mkdir()
        return subprocess.Popen(
            [self.folder / "kit/trial", *flags, name, data, str(start_in), "1", "--no-realtime"],
            env={**os.environ, "PATIENCE": str(patience)})

    def read(self, report):
        return json.loads((self.folder / "quay/run" / report).read_text())

    def run_trial(self, vehicle_hosts):
        self.write_kit(vehicle_hosts)
        hosts = [self.start(name) for name in NODES + vehicle_hosts]
        self.assertEqual({host.wait(240) for host in hosts}, {0})
        report = self.read("report.json")
        self.assertEqual(set(report["machines"]["each"]), set(NODES))
        self.assertIn(report["worst_clock"]["host"], NODES + vehicle_hosts)
        self.assertEqual(report["verify"]["violations"], 0)
        self.assertGreater(report["budgets"]["avoid"]["owed"], 0)
        return report

    def test_three_hosts_run_and_their_summaries_merge(self):
        self.assertNotIn("vehicles", self.run_trial([]))

    def test_there_is_a_report_even_if_a_host_never_comes_and_so_no_stop_completes(self):
        self.write_kit()
        hosts = [self.start(name, start_in=8, patience=12) for name in NODES[:2]]
        self.assertNotIn(0, [host.wait(240) for host in hosts])
        report = self.read("short-report.json")
        self.assertEqual(report["machines"]["missing"], ["gate"])
        self.assertFalse(report["stop_completed"])

    def test_a_short_report_keeps_the_worst_machines_and_counts_what_it_cuts(self):
        each = {f"n{late}": {"late_releases": late} for late in range(1000)}
        report = shorten({"incidents": list(range(10)), "machines": {"each": each, "missing": []}})
        self.assertEqual(report["incidents"], [0, 1, 2, "and 7 more"])
        self.assertEqual(list(report["machines"]["each"]), ["n999", "n998", "n997"])

    def test_vehicles_on_two_more_hosts_are_counted_and_billed(self):
        report = self.run_trial([f"{NETWORK}.11", f"{NETWORK}.12"])
        self.assertEqual(report["vehicles"]["processes"], 2)
        self.assertGreater(report["vehicles"]["readings"], 0)
        self.assertEqual(report["ledger"]["problems"], [])

    def test_the_bare_probe_runs_on_the_same_hosts(self):
        fleet = [f"{NETWORK}.11", f"{NETWORK}.12"]
        self.write_kit(fleet)
        hosts = [self.start(name, flags=["--bare"]) for name in NODES + fleet]
        self.assertEqual({host.wait(240) for host in hosts}, {0})
        report = self.read("report.json")
        self.assertEqual(report["owed"], 12 * 100)
        self.assertTrue(0 < report["received"] <= report["owed"], report)
        self.assertLessEqual(max(report["on_time"], report["informed"]), report["received"])

    def test_the_bare_probe_of_the_reference_port_needs_no_vehicles(self):
        self.write_kit()
        hosts = [self.start(name, flags=["--bare"]) for name in NODES]
        self.assertEqual({host.wait(240) for host in hosts}, {0})
        report = self.read("report.json")
        self.assertEqual((report["owed"], report["yard_owed"]), (12 * 100, 10))
        self.assertLessEqual(max(report.get("on_time", 0), report.get("informed", 0)), report["owed"])

    def test_a_clock_fails_the_trial_only_if_it_is_surely_off(self):
        clocks = {"quay": {"ahead_ms": 6, "error_ms": 2}, "yard": {"ahead_ms": -8, "error_ms": 2}}
        self.assertEqual([failure.split()[3] for failure in judge(clocks, 5)], ["yard"])
