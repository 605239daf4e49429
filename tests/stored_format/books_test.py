"""The upgrade gives a sink the module that it ran under version 0.4.0, although no log names that."""

import shutil
import tarfile
import unittest

from books import Books
from harbour import HERE
from rig import eventually


class BooksTest(Books):
    def unpack(self, case):
        with tarfile.open(HERE / "format-5/books.tar.xz") as archive:
            archive.extractall(self.folder)
        self.folder /= case
        self.data = self.folder / "data"
        self.write_cluster(3, web=False)

    def assert_bills_by_one_release(self):
        self.run_nodes()
        planned = (self.folder / "planned-leader").read_text()
        eventually("the planned leader", lambda: self.sinks_leader() == planned)
        self.move()
        self.assert_bills_12(2)

    def test_a_start_had_brought_newer_code_than_the_last_apply(self):
        self.unpack("started-after-apply")
        self.assert_bills_by_one_release()

    def test_the_hosts_have_the_next_release_already(self):
        self.unpack("started-after-apply")
        self.write_release(4)
        self.assert_bills_by_one_release()

    def test_its_node_missed_an_apply(self):
        self.unpack("missed-apply")
        self.assert_bills_by_one_release()

    def test_its_node_missed_a_start_with_newer_code(self):
        self.unpack("missed-start")
        self.assert_bills_by_one_release()

    def test_the_node_that_it_is_pinned_to_missed_a_start_with_newer_code(self):
        self.unpack("pinned-missed-start")
        self.assert_bills_by_one_release()

    def test_a_change_comes_straight_from_the_stopped_folders(self):
        self.unpack("started-after-apply")
        self.write_release(4)
        self.ask("change", "federation.toml", "--data", self.data)
        self.run_nodes()
        self.move()
        self.assert_bills_12(2)

    def test_a_change_comes_straight_from_folders_that_never_had_an_apply(self):
        self.unpack("first-release")
        self.write_release(4)
        self.ask("change", "federation.toml", "--data", self.data)
        self.run_nodes()
        self.move()
        self.assert_bills_12(2)

    def test_a_backup_that_lacks_the_sinks_module_is_restored_only_with_its_own_release(self):
        self.unpack("first-release")
        self.data = self.folder / "restored"
        self.write_cluster(3, web=False)
        restore = ("restore", "books.backup", "federation.toml", "--out=pack")
        self.write_release(4)
        self.assertIn("--apply-to-backlog 'printer'", self.ask(*restore, code=2).stdout)
        self.write_release(1)
        self.ask(*restore)
        for node in range(3):
            self.tagwarden("change", "install", self.folder / "pack", f"--name=node{node}",
                           "--data", self.data)
        self.run_nodes()
        self.move()
        self.assert_bills_12(2)

    def test_a_node_has_lost_the_applied_module(self):
        self.unpack("missed-apply")
        copies = [each for each in self.data.glob("*/code/*/*.py") if "value * 2" in each.read_text()]
        self.assertEqual(len(copies), 2)
        leader = (self.folder / "last-leader").read_text()
        shutil.rmtree(next(each.parent for each in copies if leader in each.parts))
        self.assert_bills_by_one_release()


if __name__ == "__main__":
    unittest.main()
