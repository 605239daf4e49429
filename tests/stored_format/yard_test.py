"""Folders with five copies, a grown message and an added subscriber open whole, and bill each move once."""

import json
import tarfile
import unittest

from harbour import HERE, PATIENTLY
from yard import BILLED, NODES, Yard

WAITING = ["4: D of 40 kg for 0 by 2", "5: E of 50 kg for 0 by 2", "6: F of 60 kg for 0 by 2"]


class YardTest(Yard):
    def unpack(self, end):
        with tarfile.open(HERE / "format-6/yard.tar.xz") as archive:
            archive.extractall(self.folder)
        self.folder /= end
        self.data = self.folder / "data"
        self.write_five()

    def assert_whole(self):
        then = (self.folder / "history.jsonl").read_text().splitlines()
        for said, says in zip(then, self.tagwarden("history", self.data).splitlines(), strict=True):
            self.assertLessEqual(json.loads(said).items(), json.loads(says).items())
        self.assertEqual(self.recorded_bills()[:3], BILLED)
        self.tagwarden("verify", self.data)
        self.tagwarden("replay", self.data)
        self.tagwarden("replay", self.data / "black-box")

    def assert_bills_on(self, bills):
        self.run_nodes()
        self.assertEqual({len(shard["copies"]) for shard in self.told("status")["shards"]}, {NODES})
        self.drive([], "--then=parked", PATIENTLY)
        self.assertEqual(self.bills(len(bills)), bills)
        archived = self.ask("tail", "--durable=archive", f"--count={len(bills)}", PATIENTLY).stdout
        self.assertEqual([json.loads(line)["value"] for line in archived.splitlines()], bills)
        self.ask("stop", PATIENTLY)
        for node in self.nodes.values():
            self.assertEqual(node.wait(), 0, node.log.read_text())
        self.tagwarden("verify", self.data, "--stopped")
        self.tagwarden("replay", self.data)

    def test_killed_folders_are_whole_and_go_on(self):
        self.unpack("killed")
        self.assert_whole()
        self.assert_bills_on(BILLED[1:] + WAITING)

    def test_stopped_folders_are_whole_and_go_on(self):
        self.unpack("stopped")
        self.assert_whole()
        self.assert_bills_on(BILLED[1:] + WAITING)

    def test_stopped_folders_go_on_through_a_change(self):
        self.unpack("stopped")
        file = self.folder / "grown/federation.toml"
        file.write_text(file.read_text() + 'subscriber.added.from = "office.bill"\n')
        self.ask("change", file, "--data", self.data)
        self.assert_bills_on(BILLED[1:] + WAITING)

    def test_a_backup_is_restored_and_a_spool_sends_what_it_lacks(self):
        self.unpack("killed")
        self.data = self.folder / "restored"
        self.write_five()
        self.ask("restore", "grown.backup", "grown/federation.toml", "--out=pack")
        for node in range(NODES):
            self.tagwarden("change", "install", self.folder / "pack", f"--name=node{node}",
                           "--data", self.data)
        self.assert_bills_on([*BILLED[1:], WAITING[0], "5: F of 60 kg for 0 by 2"])


if __name__ == "__main__":
    unittest.main()
