"""Rehearses a run on many hosts, with loopback for their network."""

import json
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path

from .kit import main


class KitTest(unittest.TestCase):
    def reserve_port(self):
        holder = self.enterContext(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]

    def test_three_hosts_run_and_their_summaries_merge(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        names = ["quay", "yard", "gate"]
        (folder / "cluster.toml").write_text("".join(
            f'[[node]]\nname = "{name}"\nhost = "127.0.0.1"\nport = {self.reserve_port()}\n'
            for name in names))
        self.assertEqual(main([str(folder / "cluster.toml"), str(folder / "kit"), "--scale=0.004"]), 0)

        def host(*arguments):
            return subprocess.check_output([folder / "kit/host", *arguments], text=True, timeout=240).strip()

        ticket = host("begin", names[0], folder / names[0], "10s")
        for name in names[1:]:
            host("join", name, folder / name, ticket)
        nodes = [subprocess.Popen([folder / "kit/host", "run", name, folder / name, "--stop-at=2s", "--quiet",
                                   "--no-realtime"]) for name in names]
        self.assertEqual([node.wait(240) for node in nodes], [0, 0, 0])
        host("merge", *folder.glob("*/*.summary"), "--report", folder / "report.json")
        report = json.loads((folder / "report.json").read_text())
        self.assertEqual(set(report["machines"]["each"]), set(names))
        self.assertEqual(report["verify"]["violations"], 0)
        self.assertGreater(report["budgets"]["avoid"]["owed"], 0)
