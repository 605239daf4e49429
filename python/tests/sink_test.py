import os
import re
import signal
import socket
import time
import unittest

import tagwarden as tw
from local_cluster import PATIENCE, cluster_of, wait_for

MODULE = """
import ctypes, os, socket, threading, time
import tagwarden as tw

HERE = "FOLDER"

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

class Hog(Crasher):
    def fail_safe(self):
        hog = threading.Thread(target=lambda: ctypes.PyDLL(None).sleep(4))
        hog.start()
        hog.join()
        print("stopped after the hog", flush=True)

class Sleeper(Crasher):
    def fail_safe(self):
        spin_until(threading.Event())
        time.sleep(3600)

class Writer(Crasher):
    def fail_safe(self):
        spin_until(done := threading.Event())
        end = time.monotonic() + 6
        while time.monotonic() < end:
            time.sleep(0.0001)  # It then waits 5 ms for the GIL.
        done.set()
        print("stopped beside the spinner", flush=True)

class Poller(Crasher):
    def fail_safe(self):
        spin_until(threading.Event())
        while True:
            time.sleep(0)

def spin_until(done):
    def spin():
        while not done.is_set():
            pass
    threading.Thread(target=spin, daemon=True).start()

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

class Brake(Judge):
    def fail_safe(self):
        print("engaged", flush=True)

class Cable(Judge):
    def open(self):
        with open(HERE + "/port") as port:
            self.line = socket.create_connection(("127.0.0.1", int(port.read())))
        self.line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)  # What it sends waits for 200 ms.
        print("plugged in", flush=True)

    def fail_safe(self):
        self.line.recv(1, socket.MSG_PEEK)
        self.line.sendall(b"STOP")

class Valve(Judge):
    def fail_safe(self):
        print(__import__("importlib").import_module("driver").WORD, flush=True)

class Clutch(Crasher):
    def fail_safe(self):
        if not os.path.exists(HERE + "/tried"):
            os.mkdir(HERE + "/tried")
            hog = threading.Thread(target=lambda: ctypes.PyDLL(None).sleep(3600))
            hog.start()
            hog.join()
        print("engaged", flush=True)
"""

FEDERATION = """
module = "drive.py"
files = "driver.py"
ingress.gate = {}
connect = [{ from = "gate", to = "drive" }]
federate.drive = { pin = 0, deadline = "%s", %s }
"""


class SinkTest(unittest.TestCase):
    def start(self, settings, deadline="500ms", port=0):
        self.cluster = self.enterContext(cluster_of(FEDERATION % (deadline, settings)))
        self.cluster.write({"drive.py": MODULE, "driver.py": "WORD = 'the valve is shut'"})
        (self.cluster.folder / "port").write_text(str(port))
        self.client = self.enterContext(self.cluster.start())

    def await_log(self, text):
        wait_for(text, lambda: text in self.cluster.log.read_text())

    def test_a_crash_in_a_fail_safe_is_named(self):
        self.start('type = "Crasher", command_period = "1s"')
        self.await_log("the fail-safe of drive failed")
        self.await_log("drive has no fail-safe until it is released")
        self.assertIn("bad address", self.cluster.quarantined(self.client, 1)["drive"])

    def test_a_fail_safe_imports_the_file_that_its_module_has(self):
        self.start('type = "Valve", command_period = "100ms"')
        (self.cluster.folder / "driver.py").write_text("WORD = 'a draft'")
        self.await_log("the valve is shut")

    def test_a_fail_safe_has_a_time_limit(self):
        self.start('type = "Spinner", command_period = "1s", time_limit = "1s"')
        self.await_log("the fail-safe of drive failed")
        self.assertIn("time_limit", self.cluster.quarantined(self.client, 1)["drive"])

    def test_a_fail_safe_is_not_blamed_for_its_wait_for_the_gil(self):
        self.start('type = "Hog", command_period = "1s", time_limit = "1s"')
        self.await_log("stopped after the hog")
        self.assertNotIn("failed", self.cluster.log.read_text())

    def test_a_node_that_exits_keeps_a_line_until_its_stop_has_arrived(self):
        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        server.settimeout(PATIENCE)
        self.start('type = "Cable", command_period = "1h"', port=server.getsockname()[1])
        device = self.enterContext(server.accept()[0])
        device.settimeout(PATIENCE)
        device.sendall(b"battery 80")
        self.await_log("plugged in")
        os.kill(self.cluster.nodes()["node0"], signal.SIGTERM)
        self.assertEqual(device.recv(4), b"STOP")

    def test_a_node_that_is_killed_has_its_device_stopped(self):
        self.start('type = "Brake", command_period = "1h"')
        with self.client.publisher() as publisher:
            publisher.port("gate").publish(2)
        self.await_log("judged 2")
        self.cluster.kill("node0")
        self.await_log("engaged")

    def test_a_node_whose_gil_is_kept_for_ever_is_killed_and_has_its_device_stopped(self):
        self.start('type = "Clutch", command_period = "1s", time_limit = "300ms"')
        self.await_log("the node was killed, since it hung")
        self.assertIn("engaged", self.cluster.log.read_text())

    def test_a_busy_interpreter_hides_no_fail_safe_that_hangs(self):
        self.start('type = "Sleeper", command_period = "1s", time_limit = "1s"')
        self.await_log("the fail-safe of drive failed")

    def test_a_fail_safe_is_not_blamed_for_taking_turns_with_a_busy_thread(self):
        self.start('type = "Writer", command_period = "1s", time_limit = "2s"')
        wait_for("its end", lambda: re.search("stopped beside|failed", self.cluster.log.read_text()))
        self.assertNotIn("failed", self.cluster.log.read_text())

    def test_a_busy_interpreter_hides_no_fail_safe_that_polls_for_ever(self):
        self.start('type = "Poller", command_period = "1s", time_limit = "500ms"')
        self.await_log("the fail-safe of drive failed")

    def test_a_command_that_turns_stale_in_that_wait_stops_the_device(self):
        self.start('type = "Brake", command_period = "1h", time_limit = "90s"', deadline="6s")
        self.delay_second_command(12)
        self.await_log("engaged")

    def delay_second_command(self, seconds):
        with self.client.publisher() as publisher:
            gate = publisher.port("gate")
            (self.cluster.folder / "hold").touch()
            gate.publish(1)
            self.await_log("holding")
            gate.publish(2)
            time.sleep(seconds)
            freed = self.client.now()
            (self.cluster.folder / "hold").unlink()
        return freed

    def test_the_wait_for_the_gil_counts_as_lag(self):
        self.start('type = "Judge", time_limit = "90s"')
        freed = self.delay_second_command(3)
        line = wait_for("the delivery",
                        lambda: re.search(r"judged 2 (\d+) (\d+) (\d) end", self.cluster.log.read_text()))
        tag, lag, stale = map(int, line.groups())
        self.assertGreater(tag + lag, freed - 2 * tw.second)
        self.assertEqual(stale, lag > 500 * tw.ms)


if __name__ == "__main__":
    unittest.main()
