"""Changes a margin, a maxwait, the tariff, the guards' code and the nodes with `tagwarden apply`."""

import dataclasses
import json
import re
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .home import Home, Refusal
from .processes import TAGWARDEN

SECONDS = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1, "min": 60, "h": 3600, "d": 86400}
SPREAD_OF_AN_ENDLESS_RUN_S = 10
SHORTEST_RUN_WITH_MOVES_S = 60


@dataclass(frozen=True)
class Edits:
    """How the settings in force differ from the template's."""
    clearance_mm: int = 3000
    guards_maxwait: str = "auto"
    surcharges: tuple[tuple[int, int], ...] = ()  # From each tag on, the cents that a move costs extra.
    module: str = "port.so"

    def made_in(self, text: str) -> str:
        if self == Edits():
            return text
        guard = f'params.clearance = {self.clearance_mm}\nmaxwait = "{self.guards_maxwait}"'
        text = re.sub(r'(?s)(\[federate\.guard\].*?)maxwait = "auto"', rf"\g<1>{guard}", text, count=1)
        text = text.replace('module = "port.so"', f'module = "{self.module}"')
        cents = self.surcharges[-1][1] if self.surcharges else 0
        return text.replace("[federate.tally]", f"[federate.tally]\nparams.surcharge_cents = {cents}")


def seconds_of(duration: str) -> float:
    found = re.fullmatch(r"([0-9.]+) *([a-z]+)", duration)
    if not found or found[2] not in SECONDS:
        raise Refusal(f"{duration!r} is not a duration")
    return float(found[1]) * SECONDS[found[2]]


class Changes:
    def __init__(self, home: Home, federation: Path, grown: bool = False) -> None:
        """Makes earlier runs' edits in the file again, since `up` takes only the version in force."""
        self._home = home
        self._kept = home.folder / "edits.json"
        self._template = federation.read_text()
        self._ended = threading.Event()
        self._thread: threading.Thread | None = None
        self._failures: list[str] = []
        self.applied: list[dict[str, Any]] = []
        self._first_module = "port_grown.so" if grown else Edits.module
        self.edits = Edits(module=self._first_module)
        if self._kept.exists() and (home.data / "cluster.toml").exists():
            kept = json.loads(self._kept.read_text())
            self.edits = Edits(**kept | {"surcharges": tuple(map(tuple, kept["surcharges"]))})
        else:
            self._kept.unlink(missing_ok=True)
        federation.write_text(self.edits.made_in(self._template))

    def start(self, run_for: str) -> None:
        spread_s = SPREAD_OF_AN_ENDLESS_RUN_S if run_for == "forever" else seconds_of(run_for)
        self._thread = threading.Thread(target=self._make_all, args=(spread_s,), daemon=True)
        self._thread.start()

    def finish(self) -> list[str]:
        self._ended.set()
        if self._thread:
            self._thread.join()
        return self._failures

    def _apply(self, edits: Edits, *options: str) -> dict[str, Any]:
        file = self._home.folder / "edited.toml"
        file.write_text(edits.made_in(self._template))
        done = subprocess.run([TAGWARDEN, "apply", file, "--cluster", self._home.data / "cluster.toml",
                               "--json", *options], capture_output=True, text=True, check=False)
        result: dict[str, Any] = json.loads(done.stdout or "{}")
        if result.get("result") not in ("in force", "decided", "dry run"):
            raise Refusal("; ".join(result.get("obstacles", [])) or done.stderr.strip())
        return result

    def _wider_margin(self) -> Edits:
        return dataclasses.replace(self.edits, clearance_mm=self.edits.clearance_mm + 100)

    def _other_maxwait(self) -> Edits:
        """From "auto" to 1 ms less than the shortest that was derived, and back in the next run."""
        if self.edits.guards_maxwait != "auto":
            return dataclasses.replace(self.edits, guards_maxwait="auto")
        listed = self._apply(dataclasses.replace(self.edits, guards_maxwait="1ms"), "--dry-run")["edits"]
        derived_s = min(seconds_of(edit["before"].removeprefix("auto (").removesuffix(")"))
                        for edit in listed if edit["name"].startswith("guard["))
        return dataclasses.replace(self.edits, guards_maxwait=f"{round(derived_s * 1e6) - 1000}us")

    def _higher_tariff(self) -> Edits:
        earlier = self.edits.surcharges
        return dataclasses.replace(self.edits, surcharges=(*earlier, (0, 100 * (len(earlier) + 1))))

    def _another_node(self) -> Edits:
        cluster = self._home.data / "cluster.toml"
        number = max(map(int, re.findall(r"node(\d+)", cluster.read_text()))) + 1
        with socket.socket() as free, cluster.open("a") as file:
            free.bind(("127.0.0.1", 0))
            port = free.getsockname()[1]
            file.write(f'[[node]]\nname = "node{number}"\nhost = "127.0.0.1"\nport = {port}\n')
        return self.edits

    def _without_oldest_node(self) -> Edits:
        cluster = self._home.data / "cluster.toml"
        settings, _, *others = cluster.read_text().split("[[node]]")
        cluster.write_text("[[node]]".join([settings, *others]))
        return self.edits

    def _make(self, setting: str, edits: Edits) -> None:
        began = time.monotonic()
        result = self._apply(edits, "--trial=500ms")
        self.applied.append({"setting": setting, "version": result["version"], "edits": len(result["edits"]),
                             "seconds": round(time.monotonic() - began, 3)})
        if edits.surcharges != self.edits.surcharges:
            from_its_tag = (result["from"]["time_ns"], edits.surcharges[-1][1])
            edits = dataclasses.replace(edits, surcharges=(*edits.surcharges[:-1], from_its_tag))
        self.edits = edits
        self._kept.write_text(json.dumps(dataclasses.asdict(edits)))

    def _make_all(self, spread_s: float) -> None:
        began = time.monotonic()
        steps: dict[str, Callable[[], Edits]] = {
            "margin": self._wider_margin, "maxwait": self._other_maxwait, "tariff": self._higher_tariff,
            "code": lambda: dataclasses.replace(self.edits, module="port_next.so"),
            "code again": lambda: dataclasses.replace(self.edits, module=self._first_module)}
        if spread_s >= SHORTEST_RUN_WITH_MOVES_S:
            steps = {"new node": self._another_node, "retirement": self._without_oldest_node} | steps
        for number, (setting, edit) in enumerate(steps.items(), 1):
            try:
                if self._ended.wait(began + spread_s * number / (len(steps) + 3) - time.monotonic()):
                    raise Refusal("the run ended first")
                self._make(setting, edit())
            except Refusal as refusal:
                self._failures.append(f"the {setting} was not changed: {refusal}")
