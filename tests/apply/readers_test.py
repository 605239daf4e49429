"""Durable subscribers come and go, and readers that allow a gap are told of it, on real nodes."""

import json
import subprocess
import sys
import unittest

import deployments_test as deployments
from rig import BUILD, eventually

FEDERATION = """
module = "meter.py"
retention.replay_window = "1s"
federate.meter = { type = "Meter", count = %d }
"""

METER = """
import os
from dataclasses import dataclass
import tagwarden as tw

class Meter(tw.Federate):
    @dataclass
    class State:
        count: int = 0

    state: State
    tick = tw.Timer(period=20 * tw.ms)
    count = tw.Output(int)
    scan = tw.Output(str)

    @tw.on(tick, writes=[count, scan])
    def read(self) -> None:
        self.state.count += 1
        self.count.set(self.state.count)
        self.scan.set(str(self.state.count).rjust(2000))

class Archive(tw.Sink):
    scan = tw.Input(str)

    @tw.on(scan)
    def keep(self, scan: tw.Delivery[str]) -> None:
        assert os.path.exists("back")
        with open("printed", "a") as file:
            print(int(scan.value), scan.gap.messages if scan.gap else 0, sep="\\n", file=file)
"""

COUNTS = 'subscriber.counts = { from = "meter[0].count", when_full = "stop" }\n'
SCANS = 'subscriber.scans = { from = "meter[0].scan", when_full = "gap", allowance = "64KiB" }\n'
ARCHIVE = """
federate.archive = { type = "Archive", when_full = "gap", allowance = "64KiB" }
connect = [{ from = "meter[0].scan", to = "archive.scan" }]
"""

READ_ONE = """
import sys
sys.path.insert(0, sys.argv[1])
import tagwarden as tw
with tw.Client(cluster=sys.argv[2]) as client, client.subscribe(durable="scans") as scans:
    first = scans.next()
    print(int(first.value), scans.take_gap().messages, scans.take_gap())
"""


class ReaderTest(deployments.DeploymentTest):
    def file(self, readers="", meters=1):
        (self.folder / "meter.py").write_text(METER)
        (self.folder / "federation.toml").write_text(FEDERATION % meters + readers)
        return self.folder / "federation.toml"

    def begin_with_readers(self, readers=""):
        self.file(readers)
        self.plan_nodes(3)
        self.run_nodes(range(3))

    def put_in_force(self, file, *options, code=0, timeout="1min"):
        return json.loads(self.ask("apply", file, "--json", "--timeout", timeout, *options, code=code))

    def read(self, name, count):
        done = self.call("tail", "--durable", name, f"--count={count}")
        self.assertEqual(done.returncode, 0, done.stderr)
        return [int(json.loads(line)["value"]) for line in done.stdout.splitlines()], done.stderr

    def await_a_gap(self):
        def dropped():
            return [each.get("dropped") for shard in self.shards() for each in shard.get("backlogs") or []]

        eventually("a gap", lambda: any(dropped()))

    def test_one_is_added_while_a_node_is_down_and_outlasts_a_crash_and_a_change(self):
        self.begin_with_readers()
        self.kill(2)
        self.assertNotIn("change", self.put_in_force(self.file(COUNTS)))
        counts, _ = self.read("counts", 5)
        self.run_nodes([2])
        for node in range(3):
            self.kill(node)
        self.run_nodes(range(3))
        counts += self.read("counts", 5)[0]
        self.assertIn("change", self.put_in_force(self.file(COUNTS, meters=2), "--stop"))
        counts += self.read("counts", 50)[0]
        self.assertEqual(counts, list(range(counts[0], counts[0] + 60)))

    def test_one_is_removed_with_unread_messages_only_if_they_are_given_up(self):
        self.begin_with_readers(SCANS + COUNTS)
        self.await_a_gap()
        counts, _ = self.read("counts", 5)
        self.assertIn("--drop-messages 'scans'", self.put_in_force(self.file(COUNTS), code=2)["obstacles"][0])
        self.put_in_force(self.file(COUNTS), "--drop-messages=scans")
        self.assertNotEqual(self.call("tail", "--durable=scans", "--count=1").returncode, 0)
        self.assertEqual(counts + self.read("counts", 5)[0], list(range(1, 11)))
        self.stop()
        verified = subprocess.run([BUILD / "bin" / "tagwarden", "verify", self.data], text=True,
                                  capture_output=True)
        self.assertEqual(verified.returncode, 0, verified.stdout + verified.stderr)

    def test_a_name_keeps_its_outputs_until_a_stop(self):
        self.begin_with_readers()
        self.put_in_force(self.file(COUNTS))
        rewired = self.file(COUNTS.replace("].count", "].scan"))
        self.assertIn("has read other outputs", self.put_in_force(rewired, code=2)["obstacles"][0])

    def test_a_subscriber_is_told_of_its_gap_also_after_a_change(self):
        self.begin_with_readers(SCANS)
        self.await_a_gap()
        self.put_in_force(self.file(SCANS.replace(', allowance = "64KiB"', ""), meters=2), "--stop")
        packages = BUILD / "lib/python3/dist-packages"
        said = subprocess.run([sys.executable, "-c", READ_ONE, packages, self.cluster], text=True,
                              capture_output=True)
        self.assertEqual(said.returncode, 0, said.stderr)
        first, missed, again = said.stdout.split()
        self.assertEqual((int(first), again), (int(missed) + 1, "None"))
        scans, remarks = self.read("scans", 3)
        self.assertEqual(scans[0], int(first))
        self.assertIn(f"up to {missed} messages", remarks)
        scans, remarks = self.read("scans", 1)
        self.assertEqual((scans, "gap" in remarks), ([int(first) + 3], False))

    def test_a_sink_is_told_of_its_gap_also_after_a_change(self):
        self.begin_with_readers(ARCHIVE)
        self.await_a_gap()
        # The stop waits that long for the sink.
        roomy = self.file(ARCHIVE.replace(', allowance = "64KiB"', ""), meters=2)
        self.put_in_force(roomy, "--stop", timeout="15s")
        (self.folder / "back").touch()
        first, missed, second, again = self.printed(4)[:4]
        self.assertGreater(missed, 0)
        self.assertEqual((first, second, again), (missed + 1, missed + 2, 0))


if __name__ == "__main__":
    unittest.main()
