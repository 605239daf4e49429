"""A publisher that skips refused messages does not pay a commit for each."""

import unittest

import tagwarden as tw
from local_cluster import cluster_of, first

MODULE = """
import tagwarden as tw

class Reader(tw.Federate):
    readings = tw.WideInput(int)

    @tw.on(readings)
    def read(self): pass
"""
FILE = """
module = "reader.py"
ingress.meter.count = 2
federate.reader = { type = "Reader", maxwait = "1s" }
connect = [{ from = "meter", to = "reader" }]
"""
REFUSED = 10_000


def log_entries(subscription):
    return int(subscription.cursor.rpartition("-")[2].partition(".")[0])


class RefusalsTest(unittest.TestCase):
    def test_a_backlog_is_refused_together_and_nothing_after_a_sign_on(self):
        cluster = self.enterContext(cluster_of(FILE))
        (cluster.folder / "reader.py").write_text(MODULE)
        client = self.enterContext(cluster.start("--nodes=1", "--threads=1"))
        saved = self.enterContext(client.subscribe("meter[0]"))
        publisher = self.enterContext(client.publisher(skip_refused=True))
        parked, sound = publisher.ports("meter")
        parked.sign_off(tw.Sign.PARKED)
        publisher.flush()
        numbers, before = [], log_entries(saved)

        def send():
            for each in range(REFUSED):
                numbers.append(parked.publish(0))
                sound.publish(each)

        publisher.together(send)
        publisher.sign_on([parked])
        parked.publish(1)
        publisher.flush()
        self.assertEqual([each.number for each in publisher.take_refusals()], numbers)
        self.assertEqual(first(saved, 1)[0].value, 1)
        self.assertLess(log_entries(saved) - before, REFUSED)
        with client.subscribe("meter[1]", from_start=True) as others:
            self.assertEqual([each.value for each in first(others, REFUSED)], list(range(REFUSED)))


if __name__ == "__main__":
    unittest.main()
