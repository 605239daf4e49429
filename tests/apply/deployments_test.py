"""Which code and params bill each move, on real nodes."""

import json
import re
import shutil
import socket
import subprocess
import time
import unittest
from pathlib import Path

from rig import TAGWARDEN, Rig, eventually

FEDERATION = """
module = "books.py"
files = ["rates.py"]
ingress.gate = {{}}
ingress.vehicle.tags = "client"
federate.ledger = {{ type = "Ledger", complete = true, params.price = {price}{ledger} }}
federate.guard = {{ type = "Guard", count = {guards} }}
subscriber.bills.from = "ledger.charge"
[[connect]]
from = "gate.out"
to = "ledger.moves"
[[connect]]
from = "vehicle.out"
to = "ledger.moves"
"""

DEVICE = """
[[connect]]
from = "guard[0]"
to = "brake"
[federate.brake]
type = "Brake"
pin = "node0"
command_period = "3s"
deadline = "3s"
"""

SPARE = """
[[connect]]
from = "gate.out"
to = "account.moves"
[federate.account]
type = "Ledger"
complete = true
rows = [{ name = "a", spare = false }, { name = "b", spare = %s }]
key = "name"
spare = { column = "spare" }
"""

INVOICE = """
class Invoice(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        fee: int = 0
        %s

    params: Params
    charge = tw.Input(int)
    bill = tw.Output(int)

    @tw.on(charge, writes=[bill])
    def book(self, charge: int) -> None:
        self.bill.set(charge + self.params.fee)

class Guard("""

STAGE = """
[[connect]]
from = "%s"
to = "invoice.charge"
[federate.invoice]
type = "Invoice"
complete = %s
params.fee = %d
"""

PRINTER = """
class Printer(tw.Sink):
    @dataclass(frozen=True)
    class Params:
        fee: int = 0

    params: Params
    charge = tw.Input(int)

    @tw.on(charge)
    def put(self, charge: tw.Delivery[int]) -> None:
        with open("printed", "a") as file:
            print(charge.value + self.params.fee, file=file)

class Guard("""

PRINTING = """
[[connect]]
from = "ledger.charge"
to = "printer"
[federate.printer]
type = "Printer"
params.fee = %d
"""

ANOTHER_FIELD = "price: int = 0", "price: int = 0\n        fee: int = 0"

FRAGILE = """
import os

class Guard(tw.Federate):
    @dataclass
    class State:
        def __post_init__(self) -> None:
            assert not os.path.exists("%s")

    state: State"""

HELD_AND_THEN_FAILS_AS_IT_COMBINES = """
import os, rates
if os.path.exists("%s/node0/changing"):
    while os.path.exists("%s"):
        time.sleep(0.05)
    raise ImportError
"""

BOOKS = """
import time
from dataclasses import dataclass
import tagwarden as tw
import rates

class Ledger(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        price: int = 0

    params: Params
    moves = tw.WideInput(int)
    charge = tw.Output(int)

    @tw.on(moves, writes=[charge])
    def book(self, move: int) -> None:
        assert move >= -{version}
        time.sleep(max(move, 0))
        self.charge.set(100 * {version} + self.params.price)

class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    out = tw.Output(int)

    @tw.on(tick, writes=[out])
    def decide(self) -> None:
        self.out.set({version})

class Brake(tw.Sink):
    command = tw.Input(int)

    @tw.on(command)
    def apply(self, command: tw.Delivery[int]) -> None:
        pass

    def fail_safe(self) -> None:
        pass
"""


