"""Runs a small port on real processes."""

import json
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from .layout import lay_out
from .processes import TAGWARDEN

RUN = Path(__file__).resolve().parent.parent / "run"


class DriverTest(unittest.TestCase):
    def setUp(self) -> None:
        self.data = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_port(self, *arguments: str) -> tuple[int, str, dict[str, Any]]:
        report = self.data / "report.json"
        done = subprocess.run([RUN, "--data", self.data, "--report", report, "--verify", *arguments],
                              capture_output=True, text=True, check=False)
        return done.returncode, done.stderr, json.loads(report.read_text() or "{}")

    def run_until_the_subscriber_has(self, statements: int, *arguments: str) -> None:
        printed = self.data / "port" / "statements.jsonl"
        report = self.data / "report.json"
        deadline = time.monotonic() + 120

        def has_them() -> bool:
            return printed.exists() and f'"number":{statements},' in printed.read_text()

        if has_them():
            return
        with tempfile.TemporaryFile("w+") as errors, subprocess.Popen(
                [RUN, "--data", self.data, "--report", report, "--verify", "--for", "forever", *arguments],
                stdout=subprocess.DEVNULL, stderr=errors) as port:
            while not (in_time := has_them()) and port.poll() is None and time.monotonic() < deadline:
                time.sleep(0.05)
            port.send_signal(signal.SIGINT)
            code = port.wait()
            errors.seek(0)
            self.assertEqual((in_time, code), (True, 0), errors.read())
        self.assertLessEqual(json.loads(report.read_text())["ledger"]["checked"], statements + 10)

    def test_the_subscriber_reads_on_across_a_kill(self) -> None:
        self.run_until_the_subscriber_has(3, "--scale", "0.004", "--nodes", "3", "--free-running", "--pinned",
                                          "--fault", "at=1s,node=1,kill=500ms")

    def test_the_subscriber_reads_on_across_a_kill_with_unaligned_tags(self) -> None:
        self.run_until_the_subscriber_has(3, "--scale", "0.004", "--nodes", "3", "--unaligned",
                                          "--fault", "at=1s,node=1,kill=500ms")

    def test_the_subscriber_reads_on_across_a_kill_with_gateways(self) -> None:
        self.run_until_the_subscriber_has(
            3, "--scale", "0.004", "--nodes", "3", "--gateways", "2", "--unaligned",
            "--fault", "at=1s,node=1,kill=500ms", "--fault", "at=0s,federates=lidar[0..1],delay=1s")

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

    def test_gateways_are_refused_with_other_sensors(self) -> None:
        for flag in ("--free-running", "--surge"):
            code, errors, _ = self.run_port("--gateways", "2", flag)
            self.assertEqual(code, 1)
            self.assertIn(f"{flag} changes the sensors in the nodes", errors)

    def test_gateways_keep_the_ledger_exact_across_a_kill_and_a_rerun(self) -> None:
        code, errors, report = self.run_port(
            "--scale", "0.004", "--nodes", "3", "--gateways", "2", "--unaligned", "--for", "2500ms",
            "--fault", "at=1s,node=1,kill=500ms", "--fault", "at=0s,federates=lidar[0..1],delay=1s")
        self.assertEqual(code, 0, errors)
        self.assertEqual(report["budgets"]["avoid"]["timed_by_clients"], report["budgets"]["avoid"]["owed"])
        self.assertGreater(report["tardy"], 0)
        # `up` writes the cluster file before the run begins. Certificates made later would take from the run.
        made = [file.stat().st_mtime_ns for file in self.data.glob("keys/client-gateway*.pem")]
        self.assertEqual(len(made), 2)
        self.assertLessEqual(max(made), (self.data / "cluster.toml").stat().st_mtime_ns)

        code, errors, report = self.run_port("--for", "2s")
        self.assertEqual(code, 0, errors)
        self.assertGreaterEqual(report["ledger"]["checked"], 3)
        self.assertGreater(report["ledger"]["moves"], 0)
        if report["ledger"]["awaited"]:  # A few more give the gateways time to join that run too.
            self.run_until_the_subscriber_has(report["ledger"]["checked"] + 3)
