"""Nodes go to a stand-in for the next release and back, while clients of this one stay connected."""

import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path

from rig import BUILD, ROOT, TAGWARDEN, Rig, eventually, eventually_equal

NEXT = BUILD / "bin" / "tagwarden-next"
PATIENTLY = "--timeout=90s"
FEDERATION = """
module = "office.py"
ingress.gate = {}
federate.office = { type = "Office", complete = true, params.price = 5 }
connect = [{ from = "gate.out", to = "office", apart = true }]
subscriber.bills.from = "office.bill"
"""


class Traffic:
    """A publisher and a durable subscriber, each of which is one process of today's program."""

    def __init__(self, test):
        self.test, self.sent = test, 0
        cluster = ("--cluster", test.cluster, "--timeout=300s")
        self.tail = test.start(TAGWARDEN, "tail", "--durable=bills", *cluster)
        self.publisher = subprocess.Popen([TAGWARDEN, "publish", "gate", "--session=gate", *cluster],
                                          stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
        self.ending = threading.Event()
        self.feeder = threading.Thread(target=self.feed)
        self.feeder.start()
        for cleanup in (self.publisher.wait, self.feeder.join, self.publisher.kill, self.ending.set):
            test.addCleanup(cleanup)

    def feed(self):
        with self.publisher.stdin as lines:
            while not self.ending.wait(0.005):
                self.sent += 1
                print(json.dumps({"box": f"B{self.sent}"}), file=lines, flush=True)

    def bills(self):
        lines = self.tail.log.read_text().split("\n")[:-1]
        return [json.loads(line)["value"] for line in lines if line.startswith("{")]

    def await_more(self):
        sent = self.sent
        eventually("later bills", lambda: len(self.bills()) > sent)

    def assert_exact(self):
        self.await_more()
        self.ending.set()
        self.feeder.join()
        self.test.assertEqual(self.publisher.wait(), 0)
        eventually("every bill", lambda: len(self.bills()) >= self.sent)
        self.test.assertEqual(self.bills(), [f"{n}: B{n} for 5 by 1" for n in range(1, self.sent + 1)])
        self.tail.terminate()
        self.tail.wait()


class UpgradeTest(Rig):
    def setUp(self):
        super().setUp()
        # Beside the build, so that a program is installed by a hard link.
        self.hosts = Path(self.enterContext(tempfile.TemporaryDirectory(dir=BUILD / "tests/upgrade")))
        shutil.copy(ROOT / "tests/stored_format/module/office.py", self.folder)
        self.file = self.folder / "federation.toml"
        self.file.write_text(FEDERATION)
        self.version, _, level = self.tagwarden("--levels").split()
        self.level = int(level)

    def program_of(self, node):
        return self.hosts / f"host{node}/bin/tagwarden"

    def install(self, program, nodes=range(3)):
        """As a package manager does, by renaming."""
        for installed in map(self.program_of, nodes):
            if not installed.exists():
                installed.parent.mkdir(parents=True)
                (installed.parents[1] / "lib").symlink_to(BUILD / "lib")
            os.link(program, installed.with_suffix(".new"))
            installed.with_suffix(".new").replace(installed)

    def run_node(self, node):
        self.nodes[node] = self.start(self.program_of(node), "node", f"--name=node{node}",
                                      "--data", self.data, "--no-realtime")

    def ask(self, *arguments, code=0, program=NEXT):
        done = subprocess.run([program, *arguments, "--cluster", self.cluster], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if code is not None:
            self.assertEqual(done.returncode, code, done.stdout)
        return done.stdout

    def upgrade(self, *arguments, **how):
        return self.ask("upgrade", "--trial=0s", "--timeout=20s", *arguments, **how)

    def status(self):
        command = [NEXT, "status", "--json", "--cluster", self.cluster]
        return json.loads(eventually("a status", lambda: subprocess.run(command, capture_output=True).stdout))

    def await_calm(self):
        eventually("current copies", lambda: self.status()["copies_current"])

    def assert_runs(self, versions, level):
        def look():
            status = self.status()
            return [node["version"] for node in status["nodes"]], status["level"]
        eventually_equal(look, (versions, level))

    def begin(self, program=TAGWARDEN, nodes=3):
        self.write_cluster(nodes, web=False)
        self.ask("init", self.file, "--data", self.data, "--start-in=1s", program=TAGWARDEN)
        self.install(program, range(nodes))
        for node in range(nodes):
            self.run_node(node)
        self.await_calm()

    def assert_ends_whole(self):
        self.ask("stop", PATIENTLY)
        for node in self.nodes.values():
            self.assertEqual(node.wait(), 0, node.log.read_text())
        subprocess.run([NEXT, "verify", self.data, "--stopped"], check=True)
        subprocess.run([NEXT, "replay", self.data], check=True)

    def logs(self):
        return "".join(node.log.read_text() for node in self.nodes.values())

    def refusal(self):
        return f"level {self.level} and the node at level {self.level + 1}"

    def assert_refuses_to_start(self, node, reason):
        self.run_node(node)
        self.assertEqual(self.nodes[node].wait(), 1)
        self.assertIn(reason, self.nodes[node].log.read_text())

    def test_nodes_go_to_the_next_release_and_back_and_on_to_the_finish(self):
        self.begin()
        traffic = Traffic(self)
        traffic.await_more()
        self.assertIn("no node has another program installed", self.upgrade())

        self.install(NEXT)
        self.assertIn(f"node2: {self.version} -> next", self.upgrade("--dry-run"))
        self.upgrade("--node=node1", program=TAGWARDEN)
        self.assert_runs([self.version, "next", self.version], self.level)
        self.assertIn(f"node0 still runs Tagwarden {self.version}", self.upgrade("--finish", code=2))
        self.assertIn("restarted 2 nodes", self.upgrade())
        self.assert_runs(["next"] * 3, self.level)
        self.assertIn(f"level {self.level} is in force, and an upgrade", self.ask("status", code=None))
        traffic.await_more()

        self.install(TAGWARDEN)
        self.assertIn(f"{self.version} is installed on node0", self.upgrade("--finish", code=2))
        self.upgrade()
        self.assert_runs([self.version] * 3, self.level)
        traffic.await_more()

        self.install(NEXT)
        self.upgrade()
        self.assertIn("can be put in force", self.upgrade("--finish", "--dry-run"))
        self.assertEqual(list(self.data.rglob("promise")), [])
        self.assertNotIn("frame of the next level", self.logs())
        self.assertIn(f"level {self.level + 1} is in force", self.upgrade("--finish"))
        self.assert_runs(["next"] * 3, self.level + 1)
        eventually_equal(lambda: self.logs().count("frame of the next level"), 3)

        self.kill(0)
        traffic.await_more()
        self.run_node(0)
        self.await_calm()
        traffic.assert_exact()
        self.assert_ends_whole()

    def test_all_that_the_next_release_stores_before_the_finish_is_read_by_this_one(self):
        self.begin(NEXT)
        Traffic(self).assert_exact()
        self.ask("backup", self.folder / "backup", PATIENTLY)
        self.assert_ends_whole()
        self.tagwarden("verify", self.data, "--stopped")
        self.tagwarden("replay", self.data)
        self.ask("restore", self.folder / "backup", self.file, "--out", self.folder / "pack",
                 program=TAGWARDEN)

    def test_after_the_finish_this_release_takes_no_part_even_on_an_old_disk(self):
        self.begin(NEXT)
        traffic = Traffic(self)
        traffic.await_more()
        folder, old_disk = self.data / "node2", self.folder / "old-disk"
        self.kill(2)
        shutil.copytree(folder, old_disk)
        self.assertIn("node2 is unreachable", self.ask("upgrade", "--finish", code=2))
        self.run_node(2)
        self.await_calm()
        self.upgrade("--finish")
        self.assertIn(self.refusal(), self.ask("status", program=TAGWARDEN, code=None))

        self.install(TAGWARDEN, [2])
        self.assertIn(f"not level {self.level + 1}", self.upgrade(code=2))
        self.kill(2)
        self.assert_refuses_to_start(2, f"has been upgraded to level {self.level + 1} for good")

        shutil.rmtree(folder)
        old_disk.rename(folder)
        self.run_node(2)
        eventually("its refusal", lambda: self.refusal() in self.nodes[2].log.read_text())
        traffic.await_more()
        self.assertNotIn('"level"', self.tagwarden("history", folder))

        self.kill(2)
        self.install(NEXT, [2])
        self.run_node(2)
        self.await_calm()
        self.upgrade("--finish")
        self.assertEqual((folder / "promise").read_text(), f"{self.level + 1}\n")
        traffic.assert_exact()
        self.assert_ends_whole()

    def test_this_release_does_no_harm_at_the_next_level_if_every_promise_is_lost(self):
        self.begin(NEXT)
        traffic = Traffic(self)
        self.kill(2)
        shutil.copytree(self.data / "node2", self.folder / "old-disk")
        self.run_node(2)
        self.await_calm()
        self.upgrade("--finish")
        eventually_equal(lambda: self.logs().count("frame of the next level"), 3)
        for node in range(2):
            self.kill(node)
            (self.data / f"node{node}/promise").unlink()
            self.run_node(node)
            self.await_calm()
        self.kill(2)
        shutil.rmtree(self.data / "node2")
        (self.folder / "old-disk").rename(self.data / "node2")
        self.install(TAGWARDEN, [2])
        self.run_node(2)
        eventually("a frame that it cannot read", lambda: "malformed frame" in self.nodes[2].log.read_text())
        traffic.assert_exact()
        self.assertFalse(self.status()["copies_current"])

    def test_a_finish_that_was_cut_short_keeps_the_level_and_can_be_repeated(self):
        self.begin(NEXT)
        traffic = Traffic(self)
        obstacle = self.data / "node2/promise.draft"
        obstacle.mkdir()
        self.assertIn("the finish has begun", self.upgrade("--finish", code=2))
        obstacle.rmdir()
        self.assertEqual(sorted(file.parent.name for file in self.data.glob("*/promise")), ["node0", "node1"])
        for node in range(3):
            self.kill(node)
            traffic.await_more()
            self.run_node(node)
            self.await_calm()
        self.assert_runs(["next"] * 3, self.level)
        self.install(TAGWARDEN, [2])
        self.assertIn(f"not level {self.level + 1}", self.upgrade(code=2))
        self.install(NEXT, [2])
        self.upgrade("--finish")
        self.assert_runs(["next"] * 3, self.level + 1)
        traffic.assert_exact()
        self.assert_ends_whole()

    def test_a_node_is_killed_amid_the_finish(self):
        self.begin(NEXT)
        traffic = Traffic(self)
        traffic.await_more()
        finish = self.start(NEXT, "upgrade", "--finish", "--timeout=20s", "--cluster", self.cluster)
        while not (self.data / "node2/promise").exists():
            self.assertIn(finish.poll(), (None, 0), finish.log.read_text())
            time.sleep(0.0005)
        self.kill(0)
        self.assertIn(finish.wait(), (0, 2), finish.log.read_text())
        self.run_node(0)
        self.await_calm()
        self.upgrade("--finish")
        self.assert_runs(["next"] * 3, self.level + 1)
        traffic.assert_exact()
        self.assert_ends_whole()

    def test_the_level_outlasts_a_change_and_a_backup(self):
        self.begin(NEXT)
        traffic = Traffic(self)
        self.upgrade("--finish")
        self.file.write_text(FEDERATION + 'federate.other = { type = "Office" }\n')
        self.ask("apply", self.file, "--stop", PATIENTLY)
        self.await_calm()
        self.assert_runs(["next"] * 3, self.level + 1)
        self.assertEqual(len(list(self.data.glob("*/promise"))), 3)
        traffic.assert_exact()
        self.ask("backup", self.folder / "backup", PATIENTLY)
        restore = ("restore", self.folder / "backup", self.file, "--out", self.folder / "pack")
        self.assertIn(f"format {self.level + 1}", self.ask(*restore, program=TAGWARDEN, code=1))
        self.ask(*restore)

    def test_nodes_under_up_are_upgraded(self):
        self.install(TAGWARDEN, [0])
        up = self.start(self.program_of(0), "up", self.file, "--data", self.data, "--nodes=3",
                        "--no-realtime")
        self.addCleanup(up.wait)
        self.addCleanup(up.terminate)
        eventually("the cluster", lambda: "ready after" in up.log.read_text() or up.poll() is not None)
        self.cluster, self.nodes = self.data / "cluster.toml", {0: up}
        self.await_calm()
        traffic = Traffic(self)
        self.install(NEXT, [0])
        self.upgrade()
        self.upgrade("--finish")
        self.assert_runs(["next"] * 3, self.level + 1)
        traffic.assert_exact()
        self.assert_ends_whole()

    def test_shards_that_would_pause_are_listed_first(self):
        self.begin(nodes=1)
        self.install(NEXT, [0])
        self.assertRegex(self.upgrade(code=2),
                         r"(?s)will pause.*node0: it has the only copy of shard 0.*--allow-outage")
        self.assert_runs([self.version], self.level)
        traffic = Traffic(self)
        self.assertRegex(self.upgrade("--allow-outage"), r"(?s)will pause.*draining.*restarted 1 node")
        self.assert_runs(["next"], self.level)
        traffic.assert_exact()

    def test_no_node_leaves_for_a_program_that_cannot_run(self):
        self.begin()
        self.install(NEXT)
        self.program_of(1).unlink()
        self.program_of(2).unlink()
        self.program_of(2).write_text("#!/bin/sh\necho a library is missing\n")
        self.program_of(2).chmod(0o755)
        self.assertRegex(self.upgrade(code=2), r"(?s)node1: cannot run .*node2: .*a library is missing")
        self.assertIn('no node "nowhere"', self.upgrade("--node=nowhere", code=1))
        self.assert_runs([self.version] * 3, self.level)


if __name__ == "__main__":
    unittest.main()
