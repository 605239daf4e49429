"""Runs each machine as a client of its own, and counts the decisions that they were owed."""

import contextlib
import dataclasses
import json
import os
import queue
import re
import shutil
import subprocess
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .changes import SPREAD_OF_AN_ENDLESS_RUN_S, seconds_of
from .gateways import TEN_YEARS_NS, field_ns
from .home import Home, Refusal
from .layout import DEADLINE_MS, JITTER_NS, TALLY_FAN_IN, TICK_NS, Layout
from .processes import ENDS_WITH_US, TAGWARDEN, VEHICLES
from .roster import NEVER_NS, SECOND_NS, Duty, draw_duties, is_carrier

RADIO_FAULT = re.compile(r"\bvehicles?\s*=\s*([0-9.]+)")
SENSOR_FAULT = re.compile(r"federates\s*=\s*(lidar|radar|pose|move)\b(?:\[([^\]]*)\])?")
WARM_UP_NS = 2 * SECOND_NS
NOTICE_NS = SECOND_NS  # From an order until the vehicle begins or ends its work.
LONGEST_LEAVE_S = 30
BETWEEN_LAPSES_NS = 10 * TICK_NS


def numbers_in(pattern: str, count: int) -> Iterator[int]:
    for part in pattern.split(","):
        found = re.fullmatch(r"\s*(\d+)(\.\.(\d+)?(?:\s+by\s+([1-9]\d*))?)?\s*", part)
        if not found or int(found[3] or found[1]) >= count:
            raise Refusal(f"{pattern!r} does not name some of the {count} vehicles")
        yield from range(int(found[1]), int(found[3] or (count - 1 if found[2] else found[1])) + 1,
                         int(found[4] or 1))


def spells(faults: list[str], count: int) -> dict[int, list[dict[str, object]]]:
    """By machine, the faults that the vehicles act on."""
    by_machine: dict[int, list[dict[str, object]]] = {}
    for fault in faults:
        if radio := RADIO_FAULT.search(fault):
            part, pattern, length_ns = "radio", radio[1], field_ns(fault, "cut")
            if not length_ns:
                raise Refusal(f"expected a fault such as at=5s,vehicle=7,cut=300ms, not {fault!r}")
        elif sensor := SENSOR_FAULT.search(fault):
            part, pattern, length_ns = sensor[1], sensor[2] or "0..", field_ns(fault, "for", TEN_YEARS_NS)
        else:
            continue
        at_ns = field_ns(fault, "at")
        for machine in numbers_in(pattern, count):
            by_machine.setdefault(machine, []).append(
                {"part": part, "from": at_ns, "until": at_ns + length_ns, "delay": field_ns(fault, "delay")})
    return by_machine


def commission(layout: Layout, duty: Duty, aboard: Path, faults: list[dict[str, object]],
               deadline_ms: int = DEADLINE_MS) -> dict[str, Any]:
    """The order that switches a vehicle on. Its certificate and spool are in `aboard`."""
    beats = layout.machine(layout.zones[duty.zones[0]], duty.post).sensors
    return {"commission": {
        **dataclasses.asdict(duty), "name": duty.name, "identity": str(aboard / f"client-{duty.name}.pem"),
        "spool": str(aboard / f"{duty.name}.spool"), "ahead": layout.ahead[duty.post],
        "tally": duty.post // TALLY_FAN_IN, "surges": [layout.zones[zone].surge for zone in duty.zones],
        "faults": faults,
        "deadline": deadline_ms * 10**6,
        **{sensor: {"first": beat.phase_ns, "period": beat.period_ns,
                    "length": JITTER_NS if layout.free_running else 0}
           for sensor, beat in beats.items()}}}


