import array
import enum
import itertools
import os
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
from dataclasses import dataclass
from pathlib import Path

import tagwarden as tw
from federates import Charge, Cloud
from local_cluster import PATIENCE, cluster_of, first, wait_for

FEDERATION = """
module = "python_neighbours.so"
ingress.gate = {}
ingress.meter = { tags = "client" }
ingress.camera = {}
federate.ledger.type = "Ledger"
federate.metered.type = "Ledger"
federate.mirror.type = "Mirror"
subscriber.books.from = "ledger.balance"
connect = [{ from = "gate", to = "ledger.charge" }, { from = "meter", to = "metered.charge" },
           { from = "camera", to = "mirror.cloud" }]
"""

RELAY = """
import enum
import tagwarden as tw

Fee = enum.Enum("Fee", {"LIFT": 1, "STAY": 2, "WASH": 4})

class Relay(tw.Federate):
    given = tw.Input(Fee)
    fee = tw.Output(Fee)

    @tw.on(given, writes=[fee])
    def relay(self, given):
        self.fee.set(given)
"""


class Fee(enum.Enum):
    LIFT = 1
    STAY = 2
    WASH = 4

    @classmethod
    def _missing_(cls, value):
        raise LookupError(f"no fee has the number {value}")


@dataclass(frozen=True)
class Balance:
    amount: int
    total: int


def pause(process):
    """The other threads run on until the one that got the signal has had a turn."""
    os.kill(process, signal.SIGSTOP)
    threads = Path(f"/proc/{process}/task")
    wait_for("the pause", lambda: all("State:\tT" in each.read_text() for each in threads.glob("*/status")))


