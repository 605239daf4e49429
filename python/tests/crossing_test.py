"""A client that runs through `apply --stop` gets each message once and as it was meant, or fails."""

import enum
import json
import os
import select
import signal
import subprocess
import sys
import threading
import time
import unittest
from pathlib import Path

import tagwarden as tw
from local_cluster import BUILD, PATIENCE, cluster_of, first, tagwarden, wait_for

MODULE = """
import enum, typing
import tagwarden as tw

Order = {}

class Idle(tw.Federate):
    pass

class Ledger(tw.Federate):
    heard = tw.WideInput(int)

    @tw.on(heard)
    def book(self): pass

class Echo(tw.Federate):
    heard = tw.Input(Order)
    said = tw.Output(Order)

    @tw.on(heard, writes=[said])
    def repeat(self, order):
        self.said.set(order)
"""
FILE = """
module = "echo.py"
ingress.gate = {}
federate.echo.type = "Echo"
connect = [{ from = "gate", to = "echo" }]
"""
SEATS = """ingress.pose.count = 2
federate.seated = { type = "Echo", count = 2 }
pool.near.federates = ["pose", "seated"]
connect = [{ from = "pose.out", to = "seated" }, """
Order = enum.IntEnum("Order", "STOP GO", start=0)


def orders(names):
    return f"enum.IntEnum('Order', '{names}', start=0)"


