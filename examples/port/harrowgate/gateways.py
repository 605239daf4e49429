"""Runs the machines' sensors and drives in client processes."""

import json
import os
import re
import signal
import subprocess
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .files import machine_rows
from .home import Home, Refusal
from .layout import Layout
from .processes import ENDS_WITH_US, GATEWAY, TAGWARDEN

Machines = list[dict[str, object]]

SENSOR_FAULT = re.compile(r"federates\s*=\s*((?:lidar|radar|pose|move)\b(?:\[[^\]]*\])?)")
UNITS_NS = {"ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9, "min": 60 * 10**9, "h": 3600 * 10**9,
            "d": 86_400 * 10**9}
TEN_YEARS_NS = 3650 * UNITS_NS["d"]


def field_ns(fault: str, key: str, default: int = 0) -> int:
    found = re.search(rf"\b{key}\s*=\s*([0-9.]+)\s*([a-z]+)", fault)
    return round(float(found[1]) * UNITS_NS[found[2]]) if found else default


def late_feeds(faults: list[str]) -> Iterator[dict[str, object]]:
    """The faults that make sensors late. `tagwarden up` has checked them, but cannot act on them."""
    for fault in faults:
        if ports := SENSOR_FAULT.search(fault):
            at_ns = field_ns(fault, "at")
            yield {"ports": ports[1], "from_ns": at_ns, "delay_ns": field_ns(fault, "delay"),
                   "until_ns": at_ns + field_ns(fault, "for", TEN_YEARS_NS)}


def machines(layout: Layout) -> Iterator[dict[str, object]]:
    for number, row in enumerate(machine_rows(layout, None)):
        yield {"number": number, "zone": row["zone"], "ahead": row["ahead"],
               **{f"{key}_ns": int(str(row[key]).removesuffix("ns"))
                  for key in ("phase", "lidar_phase", "radar_phase")}}


class Gateways:
    """Each process is one client, which serves a run of neighbouring machines."""

    def __init__(self, home: Home, layout: Layout, count: int, faults: list[str], deadline_ms: int) -> None:
        if count > len(layout.ahead):
            raise Refusal(f"{count} gateways are more than the {len(layout.ahead)} machines at this scale")
        self._home = home
        self._seed = layout.seed
        self._faults = faults
        self._deadline_ns = deadline_ms * 10**6
        rows = list(machines(layout))
        self._clients = {
            f"gateway{number}": rows[number * len(rows) // count:(number + 1) * len(rows) // count]
            for number in range(count)}
        self._processes: list[subprocess.Popen[str]] = []

    def _identity(self, name: str) -> Path:
        return self._home.data / "keys" / f"client-{name}.pem"

    def certify(self) -> None:
        """Call it before the run, whose clock does not wait. A node rations its time by certificate, so
        clients that shared one would share one ration."""
        # `up` has yet to write the real cluster file, and certifies the other nodes when it does.
        cluster = self._home.folder / "first-node.toml"

        def certify_one(client: tuple[str, Machines]) -> None:
            name, share = client
            own = f"[{share[0]['number']}..{share[-1]['number']}]"
            subprocess.run([TAGWARDEN, "certify", "--cluster", cluster, "--keys", self._home.data / "keys",
                            f"--client={name}", f"--session={name}",
                            *(f"--publish={bank}{own}" for bank in ("lidar", "radar", "pose", "move")),
                            f"--subscribe=guard{own}"], check=True, capture_output=True)

        lacking = [client for client in self._clients.items() if not self._identity(client[0]).exists()]
        if not lacking:
            return
        cluster.write_text('[[node]]\nname = "node0"\nhost = "127.0.0.1"\nport = 7400\n')
        certify_one(lacking[0])  # The first may have to make the authority.
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(certify_one, lacking[1:]))
        cluster.unlink()

    def start(self) -> None:
        data = self._home.data
        nodes = tomllib.loads((data / "cluster.toml").read_text())["node"] if self._clients else []
        for name, share in self._clients.items():
            orders = self._home.folder / f"{name}.json"
            orders.write_text(json.dumps({
                "session": name,
                "addresses": [f"{node['host']}:{node['port']}" for node in nodes],
                "identity": str(self._identity(name)), "data": str(data), "seed": self._seed,
                "machines": share, "deadline_ns": self._deadline_ns, "late": list(late_feeds(self._faults))}))
            with orders.open() as file:
                self._processes.append(subprocess.Popen(
                    [*ENDS_WITH_US, GATEWAY], stdin=file, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                    text=True, start_new_session=True))

    def finish(self) -> tuple[dict[str, float], list[str]]:
        """Ends them all. Returns the sums of their figures, and their failures."""
        totals: Counter[str] = Counter(processes=len(self._processes))
        failures = []
        for process in self._processes:
            process.terminate()
        for number, process in enumerate(self._processes):
            figures, errors = process.communicate()
            if process.returncode == 0:
                totals.update(json.loads(figures))
            elif process.returncode == -signal.SIGTERM:
                failures.append(f"gateway process {number} never got to work")
            else:
                failures.append(f"gateway process {number} failed with {process.returncode}: "
                                f"{errors.strip()}")
        return dict(totals), failures

    def summary(self, totals: dict[str, float]) -> str:
        return f"{len(self._clients):,} gateways " + (
            "on {cores:.2f} cores: {readings:,} readings sent and {dropped_readings:,} dropped; "
            "{fresh_commands:,} fresh commands, {stale_commands:,} stale, "
            "{fail_safe_stops:,} fail-safe stops").format_map(Counter(totals))
