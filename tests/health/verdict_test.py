"""Each way of not doing the work that is owed, as `status`, the page and the metrics see it on real nodes."""

import json
import re
import subprocess
import unittest

from rig import BUILD, TAGWARDEN, Rig, eventually, get

BRAKES = """
[federate.guard]
type = "Guard"
count = 4
optional = ["seen"]
maxwait = "20ms"
pin = 0
copies = 1

[federate.drive]
type = "Drive"
count = 4
pin = 1
copies = 1

[[connect]]
from = "guard"
to = "drive"

[budget.avoid]
federates = "drive"
within = "400ms"
"""

GATE = """
[ingress.gate]

[federate.relay]
type = "Relay"

[federate.drive]
type = "Drive"

[[connect]]
from = "gate"
to = "relay"

[[connect]]
from = "relay"
to = "drive"
apart = true

[budget.open]
federates = "drive"
within = "400ms"
"""

BILLING = """
[ingress.vehicle]
tags = "client"

[federate.billing]
type = "Guard"

[[connect]]
from = "vehicle"
to = "billing"
"""

SENSOR = """
ingress.lidar = { tags = "client" }
federate.relay = { type = "Relay" }
connect = [{ from = "lidar", to = "relay" }]
budget.avoid = { federates = "relay", within = "400ms" }
"""

# A reader of a port that seldom announces its silence, and one that nothing is sent to.
BYSTANDERS = """
[ingress.gate]
progress_every = "1h"

[federate.patient]
type = "Guard"

[ingress.spare]
tags = "client"

[federate.idle]
type = "Drive"

[[connect]]
from = "gate"
to = "patient"
apart = true

[[connect]]
from = "spare"
to = "idle"
apart = true

[budget.idle]
federates = "idle"
within = "40ms"
"""


