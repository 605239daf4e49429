"""`apply --stop`: the nodes change by themselves, and clients carry on."""

import json
import os
import signal
import subprocess
import threading
import unittest

import tagwarden as tw
from local_cluster import BUILD, PATIENCE, cluster_of, first, tagwarden, wait_for

MODULE = """
import os, sys
import tagwarden as tw

class Sum(tw.Federate):
    more = tw.Input(int)
    total = tw.Output(int)
    state: int

    def initial(self):
        return 0

    @tw.on(more, writes=[total])
    def add(self, more):
        self.state += more
        self.total.set(self.state)
"""
FILE = """
module = "sums.py"
%s
ingress.gate = {}
federate.ledger.type = "Sum"
subscriber.books.from = "ledger.total"
[[connect]]
from = "gate"
to = "ledger"
apart = true
"""
GROWN = FILE % 'ingress.spare = {}\nfederate.audit.type = "Audit"' + """
[[connect]]
from = "spare"
to = "audit"
"""


class ApplyStopTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FILE % ""))
        (self.cluster.folder / "sums.py").write_text(MODULE)
        self.desk = self.cluster.folder / "desk"  # No node looks there.
        self.desk.mkdir()
        (self.desk / "sums.py").write_text(MODULE + "class Audit(Sum): pass")
        self.at = "--cluster", self.cluster.data / "cluster.toml"
        self.sent = 0

    def spawn(self, *words, **options):
        process = self.enterContext(subprocess.Popen([BUILD / "bin/tagwarden", *words, *self.at], **options))
        self.addCleanup(process.kill)
        return process

    def begin_apply(self, text=GROWN):
        (self.desk / "next.toml").write_text(text)
        return self.spawn("apply", self.desk / "next.toml", "--stop", "--json", "--timeout=60s",
                          stdout=subprocess.PIPE)

    def apply(self, text=GROWN):
        return json.loads(self.begin_apply(text).communicate(timeout=PATIENCE)[0])

    def run_node(self, number):
        self.nodes[number] = self.spawn("node", self.cluster.file, "--data", self.cluster.data,
                                        f"--name=node{number}", "--no-realtime", "--quiet")

    def await_health(self):
        wait_for("health", lambda: tagwarden("status", *self.at).returncode == 0)

    def start_separate_nodes(self):
        self.cluster.start("--nodes=3").close()
        self.await_health()
        tagwarden("stop", *self.at)
        self.cluster.wait()
        self.nodes = {}
        for number in range(3):
            self.run_node(number)
        self.await_health()
        self.add_one()

    def add_one(self):
        """Returns whether the new federate is there."""
        with self.cluster.connect() as client, client.subscribe("ledger") as totals:
            with client.publisher() as publisher:
                publisher.port("gate").publish(1)
            self.sent += 1
            self.assertEqual(first(totals, 1)[0].value, self.sent)
            try:
                client.subscribe("audit").close()
            except tw.ClientError:
                return False
            return True

    def test_clients_lose_and_repeat_nothing_under_up(self):
        client = self.enterContext(self.cluster.start("--nodes=3"))
        self.await_health()
        readers = [self.enterContext(client.subscribe("ledger")),
                   self.enterContext(client.subscribe(durable="books"))]
        done, counts = threading.Event(), {}

        def publish(session):
            with client.publisher(session, replays=session == "file") as publisher:
                gate = publisher.port("gate")
                while not done.wait(0.002):
                    gate.publish(1)
                counts[session] = gate.publish(1)

        threads = [threading.Thread(target=publish, args=[session]) for session in ("", "till", "file")]
        self.addCleanup(done.set)
        for thread in threads:
            thread.start()
        told = self.apply()
        self.assertEqual(told["result"], "in force", told)
        done.set()
        for thread in threads:
            thread.join()
        self.sent = sum(counts.values())
        for reader in readers:
            self.assertEqual([each.value for each in first(reader, self.sent)], list(range(1, self.sent + 1)))
        self.assertEqual(len(counts), 3)
        with client.publisher("file", replays=True) as again:
            again.port("gate").publish_many([1] * counts["file"])
        self.assertTrue(self.add_one())
        tagwarden("stop", *self.at)
        self.assertEqual(self.cluster.wait(), 0, self.cluster.log.read_text())

    def test_a_durable_subscriber_follows_a_bank_to_other_shards(self):
        bank = """
            module = "sums.py"
            ingress.gate = {}
            federate.account = { type = "Sum", count = 3, pin = { step = %d } }
            subscriber.books.from = "account.total"
            connect = [{ from = "gate", to = "account" }]"""
        self.cluster.file.write_text(bank % 1)
        client = self.enterContext(self.cluster.start("--nodes=3"))
        self.await_health()
        with client.subscribe(durable="books") as books, client.publisher() as publisher:
            gate = publisher.port("gate")
            gate.publish(1)
            self.assertEqual([each.value for each in first(books, 3)], [1] * 3)
            self.assertEqual(self.apply(bank % 2)["result"], "in force")
            gate.publish(1)
            self.assertEqual([each.value for each in first(books, 3)], [2] * 3)

    def test_up_goes_on_without_a_retired_node(self):
        self.cluster.start("--nodes=4").close()
        self.await_health()
        self.add_one()
        kept, _, _ = self.at[1].read_text().rpartition("[[node]]")
        self.at[1].write_text(kept)
        self.assertEqual(tagwarden("apply", self.cluster.file, "--timeout=60s", *self.at).returncode, 0)
        self.assertEqual(self.apply()["result"], "in force")
        self.assertTrue(self.add_one())
        tagwarden("stop", *self.at)
        self.assertEqual(self.cluster.wait(), 0, self.cluster.log.read_text())
        for command in "verify", "incidents":
            done = tagwarden(command, self.cluster.data)
            self.assertEqual(done.returncode, 0, done)

    def test_a_refusal_comes_before_the_stop_or_starts_the_old_plan_again(self):
        self.start_separate_nodes()
        told = self.apply((FILE % "").replace("ledger", "other"))
        self.assertIn("--drop-state 'ledger'", "".join(told["obstacles"]))
        (self.desk / "sums.py").write_text(MODULE + "class Audit(Sum): assert 'desk' in __file__")
        self.assertIn("the earlier plan has started again", self.apply()["obstacles"][0])
        self.assertFalse(self.add_one())

    def crash_when(self, has_come, victims):
        self.start_separate_nodes()
        applying = self.begin_apply()
        while not has_come():
            self.assertIsNone(applying.poll())
            os.sched_yield()
        for process in applying, *map(self.nodes.get, victims):
            process.send_signal(signal.SIGKILL)
        for number in victims:
            self.nodes[number].wait()
            self.run_node(number)
        wait_for("the change to end", lambda: not list(self.cluster.data.glob("*/changing")))
        self.await_health()
        return self.add_one()

    def has(self, *patterns):
        return lambda: any(list(self.cluster.data.glob(each)) for each in patterns)

    def test_all_die_as_they_prepare(self):
        self.crash_when(self.has("*/changing", "*/generation-0"), range(3))

    def test_a_node_dies_with_the_folders_frozen(self):
        self.crash_when(self.has("*/frozen", "*/generation-0"), [0])

    def test_all_die_as_they_install(self):
        self.assertTrue(self.crash_when(self.has("*/generation-0"), range(3)))


if __name__ == "__main__":
    unittest.main()
