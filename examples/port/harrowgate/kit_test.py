"""Rehearses a run on many hosts, with loopback for their network."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from .kit import main


class KitTest(unittest.TestCase):
    def test_three_hosts_run_and_their_summaries_merge(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        names = ["quay", "yard", "gate"]
        network = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
        (folder / "cluster.toml").write_text("".join(
            f'[[node]]\nname = "{name}"\nhost = "{network}.{number}"\nport = 7300\n'
            for number, name in enumerate(names, 1)))
        self.assertEqual(main([str(folder / "cluster.toml"), str(folder / "kit"), "--scale=0.004"]), 0)
        for name in names:
            (folder / name).mkdir()
        hosts = [subprocess.Popen([folder / "kit/trial", name, folder / name / "run", "15", "1", "--no-realtime"])
                 for name in names]
        self.assertEqual([host.wait(240) for host in hosts], [0, 0, 0])
        report = json.loads((folder / "quay/run/report.json").read_text())
        self.assertEqual(set(report["machines"]["each"]), set(names))
        self.assertEqual(report["verify"]["violations"], 0)
        self.assertGreater(report["budgets"]["avoid"]["owed"], 0)
