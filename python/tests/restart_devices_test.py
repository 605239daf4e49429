"""A device gets applied code only as its node restarts, and what was wrong before must not mislead that."""

import unittest

from deploy_test import DEVICE, Deploying
from local_cluster import wait_for


class RestartTest(Deploying):
    def restart(self, exit_code, *options):
        done = self.command("restart", "--allow-outage", *options)
        self.assertEqual(done.returncode, exit_code, done.stdout)
        return done.stdout

    def test_failed_deliveries_do_not_excuse_a_broken_open(self):
        self.start(DEVICE, obey="assert not os.path.exists('FOLDER/jammed')")
        (self.cluster.folder / "jammed").touch()
        wait_for("the drive to fail", lambda: "sink drive failed" in self.cluster.log.read_text())
        self.write(open="1 / 0")
        self.cluster.apply()
        self.assertIn("drive has failed with the new code", self.restart(2, "--node=node2", "--wait=15s"))

    def test_a_past_failure_does_not_excuse_a_broken_fail_safe(self):
        lapse = "time.sleep(1.5)"
        self.start(DEVICE, open=lapse, fail_safe="raise OSError('unplugged')")
        wait_for("the first lapse", lambda: "unplugged" in self.cluster.log.read_text())
        self.await_health()
        self.write(open=lapse, fail_safe="self.valve.close()")
        self.cluster.apply()
        self.assertIn("the fail-safe of drive", self.restart(2, "--node=node2", "--wait=15s"))

    def test_a_restart_goes_on_though_the_starved_drive_was_not_overdue_yet(self):
        self.start(DEVICE + 'budget.move = { federates = "drive", within = "5s" }',
                   top="IS_STUCK = os.path.exists('FOLDER/stuck')", decide="IS_STUCK or self.command.set(1)")
        self.cluster.crash()
        (self.cluster.folder / "stuck").touch()
        self.enterContext(self.cluster.start())
        wait_for("its commands to end", lambda: "no command" in self.command("why", "drive").stdout)
        (self.cluster.folder / "stuck").unlink()
        self.restart(0, "--trial=4s", "--wait=20s")


if __name__ == "__main__":
    unittest.main()
