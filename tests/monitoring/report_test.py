"""A run's report against what a sink saw, where no message has the tag of a tick."""

import json
import re
import unittest

from rig import BUILD, TAGWARDEN, Rig, eventually

JITTERED = f"""
module = "{BUILD / 'lib' / 'watched.so'}"
federate.sensor = {{ type = "Jitterer" }}
federate.printer = {{ type = "Printer" }}
connect = [{{ from = "sensor", to = "printer", apart = true }}]
budget.seen = {{ federates = "printer", within = "10min" }}
"""


class ReportTest(Rig):
    def write_federation(self, name=None):
        file = self.folder / "federation.toml"
        file.write_text(JITTERED)
        return file

    def check(self, printed):
        report = json.loads((self.folder / "report.json").read_text())
        first = report["started_ns"] + round(1e9 * report["warm_up"]["seconds"])
        seen = len({tag for tag in map(int, re.findall(r"got (\d+)", printed)) if tag >= first})
        budget = report["budgets"]["seen"]
        self.assertGreaterEqual(seen, 50)
        self.assertEqual([budget["owed"], budget["on_time"], budget["missing"]], [seen, seen, 0])

    def test_up_gives_the_sinks_figure(self):
        self.check(self.tagwarden("up", self.write_federation(), "--data", self.data, "--nodes=2", "--for=1s",
                                  "--report", self.folder / "report.json"))

    def test_merge_gives_the_sinks_figure(self):
        self.plan_nodes(2)
        nodes = [self.start(TAGWARDEN, "node", "federation.toml", f"--name=node{node}", "--data", self.data,
                            "--no-realtime", "--measure") for node in range(2)]

        def printed():
            return "".join(node.log.read_text() for node in nodes)
        eventually("some work", lambda: printed().count("got ") >= 100)
        self.tagwarden("stop", "--cluster", self.cluster)
        summaries = [self.folder / f"summary{node}" for node in range(2)]
        for number, node in enumerate(nodes):
            self.assertEqual(node.wait(), 0)
            self.tagwarden("sum-up", self.data / f"node{number}", "--out", summaries[number])
        self.tagwarden("merge", *summaries, "--pack", self.data / "node0",
                       "--report", self.folder / "report.json")
        self.check(printed())


if __name__ == "__main__":
    unittest.main()
