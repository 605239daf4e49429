"""A factor of 10 leaves a driver by one release, and comes to its ledger by the next. No bill may be 100."""

import shutil
import unittest

import deployments_test as deployments
from rig import BUILD, TAGWARDEN, eventually

FEDERATION = """
module = ["ledger.py", "scale.so"]
ingress.scale = { driver = "Scale", pin = "node2" }
ingress.other = { driver = "Scale", pin = "node1" }
federate = { ledger = { type = "Ledger", complete = true }, printer.type = "Printer" }
subscriber.readings.from = "other.out"
connect = [{ from = "scale.out", to = "ledger.move" }, { from = "ledger.out", to = "printer.move" }]
"""

NEEDS_A_STOP = 'subscriber.bills.from = "ledger.out"\nretention.incident_quota = "128MiB"\n'

LEDGER = """
import tagwarden as tw

class Ledger(tw.Federate):
    move = tw.Input(int)
    out = tw.Output(int)

    @tw.on(move, writes=[out])
    def bill(self, move: int) -> None:
        self.out.set(move * %d)

class Printer(tw.Sink):
    move = tw.Input(int)

    @tw.on(move)
    def put(self, move: tw.Delivery[int]) -> None:
        with open("printed", "a") as file:
            print(move.value, file=file)
"""


class DeviceBehindTest(deployments.DeploymentTest):
    def release(self, driver, ledger, more=""):
        folder = self.folder / ("." if driver == 10 else f"release-{ledger}")
        folder.mkdir(exist_ok=True)
        shutil.copy(BUILD / "lib" / f"scale_{driver}.so", folder / "scale.so")
        (folder / "ledger.py").write_text(LEDGER % ledger)
        (folder / "federation.toml").write_text(FEDERATION + more)
        return folder / "federation.toml"

    def put_in_force(self, file, *options, code=0):
        return self.ask("apply", file, "--trial=0s", "--timeout=1min", *options, code=code)

    def apply_the_driver(self):
        self.release(driver=10, ledger=1)
        self.plan_nodes(3)
        self.run_nodes(range(3))
        self.put_in_force(self.release(driver=1, ledger=1))

    def bills_after_a_stop(self):
        self.put_in_force(self.release(driver=1, ledger=10, more=NEEDS_A_STOP), "--stop")
        self.await_copies()
        self.tail(200, "--durable=bills")
        return set(self.printed(len(self.printed(1)) + 200))

    def test_a_stop_leaves_the_last_readings_of_a_driver_that_is_behind_to_the_earlier_ledger(self):
        self.apply_the_driver()
        self.assertEqual(self.bills_after_a_stop(), {10})

    def test_a_restart_that_failed_has_moved_no_driver(self):
        self.apply_the_driver()
        restart = self.start(TAGWARDEN, "restart", "--cluster", self.cluster, "--node=node2",
                             "--allow-outage", "--", "false")
        restart.wait(90)
        self.assertIn("false failed with exit code 1", restart.log.read_text())
        self.call("undrain", "node2")
        self.assertEqual(self.bills_after_a_stop(), {10})

    def test_billing_is_not_altered_while_the_code_of_its_driver_is_unknown(self):
        self.apply_the_driver()
        self.ask("restart", "--node=node1", "--allow-outage")
        self.kill(2)
        refusal = self.put_in_force(self.release(driver=1, ledger=10), code=2)
        self.assertIn("Bring that node back first", refusal)

    def test_a_driver_of_that_type_which_is_behind_elsewhere_is_no_obstacle(self):
        self.apply_the_driver()
        self.ask("restart", "--node=node2", "--allow-outage")
        eventually("the new driver", lambda: self.printed(1)[-1] == 1)
        self.put_in_force(self.release(driver=1, ledger=10))
        eventually("the new ledger", lambda: self.printed(1)[-1] == 10)
        self.assertNotIn(100, self.printed(1))


if __name__ == "__main__":
    unittest.main()