class VerdictTest(Rig):
    def write_federation(self, name="trial"):
        file = self.folder / "federation.toml"
        file.write_text(f'name = "{name}"\nmodule = "{BUILD / "lib" / "troubled.so"}"\n{self.federation}')
        return file

    def launch(self, federation, *arguments):
        self.federation = federation
        self.addCleanup(self.suspend, self.up(*arguments))

    def suspend(self, up):
        """A clean stop would wait for the stalled work. Being asked twice gives that up."""
        eventually("the end", lambda: up.terminate() or up.poll() is not None)

    def command(self, *arguments, text=None):
        return subprocess.run([TAGWARDEN, *arguments, "--cluster", self.data / "cluster.toml"],
                              input=text, stdout=subprocess.PIPE, text=True)

    def status(self):
        """Its exit code must be its verdict."""
        done = self.command("status", "--json")
        status = json.loads(done.stdout or '{"healthy": false, "troubles": [], "budgets": []}')
        self.assertEqual(done.returncode, 0 if status["healthy"] else 2)
        return status

    def page(self):
        return json.loads(get(self.ports[0], "/api/live", self.bearer()).text)

    def metrics(self):
        return "".join(get(port, "/metrics", self.bearer()).text for port in self.ports)

    def total(self, name, text):
        return sum(map(float, re.findall(rf"^tagwarden_{name}{{.*}} (\S+)$", text, re.MULTILINE)))

    def await_trouble(self, kind, pattern):
        """Returns the trouble, once all three show it."""
        def find(verdict):
            found = [trouble for trouble in verdict.get("troubles", [])
                     if re.fullmatch(kind, trouble["kind"]) and re.search(pattern, trouble["text"])]
            self.assertFalse(found and verdict["healthy"])
            return found and found[0]
        trouble = eventually(f"{pattern} in status", lambda: find(self.status()))
        eventually(f"{pattern} on the page", lambda: find(self.page()))
        text = eventually(f"{kind} in the metrics",
                          lambda: re.search(f'kind="({kind})"', text := self.metrics()) and text)
        self.assertLess(self.total("healthy", text), len(self.ports))
        self.assertTrue(trouble["advice"])
        return trouble

    def await_health(self):
        eventually("a healthy status", lambda: self.status()["healthy"])
        eventually("a healthy page", lambda: self.page().get("healthy"))
        eventually("healthy metrics", lambda: self.total("healthy", self.metrics()) == len(self.ports))

    def await_share_under(self, share):
        def is_under(budgets):
            return any(budget["on_time"] < share * budget["owed"] for budget in budgets)
        eventually("the share in status", lambda: is_under(self.status()["budgets"]))
        eventually("the share on the page", lambda: is_under(self.page().get("budgets", [])))
        before = self.metrics()

        def since(name, text):
            return self.total(name, text) - self.total(name, before)
        eventually("the share in the metrics", lambda: (
            since("owed_total", text := self.metrics()) > 200
            and since("on_time_total", text) < share * since("owed_total", text)))

    def test_half_the_guards_stall(self):
        self.launch(BRAKES, "--nodes=2", "--fault=at=1s,federates=guard[0..1],delay=1h")
        self.await_trouble("overdue",
                           r"guard\[[01]\] is .* behind, held back by --fault \(and 1 more of guard\)")
        starved = self.await_trouble("overdue",
                                     r"drive\[([01])\] .* waiting for guard\[\1\].brake \(and 1 more")
        self.await_share_under(0.6)
        self.await_trouble("budget_missed", "avoid of 400ms")
        self.assertEqual(starved["nodes"], ["node1"])
        self.assertIn(f"tagwarden why '{starved['federate']}'", starved["advice"])
        self.assertRegex(self.command("status").stdout, r"NOT HEALTHY(.|\n)*OVERDUE: guard.*\n  To do: ")
        self.assertEqual(self.command("status", "--copies").returncode, 2)  # They are only copies.
        self.assertTrue(self.status()["copies_current"])

    def test_the_guards_stall_again_and_again(self):
        self.launch(BRAKES, "--nodes=2",
                    *(f"--fault=at={at}s,federates=guard,delay=1500ms,for=3s" for at in range(1, 300, 5)))
        self.await_trouble("budget_missed", "avoid of 400ms")

    def test_a_disk_may_go_though_guards_stall(self):
        self.launch(BRAKES.replace("copies = 1", ""), "--nodes=3",
                    "--fault=at=1s,federates=guard[0..1],delay=1h")
        self.await_trouble("overdue", "held back by --fault")
        eventually("the go-ahead", lambda: self.command("status", "--copies").returncode == 0)
        self.assertFalse(self.status()["healthy"])

    def test_all_the_drives_stall(self):
        self.launch(BRAKES, "--nodes=2", "--fault=at=1s,federates=drive,delay=1h")
        self.await_trouble("overdue", r"drive.* \(and 3 more of drive\)")
        self.await_share_under(0.01)

    def test_a_sink_keeps_failing_until_it_is_mended(self):
        self.launch(BRAKES, "--nodes=2")
        self.await_health()
        (self.folder / "jam").touch()
        self.await_trouble("overdue", "drive.* failing on the same message")
        self.await_share_under(0.1)
        (self.folder / "jam").unlink()
        self.await_health()

    def test_a_worker_hangs(self):
        self.launch(BRAKES.replace('"Drive"', '"Drive"\ntime_limit = "1h"'), "--nodes=2")
        self.await_health()
        (self.folder / "hang").touch()
        self.await_trouble("silent_worker", "on node1 .*its thread does not answer")
        (self.folder / "hang").unlink()
        self.await_health()

    def test_what_no_timer_drives_is_held_up_upstream(self):
        self.launch(GATE, "--nodes=2", "--fault=at=0s,federates=relay,delay=1h")
        # An earlier message gets tag 0, and would race with the start of the fault.
        eventually("tag 0", lambda: all((shard.get("now_ns") or 0) > 0
                                        for shard in self.status().get("shards", [{}])))
        self.assertEqual(self.command("publish", "gate", "--timeout=90s", text="true").returncode, 0)
        self.await_trouble("overdue", "drive is .* behind, waiting for relay.out")
        self.await_trouble("budget_missed", "open of 400ms")

    def test_two_shards_are_cut_off(self):
        self.launch(BRAKES, "--nodes=2", "--fault=at=1s,node=0,cut=1h")
        self.await_trouble("cut_off", "on node1 is CUT OFF")
        self.await_share_under(0.01)

    def test_a_realtime_shard_falls_behind(self):
        self.launch('[federate.slow]\ntype = "Sluggard"\nmaxwait = "20ms"')
        self.await_trouble("overdue", "slow is .* behind, although it waits for no input")

    def test_billing_waits_for_a_parked_vehicle_and_bystanders_are_in_no_trouble(self):
        self.launch(BILLING + BYSTANDERS, "--nodes=2")
        self.await_trouble("overdue", "billing is .* behind, waiting for vehicle")
        self.assertNotRegex(json.dumps(self.status()["troubles"]), "patient|idle")
        self.assertEqual(self.command("publish", text='{"port": "vehicle", "end": true}').returncode, 0)
        self.await_health()
        self.assertEqual([budget["owed"] for budget in self.status()["budgets"]], [0])

    def test_a_dead_sensor_is_a_trouble_under_every_leader(self):
        self.federation = SENSOR
        self.plan_nodes(3)
        for node in range(3):
            self.run_node(node)
        self.await_health()
        readings = "".join(json.dumps({"port": "lidar", "tag": f"{ms}ms", "value": True}) + "\n"
                           for ms in range(0, 2000, 100))
        self.assertEqual(self.command("publish", "--timeout=90s", text=readings).returncode, 0)
        self.await_trouble("budget_missed", "avoid")
        # By then the last reading is before the snapshot from which a copy starts.
        for node in range(3):
            self.kill(node)
        for node in range(3):
            self.run_node(node)
        self.await_trouble("overdue", "relay is .* behind, waiting for lidar")
        self.await_trouble("budget_missed", "avoid")
        self.assertEqual(self.command("publish", text='{"port": "lidar", "end": true}').returncode, 0)
        self.await_health()

    def test_microsteps_do_not_end(self):
        self.launch('[federate.spinner]\ntype = "Spinner"\nmaxwait = "20ms"')
        self.await_trouble("overdue|quarantine", "spinner .*microstep")

    def test_a_stop_is_not_finished(self):
        self.launch(BRAKES + BILLING, "--nodes=2")
        eventually("the leaders", lambda: self.status().get("copies_current"))
        self.start(TAGWARDEN, "stop", "--timeout=1h", "--cluster", self.data / "cluster.toml")
        self.assertIn("tagwarden stop", self.await_trouble("stopped", "tag .*, which was due")["advice"])
        self.await_share_under(0.01)

    def test_the_quota_cuts_the_replay_window(self):
        self.launch('retention = { replay_window = "24h", quota = "8MiB" }\n'
                    '[federate.chatter]\ntype = "Chatter"')
        self.await_trouble("window_cut", r"from (24h|86400s) to [\d.]+m?s$")

    def test_an_only_copy_is_damaged_where_nobody_reads(self):
        self.launch('[federate.chatter]\ntype = "Chatter"\n[subscriber.away]\nfrom = "chatter"')
        log = self.data / "node0" / "shard-0"
        eventually("some segments", lambda: len(list(log.iterdir())) > 8)
        with sorted(log.glob("*.segment"))[1].open("r+b") as segment:
            segment.seek(100_000)
            segment.write(b"decay")
        self.await_trouble("damaged_log", "shard 0 on node0 has a DAMAGED LOG")
        self.assertEqual(self.command("status", "--copies").returncode, 2)

    def test_a_shard_has_no_leader(self):
        self.launch(BRAKES.replace("pin = 1\ncopies = 1", "pin = 1"),
                    "--nodes=3", "--fault=at=1s,node=1,cut=1h")
        self.await_trouble("no_leader", "NO LEADER")
        for look in (self.status, self.page):
            eventually("the share", lambda: any(
                budget["on_time"] < budget["owed"] / 2 for budget in look()["budgets"]))
        self.assertEqual(self.command("status", "--copies").returncode, 2)


if __name__ == "__main__":
    unittest.main()
