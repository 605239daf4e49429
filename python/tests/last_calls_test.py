"""A killed node's devices are stopped, whatever has become of the files that it was started from."""

import os
import shutil
import signal
import unittest
from pathlib import Path

from local_cluster import cluster_of, wait_for

DRIVE = """
import fcntl, importlib, json, os, pathlib, sys, time
import tagwarden as tw

HERE = pathlib.Path("FOLDER")
PROGRAM = pathlib.Path("/proc/self/cmdline").read_text().split("\\0")

def tell(file, word):
    with open(HERE / file, "a") as line:
        print(word, file=line)

class Guard(tw.Federate):
    go = tw.Output(int)
    tick = tw.Timer(period=100 * tw.ms)

    @tw.on(tick, writes=[go])
    def decide(self):
        self.go.set(1)

class Drive(tw.Sink):
    go = tw.Input(int)

    def open(self):
        {open}

    @tw.on(go)
    def obey(self, command):
        tell("device", "running")

    def fail_safe(self):
        tell("device", "stopped")

{top}
if PROGRAM[0] == "tw-fail-safe":
    tell("loaded", os.getpid())
"""
OTHER = """
import os
import tagwarden as tw

assert not os.path.exists("FOLDER/broken")

class Other(tw.Federate):
    pass
"""
FILE = """
module = ["release/drive.py", "other/other.py"]
federate.guard = { type = "Guard", pin = 0 }
federate.drive = { type = "Drive", pin = 0, deadline = "1h", command_period = "100ms" }
connect = [{ from = "guard", to = "drive" }]
"""
READS_LIMITS = "LIMIT = json.loads((HERE / 'release/limits.json').read_text())['speed']"


class LastCallsTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FILE))
        self.write("other/other.py", OTHER)
        self.write("release/limits.json", '{"speed": 3}')

    def write(self, name, text):
        (file := self.cluster.folder / name).parent.mkdir(exist_ok=True)
        file.write_text(text.replace("FOLDER", str(self.cluster.folder)))

    def words(self, name):
        return file.read_text().split() if (file := self.cluster.folder / name).exists() else []

    def start(self, top="", open="pass"):
        self.write("release/drive.py", DRIVE.format(top=top, open=open))
        self.cluster.start("--nodes=1").close()
        wait_for("a command", lambda: "running" in self.words("device"))

    def await_standby(self, number=0):
        """Returns its id once it has loaded the module."""
        process = int(wait_for("a standby", lambda: self.words("loaded")[number:])[0])
        wait_for("it to pause", lambda: "(stopped)" in Path(f"/proc/{process}/status").read_text())
        return process

    def expect_stop(self):
        self.cluster.crash()
        wait_for("the last calls", lambda: "process has stopped" in self.cluster.log.read_text())
        self.assertEqual(self.words("device")[-1], "stopped", self.cluster.log.read_text())

    def test_a_slow_import(self):
        self.start("time.sleep(8 if PROGRAM[0] == 'tw-fail-safe' else 0)")
        self.expect_stop()

    def test_a_module_without_devices_that_no_longer_loads(self):
        self.start()
        self.write("broken", "")
        self.expect_stop()

    def test_a_new_release_with_other_data_and_another_plugin(self):
        self.write("release/vendor.py", "def connect(): pass")
        self.start(READS_LIMITS, "importlib.import_module('ven' + 'dor').connect()")
        self.await_standby()
        self.write("release/limits.json", '{"top_speed": 3}')
        self.write("release/vendor.py", "def dial(): pass")
        self.expect_stop()

    def test_the_release_and_the_nodes_folder_are_gone(self):
        self.start()
        self.await_standby()
        os.kill(self.cluster.nodes()["node0"], signal.SIGSTOP)
        for folder in self.cluster.folder / "release", self.cluster.data / "node0":
            shutil.rmtree(folder, ignore_errors=True)
        self.expect_stop()

    def test_open_imports_a_package_that_has_been_upgraded(self):
        self.write("site-packages/bus.py", "")
        self.start("sys.path.append('FOLDER/site-packages')", "import bus")
        self.await_standby()
        self.write("site-packages/bus.py", "VERSION = 2")
        self.expect_stop()

    def test_a_standby_that_is_killed_is_replaced(self):
        self.start(READS_LIMITS)
        os.kill(self.await_standby(), signal.SIGKILL)
        self.await_standby(1)
        self.write("release/limits.json", "{}")
        self.expect_stop()

    def test_a_module_that_connects_as_it_loads_gets_a_fresh_connection(self):
        self.start("import socket; LINK = socket.socket()")
        wait_for("the advice", lambda: "opens a socket or a device" in self.cluster.log.read_text())
        self.expect_stop()
        self.assertEqual(len(self.words("loaded")), 2)

    def start_with_a_lock(self, if_taken):
        self.start("BUS = os.open(HERE / 'bus', os.O_CREAT) if PROGRAM[1] != 'up' else None\n"
                   "try: BUS and fcntl.flock(BUS, fcntl.LOCK_EX | fcntl.LOCK_NB)\n"
                   f"except OSError: tell('taken', 1); {if_taken}", "assert BUS")
        wait_for("the standby's try", lambda: self.words("taken"))

    def test_a_module_that_cannot_be_loaded_beside_its_node(self):
        self.start_with_a_lock("raise")
        self.expect_stop()

    def test_a_module_that_is_useless_if_loaded_beside_its_node(self):
        self.start_with_a_lock("BUS = None")
        self.expect_stop()


if __name__ == "__main__":
    unittest.main()
