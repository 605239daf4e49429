"""However version 0.4.0 chose the code for a tag, the upgrade leaves each bill as it would have been."""

import functools
import json
import tarfile
import unittest

from harbour import HERE, PATIENTLY
from rig import eventually
from toll import Toll

BILLS = ["2: B for 5 by 1", "3: C for 5 by 2", "4: D for 7 by 3", "5: E for 9 by 3"]
DUTIES = ["A at rate 1 and tariff 1", "B at rate 1 and tariff 1", "C at rate 2 and tariff 1",
          "D at rate 2 and tariff 2", "E at rate 2 and tariff 2"]
APPLIED = "applied/federation.toml"


def at_each_end(test):
    @functools.wraps(test)
    def run(self):
        for end in ("killed", "stopped"):
            with self.subTest(end=end):
                self.setUp()
                self.unpack(end)
                test(self)
    return run


class TollTest(Toll):
    def unpack(self, end):
        with tarfile.open(HERE / "format-5/toll.tar.xz") as archive:
            archive.extractall(self.folder)
        self.folder /= end
        self.data = self.folder / "data"
        self.write_cluster(3, web=False)
        for name in ("federation.toml", APPLIED):
            self.declare_files(name)

    def declare_files(self, name):
        self.edit(name, "ingress.moves", 'files."duty.py" = ["rates.py", "tariff.csv"]\ningress.moves')

    def unpack_change(self):
        self.unpack("stopped")
        with tarfile.open(HERE / "format-5/toll-change.tar.xz") as archive:
            archive.extractall(self.folder)

    def assert_goes_on_from(self, pack):
        for node in range(3):
            self.tagwarden("change", "install", self.folder / pack, f"--name=node{node}", "--data", self.data)
        self.run_nodes()
        self.assert_bills_its_backlog()
        self.send("news", "O")
        self.await_line("printed.txt", "O in red by 1, written by 2")
        self.assert_needs_a_mend()
        self.finish()

    def edit(self, name, old, new):
        text = (self.folder / name).read_text()
        self.assertIn(old, text)
        (self.folder / name).write_text(text.replace(old, new))

    def await_line(self, name, line):
        eventually(line, lambda: line in (self.folder / name).read_text().splitlines())

    def assert_replays(self, folder):
        outcome = json.loads(self.tagwarden("replay", folder, "--json"))
        self.assertEqual(outcome["differences"], [])
        return outcome["steps"]

    def assert_bills_its_backlog(self):
        self.spool("AGV-1", "", "--then=parked", PATIENTLY)
        self.assertEqual(self.read("bills", 4), BILLS)
        self.assertEqual(self.read("duties", 5), DUTIES)

    def assert_needs_a_mend(self):
        self.assertEqual(self.read("weights", 2), ["W weighed by 1", "X weighed by 2"])
        self.assertIn("too heavy", self.ask("release", "scale", PATIENTLY, code=1).stderr)
        self.ask("mend", APPLIED, "scale", "--reuse", PATIENTLY)
        self.assertEqual(self.read("weights", 1), ["Y weighed by 3"])

    def finish(self):
        self.ask("stop", PATIENTLY)
        for node in self.nodes.values():
            self.assertEqual(node.wait(), 0, node.log.read_text())
        self.tagwarden("verify", self.data, "--stopped")
        self.assertGreater(self.assert_replays(self.data), 0)

    @at_each_end
    def test_folders_and_black_boxes_are_whole(self):
        then = (self.folder / "history.jsonl").read_text().splitlines()
        for said, says in zip(then, self.tagwarden("history", self.data).splitlines(), strict=True):
            self.assertLessEqual(json.loads(said).items(), json.loads(says).items())
        self.tagwarden("verify", self.data)
        self.assert_replays(self.data)
        self.assertGreaterEqual(self.assert_replays(self.data / "black-box"), 6)

    @at_each_end
    def test_folders_go_on_although_their_hosts_files_are_stale(self):
        self.run_nodes()
        self.assert_bills_its_backlog()
        self.send("gate", "F")
        self.assertEqual(self.read("bills", 1), ["6: F for 9 by 3"])
        self.assertEqual(self.read("duties", 1), ["F at rate 2 and tariff 2"])
        self.send("news", "O")
        self.assertEqual(self.read("signs", 1), ["O in red by 1"], "the trial is over")
        self.await_line("printed.txt", "O in red by 1, written by 2")
        self.await_line("obeyed.txt", "O in red by 1, written by 2")
        self.assert_needs_a_mend()
        self.finish()

    @at_each_end
    def test_a_change_after_the_upgrade_leaves_the_backlog_its_prices(self):
        self.run_nodes()
        self.edit(APPLIED, "price = 9", "price = 11")
        (self.folder / "applied/tariff.csv").write_text("3\n")
        added = 'subscriber.added.from = "sign.shown"\nretention.incident_quota = "128MiB"\n'
        self.edit(APPLIED, "subscriber.signs", added + "subscriber.signs")
        self.ask("apply", APPLIED, "--stop", PATIENTLY)
        self.assert_bills_its_backlog()
        self.send("gate", "F")
        self.assertEqual(self.read("bills", 1), ["6: F for 11 by 3"])
        self.assertEqual(self.read("duties", 1), ["F at rate 2 and tariff 3"])

    def test_a_change_straight_from_the_stopped_folders_leaves_the_backlog_its_prices(self):
        self.unpack("stopped")
        self.edit(APPLIED, "price = 9", "price = 11")
        (self.folder / "applied/tariff.csv").write_text("3\n")
        self.edit("applied/outlets.py", "EDITION = 2", "EDITION = 3")
        # No log names the sink's earlier module, which must be known all the same.
        self.assertRegex(self.ask("change", APPLIED, "--data", self.data).stdout, r"Printer: \w{16} -> ")
        self.run_nodes()
        self.assert_bills_its_backlog()
        self.send("gate", "F")
        self.assertEqual(self.read("bills", 1), ["6: F for 11 by 3"])
        self.assertEqual(self.read("duties", 1), ["F at rate 2 and tariff 3"])
        self.send("news", "O")
        self.await_line("printed.txt", "O in red by 1, written by 3")
        self.await_line("obeyed.txt", "O in red by 1, written by 3")
        self.assert_needs_a_mend()
        self.finish()

    def test_a_backup_is_restored_with_each_module_of_its_backlog(self):
        self.unpack("killed")
        self.data = self.folder / "restored"
        self.write_cluster(3, web=False)
        self.ask("restore", "toll.backup", APPLIED, "--out=pack")
        self.assert_goes_on_from("pack")

    def test_exports_from_before_the_upgrade_are_combined(self):
        self.unpack_change()
        self.declare_files("applied/changed.toml")
        self.ask("change", "combine", "applied/changed.toml", *self.folder.glob("*.export"), "--out=again")
        self.assert_goes_on_from("again")

    def test_a_change_that_was_combined_before_the_upgrade_is_installed(self):
        self.unpack_change()
        self.assert_goes_on_from("pack")


if __name__ == "__main__":
    unittest.main()
