"""A federation whose rolling restart has come half way."""

import unittest

import deployments_test
from rig import eventually

SECOND_LEDGER = """
[[connect]]
from = "gate.out"
to = "second.moves"
[[connect]]
from = "vehicle.out"
to = "second.moves"
[federate.second]
type = "Ledger"
complete = true
pin = "node1"
"""


class AmidRestartTest(deployments_test.DeploymentTest):
    def test_a_restore_keeps_the_code_of_each_backlog(self):
        two = {"ledger": ', pin = "node0"', "more": SECOND_LEDGER}
        self.begin(parked=False, **two)
        self.move()
        self.files(version=2, place=".", **two)
        self.kill(0)
        self.run_node(0)
        eventually("two versions", lambda: len(
            {code for shard in self.shards() if shard["pinned"] for code in shard.get("code", [])}) == 2)
        self.move()
        self.ask("backup", "now.backup", "--timeout=1min")
        for node in self.nodes:
            self.kill(node)
        self.ask("restore", "now.backup", self.files(version=1, **two), "--dry-run")
        never_in_force = self.ask("restore", "now.backup", self.files(version=3, **two), "--dry-run", code=2)
        self.assertIn("--apply-to-backlog 'second'", never_in_force)
        self.install_backup(self.files(version=2, **two), self.nodes)
        self.move()
        self.park()
        self.assertEqual(self.bills(3), [105, 205, 205])
        self.assertEqual(self.tail(3, "second.charge", "--from-start"), [100, 100, 200])


if __name__ == "__main__":
    unittest.main()
