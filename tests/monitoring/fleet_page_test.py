"""Vehicles as `fleet`, `status`, `incidents`, the metrics and the page show them."""

import re
import subprocess
import unittest

from browser import MARKUP, BrowserRig
from rig import BUILD, TAGWARDEN, eventually, eventually_equal, get

ZONES = """
ingress.seen = { tags = "client", key = "seat", rows = SEATS }
federate.guard = { type = "Guard", maxwait = "5ms", key = "seat", rows = SEATS }
connect = [{ from = "seen", to = "guard.seen" }]
pool.near = { federates = ["seen", "guard"], by = { column = "zone" } }
budget.avoid = { federates = "guard", within = "10s" }
""".replace("SEATS", '[{ seat = "A", zone = 0 }, { seat = "B", zone = 1 }]')


class FleetPageTest(BrowserRig):
    def write_federation(self, name="trial"):
        file = self.folder / "federation.toml"
        file.write_text(f'module = "{BUILD / "lib" / "troubled.so"}"\n{ZONES}')
        return file

    def command(self, *arguments, lines=""):
        return subprocess.run([TAGWARDEN, *arguments, "--cluster", self.cluster, "--timeout=90s"],
                              input=lines, stdout=subprocess.PIPE, text=True, check=False)

    def test_vehicles_that_are_switched_off_are_named_everywhere_and_are_not_healthy(self):
        self.run_nodes(1)
        self.sign_in(0)
        self.await_text("#health", "Healthy")
        self.command("publish", "--pool=near[0]", "--holder", MARKUP,
                     lines='{"port": "seen", "sign": "parked"}').check_returncode()
        self.command("publish", "--pool=near[1]", "--holder=AGV-2").check_returncode()

        self.await_text("#trouble-list", "UNINFORMED")
        # A slow disk adds a trouble of its own for a while.
        eventually_equal(lambda: [(one["kind"], one["federate"]) for one in self.told("status")["troubles"]],
                         [("uninformed", "guard[B]")])
        self.await_text("#informed", "guard: ")
        self.await_text("#fleet-count", "1 silent, 1 parked")
        self.await_texts("#vehicles b", ["AGV-2", MARKUP])
        self.await_text("#vehicles td", "near[1]:seen[B]")
        self.element("#vehicle-search").send_keys("IMG")
        eventually("the search", lambda: self.texts("#vehicles b") == [MARKUP])
        self.element("#vehicle-search").send_keys("\b\b\ba*2")
        eventually("the pattern", lambda: self.texts("#vehicles b") == ["AGV-2"])
        self.element("#vehicle-search").send_keys("2")
        self.await_text("#fleet-count", "No vehicle matches")
        eventually("its metric",
                   lambda: 'vehicle="AGV-2"' in get(self.ports[0], "/metrics", self.bearer()).text)
        self.click("#incidents button", "silent sender")
        self.await_text("#incident-title", "AGV-2")

        self.command("force-off", "--holder=AGV-2").check_returncode()
        self.await_text("#fleet-count", "1 forced off, 1 parked")
        self.await_text("#health", "Healthy")
        # It reads the disk, which a realtime shard does not wait for.
        for line in (r"forced off: .* AGV-2 at seen\[B\] by operator-admin",
                     r"silent sender .* at the seats of .*AGV-2"):
            eventually(line, lambda: re.search(line, self.tagwarden("incidents", self.data)))

    def test_a_fleet_with_no_leader_is_incomplete(self):
        self.run_nodes(3)
        self.command("publish", "--pool=near[1]", "--holder=AGV-2").check_returncode()
        for node in 1, 2:
            self.kill(node)
        self.sign_in(0)
        self.await_text("#trouble-list", "NO LEADER")
        self.browser.refresh()
        self.await_text("#fleet-count", "Incomplete: no leader answers")


if __name__ == "__main__":
    unittest.main()
