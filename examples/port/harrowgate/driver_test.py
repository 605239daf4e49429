"""Runs a small port on real processes."""

import csv
import itertools
import json
import math
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from .layout import lay_out
from .processes import TAGWARDEN, VEHICLES
from .roster import draw_duties
from .vehicles import commission

RUN = Path(__file__).resolve().parent.parent / "run"
GATEWAYS_AND_A_KILL = ("--scale", "0.004", "--nodes", "3", "--gateways", "2", "--unaligned",
                       "--fault", "at=1s,node=1,kill=500ms",
                       "--fault", "at=0s,federates=lidar[0..1],delay=1s")
# For what needs a deadline to be met, which 40 ms is not under a sanitizer.
AT_LEISURE = ("--deadline", "2000")
SMALL_FIELD = ("--field", "--scale", "0.004", "--nodes", "3", "--vehicles", "1")


class DriverTest(unittest.TestCase):
    def setUp(self) -> None:
        self.data = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.began = time.monotonic()

    def run_port(self, *arguments: str) -> tuple[int, str, dict[str, Any]]:
        report = self.data / "report.json"
        done = subprocess.run([RUN, "--data", self.data, "--report", report, "--verify", *arguments],
                              capture_output=True, text=True, check=False)
        return done.returncode, done.stderr, json.loads(report.read_text() or "{}")

    def printed(self) -> str:
        statements = self.data / "port" / "statements.jsonl"
        return statements.read_text() if statements.exists() else ""

    def run_until(self, is_done: Callable[[], bool], *arguments: str) -> dict[str, Any]:
        report = self.data / "report.json"
        deadline = time.monotonic() + 120
        with tempfile.TemporaryFile("w+") as errors, subprocess.Popen(
                [RUN, "--data", self.data, "--report", report, "--verify", "--for", "forever", *arguments],
                stdout=subprocess.DEVNULL, stderr=errors) as port:
            while not (in_time := is_done()) and port.poll() is None and time.monotonic() < deadline:
                time.sleep(0.05)
            port.send_signal(signal.SIGINT)
            code = port.wait()
            errors.seek(0)
            self.assertEqual((in_time, code), (True, 0), errors.read())
        return json.loads(report.read_text())

    def run_until_the_subscriber_has(self, statements: int, *arguments: str) -> None:
        def has_them() -> bool:
            return f'"number":{statements},' in self.printed()

        if not has_them():
            self.assertLessEqual(self.run_until(has_them, *arguments)["ledger"]["checked"], statements + 10)

    def statements_ahead(self, *seconds: int) -> Iterator[bool]:
        for seconds_ahead in seconds:
            number = math.ceil(time.monotonic() - self.began) + seconds_ahead
            while f'"number":{number},' not in self.printed():
                yield False
        yield True

    def run_until_gateways_have_worked(self, *arguments: str) -> dict[str, Any]:
        """Statement N needs every gateway's moves up to N s. One that is not due at the launch shows that
        they have begun, and a late lidar first speaks 1 s after that."""
        report = self.run_until(self.statements_ahead(1, 2).__next__, *arguments)
        self.assertEqual(report["budgets"]["avoid"]["timed_by_clients"], report["budgets"]["avoid"]["owed"])
        self.assertLessEqual(report["ledger"]["awaited"], 10)
        return report

    def test_the_ledger_is_exact_across_live_changes_and_in_the_next_run(self) -> None:
        edits = self.data / "port" / "edits.json"
        modules = set()

        def has_billed_the_new_tariff() -> bool:
            made = json.loads(edits.read_text() or "{}") if edits.exists() else {}
            modules.add(made.get("module"))
            return ("port_next.so" in modules and made.get("module") == "port.so"
                    and f'"number":{made["surcharges"][0][0] // 10**9 + 3},' in self.printed())

        report = self.run_until(has_billed_the_new_tariff, "--scale", "0.004", "--nodes", "3", "--changes",
                                *AT_LEISURE)
        self.assertEqual((report["changes_applied"], report["verify"]["violations"]), (5, 0))
        code, errors, report = self.run_port("--for", "2s")
        self.assertEqual((code, report["changes_applied"]), (0, 0), errors)

    def test_the_ledger_is_checked_across_a_change_that_takes_a_stop(self) -> None:
        def progress() -> Iterator[bool]:
            while '"number":2,' not in self.printed():
                yield False
            file = self.data / "port" / "next.toml"
            file.write_text(file.with_name("federation.toml").read_text()
                            + '[retention]\nincident_quota = "128MiB"\n')
            subprocess.run([TAGWARDEN, "apply", file, "--stop", "--timeout=90s", "--cluster",
                            next(self.data.rglob("cluster.toml"))], stdout=subprocess.DEVNULL, check=False)
            last = self.printed().count("\n") + 3
            while f'"number":{last},' not in self.printed():
                yield False
            yield True

        report = self.run_until(progress().__next__, "--scale", "0.01", "--nodes", "3")
        self.assertEqual((len(report["before_changes"]), report["verify"]["violations"]), (1, 0))

    def test_the_subscriber_reads_on_across_a_kill(self) -> None:
        self.run_until_the_subscriber_has(3, "--scale", "0.004", "--nodes", "3", "--free-running", "--pinned",
                                          "--fault", "at=1s,node=1,kill=500ms")

    def test_the_subscriber_reads_on_across_a_kill_with_unaligned_tags(self) -> None:
        self.run_until_the_subscriber_has(3, "--scale", "0.004", "--nodes", "3", "--unaligned",
                                          "--fault", "at=1s,node=1,kill=500ms")

    def test_gateways_drives_and_the_subscriber_go_on_across_a_kill_and_a_rerun(self) -> None:
        report = self.run_until_gateways_have_worked(*GATEWAYS_AND_A_KILL)
        self.assertGreater(report["tardy"], 0)
        self.run_until_gateways_have_worked()

    def test_the_ledger_is_checked_across_a_kill_and_a_rerun(self) -> None:
        code, errors, _ = self.run_port("--scale", "0.004", "--nodes", "3", "--unaligned", "--for", "2500ms",
                                        "--fault", "at=1s,node=1,kill=500ms")
        self.assertEqual(code, 0, errors)

        code, errors, report = self.run_port("--for", "2s")
        self.assertEqual(code, 0, errors)
        self.assertGreaterEqual(report["ledger"]["checked"], 3)
        self.assertGreater(report["ledger"]["moves"], 0)
        self.run_until_the_subscriber_has(report["ledger"]["checked"])

        code, errors, _ = self.run_port("--seed", "2")
        self.assertEqual(code, 1)
        self.assertIn("holds a port with seed 1, not 2", errors)

        statements = self.data / "port" / "statements.jsonl"
        statements.write_text(statements.read_text().replace('"balances":[', '"balances":[1,', 1))
        code, errors, report = self.run_port("--for", "1s")
        self.assertEqual(code, 1)
        self.assertIn("ledger: statement 1 at 1 s", errors)
        self.assertGreater(report["verify"]["violations"], 0)

    def emitted(self, federate: str) -> list[dict[str, Any]]:
        return [json.loads(line) for line in subprocess.check_output(
            [TAGWARDEN, "history", self.data, f"--federate={federate}", "--kind=message"],
            text=True).splitlines()]

    def test_free_running_sensors_share_no_tags_and_keep_the_ledger_exact_across_a_rerun(self) -> None:
        code, errors, _ = self.run_port("--scale", "0.004", "--nodes", "3", "--free-running", "--pinned",
                                        "--for", "2500ms", "--fault", "at=1s,node=1,kill=500ms")
        self.assertEqual(code, 0, errors)
        readings = [line["tag"]["time_ns"] for sensor in ("lidar[0]", "lidar[1]", "radar[0]", "pose[0]")
                    for line in self.emitted(sensor)]
        self.assertAlmostEqual(len(readings), 2.5 * (25 + 25 + 50 + 100), delta=8)
        self.assertEqual(len(set(readings)), len(readings))

        code, errors, report = self.run_port("--for", "2s")
        self.assertEqual(code, 0, errors)
        self.assertGreaterEqual(report["ledger"]["checked"], 3)
        self.assertGreater(report["ledger"]["moves"], 0)
        self.run_until_the_subscriber_has(report["ledger"]["checked"])

    def test_a_surge_multiplies_the_readings_of_the_largest_zones_alone(self) -> None:
        code, errors, report = self.run_port("--scale", "0.002", "--nodes", "2", "--surge", "5",
                                             "--for", "4400ms")
        self.assertEqual(code, 0, errors)
        quiet, busy = sorted(lay_out(0.002, 1, False, surge=5).zones, key=lambda zone: zone.surge)
        for zone, scans, layered in ((quiet, 8, False), (busy, 40, True)):
            lidar = self.emitted(f"lidar[{zone.machines[0]}]")
            start = lidar[100]["tag"]["time_ns"]
            self.assertEqual(start // 40_000_000, 100)
            surged = [line for line in lidar[100:] if line["tag"]["time_ns"] < start + 320_000_000]
            self.assertEqual([bool(line["value"]["layers"]) for line in surged], [layered] * scans)
        self.assertEqual(report["budgets"]["outside"]["owed"] * (len(quiet.machines) + len(busy.machines)),
                         report["budgets"]["avoid"]["owed"] * len(quiet.machines))
        self.run_until_the_subscriber_has(report["ledger"]["checked"])

    def test_vehicles_on_a_bad_radio_keep_the_ledger_exact_across_a_kill(self) -> None:
        report = self.run_until_gateways_have_worked("--scale", "0.004", "--nodes", "3", "--vehicles", "2",
                                                     "--radio", "--fault", "at=1s,node=1,kill=500ms")
        self.assertEqual(len(list(self.data.glob("keys/client-vehicle*.pem"))), 12)
        self.assertLessEqual({"cores", "fail_safe_stops"}, report["vehicles"].keys())
        self.assertGreater(report["ledger"]["moves"], 0)

    def test_a_process_whose_vehicles_are_at_work_says_why_it_fails(self) -> None:
        layout = lay_out(0.004, 1, False)
        order = commission(layout, draw_duties(layout)[0], self.data, [])
        order["commission"]["identity"] = ""
        with socket.create_server(("127.0.0.1", 0)) as silent:
            terminal = {"addresses": [f"127.0.0.1:{silent.getsockname()[1]}"], "data": str(self.data),
                        "seed": 1, "radio": False, "last_stop": 0}
            done = subprocess.run([VEHICLES], input=f"{json.dumps(terminal)}\n{json.dumps(order)}\njunk\n",
                                  capture_output=True, text=True, check=False, timeout=90)
        self.assertEqual(done.returncode, 1)
        self.assertIn("parse error", done.stderr)

    def test_a_backup_of_the_field_port_goes_on_to_an_exact_ledger_on_fewer_nodes(self) -> None:
        elsewhere = Path(self.enterContext(tempfile.TemporaryDirectory()))
        cuts: list[int] = []

        def has_run_on_after_a_backup() -> bool:
            if not cuts and '"number":2,' in self.printed():
                cuts.append(json.loads(subprocess.check_output([
                    TAGWARDEN, "backup", elsewhere / "backup", "--cluster", self.data / "cluster.toml",
                    "--json", "--timeout=90s"]))["tag"]["time_ns"])
            return bool(cuts) and f'"number":{cuts[0] // 10**9 + 3},' in self.printed()

        original = self.run_until(has_run_on_after_a_backup, *SMALL_FIELD)
        lost, self.data = self.data, elsewhere / "restored"
        subprocess.run([TAGWARDEN, "restore", elsewhere / "backup", lost / "port/federation.toml",
                        "--nodes=2", "--data", self.data], capture_output=True, check=True)
        for kept in ("keys", "port"):
            shutil.copytree(lost / kept, self.data / kept)
        shutil.copy(lost / "cluster.toml", self.data)
        # The driver's books go back to the backup's tag, as the runbook says. The spools stay as they are.
        outage = {"stopped_ns": cuts[0], "ended_as_outage": True}
        for name, edit in (("settings.json", {"nodes": 2}), ("reports/000000.json", outage)):
            path = self.data / "port" / name
            path.write_text(json.dumps(json.loads(path.read_text()) | edit))
        (self.data / "port/statements.jsonl").write_text("".join(
            line for line in self.printed().splitlines(True)
            if json.loads(line)["tag"]["time_ns"] <= cuts[0]))
        lost_seconds = original["ledger"]["checked"] - cuts[0] // 10**9
        # The statements since the backup are made up at once, so only later ones show that it has run on.
        restored = self.run_until(self.statements_ahead(0, lost_seconds + 1).__next__)
        self.assertEqual(restored["verify"]["violations"], 0)
        self.assertGreaterEqual(restored["ledger"]["moves"], max(original["ledger"]["moves"], 1))

    def records(self, *arguments: str) -> list[dict[str, Any]]:
        return [json.loads(line) for line in subprocess.run(
            [TAGWARDEN, "history", self.data, *arguments], capture_output=True, text=True, check=False
        ).stdout.splitlines()]

    def test_a_carrier_that_crosses_is_always_in_a_picture_and_always_commanded(self) -> None:
        report = self.run_until(lambda: '"number":10,' in self.printed(), *SMALL_FIELD, "--seed", "19")
        self.assertGreater(report["vehicles"]["crossings"], 0)
        self.assertEqual(report["verify"]["violations"], 0)
        sent: dict[str, list[int]] = {}
        for bank in ("zone", "guard"):
            for line in self.emitted(bank):
                sent.setdefault(line["output"], []).append(line["tag"]["time_ns"])
        with (self.data / "port" / "seats.csv").open() as table:
            seats = list(csv.DictReader(table))
        tenures = {(line["federate"], line["first"]["time_ns"]): line
                   for line in self.records("--kind=tenure", "--federate=guard")}
        self.assertIn("parked", [tenure["sign"] for tenure in tenures.values()])
        stays: dict[str, list[tuple[list[int], list[int], str]]] = {}
        for (guard, first), tenure in sorted(tenures.items(), key=lambda item: item[0][1]):
            seat = seats[int(guard.removeprefix("guard[")[:-1])]
            last = tenure["last"]["time_ns"] if tenure["last"] else math.inf
            ticks, pictured, commands = (
                [tag for tag in sent.get(output, []) if first <= tag < last]
                for output in (f"zone[{seat['zone']}].picture",
                               f"zone[{seat['zone']}].neighbours[{seat['seat']}]", f"{guard}.brake"))
            self.assertEqual(pictured, ticks[len(ticks) - len(pictured):])
            stays.setdefault(tenure["holder"], []).append((pictured, commands, tenure["sign"]))
        handovers = [(old, new) for own in stays.values() for old, new in itertools.pairwise(own)
                     if old[2] == "left"]
        self.assertTrue(handovers)
        for (pictured, commands, _), (next_pictured, next_commands, _) in handovers:
            self.assertLessEqual(next_pictured[0], next_commands[0])
            self.assertLess(next_commands[0], min(pictured[-1], commands[-1]))

    def test_a_vehicle_in_a_dead_spot_is_owed_its_decisions_and_bills_exactly(self) -> None:
        def late_readings() -> list[tuple[str, int]]:
            own = {line["federate"] for line in self.records("--kind=tenure") if line["holder"] == "vehicle7"}
            return [(line["input"], line["intended"]["time_ns"]) for line in self.records("--kind=tardy")
                    if line["sender"] in own]

        def progress() -> Iterator[bool]:
            for number in itertools.count(5, 3):
                while f'"number":{number},' not in self.printed():
                    yield False
                yield bool(late_readings())

        # On a slow host it may have no seat yet, or its zone may be too far behind to time it out.
        spots = [f"--fault=at={at}s,vehicle=7,cut=300ms" for at in range(3, 120, 3)]
        report = self.run_until(progress().__next__, *SMALL_FIELD, *spots)
        avoid = report["budgets"]["avoid"]
        lapses = report["vehicles"]["lapses"]
        self.assertEqual(sum(lapse["missed"] for lapse in lapses), avoid["owed"] - avoid["on_time"])
        self.assertTrue(any(lapse["from_ns"] < 3.15e9 < lapse["until_ns"] and lapse["missed"] >= 25
                            for lapse in lapses), lapses)
        self.assertGreater(report["vehicles"]["fail_safe_stops"], 0)
        self.assertEqual(report["verify"]["violations"], 0)
        late = late_readings()
        self.assertTrue(late)
        self.assertEqual(len(late), len(set(late)))

    def test_a_vehicle_stops_in_a_dead_spot_and_is_served_again_after_it(self) -> None:
        report = self.run_until(lambda: '"number":12,' in self.printed(), *SMALL_FIELD, *AT_LEISURE,
                                "--fault", "at=4s,vehicle=7,cut=4s")
        self.assertEqual(len(report["vehicles"]["dead_spots"]), 1)
        self.assertGreater(report["vehicles"]["fail_safe_stops"], 0)
        self.assertEqual(report["verify"]["violations"], 0)

    def test_a_carrier_is_retired_and_another_commissioned_among_the_live_changes(self) -> None:
        edits = self.data / "port" / "edits.json"
        modules = set()

        def has_made_them() -> bool:
            made = json.loads(edits.read_text() or "{}") if edits.exists() else {}
            modules.add(made.get("module"))
            return ("port_next.so" in modules and made.get("module") == "port_grown.so"
                    and '"number":9,' in self.printed())

        report = self.run_until(has_made_them, *SMALL_FIELD, *AT_LEISURE, "--grow", "--vehicles=2")
        self.assertEqual((report["vehicles"]["retired"], report["vehicles"]["commissioned"]), (1, 1))
        self.assertEqual(report["verify"]["violations"], 0)
        signs = {line["holder"]: line["sign"] for line in self.records("--kind=tenure", "--federate=move")}
        self.assertEqual((signs["vehicle0"], signs["vehicle12"]), ("left", "on"))

    def test_gateways_are_refused_with_other_sensors(self) -> None:
        for flag in ("--free-running", "--surge"):
            code, errors, _ = self.run_port("--gateways", "2", flag)
            self.assertEqual(code, 1)
            self.assertIn(f"{flag} changes the sensors in the nodes", errors)

    def run_with_gateways_to_a_set_end(self, *arguments: str) -> dict[str, Any]:
        """The clock does not wait for the nodes, so a slow start may leave the drives no command to get."""
        code, errors, report = self.run_port(*arguments)
        avoid = report["budgets"]["avoid"]
        missed = ["port: some drives never got a command, so their figures are the nodes'"] * (
            avoid["timed_by_clients"] != avoid["owed"])
        failures = [line for line in errors.splitlines() if line.startswith(("port: ", "tagwarden: "))]
        self.assertEqual((code, failures, report["verify"]["violations"]), (len(missed), missed, 0), errors)
        self.assertIn("Stopped at tag", errors)
        return report

    def test_gateways_keep_the_ledger_exact_across_a_kill_and_a_rerun(self) -> None:
        self.run_with_gateways_to_a_set_end(*GATEWAYS_AND_A_KILL, "--for", "2500ms")
        # `up` writes the cluster file before the run begins. Certificates made later would take from the run.
        made = [file.stat().st_mtime_ns for file in self.data.glob("keys/client-gateway*.pem")]
        self.assertEqual(len(made), 2)
        self.assertLessEqual(max(made), (self.data / "cluster.toml").stat().st_mtime_ns)

        report = self.run_with_gateways_to_a_set_end("--for", "2s")
        self.assertGreaterEqual(report["ledger"]["checked"], 3)
        self.assertGreater(report["ledger"]["moves"], 0)
        if report["ledger"]["awaited"]:
            self.run_until_gateways_have_worked()
