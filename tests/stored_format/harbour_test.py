"""What a release left in the middle of its work opens whole, and each move is then billed once by its tag."""

import functools
import json
import tarfile
import unittest

from harbour import BILLED, HERE, PATIENTLY, Harbour


def in_each_format(test):
    @functools.wraps(test)
    def run(self):
        for self.format in (4, 5, 6):
            with self.subTest(format=self.format):
                self.setUp()
                test(self)
    return run


class HarbourTest(Harbour):
    def unpack(self, end):
        with tarfile.open(HERE / f"format-{self.format}/harbour.tar.xz") as archive:
            archive.extractall(self.folder)
        self.folder /= end
        self.data = self.folder / "data"
        self.write_cluster(3, web=False)

    def assert_whole(self, end):
        self.unpack(end)
        then = (self.folder / "history.jsonl").read_text().splitlines()
        for said, says in zip(then, self.tagwarden("history", self.data).splitlines(), strict=True):
            self.assertLessEqual(json.loads(said).items(), json.loads(says).items())
        self.assertEqual(self.recorded_bills()[:3], BILLED)
        self.tagwarden("verify", self.data)
        self.tagwarden("replay", self.data)
        self.tagwarden("replay", self.data / "black-box")

    def finish(self):
        self.ask("stop", PATIENTLY)
        for node in self.nodes.values():
            self.assertEqual(node.wait(), 0, node.log.read_text())
        self.tagwarden("verify", self.data, "--stopped")
        self.tagwarden("replay", self.data)

    def edited_file(self):
        file = self.folder / "edition-3/federation.toml"
        file.write_text(file.read_text() + 'subscriber.added.from = "office.bill"\n')
        return file

    def assert_goes_on(self, end):
        self.unpack(end)
        self.run_nodes()
        self.assert_bills_on()

    def assert_bills_on(self):
        self.assertRegex(self.ask("fleet", "AGV-1", PATIENTLY, code=None).stdout, r"AGV-1 .*tally:moves")
        self.spool("AGV-1", "", "--then=parked", PATIENTLY)
        self.assertEqual(self.bills(8), [*BILLED[1:], "4: D for 5 by 2", "5: E for 5 by 2", "6: F for 7 by 3",
                                         "7: G for 7 by 3", "8: H for 7 by 3", "9: I for 7 by 3"])
        self.pass_gate("EFGJ")
        self.assertEqual(self.bills(1), ["10: J for 7 by 3"])
        self.spool("AGV-2", "K", "--then=parked", PATIENTLY)
        self.assertEqual(self.bills(1), ["11: K for 7 by 3"])
        self.finish()

    @in_each_format
    def test_killed_folders_and_black_boxes_are_whole(self):
        self.assert_whole("killed")

    @in_each_format
    def test_stopped_folders_and_black_boxes_are_whole(self):
        self.assert_whole("stopped")

    @in_each_format
    def test_killed_folders_and_spools_go_on(self):
        self.assert_goes_on("killed")

    @in_each_format
    def test_stopped_folders_and_spools_go_on(self):
        self.assert_goes_on("stopped")

    @in_each_format
    def test_stopped_folders_go_on_through_a_change(self):
        self.unpack("stopped")
        self.ask("change", self.edited_file(), "--data", self.data)
        self.run_nodes()
        self.assert_bills_on()

    @in_each_format
    def test_killed_folders_go_on_through_a_change_after_their_first_start(self):
        self.unpack("killed")
        self.run_nodes()
        self.ask("apply", self.edited_file(), "--stop", PATIENTLY)
        self.assert_bills_on()

    @in_each_format
    def test_a_backup_is_restored_and_a_spool_sends_what_it_lacks(self):
        self.unpack("killed")
        self.data = self.folder / "restored"
        self.write_cluster(3, web=False)
        self.ask("restore", "edition-2.backup", "edition-2/federation.toml", "--out=pack")
        for node in range(3):
            self.tagwarden("change", "install", self.folder / "pack", f"--name=node{node}",
                           "--data", self.data)
        for file in (self.folder / "edition-2").glob("*.*"):
            file.replace(self.folder / file.name)
        self.run_nodes()
        self.spool("AGV-1", "", "--then=parked", PATIENTLY)
        self.assertEqual(self.bills(5),
                         [*BILLED[1:], "4: D for 5 by 2", "5: H for 5 by 2", "6: I for 5 by 2"])
        self.finish()


if __name__ == "__main__":
    unittest.main()