class Crossing(unittest.TestCase):
    def start(self, order, file=FILE, nodes=1):
        self.file, self.order = file, order
        self.cluster = self.enterContext(cluster_of(file))
        (self.cluster.folder / "echo.py").write_text(MODULE.format(order))
        self.client = self.enterContext(self.cluster.start(f"--nodes={nodes}", "--threads=1"))
        self.at = "--cluster", self.cluster.data / "cluster.toml"

    def change(self, order=None, options=(), waits_for_seats=False):
        """It adds a federate, so it takes a stop."""
        wait_for("health", lambda: tagwarden("status", *self.at).returncode == 0)
        self.file += f'federate.added{len(self.file)}.type = "Idle"\n'
        self.order = order or self.order
        (desk := self.cluster.folder / "desk").mkdir(exist_ok=True)
        (desk / "next.toml").write_text(self.file)
        (desk / "echo.py").write_text(MODULE.format(self.order))
        words = "apply", desk / "next.toml", "--stop", "--timeout=60s", *options, *self.at
        if waits_for_seats:  # One is vacant only after its last step.
            wait_for("a vacant seat", lambda: tagwarden(*words, "--dry-run").returncode == 0)
        done = tagwarden(*words)
        self.assertEqual(done.returncode, 0, done.stdout)

    def send(self, *values, port="gate"):
        with self.cluster.connect() as client, client.publisher() as publisher:
            publisher.port(port).publish_many(list(values))

    def start_publish(self, *options):
        process = self.enterContext(subprocess.Popen(
            [BUILD / "bin/tagwarden", "publish", "--timeout=90s", *options, *self.at], text=True, bufsize=1,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        self.addCleanup(process.kill)
        return process

    def start_script(self, script):
        process = self.enterContext(subprocess.Popen(
            [sys.executable, "-Bc", script, self.at[1]], text=True, bufsize=1,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(process.kill)
        return process


def line(**fields):
    return json.dumps({"port": "gate", **fields}) + "\n"


class SeatsTest(Crossing):
    def test_a_publisher_outlasts_the_removal_of_a_seat_that_it_has_left(self):
        self.start(orders("STOP GO"), FILE.replace("connect = [", SEATS))
        with self.client.publisher() as gateway:
            stays, left = (gateway.port(gateway.take_seat("near", name).name_of("pose")) for name in "AB")
            left.sign_off(tw.Sign.LEFT)
            gateway.flush()
            self.file = self.file.replace("count = 2", "count = 1")
            for options in ["--drop-state=pose[1]", "--drop-state=seated[1]"], []:
                self.change(options=options, waits_for_seats=True)
                stays.publish(1)
                gateway.flush()
            with self.assertRaisesRegex(tw.ClientError, "a change has removed its seat"):
                left.publish(1)


class TypesTest(Crossing):
    def test_an_enum_that_is_renumbered_fails_each_client(self):
        self.start(orders("STOP GO"), FILE + 'subscriber.books.from = "echo"\n')
        readers = [self.enterContext(self.client.subscribe("echo", of=Order)),
                   self.enterContext(self.client.subscribe("echo")),
                   self.enterContext(self.client.subscribe(durable="books", of=Order))]
        publisher = self.client.publisher()
        gate = publisher.port("gate", of=Order)
        by_name = self.start_publish()
        by_name.stdin.write(line(value="GO"))
        for reader in readers:
            self.assertEqual(first(reader, 1)[0].value, Order.GO)
        readers[-1].acknowledge()
        readers[-1].flush()
        self.change(orders("CREEP STOP GO"), ["--lock-out"])
        self.send(1)
        for reader in readers:
            with self.subTest(), self.assertRaisesRegex(tw.ClientError, "echo.said has another type.*CREEP"):
                first(reader, 1)
        with self.subTest(), self.assertRaisesRegex(tw.ClientError, "gate has another type"), publisher:
            gate.publish(Order.GO)
        self.assertIn("gate has another type", by_name.communicate(line(value="GO"), PATIENCE)[1])

    def test_an_enum_may_gain_names(self):
        self.start(orders("STOP GO"))
        reader = self.enterContext(self.client.subscribe("echo", of=Order))
        self.change(orders("STOP GO CREEP"))
        self.send(1)
        self.assertIs(first(reader, 1)[0].value, Order.GO)

    def test_publish_sends_its_first_value_afterwards(self):
        self.start(orders("STOP GO"))
        publish = self.start_publish()
        publish.stdin.write(line(progress="0s"))
        self.assertTrue(json.loads(publish.stdout.readline())["saved"])
        reader = self.enterContext(self.client.subscribe("echo"))
        self.change(orders("STOP GO CREEP"))
        complaints = publish.communicate(line(value="CREEP") + line(value="GO"), PATIENCE)[1]
        self.assertEqual(publish.returncode, 0, complaints)
        self.assertEqual([each.value for each in first(reader, 2)], [2, 1])


class PlacesTest(Crossing):
    def test_a_subscriber_of_a_port_gets_what_was_saved_after_the_stop(self):
        self.start("int", FILE + 'retention.replay_window = "0s"\n', nodes=3)
        reader = self.enterContext(self.client.subscribe("gate"))
        done, sent = threading.Event(), []

        def publish():
            with self.client.publisher() as publisher:
                gate = publisher.port("gate")
                while not done.wait(0.0005):
                    gate.publish(len(sent))
                    sent.append(len(sent))
                gate.publish(-1)

        thread = threading.Thread(target=publish)
        self.addCleanup(done.set)
        thread.start()
        self.change()
        self.change()
        done.set()
        thread.join()
        for value in *sent, -1:
            self.assertEqual(first(reader, 1)[0].value, value)

    def test_a_durable_subscriber_saves_just_what_it_had_read_before_the_change(self):
        self.start("int", FILE + 'subscriber.books.from = "echo"\nsubscriber.audit.from = "echo"\n')
        counts = {"books": 1, "audit": 3}
        readers = {name: self.enterContext(self.client.subscribe(durable=name)) for name in counts}
        self.send(0, 1, 2)
        for name, count in counts.items():
            first(readers[name], count)
        self.change()
        self.send(3)
        for name, count in counts.items():
            readers[name].acknowledge()
            readers[name].flush()
            for reader in readers[name], self.enterContext(self.client.subscribe(durable=name)):
                self.assertEqual([each.value for each in first(reader, 4 - count)], list(range(count, 4)))

    def test_one_of_a_bank_is_told_if_it_must_read_on_first(self):
        bank = FILE.replace("{}", "{ count = 2 }") + "federate.echo.count = 2\n"
        self.start("int", bank + 'federate.echo.pin = 0\nsubscriber.books.from = "echo"\n')
        books = self.enterContext(self.client.subscribe(durable="books"))
        self.send(0, port="gate[1]")
        first(books, 1)
        self.send(1, port="gate[0]")
        self.change()
        books.acknowledge()
        with self.assertRaisesRegex(tw.Unavailable, "Read on"):
            books.flush()
        self.assertEqual(first(books, 1)[0].value, 1)
        books.acknowledge()
        books.flush()
        self.send(2, port="gate[0]")
        with self.client.subscribe(durable="books") as again:
            self.assertEqual(first(again, 1)[0].value, 2)


class AddedAgainTest(Crossing):
    """A port that is removed and added again may use tags that it had passed."""

    ROW = ', { id = "b" }'
    BANK = f"""
        module = "echo.py"
        ingress.gate = {{ key = "id", rows = [{{ id = "a" }}{ROW}], tags = "client" }}
        federate.ledger = {{ type = "Ledger", maxwait = "10ms" }}
        connect = [{{ from = "gate", to = "ledger" }}]
        subscriber.books.from = "gate"
    """

    def setUp(self):
        self.start("int", self.BANK)
        self.book(1, ahead=500 * 10**9)

    def book(self, value, key="b", ahead=0):
        with self.cluster.connect() as client, client.publisher() as publisher:
            publisher.port(f"gate[{key}]").publish(value, tw.Tag(max(client.now(), 0) + ahead))

    def add_again(self):
        self.file = self.BANK.replace(self.ROW, "")
        self.change(options=["--drop-state=gate[b]", "--drop-messages=ledger", "--drop-messages=books"])
        self.file = self.file.replace('{ id = "a" }', '{ id = "a" }' + self.ROW)
        self.change()

    def test_a_durable_subscriber_gets_its_messages_and_acknowledges_none_unasked(self):
        with self.client.subscribe(durable="books") as books:
            first(books, 1)
            self.add_again()
            books.acknowledge()
            self.book(2)
            self.book(3, "a")
            self.assertCountEqual([each.value for each in first(books, 2)], [2, 3])
            self.change()
            self.book(4)
            self.assertEqual(first(books, 1)[0].value, 4)
            books.flush()
        with self.client.subscribe(durable="books") as again:
            self.assertCountEqual([each.value for each in first(again, 3)], [2, 3, 4])

    def test_so_does_one_that_is_paused_until_a_third_change_has_carried_them(self):
        script = """if True:
            import os, signal, sys, tagwarden as tw
            with tw.Client(cluster=sys.argv[1], timeout=90) as client:
                books = client.subscribe(durable="books")
                books.next(90)
                os.kill(os.getpid(), signal.SIGSTOP)
                print(books.next(90).value)
        """
        reader = self.start_script(script)
        os.waitid(os.P_PID, reader.pid, os.WSTOPPED)
        self.add_again()
        self.book(2)
        self.book(3, ahead=550 * 10**9)
        self.change()
        reader.send_signal(signal.SIGCONT)
        self.assertEqual(reader.communicate(timeout=PATIENCE)[0], "2\n")


class PublishersTest(Crossing):
    def lose_touch(self, replays=False):
        """Returns a publisher that has saved 1 in its session, or passed it over, and is paused."""
        self.start("int", FILE + 'subscriber.books.from = "echo"\n')
        if replays:
            self.start_publish("--session=gate").communicate(line(value=1), PATIENCE)
        gateway = self.start_publish("--session=gate")
        gateway.stdin.write(line(value=1))
        self.assertTrue(json.loads(gateway.stdout.readline())["saved"])
        gateway.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
        return gateway

    def stand_in(self, closes=False):
        with self.cluster.connect() as client, client.publisher("gate", replays=False) as publisher:
            publisher.port("gate").saved_earlier()
            if closes:
                publisher.close_session()

    def expect_refusal(self, gateway, cause="another client has opened session"):
        gateway.send_signal(signal.SIGCONT)
        receipts, complaints = gateway.communicate(line(value=2), PATIENCE)
        self.assertEqual(receipts, "")
        self.assertIn(cause, complaints)

    def test_a_session_that_was_taken_over_stays_so(self):
        gateway = self.lose_touch()
        self.stand_in()
        self.change()
        self.expect_refusal(gateway)

    def test_its_successors_saves_give_it_no_receipts(self):
        gateway = self.lose_touch()
        os.kill(node := self.cluster.nodes()["node0"], signal.SIGSTOP)
        wait_for("the pause", lambda: all("(stopped)" in each.read_text()
                                          for each in Path(f"/proc/{node}/task").glob("*/status")))
        gateway.stdin.write(line(value=2))
        gateway.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        gateway.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
        self.cluster.crash()
        with self.cluster.start() as client, client.publisher("gate", replays=False) as publisher:
            publisher.port("gate").publish(7)
        self.change()
        self.expect_refusal(gateway)

    def test_so_does_one_that_was_taken_over_between_two_changes(self):
        gateway = self.lose_touch()
        self.change()
        self.stand_in()
        self.change()
        self.expect_refusal(gateway)

    def test_one_that_was_closed_after_the_change_stays_closed(self):
        gateway = self.lose_touch()
        self.change()
        self.stand_in(closes=True)
        self.expect_refusal(gateway, "it was closed")

    def test_it_stays_closed_for_a_publisher_that_had_saved_nothing_itself(self):
        gateway = self.lose_touch(replays=True)
        self.change()
        self.stand_in(closes=True)
        self.expect_refusal(gateway, "it was closed")

    def test_an_empty_session_is_carried_unless_it_was_closed(self):
        self.start("int")
        idle, ousted = (self.client.publisher(name, replays=False) for name in ("idle", "gate"))
        for publisher in idle, ousted:
            self.assertEqual(publisher.port("gate").saved_earlier(), 0)
        self.stand_in(closes=True)
        self.change()
        with idle:
            idle.port("gate").publish(1)
        with self.assertRaisesRegex(tw.ClientError, "it was closed|another client"), ousted:
            ousted.port("gate").publish(1)

    def test_a_closing_goes_on_after_the_change(self):
        self.start("int")
        script = """if True:
            import os, signal, sys, threading, tagwarden as tw
            with tw.Client(cluster=sys.argv[1], timeout=90) as client, client.publisher("gate") as publisher:
                publisher.port("gate").publish(1)
                publisher.flush()
                input("saved\\n")
                threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGSTOP)).start()
                publisher.close_session()
        """
        job = self.start_script(script)
        job.stdout.readline()
        self.cluster.crash()
        job.stdin.write("\n")
        os.waitid(os.P_PID, job.pid, os.WSTOPPED)
        with self.cluster.start():
            self.change()
            job.send_signal(signal.SIGCONT)
            self.assertEqual(job.wait(PATIENCE), 0)
        with self.cluster.connect() as client, client.publisher("gate") as publisher:
            self.assertEqual(publisher.port("gate").saved_earlier(), 0)

    def test_one_that_nobody_took_outlasts_two_changes(self):
        gateway = self.lose_touch()
        self.change()
        self.change()
        gateway.send_signal(signal.SIGCONT)
        self.assertTrue(json.loads(gateway.communicate(line(value=2), PATIENCE)[0])["saved"])

    def test_nothing_is_dropped_once_the_port_has_lost_its_stale_after(self):
        self.start("int", FILE.replace("{}", '{ stale_after = "1ms" }'))
        publisher = self.enterContext(self.client.publisher())
        gate = publisher.port("gate")
        self.file = FILE
        self.change()
        reader = self.enterContext(self.client.subscribe("echo"))
        publisher.port("gate")  # It waits until the publisher has crossed.
        self.with_the_node_paused(gate.publish)
        publisher.flush()
        self.assertEqual(publisher.dropped, 0)
        self.assertEqual([each.value for each in first(reader, 100)], list(range(100)))

    def test_a_bar_follows_a_port_that_gets_its_key(self):
        rows = 'rows = [{ number = "1" }, { number = "2" }]'
        self.start("int", FILE.replace("{}", "{ %s }" % rows) + f"federate.echo.{rows}\n")
        wait_for("the force-off", lambda: tagwarden("force-off", "gate[1]", *self.at).returncode == 0)
        self.file = self.file.replace("{ rows", '{ key = "number", rows') + 'federate.echo.key = "number"\n'
        self.change(options=["--shift-names=gate", "--shift-names=echo"])
        with self.client.publisher() as publisher:
            (sound := publisher.port("gate[1]")).sign_off(tw.Sign.PARKED)
            publisher.sign_on([sound])
        with self.assertRaisesRegex(tw.ClientError, "readmit"), self.client.publisher() as publisher:
            publisher.sign_on([publisher.port("gate[2]")])

    def test_keys_give_no_name_to_a_neighbour_unasked(self):
        rows = 'rows = [{ number = "1" }, { number = "2" }]'
        self.start("int", FILE.replace("{}", "{ %s }" % rows) + f"federate.echo.{rows}\n")
        self.file = self.file.replace("{ rows", '{ key = "number", rows') + 'federate.echo.key = "number"\n'
        with self.assertRaisesRegex(AssertionError, r"gate\[1\] would become gate\[2\]"):
            self.change(options=["--shift-names=echo"])

    def test_a_refusal_at_the_stop_starts_the_earlier_plan_though_the_file_is_edited(self):
        self.start("int", FILE + 'subscriber.books.from = "echo"\n')
        wait_for("health", lambda: tagwarden("status", *self.at).returncode == 0)
        self.send(1)
        (file := self.cluster.folder / "federation.toml").write_text(FILE)
        done = tagwarden("apply", file, "--stop", "--timeout=60s", *self.at)
        self.assertIn("the earlier plan has started again", done.stdout)
        self.send(2)
        with self.cluster.connect() as client, client.subscribe(durable="books") as books:
            self.assertEqual([each.value for each in first(books, 2)], [1, 2])

    def with_the_node_paused(self, send):
        """A publisher can send 16 frames to it, and what it has besides goes stale."""
        os.kill(node := self.cluster.nodes()["node0"], signal.SIGSTOP)
        for value in range(100):
            send(value)
            time.sleep(0.02)
        os.kill(node, signal.SIGCONT)

    def test_a_dropped_message_keeps_its_place_in_a_session(self):
        self.start("int", FILE.replace("{}", '{ stale_after = "1ms" }'))
        with self.client.publisher("gate", replays=False) as publisher:
            self.with_the_node_paused(publisher.port("gate").publish)
            publisher.flush()
            self.assertGreater(publisher.dropped, 0)
        with self.client.publisher("gate", replays=False) as publisher:
            self.assertEqual(publisher.port("gate").saved_earlier(), 100)

    def test_publish_tells_of_each_line_that_it_drops(self):
        self.start("int", FILE.replace("{}", '{ stale_after = "1ms" }'))
        publish = self.start_publish()
        while not select.select([publish.stdout], [], [], 0.1)[0]:
            publish.stdin.write(line(value=0))
        self.with_the_node_paused(lambda value: publish.stdin.write(line(value=value)))
        receipts = [json.loads(each) for each in publish.communicate("", PATIENCE)[0].splitlines()]
        self.assertEqual(publish.returncode, 2)
        self.assertGreater(len(receipts), 100)
        self.assertEqual(sorted(each["line"] for each in receipts), list(range(1, len(receipts) + 1)))
        self.assertFalse(all(each["saved"] for each in receipts))


if __name__ == "__main__":
    unittest.main()