def measured_ticks(report: dict[str, Any]) -> range:
    first_ns, last_ns = report["started_ns"], report["stopped_ns"]
    first_ns += WARM_UP_NS if last_ns - first_ns >= 2 * WARM_UP_NS else 0
    return range(-(-first_ns // TICK_NS), last_ns // TICK_NS)


def find_lapses(ticks: range, duties: list[Duty], on_time: Counter[int]) -> list[dict[str, int]]:
    """The stretches of tags in which decisions were missed."""
    more_owed: Counter[int] = Counter()
    for duty in duties:
        for shift in duty.owed_ticks(ticks):
            more_owed[shift.start] += 1
            more_owed[shift.stop] -= 1
    lapses: list[dict[str, int]] = []
    owed = 0
    for tick in ticks:
        owed += more_owed[tick]
        if on_time[tick] >= owed:
            continue
        if not lapses or tick * TICK_NS - lapses[-1]["until_ns"] >= BETWEEN_LAPSES_NS:
            lapses.append({"from_ns": tick * TICK_NS, "missed": 0})
        lapses[-1]["until_ns"] = (tick + 1) * TICK_NS
        lapses[-1]["missed"] += owed - on_time[tick]
    return lapses


def as_bits(first: int, last: int, ticks: range) -> int:
    """One bit for each of `ticks`, set from `first` through `last`."""
    first, stop = max(first, ticks.start), min(last + 1, ticks.stop)
    return ((1 << (stop - first)) - 1) << (first - ticks.start) if first < stop else 0


def count_informed(ticks: range, uninformed: dict[str, list[list[int]]], vehicles: list[list[Any]]) -> int:
    """A decision is informed if a command came for it, and each one that did was."""
    blind: Counter[str] = Counter()
    for seat, stretches in uninformed.items():
        for first_ns, last_ns in stretches:
            blind[seat] |= as_bits(first_ns // TICK_NS, last_ns // TICK_NS, ticks)
    informed = 0
    for commands in vehicles:
        came = spoiled = 0
        for seat, first, last in commands:
            came |= (bits := as_bits(first, last, ticks))
            spoiled |= bits & blind[seat]
        informed += (came & ~spoiled).bit_count()
    return informed


def count_decisions(report: dict[str, Any], results: list[dict[str, Any]], duties: list[Duty]) -> list[str]:
    """The nodes count by seat, so they miss a vehicle that has none, and count one on a border twice.
    This puts the processes' results into the report, and returns the failures."""
    ticks = measured_ticks(report)
    figures: Counter[str] = Counter()
    got: Counter[str] = Counter()
    on_time_at: Counter[int] = Counter()
    for result in results:
        figures.update(result["figures"], processes=1)
        for tick, on_time, received, commands, datagrams in result["decisions"]:
            if tick in ticks:
                got.update(on_time=on_time, received=received, commands=commands, datagrams=datagrams)
                on_time_at[tick] += on_time
    lapses = find_lapses(ticks, duties, on_time_at)
    report["vehicles"] = {**figures, "lapses": lapses}
    report["messages_per_second"] += got["commands"] * SECOND_NS / (max(1, len(ticks)) * TICK_NS)
    avoid = report["budgets"]["avoid"]
    avoid["by_seat"] = {key: avoid[key] for key in ("owed", "on_time", "informed", "missing")}
    avoid["by_seat"]["directly_informed"] = avoid.pop("directly_informed", avoid["informed"])
    informed = count_informed(ticks, avoid.pop("uninformed_seats", {}),
                              [each for result in results for each in result["stretches"]])
    owed = sum(duty.owed(ticks) for duty in duties)
    report["vehicles"]["datagrams_per_tick"] = got["datagrams"] / max(1, owed)
    avoid.update(owed=owed, on_time=got["on_time"], informed=informed,
                 missing=owed - got["received"], timed_by_clients=owed)
    print("vehicles: {readings:,} readings sent and {dropped_readings:,} dropped; "
          "{crossings:,} crossings, {fail_safe_stops:,} fail-safe stops".format_map(figures))
    print(f"at the vehicles: {owed:,} decisions owed, {avoid['on_time'] / max(1, owed):.3%} on time, "
          f"{avoid['informed'] / max(1, owed):.3%} informed; "
          f"{report['messages_per_second']:,.0f} messages a second with the commands")
    for lapse in sorted(lapses, key=lambda lapse: -lapse["missed"])[:5]:
        print(f"  {lapse['from_ns'] / SECOND_NS:.2f} s to {lapse['until_ns'] / SECOND_NS:.2f} s: "
              f"{lapse['missed']:,} missed")
    idle = figures["never_connected"]
    return [f"{idle} vehicles never got to work"] if idle else []


def spools_in(results: list[dict[str, Any]]) -> dict[str, list[int]]:
    return {name: counts for result in results for name, counts in result["spools"].items()}


def cpu_seconds(process: "subprocess.Popen[str]") -> float:
    user, system = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


class Vehicles:
    def __init__(self, home: Home, layout: Layout, processes: int, faults: list[str], radio: bool,
                 deadline_ms: int) -> None:
        self._home = home
        self._layout = layout
        self._count = min(processes, len(layout.ahead))
        self._radio = radio
        self._deadline_ms = deadline_ms
        self._spells = spells(faults, len(layout.ahead))
        self.half_are_grown = False  # Every other process has the later version of the messages.
        self._processes: list[subprocess.Popen[str]] = []
        self._threads: list[threading.Thread] = []
        self._left: queue.SimpleQueue[str] = queue.SimpleQueue()
        self.results: list[dict[str, Any]] = []
        self._dead_spots: list[dict[str, float]] = []
        self._cpu: list[tuple[int, float]] = []  # Tags, and the seconds used by then.
        self._ended = threading.Event()
        self._origin_ns = 0
        self._renewed: dict[str, int] = {}
        self._failures: list[str] = []
        self._log = home.folder / "vehicles.log"
        self._aboard = home.folder / "vehicles"  # What they have on their own disks.
        self._aboard.mkdir(exist_ok=True)
        self._terms = home.terms
        self.duties = draw_duties(layout)
        if self._terms.exists():
            self.duties = [
                dataclasses.replace(self.duties[post], machine=machine, commissioned=first, retired=last)
                for machine, (post, first, last) in enumerate(json.loads(self._terms.read_text()))]

    def _in_service(self) -> list[Duty]:
        """One that was to retire may not have left yet."""
        return [duty for duty in self.duties
                if duty.retired == NEVER_NS or self._identity(duty.name).exists()]

    def _identity(self, name: str) -> Path:
        return self._aboard / f"client-{name}.pem"

    def _certify(self, *arguments: str) -> None:
        # `up` may have yet to write the real cluster file, and certifies the other nodes when it does.
        cluster = self._home.folder / "first-node.toml"
        if not cluster.exists():
            cluster.write_text('[[node]]\nname = "node0"\nhost = "127.0.0.1"\nport = 7400\n')
        subprocess.run([TAGWARDEN, "certify", "--cluster", cluster, "--keys", self._home.data / "keys",
                        *arguments], check=True, stdout=subprocess.DEVNULL)

    def _issue(self, duties: list[Duty]) -> None:
        names = self._home.folder / "new-vehicles.txt"
        names.write_text("".join(f"{duty.name}\n" for duty in duties))
        self._certify(f"--clients={names}", "--pool=near", "--pool=shift")
        for duty in duties:
            shutil.copy(self._home.data / "keys" / self._identity(duty.name).name, self._aboard)

    def certify(self) -> None:
        """Call it before the run, whose clock does not wait."""
        if lacking := [duty for duty in self._in_service() if not self._identity(duty.name).exists()]:
            self._issue(lacking)
            shutil.copy(self._home.data / "keys" / "trusted.pem", self._aboard)

    def _now_ns(self) -> int:
        return time.time_ns() - self._origin_ns

    def _tell(self, duty: Duty, order: dict[str, object]) -> None:
        process = self._processes[duty.post * self._count // len(self._layout.ahead)]
        print(json.dumps(order), file=process.stdin, flush=True)

    def _switch_on(self, duty: Duty) -> None:
        self._tell(duty, commission(self._layout, duty, self._aboard, self._spells.get(duty.machine, []),
                                    self._deadline_ms))

    def _read(self, process: "subprocess.Popen[str]") -> None:
        for news in map(json.loads, process.stdout or []):
            if "left" in news:
                self._left.put(news["left"])
            elif "dead_spot" in news:
                self._dead_spots.append(news["dead_spot"])
            elif "origin" in news:
                self._origin_ns = news["origin"]
            else:
                self.results.append(news)

    def _watch_cpu(self) -> None:
        while not self._ended.wait(0.25):
            if self._origin_ns:
                self._cpu.append((self._now_ns(), sum(map(cpu_seconds, self._processes))))

    def start(self) -> None:
        nodes = tomllib.loads((self._home.data / "cluster.toml").read_text())["node"]
        terminal = {"addresses": [f"{node['host']}:{node['port']}" for node in nodes],
                    "data": str(self._home.data), "seed": self._layout.seed, "radio": self._radio,
                    "last_stop": self._home.last_stop_ns()}
        with self._log.open("w") as log:
            for _ in range(self._count):
                is_grown = self.half_are_grown and len(self._processes) % 2 == 0
                program = VEHICLES.with_name("port_vehicles_grown") if is_grown else VEHICLES
                process = subprocess.Popen([*ENDS_WITH_US, program], stdin=subprocess.PIPE, text=True,
                                           stdout=subprocess.PIPE, stderr=log, start_new_session=True)
                print(json.dumps(terminal), file=process.stdin)
                self._processes.append(process)
        self._threads = [threading.Thread(target=self._read, args=(process,), daemon=True)
                         for process in self._processes]
        self._threads.append(threading.Thread(target=self._watch_cpu, daemon=True))
        for thread in self._threads:
            thread.start()
        # In turn, so that all the processes connect theirs side by side.
        share = -(-len(self._layout.ahead) // self._count)
        for duty in sorted(self._in_service(), key=lambda duty: duty.post % share):
            self._switch_on(duty)

    def _keep_terms(self) -> None:
        terms = [(duty.post, duty.commissioned, duty.retired) for duty in self.duties]
        self._terms.write_text(json.dumps(terms))

    def _retire_some(self) -> int:
        """One machine in thirty signs off and is switched off. Then one command retires each."""
        carriers = [duty for duty in self.duties if is_carrier(duty.post) and duty.retired == NEVER_NS]
        count = max(1, len(self._layout.ahead) // 30)
        for duty in carriers[::len(carriers) // count][:count]:
            self.duties[duty.machine] = duty = dataclasses.replace(duty, retired=self._now_ns() + NOTICE_NS)
            self._tell(duty, {"retire": {duty.name: duty.retired}})
        self._keep_terms()
        for _ in [duty for duty in self._in_service() if duty.retired != NEVER_NS]:
            try:
                name = self._left.get(timeout=LONGEST_LEAVE_S)
            except queue.Empty:
                raise Refusal("a vehicle did not sign off") from None
            self._certify(f"--withdraw=client-{name}")
            self._identity(name).unlink(missing_ok=True)
        return count

    def _commission_some(self) -> int:
        """A new carrier takes each vacant post, with one command."""
        held = {duty.post for duty in self.duties if duty.retired == NEVER_NS}
        vacant = [post for post in range(len(self._layout.ahead)) if post not in held]
        for post in vacant:
            duty = dataclasses.replace(self.duties[post], machine=len(self.duties), retired=NEVER_NS)
            self._issue([duty])
            self.duties.append(dataclasses.replace(duty, commissioned=self._now_ns() + NOTICE_NS))
            self._keep_terms()
            self._switch_on(self.duties[-1])
        return len(vacant)

    def _renew(self, spread_s: float) -> None:
        try:
            while not self._ended.wait(0.1) and not (self._origin_ns and self._now_ns() > 0):
                pass
            for deed, do in (("retired", self._retire_some), ("commissioned", self._commission_some)):
                if self._ended.wait(spread_s / 8):
                    raise Refusal("the run ended first")
                self._renewed[deed] = do()
        except (Refusal, ValueError, OSError) as error:  # The last two, if a process has ended.
            self._failures.append(f"the carriers were not renewed: {error}")

    def start_renewal(self, run_for: str) -> None:
        spread_s = SPREAD_OF_AN_ENDLESS_RUN_S if run_for == "forever" else seconds_of(run_for)
        self._threads.append(threading.Thread(target=self._renew, args=(spread_s,), daemon=True))
        self._threads[-1].start()

    def finish(self) -> list[str]:
        """Ends them all, and returns their failures."""
        self._ended.set()
        for process in self._processes:
            with contextlib.suppress(BrokenPipeError):
                assert process.stdin
                process.stdin.close()
        for thread in self._threads:
            thread.join()
        return self._failures + [
            f"vehicle process {number} failed with {code}: {self._log.read_text().strip()[-500:]}"
            for number, process in enumerate(self._processes) if (code := process.wait()) != 0]

    def _cores(self, ticks: range) -> float:
        samples = [sample for sample in self._cpu if sample[0] // TICK_NS in ticks]
        if len(samples) < 2:
            return 0
        return (samples[-1][1] - samples[0][1]) * SECOND_NS / (samples[-1][0] - samples[0][0])

    def add_to(self, report: dict[str, Any]) -> list[str]:
        """Returns the failures."""
        failures = count_decisions(report, self.results, self.duties)
        cores = self._cores(measured_ticks(report))
        report["vehicles"].update(self._renewed, cores=cores, dead_spots=self._dead_spots)
        print(f"{len(self._layout.ahead):,} vehicles took {cores:.2f} cores")
        for spot in self._dead_spots[:10]:
            print("a vehicle stopped {stopped_after_ms:.0f} ms into a dead spot, and was served "
                  "{served_after_ms:.0f} ms after it".format_map(spot))
        report["changes_applied"] += sum(self._renewed.values())
        for deed, count in self._renewed.items():
            print(f"changes: {count} carriers were {deed}")
        return failures
