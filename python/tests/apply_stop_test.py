"""`apply --stop`: the nodes change by themselves, and clients carry on."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
import unittest
from types import SimpleNamespace

import tagwarden as tw
from local_cluster import BUILD, PATIENCE, cluster_of, first, tagwarden, wait_for

MODULE = """
import os, sys, time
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
HOLDS_THE_COMBINER = """
class Audit(Sum): pass

if "--name=" in (words := open(f"/proc/{{os.getppid()}}/cmdline").read()):
    open("{gate}-holds-" + words.partition("--name=node")[2][0], "w").close()
    while not os.path.exists("{gate}-is-open"):
        time.sleep(0.01)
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
BANK = """
module = "sums.py"
ingress.gate = {{ count = {count}, pin = {{ step = {step} }} }}
federate.account = {{ type = "Sum", count = {count}, pin = {{ step = {step} }} }}
subscriber.books.from = "account.total"
connect = [{{ from = "gate", to = "account" }}]
"""


def by_port(messages):
    values = {}
    for message in messages:
        values.setdefault(message.port, []).append(message.value)
    return values


def totals(members, values):
    return {f"account[{member}].total": list(values) for member in members}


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

    def begin_apply(self, text=GROWN, *options):
        (self.desk / "next.toml").write_text(text)
        return self.spawn("apply", self.desk / "next.toml", "--stop", "--json", "--timeout=60s", *options,
                          stdout=subprocess.PIPE)

    def apply(self, text=GROWN, *options):
        return json.loads(self.begin_apply(text, *options).communicate(timeout=PATIENCE)[0])

    def run_node(self, number, file=None):
        self.nodes[number] = self.spawn("node", file or self.cluster.file, "--data", self.cluster.data,
                                        f"--name=node{number}", "--no-realtime", "--quiet")

    def await_health(self):
        wait_for("health", lambda: tagwarden("status", *self.at).returncode == 0)

    def make_folders(self):
        self.cluster.start("--nodes=3").close()
        self.await_health()
        tagwarden("stop", *self.at)
        self.cluster.wait()

    def run_nodes(self):
        self.nodes = {}
        for number in range(3):
            self.run_node(number)
        self.await_health()

    def start_separate_nodes(self):
        self.make_folders()
        self.run_nodes()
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

    def start_bank(self):
        self.cluster.file.write_text(BANK.format(count=3, step=1))
        client = self.enterContext(self.cluster.start("--nodes=3"))
        self.await_health()
        return client

    def change_bank(self, count, step, *options):
        told = self.apply(BANK.format(count=count, step=step), *options)
        self.assertEqual(told["result"], "in force", told)

    def add_to_all(self, times=1):
        with self.cluster.connect() as client, client.publisher() as publisher:
            for gate in publisher.ports("gate"):
                gate.publish_many([1] * times)

    def test_subscribers_follow_a_bank_that_moves_grows_and_shrinks(self):
        client = self.start_bank()
        with client.subscribe(durable="books") as books, client.subscribe("account") as plain:
            self.add_to_all()
            self.assertEqual(by_port(first(books, 3)), totals(range(3), [1]))
            self.change_bank(4, 2)
            self.add_to_all()
            self.assertEqual(by_port(first(books, 4)), totals(range(3), [2]) | totals([3], [1]))
            self.assertEqual(len(books.ports), 4)
            self.change_bank(2, 1, "--drop-state=account", "--drop-state=gate", "--drop-messages=books")
            self.add_to_all()
            self.assertEqual(by_port(first(books, 2)), totals(range(2), [3]))
            self.assertEqual(by_port(first(plain, 8)), totals(range(2), [1, 2, 3]) | totals([2], [1, 2]))

    def test_clients_that_had_nothing_open_go_on_afterwards(self):
        writer = self.start_bank()
        reader = self.enterContext(self.cluster.connect())
        unused = self.enterContext(self.enterContext(self.cluster.connect()).publisher("early"))
        self.change_bank(4, 2)
        with reader.subscribe("account[3]") as account, writer.publisher("till") as publisher:
            for each in publisher, unused:
                each.port("gate[3]").publish(1)
            self.assertEqual([each.value for each in first(account, 2)], [1, 2])

    def test_a_replay_goes_on_where_it_was(self):
        client = self.start_bank()

        def send(publisher, numbers):
            for number in numbers:
                publisher.port(f"gate[{number // 4}]").publish(number)

        for session in "same", "other":
            with client.publisher(session, replays=True) as publisher:
                send(publisher, range(10))
        same, other = (client.publisher(session, replays=True) for session in ("same", "other"))
        send(same, range(6))
        send(other, [0, 1, 2, 3, 4, 6])
        self.change_bank(3, 2)
        with client.subscribe("account") as accounts:
            with self.assertRaisesRegex(tw.ClientError, "differ from"), other:
                send(other, range(6, 12))
            with same:
                send(same, range(6, 12))
            self.add_to_all()
            self.assertEqual(by_port(first(accounts, 5)),
                             totals([0], [13]) | totals([1], [45]) | totals([2], [44, 55, 56]))

    def test_clients_that_are_out_of_touch_for_two_changes_miss_nothing(self):
        self.start_bank()
        reader = self.spawn("tail", "account", "--follow", "--from-start", stdout=subprocess.PIPE)
        writer = self.spawn("publish", "gate[1]", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
        writer.stdin.write(b"1\n")
        self.assertEqual(json.loads(reader.stdout.readline())["value"], 1)
        for process in reader, writer:
            process.send_signal(signal.SIGSTOP)
        for count, step in (4, 2), (5, 1):
            self.await_health()
            restart = tagwarden("restart", "--allow-outage", "--trial=1ms", *self.at)  # It ends connections.
            self.assertEqual(restart.returncode, 0, restart.stdout)
            self.add_to_all(100)
            self.change_bank(count, step)
        for process in reader, writer:
            process.send_signal(signal.SIGCONT)
        writer.communicate(b"1\n", timeout=PATIENCE)
        self.assertEqual(writer.returncode, 0)
        lines = [json.loads(reader.stdout.readline()) for _ in range(601)]
        messages = [SimpleNamespace(**line) for line in lines]
        self.assertEqual(by_port(messages), totals([0, 2], range(1, 201)) | totals([1], range(2, 203)))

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
        (self.desk / "sums.py").write_text(MODULE + "class Audit(Sum): assert '--name=' not in "
                                           "open(f'/proc/{os.getppid()}/cmdline').read()")
        self.assertIn("the earlier plan has started again", self.apply()["obstacles"][0])
        self.assertFalse(self.add_one())

    def test_a_quarantined_federate_with_work_due_does_not_hold_the_stop(self):
        failing = MODULE.replace("+= more", "+= 1 // more") + "class Audit(Sum): pass"
        for folder in self.cluster.folder, self.desk:
            (folder / "sums.py").write_text(failing)
        client = self.enterContext(self.cluster.start("--nodes=3"))
        self.await_health()
        with client.publisher() as publisher:
            publisher.port("gate").publish_many([0, 1])
        self.cluster.quarantined(client)
        (self.desk / "next.toml").write_text(GROWN)
        applied = tagwarden("apply", self.desk / "next.toml", "--stop", "--timeout=1h", *self.at)
        self.assertEqual(applied.returncode, 0, applied.stdout)
        with self.cluster.connect() as later, later.subscribe("audit"):
            self.assertEqual(list(self.cluster.quarantined(later)), ["ledger"])

    def test_a_node_finishes_though_the_one_that_combined_is_gone(self):
        self.start_separate_nodes()
        gate = self.desk / "gate"
        (self.desk / "sums.py").write_text(MODULE + HOLDS_THE_COMBINER.format(gate=gate))
        applying = self.begin_apply()
        combiner = int(wait_for("the combiner", lambda: list(self.desk.glob("gate-holds-?")))[0].name[-1])
        late, third = (number for number in range(3) if number != combiner)
        folder = self.cluster.data / f"node{late}"
        wait_for("its export", self.has(f"node{late}/offered/*-export"))
        shutil.copytree(folder, self.desk / "as it stopped",
                        ignore=shutil.ignore_patterns("*.draft", "*-standing-*", "room-*"))
        gate.with_name("gate-is-open").touch()
        self.assertEqual(applying.wait(PATIENCE), 0)
        wait_for("the third node", self.has(f"node{third}/generation-0"))
        for number in combiner, late:
            self.nodes[number].kill()
            self.nodes[number].wait()
        shutil.rmtree(folder)
        (self.desk / "as it stopped").rename(folder)
        self.run_node(late)
        wait_for("the change to end", lambda: not (folder / "changing").exists())
        self.assertTrue((folder / "generation-0").exists())
        self.run_node(combiner)
        self.await_health()
        self.assertTrue(self.add_one())

    def test_a_node_that_has_just_frozen_is_not_awaited_for_the_whole_timeout(self):
        self.start_separate_nodes()
        (self.desk / "next.toml").write_text(GROWN)
        self.nodes[2].send_signal(signal.SIGSTOP)
        applied = tagwarden("apply", self.desk / "next.toml", "--stop", "--timeout=1h", *self.at)
        self.assertIn("every node must be up, and node2 is not", applied.stdout)

    def test_hosts_may_have_the_files_from_before_and_after_applied_code(self):
        self.start_separate_nodes()
        (self.desk / "next.toml").write_text(FILE % "")
        self.assertEqual(tagwarden("apply", self.desk / "next.toml", "--trial=0s", *self.at).returncode, 0)
        with self.cluster.connect() as client:
            leader = self.cluster.python_leader(client)
            number = int(leader.removeprefix("node"))
            self.nodes[number].terminate()
            self.nodes[number].wait()
            self.run_node(number, self.desk / "next.toml")
            wait_for("its lead", lambda: self.cluster.python_leader(client) == leader)
        wait_for("a disk to spare", self.has_all_copies)
        restart = tagwarden("restart", "--trial=100ms", *self.at)
        self.assertEqual(restart.returncode, 0, restart.stdout)
        others = ", ".join(f"node{each}" for each in range(3) if each != number)
        self.assertIn(f" on {others} differs from the code", restart.stdout)
        self.assertEqual(restart.stdout.count("differs from the code"), 1)

    def test_an_edited_address_is_not_passed_over_in_silence(self):
        self.start_separate_nodes()
        self.assertNotIn("address", tagwarden("apply", self.cluster.file, *self.at).stdout)
        head, host, tail = self.at[1].read_text().rpartition("127.0.0.1")
        self.assertTrue(host)
        edited = self.at[1].with_name("edited.toml")
        edited.write_text(head + "localhost" + tail)
        applied = tagwarden("apply", self.cluster.file, "--cluster", edited)
        self.assertRegex(applied.stdout, "node2 keeps the address 127.* To give it localhost")

    def test_a_node_is_found_at_a_new_address_that_the_other_hosts_files_lack(self):
        self.start_separate_nodes()
        self.nodes[2].terminate()
        self.nodes[2].wait(PATIENCE)
        head, _, tail = self.at[1].read_text().rpartition("127.0.0.1")
        stale, self.at = self.at, ("--cluster", self.at[1].with_name("moved.toml"))
        self.at[1].write_text(head + "127.0.0.2" + tail)
        self.run_node(2)
        self.at = stale
        self.await_health()
        self.assertEqual(self.apply()["result"], "in force")
        self.assertTrue(self.add_one())
        self.await_health()

    def test_applied_code_reaches_a_new_disk_after_its_signers_key_is_withdrawn(self):
        self.make_folders()
        self.assertEqual(tagwarden("certify", "--operator=leaver", *self.at).returncode, 0)
        self.run_nodes()
        leaver = self.cluster.data / "keys/operator-leaver.pem"
        self.assertEqual(self.apply(GROWN, "--identity", leaver)["result"], "in force")
        self.assertEqual(tagwarden("certify", "--withdraw=operator-leaver", *self.at).returncode, 0)
        self.await_health()
        self.assertEqual(self.apply()["result"], "in force")
        self.replace_disk(1)
        wait_for("its copies or its end", lambda: self.nodes[1].poll() is not None or self.has_all_copies())
        self.assertIsNone(self.nodes[1].poll())

    def test_the_code_of_a_backlog_reaches_a_new_disk_after_its_signers_key_is_withdrawn(self):
        text = FILE % 'federate.ledger.complete = true'
        text = text.replace("ingress.gate = {}", 'ingress.gate.tags = "client"')
        self.cluster.file.write_text(text)
        self.make_folders()
        self.assertEqual(tagwarden("certify", "--operator=leaver", *self.at).returncode, 0)
        self.run_nodes()
        leaver = self.cluster.data / "keys/operator-leaver.pem"
        for version in (2, 3, 4):  # The silent gate may yet need each.
            (self.desk / "sums.py").write_text(f"{MODULE}VERSION = {version}")
            self.assertEqual(self.apply(text, "--identity", leaver, "--trial=0s")["result"], "in force")
        self.assertEqual(tagwarden("certify", "--withdraw=operator-leaver", *self.at).returncode, 0)
        self.await_health()
        self.assertEqual(self.apply(text)["result"], "in force")
        self.replace_disk(1)
        wait_for("its copies", self.has_all_copies)
        modules = [each.name for each in self.cluster.data.glob("node0/code/*")]
        self.assertEqual(len(modules), 4)
        wait_for("the code", lambda: all(
            (self.cluster.data / "node1/code" / name).exists() for name in modules))

    def begin_apply_and_await_preparation(self):
        self.start_separate_nodes()
        applying = self.begin_apply()
        while len(list(self.cluster.data.glob("*/changing"))) < 3:
            self.assertIsNone(applying.poll())
        time.sleep(0.05)  # For their answers to leave.
        return applying

    def test_a_node_that_restarts_before_the_order_to_exit_does_not_stay_down(self):
        applying = self.begin_apply_and_await_preparation()
        applying.send_signal(signal.SIGSTOP)
        self.nodes[2].kill()
        self.nodes[2].wait()
        self.run_node(2)
        wait_for("its start", lambda: "UNREACHABLE" not in tagwarden("status", *self.at).stdout)
        applying.send_signal(signal.SIGCONT)
        told = json.loads(applying.communicate(timeout=PATIENCE)[0])
        self.assertIsNone(self.nodes[2].poll())
        self.assertEqual(self.add_one(), told["result"] == "in force", told)

    def test_a_node_that_misses_the_order_to_exit_still_takes_part(self):
        applying = self.begin_apply_and_await_preparation()
        self.nodes[2].send_signal(signal.SIGSTOP)
        time.sleep(6)
        self.nodes[2].send_signal(signal.SIGCONT)
        told = json.loads(applying.communicate(timeout=PATIENCE)[0])
        self.assertEqual(told["result"], "in force", told)
        self.assertTrue(self.add_one())

    def has_all_copies(self):
        return tagwarden("status", "--copies", *self.at).returncode == 0

    def replace_disk(self, number, *source):
        wait_for("a disk to spare", self.has_all_copies)
        self.nodes[number].terminate()
        self.nodes[number].wait()
        shutil.rmtree(self.cluster.data / f"node{number}")
        init = "init", *self.at, "--data", self.cluster.data, f"--name=node{number}", "--replace"
        ticket = tagwarden(*init, "0" * 80).stdout.split()[-1]  # The refusal names the right one.
        self.assertEqual(tagwarden(*init, ticket, *source).returncode, 0)
        self.run_node(number)

    def test_a_disk_is_replaced_afterwards_on_a_host_with_the_earlier_files(self):
        self.start_separate_nodes()
        self.assertEqual(self.apply()["result"], "in force")
        for number, source in (1, []), (2, [f"--pack={self.cluster.data / 'node1'}"]):
            self.replace_disk(number, *source)
            self.await_health()
            self.assertTrue(self.add_one())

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
