"""A stamp must not make a reading that was held up look new."""

import os
import signal
import time
import unittest
from pathlib import Path

from local_cluster import cluster_of, first, wait_for

MODULE = """
import tagwarden as tw

class Reader(tw.Federate):
    reading = tw.Input(int)

    @tw.on(reading)
    def read(self): pass
"""
FILE = """
module = "reader.py"
ingress.meter.stale_after = "200ms"
federate.reader.type = "Reader"
connect = [{ from = "meter", to = "reader" }]
"""


class StaleTest(unittest.TestCase):
    def test_readings_that_go_stale_on_their_way_are_dropped_and_counted(self):
        cluster = self.enterContext(cluster_of(FILE))
        (cluster.folder / "reader.py").write_text(MODULE)
        client = self.enterContext(cluster.start("--nodes=1"))
        saved, publisher = map(self.enterContext, (client.subscribe("meter"), client.publisher()))
        meter, node = publisher.port("meter"), cluster.nodes()["node0"]

        def is_saved(reading):
            dropped = publisher.dropped
            meter.publish(reading)
            publisher.flush()
            return publisher.dropped == dropped

        wait_for("the origin", lambda: client.now() > 0)
        wait_for("a first reading", lambda: is_saved(1))
        dropped = publisher.dropped
        os.kill(node, signal.SIGSTOP)
        wait_for("the pause", lambda: all("(stopped)" in each.read_text()
                                          for each in Path(f"/proc/{node}/task").glob("*/status")))
        for _ in range(5):
            meter.publish(2)
        time.sleep(0.4 + 2 * client.clock().doubt / 1e9)
        stale_by = client.now()
        time.sleep(0.2)
        os.kill(node, signal.SIGCONT)
        publisher.flush()
        kept = 5 - (publisher.dropped - dropped)  # The node may have read its clock just before the pause.
        wait_for("a new reading", lambda: is_saved(3))
        readings = first(saved, kept + 2)
        self.assertEqual([each.value for each in readings], [1, *[2] * kept, 3])
        self.assertLess(readings[-2].tag.time, stale_by)


if __name__ == "__main__":
    unittest.main()
