"""A killed node's devices are stopped, whatever has become of the files that its modules were made from."""

import os
import shutil
import signal
import sqlite3
import unittest
from contextlib import closing
from pathlib import Path

from local_cluster import cluster_of, wait_for

DRIVE = """
import importlib, json, os, pathlib, sys, time
import tagwarden as tw

HERE = pathlib.Path("FOLDER")
RELEASE = pathlib.Path(__file__).parent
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
READS_LIMITS = "LIMIT = json.loads((RELEASE / 'limits.json').read_text())['speed']"
LOOKS_AROUND = """
import ctypes, glob, sqlite3
assert (RELEASE / "limits.json").is_file() and os.access(RELEASE / "limits.json", os.R_OK)
assert [file.name for file in RELEASE.glob("*.json")] == ["limits.json"]
assert glob.glob(f"{RELEASE}/maps/*.txt") and os.listdir(RELEASE / "maps") == ["quay.txt"]
assert os.read(os.open(RELEASE / "limits.json", os.O_RDONLY), 1) == b"{"
sqlite3.connect(RELEASE / "drives.db").execute("SELECT * FROM drives")
ctypes.CDLL(RELEASE / "bus")
"""


class LastCallsTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FILE))
        self.write("other/other.py", OTHER)
        self.write("release/limits.json", '{"speed": 3}')

    def write(self, name, text):
        self.cluster.write({name: text})

    def words(self, name):
        return file.read_text().split() if (file := self.cluster.folder / name).exists() else []

    def start(self, top="", open="pass"):
        self.write("release/drive.py", DRIVE.format(top=top, open=open))
        self.cluster.declare(*(each.name for each in self.cluster.folder.glob("release/*")))
        self.cluster.start("--nodes=1").close()
        wait_for("a command", lambda: "running" in self.words("device"))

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
        self.write("release/limits.json", '{"top_speed": 3}')
        self.write("release/vendor.py", "def dial(): pass")
        self.expect_stop()

    def test_the_release_and_the_nodes_folder_are_gone(self):
        self.start()
        os.kill(self.cluster.nodes()["node0"], signal.SIGSTOP)
        for folder in self.cluster.folder / "release", self.cluster.data / "node0":
            shutil.rmtree(folder, ignore_errors=True)
        self.expect_stop()

    def test_open_imports_a_package_that_has_been_upgraded(self):
        self.write("site-packages/bus.py", "")
        self.start(open="sys.path.append('FOLDER/site-packages'); import bus")
        self.write("site-packages/bus.py", "VERSION = 2")
        self.expect_stop()

    def test_open_reads_a_file_that_the_new_release_lacks(self):
        self.start(open=READS_LIMITS)
        (self.cluster.folder / "release/limits.json").unlink()
        self.expect_stop()

    def test_a_module_looks_for_files_that_the_new_release_has_renamed(self):
        release = self.cluster.folder / "release"
        self.write("release/maps/quay.txt", "")
        library = next(word for word in Path("/proc/self/maps").read_text().split() if "/libm.so" in word)
        shutil.copy(library, release / "bus")
        with closing(sqlite3.connect(release / "drives.db")) as drives:
            drives.execute("CREATE TABLE drives (address)")
        self.start(LOOKS_AROUND)
        for name in "limits.json", "maps", "bus", "drives.db":
            (release / name).rename(release / f"new-{name}")
        self.expect_stop()

    def test_a_module_falls_back_on_another_device_if_its_file_is_gone(self):
        self.start("if not (RELEASE / 'limits.json').exists(): tell = lambda *_: None")
        (self.cluster.folder / "release/limits.json").unlink()
        self.expect_stop()

    def test_a_key_that_has_been_withdrawn_is_not_tried_again(self):
        self.write("keys/key-1", "")
        self.start(open="tell('logins', key := max(HERE.glob('keys/key-*')).name); "
                        "assert not (HERE / f'withdrawn-{key}').exists()")
        self.write("keys/key-2", "")
        (self.cluster.folder / "keys/key-1").rename(self.cluster.folder / "withdrawn-key-1")
        self.expect_stop()
        self.assertEqual(self.words("logins"), ["key-1", "key-2"])
        self.assertNotIn("could not be stopped", self.cluster.log.read_text())

    def test_a_module_is_loaded_again_only_once_its_node_has_ended(self):
        self.start("if PROGRAM[0] == 'tw-fail-safe': tell('loads', 1)")
        wait_for("more commands", lambda: len(self.words("device")) > 20)
        self.assertEqual(self.words("loads"), [])
        self.expect_stop()


if __name__ == "__main__":
    unittest.main()
