"""Vehicles that take seats, park, are killed and are forced off: fleet.toml and its recording."""

import contextlib
import json
import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO, Callable

from .clients import Client, DurableSubscriber, Publisher, Setting, Target, readers_away_for
from .record import note, whole_lines
from .recorder import Load, Stuck, find_origin, find_shards, stop, wait_for
from .watcher import Watcher
from .wiring import SECOND

RIDERS = [f"AGV-{number}" for number in range(4)]
CRANE = "crane"


class Vehicle(Client):
    """Each run is a shift through the same spool. It goes on from the number that the spool has taken."""

    def __init__(self, setting: Setting, name: str, rate: float) -> None:
        super().__init__(setting, name, "spooled")
        self.rate = rate
        self.last_shift: int | None = None
        self.gone_home = False

    def arguments(self) -> list[str]:
        place = [CRANE] if self.name == CRANE else ["moves", "--pool", "tally", "--holder", self.name]
        return ["publish", *place, "--spool", str(self.setting.folder / f"{self.name}.spool"),
                "--then", self.dice.choice(["parked", "left"])]

    def started(self, stdin: IO[bytes]) -> None:
        length_s = 0 if self.last_shift is not None else self.dice.uniform(0, self.setting.mean_life_s)
        threading.Thread(target=self.work, args=(stdin, len(self.outputs), length_s), daemon=True).start()

    def work(self, stdin: IO[bytes], run: int, length_s: float) -> None:
        ends, taken = time.monotonic() + length_s, None
        with stdin, contextlib.suppress(BrokenPipeError):
            while time.monotonic() < ends and run == len(self.outputs) and self.last_shift is None:
                if taken is None:
                    told = map(json.loads, whole_lines(self.outputs[run - 1]))
                    taken = next(told, {}).get("taken")
                else:
                    taken += 1
                    move = {"vehicle": self.name, "n": taken, "written_ns": self.setting.now()}
                    stdin.write(json.dumps(move).encode() + b"\n")
                time.sleep(1 / self.rate)

    def exited(self, code: int, said: str) -> None:
        """With 2, it was barred, the pool was full or the nodes were away."""
        if code not in (0, 2):
            super().exited(code, said)
        self.gone_home = code == 0 and self.last_shift is not None and len(self.outputs) > self.last_shift
        self.change_at = time.monotonic() + self.dice.uniform(0, 2)


class Gatehouse(Publisher):
    """A session whose lines sign its port off and on, so its replays do too."""

    parked = False

    def produce(self) -> None:
        while self.messages < (self.setting.now() - self.began) * self.rate / SECOND:
            self.messages += 1
            if self.values.random() < 0.05:
                self.parked = not self.parked
                self.add([{"sign": "parked" if self.parked else "on"}])
            elif not self.parked:
                self.add([{"value": {"vehicle": self.name, "n": self.messages, "written_ns": 0}}])


class FleetRecorder:
    def __init__(self, target: Target, federation: Path, folder: Path, load: Load) -> None:
        self.load = load
        folder.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(federation, folder / "fleet.toml")
        self.setting = Setting(target, folder, find_origin(target, load.patience_s), load.seed,
                               load.client_life_s / 2)
        note(folder, "origin", origin_ns=self.setting.origin_ns)
        note(folder, "placed", shards=find_shards(target, ["gate"], load.patience_s))
        self.vehicles = [Vehicle(self.setting, name, load.rate / 5) for name in (*RIDERS, CRANE)]
        self.gatehouse = Gatehouse(self.setting, "gate", False, load.rate)
        self.publishers: list[Publisher] = [self.gatehouse]
        self.office = DurableSubscriber(self.setting, "office")
        self.clients: list[Client] = [*self.vehicles, self.gatehouse, self.office]
        self.load_ends = time.monotonic() + load.seconds
        self.calm = threading.Event()

    def end_load(self) -> None:
        self.load_ends = 0

    def order(self, verb: str, vehicle: str) -> bool:
        command = self.setting.target.command(verb, *([] if vehicle == CRANE else ["--holder"]), vehicle)
        return subprocess.run(command, capture_output=True).returncode == 0

    def force_off_now_and_then(self) -> None:
        dice = random.Random(f"{self.load.seed} operator")
        while not self.calm.wait(dice.uniform(0, 2)):
            vehicle = dice.choice(self.vehicles).name
            if self.order("force-off", vehicle):
                since_ns = self.setting.now()
                time.sleep(dice.choice([0, 1, 4]))
                note(self.setting.folder, "barred", vehicle=vehicle, since_ns=since_ns,
                     until_ns=self.setting.now())
            wait_for("a readmission", self.load.patience_s, lambda: self.order("readmit", vehicle))

    def load_while(self, more: Callable[[], bool]) -> None:
        with ThreadPoolExecutor(1) as pool:
            operator = pool.submit(self.force_off_now_and_then)
            try:
                while more():
                    self.gatehouse.produce()
                    for client in self.clients:
                        if client is self.office and readers_away_for() is not None:
                            client.kill()
                        else:
                            client.tend(faults=True)
                    time.sleep(0.004)
            finally:
                self.calm.set()
            operator.result()

    def settle(self) -> int:
        """Every vehicle signs off, and the office must go on past that by itself."""
        def all_gone_home() -> bool:
            for vehicle in self.vehicles:
                if not vehicle.gone_home:
                    self.order("readmit", vehicle.name)  # A force-off that timed out may have come late.
                    vehicle.tend(faults=False)
            return all(vehicle.gone_home for vehicle in self.vehicles)

        def has_receipts() -> bool:
            self.gatehouse.tend(faults=False)
            return (self.gatehouse.last() or {}).get("line") == len(self.gatehouse.lines)

        def is_past_horizon() -> bool:
            self.office.tend(faults=False)
            last = self.office.last()
            return last is not None and last["tag"]["time_ns"] > horizon

        for vehicle in self.vehicles:
            vehicle.last_shift = len(vehicle.outputs)
        wait_for("every spool to be empty and signed off", self.load.patience_s, all_gone_home)
        wait_for("the gate to have every receipt", self.load.patience_s, has_receipts)
        horizon = self.setting.now() + SECOND
        wait_for("billing to go on with all parked", self.load.patience_s, is_past_horizon)
        return horizon

    def run(self, more_faults: Callable[[], bool] = lambda: False) -> None:
        folder = self.setting.folder
        try:
            with Watcher(self.setting.target, folder):
                self.load_while(lambda: time.monotonic() < self.load_ends or more_faults())
                note(folder, "settled", horizon_ns=self.settle())
            stop(self.setting.target, folder, self.load.patience_s)
        except Stuck as stuck:
            note(folder, "stuck", what=str(stuck), status=self.setting.target.ask("status"))
        finally:
            for client in self.clients:
                client.kill()
