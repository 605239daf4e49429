"""A node's Python runs in child processes, whose ends cost nothing but time."""

import os
import resource
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from local_cluster import BUILD, PATIENCE, cluster_of, first, tagwarden, wait_for

MODULE = """
import itertools, os, time
import tagwarden as tw

time.sleep({start})

def hoard():
    heap = []
    while True:
        heap.append(b"x" * 1_000_000)
        time.sleep(0.001)

class Sum(tw.Federate):
    more = tw.Input(str)
    total = tw.Output(int)
    state: int

    @tw.on(more, writes=[total])
    def add(self, more):
        self.state += eval(more)
        self.total.set(self.state)

class Printer(tw.Sink):
    total = tw.Input(int)

    def open(self):
        self.file = open("FOLDER/printed", "a", buffering=1)

    @tw.on(total)
    def show(self, total):
        print(total.value, file=self.file)
"""
FILE = """
module = "sums.py"
ingress.gate.count = 2
federate.sum = {{ type = "Sum", count = 2, time_limit = "{limit}" }}
federate.printer.type = "Printer"
together = [{{ federates = ["gate", "sum", "printer"] }}]
connect = [{{ from = "gate", to = "sum" }}, {{ from = "sum[0]", to = "printer" }}]
"""


def is_running(pid):
    try:
        return bool(Path(f"/proc/{pid}/cmdline").read_text())
    except OSError:
        return False


class ChildrenTest(unittest.TestCase):
    def start(self, limit="1min", start=0):
        self.cluster = self.enterContext(cluster_of(FILE.format(limit=limit)))
        self.cluster.write({"sums.py": MODULE.format(start=start)})
        self.client = self.enterContext(self.cluster.start("--nodes=1"))
        self.gates = self.client.publisher().ports("gate", str)
        self.totals = self.enterContext(self.client.subscribe("sum[0]"))
        self.sent = 0
        self.add()

    def printed(self):
        file = self.cluster.folder / "printed"
        return list(dict.fromkeys(map(int, file.read_text().split()))) if file.exists() else []

    def add(self, times=1, meanwhile=lambda: None):
        self.gates[0].publish_many(["1"] * times)
        meanwhile()
        before, self.sent = self.sent, self.sent + times
        self.assertEqual([each.value for each in first(self.totals, times)],
                         [*range(before + 1, self.sent + 1)])
        wait_for("the printer", lambda: self.sent in self.printed())
        self.assertEqual(self.printed(), [*range(1, self.sent + 1)])

    def signal_children(self, number):
        self.assertEqual(len(children := self.cluster.python_children("node0")), 2)
        for child in children:
            os.kill(child, number)
        return children

    def expect_no_trace(self, quarantined=()):
        self.assertEqual([entry["federate"] for shard in self.client.status()["shards"]
                          for entry in shard["quarantined"]], list(quarantined))
        self.assertNotIn("was stopped at", self.cluster.log.read_text())
        self.cluster.crash()
        replay = tagwarden("replay", self.cluster.data)
        self.assertEqual(replay.returncode, 0, replay.stdout)

    def test_children_that_are_killed_amid_their_work_lose_nothing(self):
        self.start()
        for _ in range(5):
            self.add(2000, lambda: self.signal_children(signal.SIGKILL))
            self.add()
        self.expect_no_trace()

    def test_the_start_of_a_child_does_not_count_against_a_call(self):
        self.start(limit="500ms", start=1.5)
        self.signal_children(signal.SIGKILL)
        self.add()
        self.expect_no_trace()

    def test_a_child_that_is_suspended_is_replaced_and_nobody_is_blamed(self):
        self.start(limit="500ms")
        self.signal_children(signal.SIGSTOP)
        self.add()
        self.expect_no_trace()

    def offend(self, code):
        self.gates[1].publish(code)
        reason = self.cluster.quarantined(self.client)["sum[1]"]
        self.add()
        return reason

    def test_a_call_that_passes_its_time_limit_costs_its_child_and_no_neighbour(self):
        self.start(limit="500ms")
        children = self.cluster.python_children("node0")
        self.assertRegex(self.offend("sum(itertools.repeat(0))"),
                         "(?s)ran for longer than its time_limit.*in add")
        self.assertEqual(sorted(map(is_running, children)), [False, True])
        self.expect_no_trace(["sum[1]"])

    def test_a_call_that_would_take_all_memory_is_quarantined(self):
        self.addCleanup(resource.setrlimit, resource.RLIMIT_RSS,
                        before := resource.getrlimit(resource.RLIMIT_RSS))
        resource.setrlimit(resource.RLIMIT_RSS, (800 << 20, before[1]))
        self.start()
        self.assertRegex(self.offend("hoard()"), "(?s)all of the node's memory.*in hoard")

    def test_children_end_with_their_node_even_amid_a_call(self):
        self.start()
        self.gates[1].publish(f"open('{self.cluster.folder}/spinning', 'w') and sum(itertools.repeat(0))")
        wait_for("the call", (self.cluster.folder / "spinning").exists)
        children = self.signal_children(0)
        self.cluster.crash()
        wait_for("their ends", lambda: not any(map(is_running, children)))

    def test_a_child_ends_if_its_node_did_before_it_began(self):
        box = self.enterContext(tempfile.NamedTemporaryFile())
        box.truncate(1 << 20)
        # Its lifeline is the empty input.
        command = ["sh", "-c", 'exec "$0" 3<>"$1" 4<&0', BUILD / "lib/tagwarden/tw-python", box.name]
        child = subprocess.run(command, input=b"", timeout=PATIENCE)
        self.assertEqual(child.returncode, 0)

    def test_children_outlast_a_signal_that_asks_all_to_stop(self):
        self.start()
        for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
            children = self.signal_children(number)
            self.add()
            self.assertTrue(all(map(is_running, children)))
        self.client.stop()
        self.assertEqual(self.cluster.wait(), 0)
        wait_for("their ends", lambda: not any(map(is_running, children)))


if __name__ == "__main__":
    unittest.main()