class DeploymentTest(Rig):
    """A bill is 100 times the version of the code, and the price."""

    def files(self, version=1, price=5, guards=2, device=False, ledger="", more="", place="new"):
        folder = self.folder / place
        folder.mkdir(exist_ok=True)
        (folder / "books.py").write_text(BOOKS.format(version=version))
        (folder / "rates.py").write_text("")
        text = FEDERATION.format(price=price, guards=guards, ledger=ledger)
        (folder / "federation.toml").write_text(text + DEVICE * device + more)
        return folder / "federation.toml"

    def edited(self, old, new, **files):
        file = self.files(**files)
        books = file.with_name("books.py")
        books.write_text(books.read_text().replace(old, new))
        return file

    def write_federation(self, name=None):
        return self.folder / "federation.toml"

    def begin(self, nodes=3, parked=True, **files):
        self.files(place=".", **files)
        self.plan_nodes(nodes)
        self.run_nodes(range(nodes))
        if parked:
            self.park()

    def run_nodes(self, nodes):
        for node in nodes:
            self.run_node(node)
        self.await_copies()

    def await_copies(self):
        eventually("every copy", lambda: self.call("status", "--copies").returncode == 0)
        eventually("tag 0", lambda: (self.shards()[0].get("now_ns") or 0) > 0)

    def call(self, *arguments, lines=()):
        return subprocess.run([TAGWARDEN, *arguments, "--cluster", self.cluster], cwd=self.folder, text=True,
                              input="".join(json.dumps(line) + "\n" for line in lines), capture_output=True)

    def ask(self, *arguments, code=0, lines=()):
        done = self.call(*arguments, lines=lines)
        self.assertEqual(done.returncode, code, done.stdout + done.stderr)
        return done.stdout

    def apply(self, *options, code=0, **files):
        return self.ask("apply", self.files(**files), "--trial=200ms", "--timeout=1h", *options, code=code)

    def mend(self, *options, code=0, **files):
        return self.ask("mend", self.files(**files), "ledger", "--timeout=1min", *options, code=code)

    def shards(self):
        return json.loads(self.call("status", "--json").stdout)["shards"]

    def park(self):
        self.ask("publish", lines=[{"port": "vehicle", "sign": "parked"}])

    def move(self, value=0):
        self.ask("publish", "gate", lines=[value])

    def tail(self, count, *what):
        """Returns the first values, and leaves the reader running."""
        reader = self.start(TAGWARDEN, "tail", *what, "--cluster", self.cluster)

        def values():
            lines = reader.log.read_text().split("\n")[:-1]
            return [json.loads(line)["value"] for line in lines if line.startswith("{")]

        eventually(f"{count} values", lambda: len(values()) >= count)
        return values()[:count]

    def bills(self, count):
        """Of this generation, and those that it has inherited."""
        return self.tail(count, "ledger.charge", "--from-start")

    def printed(self, count):
        def values():
            file = self.folder / "printed"
            return [int(line) for line in file.read_text().split("\n")[:-1]] if file.exists() else []

        eventually(f"{count} deliveries", lambda: len(values()) >= count)
        return values()

    def stop(self):
        self.ask("stop", "--timeout=1min")
        for node in self.nodes.values():
            node.wait(90)

    def restore(self, file):
        """On the same hosts, from a backup that it takes now."""
        self.ask("backup", "now.backup", "--timeout=1min")
        for node in self.nodes:
            self.kill(node)
        self.install_backup(file, self.nodes)

    def install_backup(self, file, nodes):
        for node in nodes:
            shutil.rmtree(self.data / f"node{node}")
        shutil.rmtree(self.folder / "pack", ignore_errors=True)
        self.ask("restore", "now.backup", file, "--out=pack")
        for node in nodes:
            self.tagwarden("change", "install", self.folder / "pack", f"--name=node{node}",
                           "--data", self.data)
        self.run_nodes(nodes)

    def replace_disk(self, node):
        ticket = re.findall("[0-9a-f]{80}", self.nodes[node].log.read_text())[-1]
        self.kill(node)
        shutil.rmtree(self.data / f"node{node}")
        self.ask("init", "--replace", ticket, f"--name=node{node}", "--data", self.data)

    def replace_every_disk(self):
        for node in self.nodes:
            self.await_copies()
            self.replace_disk(node)
            self.run_nodes([node])

    def stop_as_outage(self):
        self.call("stop", "--timeout=5s", "--as-outage")
        for node in self.nodes.values():
            node.wait(90)

    def feed_the_gate(self):
        return self.start("bash", "-c", 'exec "$@" < <(while echo 0; do sleep 0.005; done)', "feed",
                          TAGWARDEN, "publish", "gate", "--timeout=1min", "--cluster", self.cluster)

    def send_an_early_move(self):
        self.ask("publish", lines=[{"port": "vehicle", "value": 0, "tag": "1ms"}])
        self.park()

    def test_a_stop_plans_for_the_nodes_in_force(self):
        self.begin(nodes=4)
        self.cluster.write_text("[[node]]" + self.cluster.read_text().split("[[node]]", 2)[2])
        self.apply()
        self.nodes[0].wait()
        eventually("the retirement", lambda: "node0" not in self.call("status").stdout)
        self.ask("apply", self.files(version=2, price=6, guards=3), "--stop", "--timeout=1min")
        self.move()
        self.assertEqual(self.bills(1), [206])

    def test_the_earlier_module_ends_a_trial_whose_apply_has_died(self):
        self.begin()
        trial = self.start(TAGWARDEN, "apply", self.files(version=2), "--trial=1h", "--cluster", self.cluster)
        eventually("the trial", lambda: self.tail(1, "guard[0].out") == [2])
        trial.kill()
        self.assertIn("trial", self.apply())
        self.assertEqual(self.tail(3, "guard[0].out")[-1], 1)

    def test_a_quarantined_ledger_gets_code_and_params_for_its_backlog_only_by_a_mend(self):
        self.begin(parked=False)
        self.move(-2)
        self.park_and_await_the_quarantine()
        self.assertIn("tagwarden mend", self.apply("--apply-to-backlog=ledger", version=2, price=9, code=2))
        self.apply(version=2, price=9)
        self.ask("release", "ledger", "--timeout=1min", code=1)
        self.assertIn("params.price 5 -> 9", self.mend("--with-params", "--reuse", version=2, price=9))
        self.assertEqual(self.bills(1), [209])

    def park_and_await_the_quarantine(self):
        self.park()
        self.await_the_quarantine()

    def await_the_quarantine(self):
        eventually("the quarantine", lambda: any(shard.get("quarantined") for shard in self.shards()))

    def test_a_fix_reaches_a_backlog_behind_code_and_a_tariff(self):
        self.begin(parked=False)
        self.move(-3)
        self.apply(version=2, price=7)
        self.move(-3)
        self.park_and_await_the_quarantine()
        self.call("mend", self.files(version=3), "ledger", "--timeout=1min")
        self.assertEqual(self.bills(1), [305])
        self.await_the_quarantine()
        self.assertIn("has come before", self.call("mend", self.files(version=3), "ledger").stderr)
        self.mend("--reuse", version=3, price=7)
        self.assertEqual(self.bills(2), [305, 307])

    def test_a_tariff_keeps_to_later_tags_beside_a_time_limit_which_takes_a_stop(self):
        self.begin(parked=False)
        limit = ', time_limit = "1h"'
        self.assertIn("ledger has a change in its time_limit", self.apply(price=7, ledger=limit, code=2))
        self.apply("--stop", price=7, ledger=limit)
        self.send_an_early_move()
        self.assertEqual(self.bills(1), [105])

    def test_an_apply_goes_back_to_a_module_that_a_stop_only_kept(self):
        self.begin()
        self.apply("--stop", guards=3)
        self.await_copies()
        self.stop()
        self.ask("change", self.files(version=2, guards=4, place="."), "--data", self.data)
        self.run_nodes(self.nodes)
        self.apply(guards=4)
        self.move()
        self.assertEqual(self.bills(1), [105])

    def test_a_node_that_cannot_fetch_applied_python_says_so_and_is_given_it(self):
        self.begin()
        self.kill(2)
        self.apply(version=2)
        [first] = self.data.glob("node2/code/*")
        for kept in self.data.glob("node*/code/*"):
            if kept.name != first.name:
                shutil.rmtree(kept)
        self.run_node(2)
        eventually("the lack", lambda: "node2 LACKS THE CODE" in self.call("status").stdout)
        self.apply(version=2)
        self.await_copies()

    def test_a_stop_does_not_wait_out_its_timeout_for_a_silent_vehicle(self):
        self.begin(parked=False)
        self.move()
        change = self.start(TAGWARDEN, "apply", self.files(guards=3), "--stop", "--timeout=1h",
                            "--cluster", self.cluster)
        self.assertEqual(change.wait(90), 0, change.log.read_text())
        self.park()
        self.assertEqual(self.bills(1), [105])

    def test_a_stop_lists_what_it_really_dropped(self):
        self.begin(more='[subscriber.books]\nfrom = "gate.out"\n')
        self.ask("publish", "gate", lines=[0] * 500)
        change = json.loads(self.apply("--stop", "--drop-messages=books", "--json", guards=3))["change"]
        self.assertEqual([(loss["name"], loss["messages"]) for loss in change["losses"]], [("books", 500)])
        self.assertTrue(change["made"])
        self.assertGreater(change["stop"]["time_ns"], 0)
        self.assertIn("the change drops 500 messages for books",
                      "".join(node.log.read_text() for node in self.nodes.values()))

    def test_a_backlog_is_foreseen(self):
        self.begin(parked=False)
        self.move()
        file = self.edited(*ANOTHER_FIELD, price=9, guards=3)
        eventually("a refusal", lambda: "ledger still has work" in self.call("apply", file, "--stop",
                                                                             "--dry-run").stdout)
        self.assertIn("is refused, and nothing was changed", self.ask("apply", file, "--stop", code=2))

    def test_a_backlog_is_foreseen_in_a_shard_that_has_been_quiet_since(self):
        self.begin(parked=False, guards=4)
        self.move()
        time.sleep(5)  # A backlog counts after 3 s.
        self.tail(3, "guard[0].out")
        self.await_copies()
        release = self.edited(*ANOTHER_FIELD, price=9, guards=5)
        self.assertIn("ledger still has work", self.apply_live(release, "--stop", "--dry-run", code=2))

    def test_applied_code_outlasts_restores_and_changes(self):
        self.begin()
        self.apply(version=2)
        self.restore(self.files(version=2))
        self.restore(self.files(version=2))
        self.move()
        self.assertEqual(self.bills(1), [205])
        self.stop()
        self.ask("change", self.files(version=2, guards=3), "--data", self.data)
        self.files(guards=3, place=".")
        self.run_nodes(self.nodes)
        self.assertEqual(self.tail(1, "guard[2].out"), [2])

        self.replace_disk(0)
        self.run_nodes([0])
        self.move()
        self.assertEqual(self.tail(2, "--durable=bills"), [205, 205])

    def test_code_that_a_stop_brought_outlasts_every_disk(self):
        self.begin()
        self.apply("--stop", version=2, guards=3)
        for node in self.nodes:
            self.await_copies()
            self.replace_disk(node)
            self.run_nodes([node])
        self.move()
        self.assertEqual(self.bills(1), [205])

    def test_a_new_disk_gets_the_code_of_a_stop_and_a_later_module(self):
        self.begin()
        self.apply("--stop", version=2, guards=3)
        self.await_copies()
        self.apply(version=3, guards=3)
        self.await_copies()
        self.replace_disk(0)
        self.run_nodes([0])
        self.move()
        self.assertEqual(self.bills(1), [305])

    def test_a_stop_leaves_a_backlog_its_code(self):
        self.begin(parked=False)
        self.move()
        self.apply("--stop", version=2, guards=3)
        self.move()
        self.park()
        self.assertEqual(self.bills(2), [105, 205])

    def test_a_stop_gives_a_backlog_its_code_if_it_is_named(self):
        self.begin(parked=False)
        self.move()
        self.apply("--stop", "--apply-to-backlog=ledger", version=2)
        self.park()
        self.assertEqual(self.bills(1), [205])

    def test_a_stop_replaces_a_module_that_no_node_has_started_with(self):
        self.begin()
        self.files(version=2, place=".")
        self.apply("--stop", version=3, guards=3)
        self.move()
        self.assertEqual(self.bills(1), [305])

    def test_only_an_apply_brings_a_new_module_beside_an_earlier_federation_file(self):
        self.begin()
        self.apply("--stop", guards=3)
        self.await_copies()
        self.files(version=2, place=".")
        self.stop()
        self.run_nodes(self.nodes)
        self.move()
        self.apply(version=2, guards=3)
        self.move()
        self.assertEqual(self.bills(2), [105, 205])

    def test_common_tags_outlast_a_stop_and_a_restore(self):
        self.begin(parked=False)
        self.apply(price=6)
        self.move()
        self.apply(version=2, price=7)
        self.move()
        self.ask("apply", self.files(version=2, price=7, guards=3), "--stop", "--timeout=1min")
        self.restore(self.files(version=2, price=7, guards=3))
        self.send_an_early_move()
        self.assertEqual(self.bills(3), [105, 106, 207])

    def test_the_stop_of_an_apply_comes_no_earlier_than_the_last_common_tag(self):
        self.begin()

        def version():
            return json.loads(self.call("status", "--json").stdout)["settings_version"]

        # Each puts its common tag a second after the last, which is longer than it takes to decide.
        for count in range(1, 9):
            file = self.files(price=count + 10, place=f"live-{count}")
            live = self.start(TAGWARDEN, "apply", file, "--json", "--timeout=1min", "--cluster", self.cluster)
            eventually("the decision", lambda: version() == count)
        stopped = json.loads(self.apply("--stop", "--json", price=7, guards=3))
        live.wait(90)
        common = json.loads(live.log.read_text().splitlines()[-1])["from"]
        self.assertGreaterEqual(stopped["change"]["stop"]["time_ns"], common["time_ns"])

    def test_carried_common_tags_outlast_an_edit_of_a_budget(self):
        budget = '[budget.billing]\nfederates = "ledger"\nwithin = "%s"\n'
        self.begin(parked=False, more=budget % "10min")
        self.apply(price=7, more=budget % "10min")
        self.apply("--stop", price=7, guards=3, more=budget % "10min")
        self.apply(price=7, guards=3, more=budget % "30min")
        self.send_an_early_move()
        self.assertEqual(self.bills(1), [105])

    def test_a_backlog_can_be_named_after_its_common_tags_were_carried(self):
        self.begin(parked=False)
        self.apply(version=2, price=7)
        self.apply("--stop", version=2, price=7, guards=3)
        self.apply("--stop", "--apply-to-backlog=ledger", version=2, price=7, guards=3)
        self.send_an_early_move()
        self.assertEqual(self.bills(1), [207])

    def test_a_stop_for_a_device_gives_all_its_code_and_leaves_earlier_tags_theirs(self):
        self.begin(parked=False, device=True)
        self.apply(version=2, device=True)
        self.apply(version=3, device=True)
        self.move()
        self.ask("apply", self.files(version=2, device=True), "--stop", "--timeout=1min")
        self.move()
        self.send_an_early_move()
        self.assertEqual(self.bills(3), [105, 305, 205])

    def test_a_plain_stop_does_not_make_an_abandoned_change(self):
        self.begin(parked=False)
        self.move()
        change = self.start(TAGWARDEN, "apply", self.files(guards=3), "--stop", "--timeout=1min",
                            "--cluster", self.cluster)
        eventually("the order", lambda: len(list(self.data.glob("node*/changing"))) == 3)
        change.kill()
        self.stop_as_outage()
        self.assertEqual(list(self.data.glob("node*/generation-0")), [])

    def test_a_stop_brings_a_time_limit(self):
        self.begin(ledger=', time_limit = "1h"')
        self.apply("--stop", ledger=', time_limit = "3s"')
        self.move(3600)
        eventually("the quarantine", lambda: "QUARANTINED" in self.call("status").stdout)

    def test_an_edit_of_settings_tells_of_copies_that_have_yet_to_move(self):
        self.begin()
        kept, _ = self.cluster.read_text().rsplit("[[node]]", 1)
        absent = self.enterContext(socket.socket())
        absent.bind(("127.0.0.1", 0))
        port = absent.getsockname()[1]
        self.cluster.write_text(f'{kept}[[node]]\nname = "new"\nhost = "127.0.0.1"\nport = {port}')
        for price in (5, 6):
            self.assertIn("has yet to move", self.ask("apply", self.files(price=price), code=2))

    def test_a_stop_puts_a_spare_in_use_under_traffic(self):
        self.begin(more=SPARE % "true")
        feed = self.feed_the_gate()
        self.bills(1)
        self.apply("--stop", more=SPARE % "false", guards=3)
        feed.kill()
        self.move()
        self.assertEqual(self.tail(1, "account[b].charge", "--from-start"), [100])

    def test_a_fix_from_before_the_quarantine_reaches_only_the_tags_of_the_module_that_is_mended(self):
        self.begin(parked=False)
        self.move(-3)
        self.apply(version=2, price=7)
        self.move()
        self.apply(version=3, price=7)
        self.park_and_await_the_quarantine()
        self.ask("release", "ledger", "--timeout=1min", code=1)
        said = self.mend("--reuse", version=3, price=7)
        self.assertIn("params.price STAYS 5, though the file has 7", said)
        self.assertEqual(self.bills(2), [305, 207])

    def test_a_start_brings_no_fix_to_the_backlog(self):
        self.begin(parked=False)
        self.move(-3)
        self.apply(version=2, price=7)
        self.move()
        self.park_and_await_the_quarantine()
        self.stop_as_outage()
        self.files(version=3, price=7, place=".")
        self.run_nodes(self.nodes)
        self.ask("release", "ledger", "--timeout=1min", code=1)
        self.mend(version=3)
        self.assertEqual(self.bills(2), [305, 207])

    def test_the_code_of_a_backlog_outlasts_every_disk(self):
        self.begin(parked=False)
        self.move()
        self.apply(version=2, place=".")
        self.move()
        self.replace_every_disk()
        self.send_an_early_move()
        self.assertEqual(self.bills(3), [105, 105, 205])

    def test_a_new_disk_that_cannot_fetch_the_code_of_a_backlog_says_so(self):
        self.begin(parked=False)
        self.move()
        [earlier] = self.data.glob("node1/code/*")
        self.apply(version=2, place=".")
        self.await_copies()
        shutil.copytree(earlier, self.folder / "rescued")
        for kept in self.data.glob(f"node*/code/{earlier.name}"):
            shutil.rmtree(kept)
        self.replace_disk(0)
        self.run_node(0)
        eventually("the lack", lambda: f"node0 LACKS THE CODE {earlier.name}" in self.call("status").stdout)
        self.ask("status", "--copies", code=2)
        shutil.copytree(self.folder / "rescued", self.data / "node0" / "code" / earlier.name)
        for node in 1, 2:
            shutil.copytree(self.folder / "rescued", self.data / f"node{node}/code" / earlier.name)
        self.await_copies()

    def test_the_code_of_a_backlog_outlasts_every_node(self):
        self.begin(parked=False)
        self.move()
        self.apply(version=2, place=".")
        self.move()
        first, nodes = self.cluster.read_text(), self.nodes
        self.write_cluster(6)
        later = "[[node]]" + self.cluster.read_text().split("[[node]]", 4)[4]
        self.cluster.write_text(first + later)
        self.nodes = nodes
        self.tagwarden("certify", "--cluster", self.cluster)
        for node in 3, 4, 5:
            self.run_node(node)
        for cluster in first + later, later:
            self.cluster.write_text(cluster)
            edit = self.start(TAGWARDEN, "apply", "federation.toml", "--timeout=1min",
                              "--cluster", self.cluster)

            def has_ended():
                for node in 3, 4, 5:
                    if "Restart the node" in self.nodes[node].log.read_text():  # To load Python.
                        self.kill(node)
                        self.run_node(node)
                return edit.poll() is not None

            eventually("the moves", has_ended)
            self.assertEqual(edit.returncode, 0, edit.log.read_text())
        for node in 0, 1, 2:
            self.nodes[node].wait(90)
        self.await_copies()
        self.park()
        self.assertEqual(self.bills(2), [105, 205])

    def test_the_only_node_with_the_code_of_a_backlog_hands_it_on_as_it_retires(self):
        self.begin(nodes=4, parked=False)
        self.move()
        [earlier] = {kept.name for kept in self.data.glob("node*/code/*")}
        self.apply(version=2)
        self.move()
        keeper = self.copies_of("ledger")[0]
        self.stop_as_outage()
        for node in set(range(4)) - {keeper}:
            shutil.rmtree(self.data / f"node{node}/code" / earlier, ignore_errors=True)
        for node in range(4):
            self.run_node(node)
        nodes = self.cluster.read_text().split("[[node]]")
        self.cluster.write_text("[[node]]".join(nodes[:keeper + 1] + nodes[keeper + 2:]))
        eventually("the edit", lambda: self.call("apply", self.files(version=2)).returncode == 0)
        self.nodes[keeper].wait(90)
        self.park()
        self.assertEqual(self.bills(2), [105, 205])

    def test_a_node_that_is_killed_in_a_refused_change_starts_the_earlier_plan(self):
        self.begin()
        (hold := self.folder / "hold").touch()
        held = HELD_AND_THEN_FAILS_AS_IT_COMBINES % (self.data, hold)
        file = self.edited("import rates", held, guards=3, place=".")
        self.start(TAGWARDEN, "apply", file, "--stop", "--timeout=1min", "--cluster", self.cluster)
        combiner = int(eventually("the stop", lambda: re.search(r"which node(.) combines",
                                                                self.nodes[0].log.read_text()))[1])
        killed = (combiner + 1) % 3
        eventually("its export", lambda: list(self.data.glob(f"node{killed}/offered/change-*-export")))
        self.kill(killed)
        hold.unlink()
        eventually("the refusal", lambda: "earlier plan starts again" in self.nodes[combiner].log.read_text())
        self.run_nodes([killed])
        self.move()
        self.assertEqual(self.bills(1), [105])

    def test_a_backup_does_without_code_that_only_unread_bills_name(self):
        self.begin()
        self.move()
        self.bills(1)
        self.apply(version=2, place=".")
        self.move()
        self.bills(2)
        self.replace_every_disk()
        self.restore(self.files(version=2))
        self.assertEqual(self.tail(2, "--durable=bills"), [105, 205])

    def test_a_late_move_keeps_the_tariff_from_before_a_stop(self):
        self.begin(parked=False)
        self.apply("--stop", price=7, guards=3)
        self.await_copies()
        self.apply("--stop", version=2, price=9, guards=4)
        self.move()
        self.send_an_early_move()
        self.assertEqual(self.bills(2), [105, 209])

    def with_invoice(self, source="ledger.charge", fee=0, field="", complete=True, **files):
        stage = STAGE % (source, json.dumps(complete), fee)
        return self.edited("class Guard(", INVOICE % field, more=stage, **files)

    def send_a_move_from_before(self, release, *options, repriced=()):
        """Starts with the hosts' files, and stops for the release, which needs consent for the `repriced`."""
        self.plan_nodes(3)
        self.run_nodes(range(3))
        command = "apply", release, "--stop", "--trial=200ms", "--timeout=1h", *options
        if repriced:
            refusal = self.call(*command)
            self.assertEqual(refusal.returncode, 2, refusal.stdout + refusal.stderr)
            self.assertIn("vehicle may still send work from before the stop", refusal.stdout + refusal.stderr)
            self.await_copies()
        self.ask(*command, *(f"--apply-to-backlog={name}" for name in repriced))
        self.send_an_early_move()

    def test_a_late_move_keeps_the_earlier_release_in_every_stage(self):
        self.with_invoice(place=".")
        self.send_a_move_from_before(self.with_invoice(price=7, fee=20, guards=3))
        self.assertEqual(self.tail(1, "invoice.bill", "--from-start"), [105])

    def test_a_late_move_pays_once_if_a_fee_goes_to_an_edited_stage(self):
        self.with_invoice(place=".")
        self.send_a_move_from_before(self.with_invoice(price=0, fee=5, field="tax: int = 0", guards=3),
                                     repriced=["ledger", "invoice"])
        self.assertEqual(self.tail(1, "invoice.bill", "--from-start"), [105])

    def test_a_late_move_keeps_the_earlier_release_in_a_stage_that_is_not_complete(self):
        self.with_invoice(complete=False, place=".")
        self.send_a_move_from_before(self.with_invoice(complete=False, price=0, fee=20, guards=3))
        self.assertEqual(self.tail(1, "invoice.bill", "--from-start"), [105])

    def apply_live(self, release, *options, code=0):
        return self.ask("apply", release, "--trial=200ms", "--timeout=1h", *options, code=code)

    def begin_with(self, _files):
        self.plan_nodes(3)
        self.run_nodes(range(3))

    def test_a_live_apply_gives_a_stage_that_is_not_complete_the_common_tag(self):
        self.begin_with(self.with_invoice(complete=False, place="."))
        self.apply_live(self.with_invoice(complete=False, price=0, fee=20))
        self.move()
        release = self.with_invoice(complete=False, version=2, price=0, fee=20)
        books = release.with_name("books.py")
        books.write_text(books.read_text().replace("charge + self", "charge + 1000 + self"))
        self.apply_live(release)
        self.move()
        self.send_an_early_move()
        self.assertEqual(self.tail(3, "invoice.bill", "--from-start"), [105, 120, 1220])

    def test_a_later_stage_follows_a_ledger_that_gives_its_backlog_the_new_params(self):
        self.begin_with(self.with_invoice(complete=False, place="."))
        self.apply_live(self.with_invoice(complete=False, price=0, fee=20), "--stop",
                        "--apply-to-backlog=ledger")
        self.send_an_early_move()
        self.assertEqual(self.tail(1, "invoice.bill", "--from-start"), [120])

    def test_a_mend_leaves_a_later_stage_its_earlier_params(self):
        self.begin_with(self.with_invoice(complete=False, place="."))
        self.move(-2)
        self.park_and_await_the_quarantine()
        release = self.with_invoice(complete=False, version=2, fee=20)
        self.apply_live(release)
        said = self.call("mend", release, "ledger", "--reuse", "--timeout=1min")
        self.assertIn("from invoice on", said.stderr)
        self.move()
        self.assertEqual(self.tail(2, "invoice.bill", "--from-start"), [205, 225])

    def test_a_sink_gets_its_params_at_the_same_tag_as_its_ledger(self):
        def with_printer(fee, **files):
            return self.edited("class Guard(", PRINTER, more=PRINTING % fee, **files)

        self.begin_with(with_printer(0, place="."))
        self.apply_live(with_printer(6, price=0))
        self.move()
        self.send_an_early_move()
        self.assertEqual(self.printed(2), [105, 106])

    def test_a_late_move_pays_once_if_a_fee_goes_to_a_new_stage(self):
        self.files(place=".")
        self.send_a_move_from_before(self.with_invoice(complete=False, price=0, fee=20), repriced=["ledger"])
        self.assertEqual(self.tail(1, "invoice.bill", "--from-start"), [120])

    def test_a_late_move_gets_another_price_only_with_consent(self):
        self.files(place=".")
        self.send_a_move_from_before(self.edited(*ANOTHER_FIELD, price=7), repriced=["ledger"])
        self.assertEqual(self.bills(1), [107])

    def test_a_late_move_that_hits_a_fixed_bug_names_the_way_out(self):
        self.begin(parked=False)
        self.apply("--stop", version=2, price=7, guards=3)
        self.ask("publish", lines=[{"port": "vehicle", "value": -2, "tag": "1ms"}])
        self.park_and_await_the_quarantine()
        eventually("the advice", lambda: "tagwarden mend FILE 'ledger'" in self.call("status").stdout)
        self.mend("--with-params", "--reuse", version=2, price=7, guards=3)
        self.assertEqual(self.bills(1), [207])

    def test_a_late_move_is_not_repriced_because_the_earlier_code_fails_to_load(self):
        # It fails while the nodes make the change, and loads again once that is over.
        fails = f"import os\nassert not os.path.exists('{self.data}/node0/changing')"
        self.begin_with(self.edited("import rates", fails, place="."))
        self.call("apply", self.files(version=2, guards=3), "--stop", "--timeout=1h")
        self.await_copies()
        self.send_an_early_move()
        self.assertEqual(self.bills(1), [105])

    def test_the_earlier_plan_starts_again_though_a_file_that_it_read_is_gone(self):
        reads = "import os\nopen(os.path.join(os.path.dirname(__file__), 'old.txt')).read()"
        (self.folder / "old.txt").write_text("5")
        file = self.edited("import rates", reads, place=".")
        file.write_text(file.read_text().replace("rates.py", "old.txt"))
        self.begin_with(file)
        (self.folder / "old.txt").unlink()
        self.files(version=2, guards=3, place=".")
        self.ask("publish", lines=[{"port": "vehicle", "value": 0, "tag": "1ms"}])  # So it is not foreseen.
        self.assertIn("ledger", self.apply_live(self.edited(*ANOTHER_FIELD, guards=3), "--stop", code=2))
        self.await_copies()
        self.park()
        self.assertEqual(self.bills(1), [105])

    def test_code_that_once_failed_to_load_can_be_applied_again(self):
        self.begin()
        (busy := self.folder / "busy").touch()
        fails = f"import os\nassert '/node0/' not in __file__ or not os.path.exists('{busy}')"
        release = self.edited("import rates", fails, version=2)
        self.assertIn("AssertionError", self.apply_live(release, code=2))
        busy.unlink()
        self.apply_live(release)
        self.move()
        self.assertEqual(self.bills(1), [205])

    def test_a_parked_vehicle_needs_no_consent(self):
        self.begin()
        self.ask("apply", self.edited(*ANOTHER_FIELD, price=7), "--stop", "--timeout=1h")
        self.move()
        self.assertEqual(self.bills(1), [107])

    def test_a_late_move_keeps_its_tariff_beside_an_edited_reader_and_a_new_vehicle(self):
        self.with_invoice(source="vehicle.out", place=".")
        release = self.with_invoice(source="vehicle.out", field="tax: int = 0", price=7)
        guest = '[[connect]]\nfrom = "guest.out"\nto = "ledger.moves"\n[ingress.guest]\ntags = "client"\n'
        release.write_text(release.read_text() + guest)
        self.send_a_move_from_before(release, repriced=["invoice"])
        self.assertEqual(self.bills(1), [105])

    def test_a_late_move_in_another_slot_gets_the_params_for_that_slot(self):
        by_slot = "+ self.params.price", "+ (self.slot == self.params.price)"
        self.edited(*by_slot, price=1, place=".")
        release = self.edited(*by_slot, price=0)
        gate = '[[connect]]\nfrom = "gate.out"\nto = "ledger.moves"\n'
        release.write_text(release.read_text().replace(gate, "").replace("ingress.gate = {}", ""))
        self.send_a_move_from_before(release, "--drop-state=gate", repriced=["ledger"])
        self.assertEqual(self.bills(1), [101])

    def test_restored_folders_can_be_changed_before_they_have_run(self):
        self.begin(parked=False)
        self.move()
        self.ask("backup", "now.backup", "--timeout=1min")
        for node in self.nodes:
            self.kill(node)
        self.ask("restore", "now.backup", self.files(), "--data=restored")
        said = self.ask("change", self.files(guards=3, place="."), "--data=restored", "--json")
        for node in self.nodes:
            shutil.rmtree(self.data / f"node{node}")
            (self.folder / "restored" / f"node{node}").rename(self.data / f"node{node}")
        self.run_nodes(range(3))
        self.park()
        self.assertEqual(self.bills(1), [105])
        # As after any restore, timers leave out no tick.
        first = json.loads(self.ask("tail", "guard[0].out", "--from-start", "--count=1"))
        self.assertLessEqual(first["tag"]["time_ns"], json.loads(said)["stop"]["time_ns"] + 100_000_000)

    def test_a_time_limit_that_a_stop_brought_outlasts_a_restore(self):
        limit = ', time_limit = "3s"'
        self.begin(ledger=', time_limit = "1h"')
        self.apply("--stop", ledger=limit)
        self.await_copies()
        self.restore(self.files(ledger=limit))
        self.move(3600)
        eventually("the quarantine", lambda: "QUARANTINED" in self.call("status").stdout)

    def test_an_old_backup_brings_the_code_of_a_stop(self):
        """0.3.0 made it after `apply --stop` had brought version 2 and the price 7."""
        self.files(price=7, guards=3, place=".")
        self.plan_nodes(3)
        shutil.copy(Path(__file__).with_name("format-4-after-stop.backup"), self.folder / "now.backup")
        self.install_backup(self.files(version=2, price=7, guards=3), range(3))
        self.move()
        self.assertEqual(self.bills(1), [207])

    def test_a_restored_backlog_keeps_its_code_on_hosts_with_a_later_module(self):
        self.begin(parked=False)
        self.move()
        self.files(version=2, place=".")
        self.restore(self.files())
        self.move()
        self.apply(version=2)
        self.move()
        self.park()
        self.assertEqual(self.bills(3), [105, 105, 205])

    def test_a_restore_undoes_a_release_that_the_hosts_have(self):
        self.begin()
        self.ask("backup", "now.backup", "--timeout=1min")
        self.apply(version=2, price=7, place=".")
        for node in self.nodes:
            self.kill(node)
        self.install_backup(self.files(), self.nodes)
        self.move()
        self.assertEqual(self.bills(1), [105])
        self.stop()
        self.run_nodes(self.nodes)
        self.move()
        self.assertEqual(self.bills(2), [105, 105])

    def test_restored_nodes_start_with_files_from_before_a_stop(self):
        self.begin()
        self.apply("--stop", guards=3)
        self.restore(self.files(guards=3))
        self.assertEqual(self.tail(1, "guard[2].out"), [1])

    def test_a_backup_fails_if_the_code_of_a_backlog_is_lost(self):
        self.begin(parked=False)
        self.move()
        earlier = list(self.data.glob("node*/code/*"))
        self.ask("backup", "now.backup", "--timeout=1min")
        whole = (self.folder / "now.backup").read_bytes()
        self.apply(version=2)
        for kept in earlier:
            shutil.rmtree(kept)
        eventually("the lack", lambda: "does not have the module" in self.call("status", "--copies").stderr)
        self.ask("backup", "now.backup", "--timeout=1min", code=2)
        self.assertEqual((self.folder / "now.backup").read_bytes(), whole)

    def test_a_trial_waits_until_the_code_has_run(self):
        slow = 'timers.tick.period = "9s"'
        self.begin(guards=f"2, {slow}")
        self.tail(1, "guard[0].out")
        self.assertIn("ZeroDivisionError", self.apply(version="1 // 0", guards=f"2, {slow}", code=2))

    def test_a_spare_begins_only_with_code_and_params_of_one_file(self):
        self.begin(more=SPARE % "true" + "params.price = 5")
        self.feed_the_gate()
        in_use = SPARE % "false" + "params.price = 7"
        self.assertIn("did harm", self.apply(version="(2 // (1 - self.index))", more=in_use, code=2))
        self.apply(version=2, more=in_use)
        self.assertEqual(self.tail(3, "account[b].charge", "--from-start"), [207] * 3)

    def test_a_spare_does_not_begin_after_a_senders_new_code(self):
        accounts = SPARE.replace("gate.out", "guard[0].out")
        self.begin(more=accounts.replace("spare = false", "spare = true") % "true")
        self.assertIn("Put it in use first",
                      self.apply(version=2, more=accounts % "false" + "params.price = 7", code=2))

    def test_apply_names_a_federate_that_the_earlier_code_cannot_take_back(self):
        guard = "class Guard(tw.Federate):"
        self.begin_with(self.edited(guard, FRAGILE % (self.folder / "fragile"), place="."))
        self.tail(1, "guard[0].out")
        (self.folder / "fragile").touch()
        harmful = self.edited(guard, FRAGILE % "absent", version="1 // (1 - self.index)")
        said = self.call("apply", harmful, "--trial=1min", "--timeout=1min")
        self.assertEqual(said.returncode, 2)
        self.assertIn("guard[1] is in quarantine again", said.stderr)


if __name__ == "__main__":
    unittest.main()
