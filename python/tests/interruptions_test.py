import collections
import functools
import itertools
import os
import pickle
import signal
import threading
import unittest

import tagwarden as tw
from client_test import FEDERATION, Balance, pause
from federates import Charge
from local_cluster import PATIENCE, cluster_of


def interrupt(number, frame):
    raise KeyboardInterrupt


class InterruptionsTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        self.client = self.enterContext(self.cluster.start())

    def saved(self, session):
        with self.client.publisher(session) as publisher:
            return publisher.port("gate").saved_earlier()

    def test_leaving_a_block_by_an_exception_saves_what_was_published(self):
        for error in SystemExit, ValueError:
            with self.assertRaises(error), self.client.publisher(error.__name__) as publisher:
                publisher.port("gate", Charge).publish_many(map(Charge, range(1000)))
                raise error
            self.assertEqual(self.saved(error.__name__), 1000)

    def test_a_batch_that_meets_an_outage_is_taken_whole_or_not_at_all(self):
        [node] = self.cluster.nodes().values()
        client = self.enterContext(self.cluster.connect(timeout=10))
        with client.publisher("day", window_bytes=100) as publisher:
            gate = publisher.port("gate", Charge)
            pause(node)
            try:
                gate.publish_many(map(Charge, range(100)))
                with self.assertRaises(tw.Unavailable):
                    gate.publish_many(map(Charge, range(100)))
            finally:
                os.kill(node, signal.SIGCONT)
        self.assertEqual(self.saved("day"), 100)

    def test_ctrl_c_takes_no_message(self):
        def interrupt_and_publish(amount):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            gate.publish(Charge(amount))

        before = signal.signal(signal.SIGINT, signal.default_int_handler)
        self.addCleanup(signal.signal, signal.SIGINT, before)
        with self.client.publisher() as publisher:
            gate = publisher.port("gate", Charge)
            for amount in range(1, 6):
                with self.client.subscribe(durable="books", of=Balance) as books:
                    timer = threading.Timer(0.21, interrupt_and_publish, [amount])
                    with self.assertRaises(KeyboardInterrupt):
                        timer.start()
                        books.next(PATIENCE)
                    timer.join()
                    books.acknowledge()
                with self.client.subscribe(durable="books", of=Balance) as books:
                    self.assertEqual(books.next(PATIENCE).value.amount, amount)
                    books.acknowledge()

    def test_a_busy_reader_that_is_interrupted_again_and_again_misses_nothing(self):
        def by_take():
            while len(got) < total:
                got.extend(books.take(timeout=PATIENCE))

        def by_next():
            while len(got) < total:
                got.append(books.next(PATIENCE))

        def by_iteration():
            for message in books:
                got.append(message)
                if len(got) >= total:
                    break

        total = 20_000
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, interrupt))
        with self.client.publisher() as publisher:
            # There are enough for a reader that skips some.
            publisher.port("gate", Charge).publish_many(map(Charge, range(10 * total)))
        for read in by_take, by_next, by_iteration:
            got = []
            with self.subTest(read.__name__), self.client.subscribe("ledger", from_start=True,
                                                                    of=Balance) as books:
                delays = itertools.cycle(range(20, 3000, 70))
                while len(got) < total:
                    try:
                        signal.setitimer(signal.ITIMER_REAL, next(delays) / 1e6)
                        read()
                        signal.setitimer(signal.ITIMER_REAL, 0)
                    except KeyboardInterrupt:
                        pass
                self.assertEqual([n for n, each in enumerate(got) if each.value.amount != n][:1], [])
                with self.client.subscribe("ledger", cursor=books.cursor, of=Balance) as resumed:
                    self.assertEqual(resumed.next(PATIENCE).value.amount, len(got))

    def test_a_result_that_a_signal_takes_from_its_caller_is_given_again(self):
        def interrupt_once(number, frame):
            if armed.pop("yes", False):
                raise KeyboardInterrupt

        def by_keywords():
            return books.take(**{"most": 3, "timeout": PATIENCE})

        def by_star():
            return [books.next(*[PATIENCE])]

        def through_c():
            return take()

        def by_keywords_through_c():
            return take(**{})

        def by_iterator():
            return [next(iterator[0])]

        total, armed = 20_000, {}
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, interrupt_once))
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        with self.client.publisher() as publisher:
            publisher.port("gate", Charge).publish_many(map(Charge, range(10 * total)))
        signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
        for read in by_keywords, by_star, through_c, by_keywords_through_c, by_iterator:
            with self.subTest(read.__name__), self.client.subscribe("ledger", from_start=True,
                                                                    of=Balance) as books:
                got, take, iterator = [], functools.partial(books.take, 3, PATIENCE), [iter(books)]
                while len(got) < total:
                    try:
                        armed["yes"] = True
                        got += read()
                        armed["yes"] = False
                    except KeyboardInterrupt:
                        iterator[0] = iter(books)
                self.assertEqual([n for n, each in enumerate(got) if each.value.amount != n][:1], [])

    def test_what_a_c_caller_has_passed_on_is_not_given_again_when_that_fails(self):
        def store(message):
            if message.value.amount % 10 == 5:
                raise KeyboardInterrupt
            return message

        def by_call():
            collections.deque(map(store, itertools.chain.from_iterable(iter(take, None))))

        def by_loop():
            for _ in map(store, itertools.chain.from_iterable(iter(take, None))):
                _ = None

        def by_star():
            print(*map(store, itertools.chain.from_iterable(iter(take, None))))

        with self.client.publisher() as publisher:
            publisher.port("gate", Charge).publish_many(map(Charge, range(100)))
        for read in by_call, by_loop, by_star:
            with self.subTest(read.__name__), self.client.subscribe("ledger", from_start=True,
                                                                    of=Balance) as books:
                take = functools.partial(books.take, 10, PATIENCE)
                self.assertRaises(KeyboardInterrupt, read)
                self.assertGreater(books.next(PATIENCE).value.amount, 5)

    def test_a_batch_comes_again_only_if_an_exception_took_all_of_it_unread(self):
        def read_last(batch):
            self.assertEqual(batch[-1].port, "ledger.balance")
            return batch

        def lose(fetch):
            with self.assertRaises(KeyboardInterrupt):
                print(fetch(), interrupt(0, None))

        with self.client.publisher() as publisher:
            publisher.port("gate", Charge).publish_many(map(Charge, range(10)))
        with self.client.subscribe("ledger", from_start=True, of=Balance) as books:
            lose(lambda: books.take(3, PATIENCE))
            self.assertEqual(books.next(PATIENCE).value.amount, 0)
            lose(lambda: read_last(books.take(1, PATIENCE)))
            self.assertEqual(books.next(PATIENCE).value.amount, 2)
            books.next(PATIENCE)
            self.assertEqual(books.next(PATIENCE).value.amount, 4)


class MessageTest(unittest.TestCase):
    def test_it_unpacks_compares_and_pickles(self):
        message = tw.Message(7, tw.Tag(5, 1), port="gate.out")
        self.assertEqual([*message], [7, tw.Tag(5, 1), "gate.out"])
        self.assertEqual(message[0], 7)
        self.assertEqual({message}, {pickle.loads(pickle.dumps(message))})
        self.assertNotEqual(message, tw.Message(8, message.tag, message.port))
        self.assertRaises(AttributeError, setattr, message, "value", 8)


if __name__ == "__main__":
    unittest.main()
