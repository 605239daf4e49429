"""A killed node's devices are stopped, whatever has become of the files that it was started from."""

import fcntl
import os
import shutil
import signal
import sqlite3
import unittest
from contextlib import closing, suppress
from pathlib import Path

from local_cluster import cluster_of, wait_for

DRIVE = """
import importlib, json, os, pathlib, sys, time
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
"""
OTHER = """
import os
import tagwarden as tw

assert not os.path.exists("FOLDER/broken")
os.environ["BUS"] = "can0"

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
LOOKS_AROUND = """
import ctypes, glob, sqlite3
RELEASE = HERE / "release"
assert (RELEASE / "limits.json").is_file() and os.access(RELEASE / "limits.json", os.R_OK)
assert [file.name for file in RELEASE.glob("*.json")] == ["limits.json"]
assert glob.glob("FOLDER/release/maps/*.txt") and os.listdir(RELEASE / "maps") == ["quay.txt"]
assert os.read(os.open(RELEASE / "limits.json", os.O_RDONLY), 1) == b"{"
sqlite3.connect(RELEASE / "drives.db").execute("SELECT * FROM drives")
ctypes.CDLL("FOLDER/release/bus")
"""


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

    def await_copies(self):
        node = self.cluster.nodes()["node0"]
        process = Path(f"/proc/{node}/task/{node}/children").read_text().split()[0]

        def has_them():
            with suppress(FileNotFoundError):
                return any("files-at-start" in os.readlink(each) and each.stat().st_size
                           for each in Path(f"/proc/{process}/fd").iterdir())

        wait_for("the fail-safe process to read the files", has_them)
        wait_for("the last of them", lambda: not Path(f"/proc/{process}/task/{process}/children").read_text())

    def expect_stop(self):
        self.cluster.crash()
        wait_for("the last calls", lambda: "process has stopped" in self.cluster.log.read_text())
        self.assertEqual(self.words("device")[-1], "stopped", self.cluster.log.read_text())

    def test_a_slow_import(self):
        self.start("time.sleep(8 if PROGRAM[0] == 'tw-fail-safe' else 0)")
        self.expect_stop()

    def test_an_unrelated_file_that_is_slow_to_open(self):
        self.write("release/reports/monday.csv", "1,2")
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, lambda *_: None))
        report = self.enterContext((self.cluster.folder / "release/reports/monday.csv").open("r+"))
        fcntl.fcntl(report, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        self.start(READS_LIMITS)

        def holds_up_readers():
            return "BREAKING" in Path(f"/proc/self/fdinfo/{report.fileno()}").read_text()

        wait_for("a reader", holds_up_readers)
        (self.cluster.folder / "release/limits.json").unlink()  # It is nearer, so it has been read.
        self.expect_stop()
        self.assertTrue(holds_up_readers())

    def test_a_module_without_devices_that_no_longer_loads(self):
        self.start()
        self.write("broken", "")
        self.expect_stop()

    def test_a_new_release_with_other_data_and_another_plugin(self):
        self.write("release/vendor.py", "def connect(): pass")
        self.start(READS_LIMITS, "importlib.import_module('ven' + 'dor').connect()")
        self.await_copies()
        self.write("release/limits.json", '{"top_speed": 3}')
        self.write("release/vendor.py", "def dial(): pass")
        self.expect_stop()

    def test_the_release_and_the_nodes_folder_are_gone(self):
        self.start()
        self.await_copies()
        os.kill(self.cluster.nodes()["node0"], signal.SIGSTOP)
        for folder in self.cluster.folder / "release", self.cluster.data / "node0":
            shutil.rmtree(folder, ignore_errors=True)
        self.expect_stop()

    def test_open_imports_a_package_that_has_been_upgraded(self):
        self.write("site-packages/bus.py", "")
        self.start("sys.path.append('FOLDER/site-packages')", "import bus")
        self.await_copies()
        self.write("site-packages/bus.py", "VERSION = 2")
        self.expect_stop()

    def test_open_reads_a_file_that_the_new_release_lacks(self):
        self.start(open=READS_LIMITS)
        self.await_copies()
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
        self.await_copies()
        for name in "limits.json", "maps", "bus", "drives.db":
            (release / name).rename(release / f"new-{name}")
        self.expect_stop()

    def test_a_module_falls_back_on_another_device_if_its_file_is_gone(self):
        self.start("if not (HERE / 'release/limits.json').exists(): tell = lambda *_: None")
        self.await_copies()
        (self.cluster.folder / "release/limits.json").unlink()
        self.expect_stop()

    def test_a_key_that_has_been_withdrawn_is_tried_only_once(self):
        self.write("release/key-1", "")
        self.start(open="tell('logins', key := max(HERE.glob('release/key-*')).name); "
                        "assert not (HERE / f'withdrawn-{key}').exists()")
        self.await_copies()
        self.write("release/key-2", "")
        (self.cluster.folder / "release/key-1").rename(self.cluster.folder / "withdrawn-key-1")
        self.expect_stop()
        self.assertEqual(self.words("logins"), ["key-1", "key-2", "key-1"])
        self.assertNotIn("could not be stopped", self.cluster.log.read_text())

    def test_a_module_is_loaded_again_only_once_its_node_has_ended(self):
        self.start("if PROGRAM[0] == 'tw-fail-safe': tell('loads', 1)")
        self.await_copies()
        wait_for("more commands", lambda: len(self.words("device")) > 20)
        self.assertEqual(self.words("loads"), [])
        self.expect_stop()

    def test_a_sink_needs_what_another_module_sets_up(self):
        self.start(open="os.environ['BUS']")
        self.expect_stop()


if __name__ == "__main__":
    unittest.main()