class ClientTest(unittest.TestCase):
    def start(self, *options):
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        self.client = self.enterContext(self.cluster.start(*options))

    def test_a_message_that_cannot_be_decoded_takes_no_other_with_it(self):
        cluster = self.enterContext(cluster_of("""
            module = "relay.py"
            ingress.gate = {}
            federate.relay.type = "Relay"
            connect = [{ from = "gate", to = "relay" }]"""))
        (cluster.folder / "relay.py").write_text(RELAY)
        client = self.enterContext(cluster.start())
        with client.publisher() as publisher:
            publisher.port("gate").publish_many([1, 2, 3, 4])
        first(client.subscribe("relay", from_start=True), 4)
        fees = client.subscribe("relay", from_start=True, of=Fee)
        got = []
        while len(got) < 2:
            got += fees.take(timeout=PATIENCE)
        self.assertEqual([each.value for each in got], [Fee.LIFT, Fee.STAY])
        self.assertEqual(client.subscribe("relay", cursor=fees.cursor).next(PATIENCE).value, 3)
        with self.assertRaisesRegex(LookupError, "the number 3"):
            fees.take(timeout=PATIENCE)
        self.assertEqual(fees.next(PATIENCE).value, Fee.WASH)
        with self.assertRaisesRegex(tw.ClientError, "could not be decoded"):
            fees.cursor

    def test_values_cross_to_cpp_and_back(self):
        self.start()
        typed = self.client.subscribe("mirror", of=Cloud)
        plain = self.client.subscribe("mirror")
        with self.client.publisher() as publisher:
            ranges = memoryview(array.array("f", [1.5, -2]))
            sent = Cloud(7, ranges, b"\0\xff", (-3, 4), 40 * tw.ms)
            self.assertEqual(publisher.port("camera", Cloud).publish(sent), 1)
            publisher.port("camera").publish({"number": 8, "ranges": [1], "image": [9], "corner": (0, 1)})
        self.assertEqual(first(typed, 1)[0].value, sent)
        _, message = first(plain, 2)
        self.assertEqual(message.value,
                         {"number": 8, "ranges": [1.0], "image": b"\t", "corner": [0, 1], "exposure": None})
        self.assertEqual(message.id, f"mirror.seen@{message.tag.time}+{message.tag.microstep}")

    def test_mistakes_are_named(self):
        self.start()
        publisher = self.client.publisher()
        with self.assertRaisesRegex(tw.ClientError, "gaet"):
            publisher.port("gaet")
        with self.assertRaisesRegex(tw.ClientError, 'carries Charge.*"note"'):
            publisher.port("gate", Balance)
        gate = publisher.port("gate", Charge)
        with self.assertRaisesRegex(TypeError, "Charge.amount: expected an int, got str"):
            gate.publish(Charge("12"))
        with self.assertRaisesRegex(tw.ClientError, "over the limit"):
            gate.publish(Charge(1, "x" * (1 << 20)))
        with self.assertRaisesRegex(tw.ClientError, "takes no tag"):
            gate.publish(Charge(1), tw.Tag(5))
        self.assertEqual(gate.publish(Charge(1)), 1)
        publisher.close()
        with self.assertRaisesRegex(tw.ClientError, "closed"):
            gate.publish(Charge(1))
        with socket.socket() as deaf, self.assertRaises(tw.Unavailable):
            deaf.bind(("127.0.0.1", 0))
            tw.Client(f"127.0.0.1:{deaf.getsockname()[1]}", timeout=0.2)

    def test_client_tags_and_refusals(self):
        self.start()
        totals = self.client.subscribe("metered", of=Balance)
        now = max(self.client.now(), 1)  # The origin may still be a moment ahead.
        with self.client.publisher(skip_refused=True) as publisher:
            meter = publisher.port("meter", Charge)
            meter.publish_many(map(Charge, [1, 2, 4]), [tw.Tag(now), tw.Tag(now - 1), tw.Tag(now, 3)])
            publisher.wait_saved(meter.advance(tw.Tag(now + 9)))
            self.assertEqual([refusal.number for refusal in publisher.take_refusals()], [2])
            self.assertEqual(publisher.progress([meter]), [tw.Tag(now + 9)])
            meter.end_stream()
        self.assertEqual([(got.tag, got.value.total) for got in first(totals, 2)],
                         [((now, 0), 1), ((now, 3), 5)])
        with self.assertRaises(tw.MessageRefused) as caught, self.client.publisher() as publisher:
            publisher.port("meter").publish(Charge(1), tw.Tag(now + 10))
        self.assertEqual(caught.exception.number, 1)

    def test_a_flush_in_the_middle_of_a_replay_says_that_the_publisher_can_go_on(self):
        self.start()
        charges = [Charge(n) for n in range(4)]
        with self.client.publisher("monday", replays=True) as publisher:
            publisher.port("gate", Charge).publish_many(charges)
        with self.client.publisher("monday", replays=True) as publisher:
            gate = publisher.port("gate", Charge)
            gate.publish_many(charges[:2])
            self.assertRaises(tw.ReplayIncomplete, publisher.flush)
            gate.publish_many(charges[2:])
            publisher.flush()
            self.assertTrue(publisher.replay_confirmed)

    def test_sessions_cursors_and_durable_subscribers_resume(self):
        self.start()
        for count in 3, 5:
            with self.client.publisher("monday", replays=True) as publisher:
                gate = publisher.port("gate", Charge)
                self.assertEqual(gate.saved_earlier(), 0 if count == 3 else 3)
                publisher.together(lambda: [gate.publish(Charge(n + 1)) for n in range(count)])
                self.assertTrue(publisher.replay_confirmed)
        with self.assertRaisesRegex(tw.ClientError, "differ from the 5"):
            with self.client.publisher("monday", replays=True) as publisher:
                publisher.port("gate", Charge).publish(Charge(99))
        with self.client.subscribe("ledger", from_start=True) as early:
            first(early, 2)
            later = self.client.subscribe("ledger", of=Balance, cursor=early.cursor)
        self.assertEqual([got.value.total for got in first(later, 3)], [6, 10, 15])
        with self.client.subscribe(durable="books") as books:
            first(books, 1)
            books.acknowledge()
            first(books, 1)
        with self.client.subscribe(durable="books", of=Balance, until_stop=True) as books:
            self.assertTrue(self.client.stop().complete)
            self.assertEqual([got.value.amount for got in books], [2, 3, 4, 5])

    def test_a_clock_that_is_behind_makes_no_old_command_fresh(self):
        self.start("--fault=at=0s,node=all,skew=1h")
        commands = self.client.subscribe("ledger")
        wait_for("the nodes' clock to step", lambda: self.client.now() > 3000 * tw.second)
        with self.client.publisher() as publisher:
            publisher.port("gate").publish(Charge(1))
        tag = first(commands, 1)[0].tag
        time.sleep(0.1)
        fresh = []
        devices = [tw.Device(period=tw.second, deadline=deadline, has_own_watchdog=True,
                             on_lapse=lambda: None)
                   for deadline in (40 * tw.ms, 40 * tw.ms, 600 * tw.second)]
        with tw.Watchdog(*devices) as watchdog:
            watchdog.supervise(tag, self.client.now() - tag.time, fresh.append, 0)
            watchdog.supervise(tag, self.client.age(tag), fresh.append, 1)
            watchdog.supervise(tag, self.client.age(tag), fresh.append, 2)
        self.assertEqual(fresh, [False, False, True])
        clock = self.client.clock()
        self.assertTrue(clock.wrong)
        wait_for("the cause", lambda: "behind the federation's" in self.client.trouble)
        self.assertAlmostEqual(clock.ahead, -3600 * tw.second, delta=clock.doubt + 5 * tw.ms)

    def test_a_forked_child_needs_a_client_of_its_own_and_leaves_the_parents_alone(self):
        self.start()
        program = f"""
import os, sys, tagwarden as tw
connect = lambda: tw.Client(cluster="{self.cluster.data}/cluster.toml", timeout=None)
client = connect()
publisher = client.publisher()
gate = publisher.port("gate")
books = client.subscribe(durable="books")
os.set_blocking(1, False)
watchdog = tw.Watchdog(tw.Device(period=tw.forever, deadline=tw.ms, write=(1, b"stopped\\n")))
publisher.wait_saved(gate.publish({{"amount": 1, "note": ""}}))
if os.fork() == 0:
    for call in (lambda: gate.publish({{"amount": 99, "note": ""}}), publisher.flush, books.next,
                 client.publisher, lambda: watchdog.supervise(tw.Tag(1), 0, print)):
        try:
            call()
        except tw.ClientError as error:
            print("fork" in str(error), flush=True)
    watchdog.close()
    with connect().publisher() as own:
        own.port("gate").publish({{"amount": 2, "note": ""}})
    sys.exit()
assert os.wait()[1] == 0
publisher.wait_saved(gate.publish({{"amount": 3, "note": ""}}))
print([books.next().value["amount"] for _ in range(3)], flush=True)
watchdog.close()
"""
        ran = subprocess.run([sys.executable, "-c", program], text=True, stdout=subprocess.PIPE,
                             timeout=PATIENCE)
        self.assertEqual(ran.stdout, "True\n" * 5 + "[1, 2, 3]\nstopped\n")

    def test_nothing_is_lost_or_repeated_when_the_leader_is_killed(self):
        self.start("--nodes=3")
        wait_for("health", lambda: self.client.status()["healthy"])
        books = self.client.subscribe(durable="books", of=Balance)
        leader = self.client.status()["shards"][0]["leader"]
        with self.client.publisher(window_bytes=2000) as publisher:
            gate = publisher.port("gate", Charge)
            for amount in range(2000):
                gate.publish(Charge(amount))
                if amount == 1000:
                    self.cluster.kill(leader)
        self.assertEqual([got.value.total for got in first(books, 2000)],
                         list(itertools.accumulate(range(2000))))

    def test_waits_let_threads_run_and_hear_ctrl_c(self):
        self.start()
        quiet = self.client.subscribe("mirror")
        self.assertIsNone(quiet.next(0.01))
        publisher = self.client.publisher()
        gate = publisher.port("gate", Charge)
        forgotten = self.client.publisher("forgotten").port("gate", Charge)
        node = self.cluster.nodes()["node0"]
        pause(node)
        gate.publish(Charge(1))
        forgotten.publish(Charge(1))
        with self.assertWarnsRegex(RuntimeWarning, "may not be saved"):
            del forgotten
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
        for wait in quiet.next, publisher.flush, self.cluster.connect:
            with self.assertRaises(KeyboardInterrupt):
                threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
                wait()
        os.kill(node, signal.SIGCONT)
        publisher.flush()
        self.assertEqual(publisher.saved, 1)

    def test_a_program_may_exit_while_a_thread_waits(self):
        self.start()
        program = f"""if True:
            import threading, time, tagwarden as tw
            class Slow:
                def __del__(self, sleep=time.sleep): sleep(0.2)
            quiet = tw.Client(cluster="{self.cluster.data}/cluster.toml").subscribe("mirror")
            threading.Thread(target=quiet.next, daemon=True).start()
            slow = Slow()"""
        subprocess.run([sys.executable, "-B", "-c", program], check=True, timeout=PATIENCE)


if __name__ == "__main__":
    unittest.main()
