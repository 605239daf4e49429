"""Rehearses a run on many hosts, with loopback for their network."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from .kit import main

NODES = ["quay", "yard", "gate"]
NETWORK = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"


class KitTest(unittest.TestCase):
    def run_trial(self, vehicle_hosts):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "cluster.toml").write_text("".join(
            f'[[node]]\nname = "{name}"\nhost = "{NETWORK}.{number}"\nport = 7300\n'
            for number, name in enumerate(NODES, 1)))
        flags = ["--scale=0.004", *(["--vehicles-on", ",".join(vehicle_hosts)] if vehicle_hosts else [])]
        self.assertEqual(main([str(folder / "cluster.toml"), str(folder / "kit"), *flags]), 0)
        hosts = []
        for name in NODES + vehicle_hosts:
            (folder / name).mkdir()
            hosts.append(subprocess.Popen(
                [folder / "kit/trial", name, folder / name / "run", "15", "1", "--no-realtime"]))
        self.assertEqual({host.wait(240) for host in hosts}, {0})
        report = json.loads((folder / "quay/run/report.json").read_text())
        self.assertEqual(set(report["machines"]["each"]), set(NODES))
        self.assertEqual(report["verify"]["violations"], 0)
        self.assertGreater(report["budgets"]["avoid"]["owed"], 0)
        return report

    def test_three_hosts_run_and_their_summaries_merge(self):
        self.assertNotIn("vehicles", self.run_trial([]))

    def test_vehicles_on_two_more_hosts_are_counted_and_billed(self):
        report = self.run_trial([f"{NETWORK}.11", f"{NETWORK}.12"])
        self.assertEqual(report["vehicles"]["processes"], 2)
        self.assertGreater(report["vehicles"]["readings"], 0)
        self.assertEqual(report["ledger"]["problems"], [])
