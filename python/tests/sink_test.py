import re
import time
import unittest

import tagwarden as tw
from local_cluster import cluster_of, wait_for

MODULE = """
import ctypes, os, threading, time
import tagwarden as tw

HERE = os.path.dirname(__file__)

class Crasher(tw.Sink):
    command = tw.Input(int)

    @tw.on(command)
    def apply(self, command):
        pass

    def fail_safe(self):
        ctypes.string_at(0)

class Spinner(Crasher):
    def fail_safe(self):
        while True:
            pass

class Judge(tw.Sink):
    command = tw.Input(int)

    @tw.on(command)
    def apply(self, command):
        print("judged", command.value, command.tag.time, command.lag, int(command.stale), "end", flush=True)
        if command.value == 1:
            threading.Thread(target=self.keep_the_gil).start()

    def keep_the_gil(self):
        time.sleep(0.2)
        ctypes.PyDLL(None).system(f"echo holding; while [ -e {HERE}/hold ]; do sleep 0.1; done".encode())
"""

FEDERATION = """
module = "drive.py"
ingress.gate = {}
connect = [{ from = "gate", to = "drive" }]
federate.drive = { pin = 0, deadline = "500ms", %s }
"""


class SinkTest(unittest.TestCase):
    def start(self, settings):
        self.cluster = self.enterContext(cluster_of(FEDERATION % settings))
        (self.cluster.folder / "drive.py").write_text(MODULE)
        self.client = self.enterContext(self.cluster.start())

    def await_log(self, text):
        wait_for(text, lambda: text in self.cluster.log.read_text())

    def test_a_crash_in_a_fail_safe_is_named(self):
        self.start('type = "Crasher", command_period = "1s"')
        self.await_log("the fail-safe of drive failed")
        self.await_log("drive has no fail-safe until it is released")
        self.assertIn("bad address", self.cluster.quarantined(self.client, 1)["drive"])

    def test_a_fail_safe_has_a_time_limit(self):
        self.start('type = "Spinner", command_period = "1s", time_limit = "1s"')
        self.await_log("the fail-safe of drive failed")
        self.assertIn("time_limit", self.cluster.log.read_text())

    def test_the_wait_for_the_gil_counts_as_lag(self):
        self.start('type = "Judge", time_limit = "90s"')
        with self.client.publisher() as publisher:
            gate = publisher.port("gate")
            (self.cluster.folder / "hold").touch()
            gate.publish(1)
            self.await_log("holding")
            gate.publish(2)
            time.sleep(3)
            freed = self.client.now()
            (self.cluster.folder / "hold").unlink()
        line = wait_for("the delivery",
                        lambda: re.search(r"judged 2 (\d+) (\d+) (\d) end", self.cluster.log.read_text()))
        tag, lag, stale = map(int, line.groups())
        self.assertGreater(tag + lag, freed - 2 * tw.second)
        self.assertEqual(stale, lag > 500 * tw.ms)


if __name__ == "__main__":
    unittest.main()
