"""Roamers on bad radios, which are killed, paused and forced off: roam.toml, its faults and its recording."""

import asyncio
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO, Callable

from .clients import Client, DurableSubscriber, Publisher, Setting, Target
from .edits import Edits
from .nodes import MOST_SKEW
from .radio import LASTING, Radio
from .record import last_line, note
from .recorder import Load, Stuck, find_origin, stop, wait_for
from .watcher import Watcher
from .wiring import SECOND

ZONES = 3  # As in roam.toml, which keeps the first three seats apart.
PERIODS_IN_A_DEADLINE = 4


def with_seats(text: str, seats: int) -> str:
    rows = ", ".join(f"{{ zone = {seat % ZONES} }}" for seat in range(seats))
    return text.replace('"seats.csv"', f"[{rows}]")


def write_federation(template: Path, file: Path, load: Load) -> None:
    """Zones are sometimes full. Every time in the file grows with the period."""
    text = re.sub(r'"(\d+)ms"', lambda old: f'"{int(old[1]) * load.period_ms // 10}ms"', template.read_text())
    file.write_text(with_seats(text, ZONES * (load.roamers * 2 // 3)))


class RoamFaults(Edits):
    """Most faults of the plain deck stop every zone. These leave the vehicles time to drive."""

    def extra_faults(self) -> list[Callable[[str], None]]:
        super().extra_faults()
        return [self.apply_settings, self.apply_with_a_stop, self.drain, *[self.calm, self.stutter] * 2,
                self.kill, self.pause, self.lose_a_node_in_a_stop]

    def text(self) -> str:
        """Each stop adds a seat."""
        text = self.nodes.federation.read_text().replace("tariff = 0", f"tariff = {self.tariff}")
        seats = len(tomllib.loads(text)["federate"]["guard"]["rows"])
        return with_seats(re.sub(r"\[\{ zone.*?\]", '"seats.csv"', text), seats + self.stops)

    def note_shards(self) -> None:
        """This record's checks need none."""

    def await_work(self, why: str) -> None:
        def has_gone_on() -> bool:
            pages = filter(None, map(last_line, self.nodes.record.glob("office.*.durable")))
            return any(page["tag"]["time_ns"] > after_ns for page in pages)

        after_ns = self.now() + SECOND
        wait_for(f"the office to go on {why}", self.patience_s, has_gone_on)

    def calm(self, _: str) -> None:
        self.await_health()
        time.sleep(4)

    def stutter(self, victim: str) -> None:
        """Pauses about as long as an heir waits, so that shards keep changing hands."""
        self.await_health()
        for node in (victim, *self.dice.choices(self.nodes.names, k=9)):
            self.nodes.send([node], signal.SIGSTOP)
            time.sleep(self.dice.choice([0.01, 0.03, 0.06, 0.2]))
            self.nodes.send([node], signal.SIGCONT)
            time.sleep(self.dice.uniform(0, 0.6))

    def drain(self, victim: str) -> None:
        self.await_health()
        self.nodes.target.ask("drain", victim)
        self.linger()
        undo = self.nodes.target.command("drain", victim, "--undo")
        wait_for("a drain to be undone", self.patience_s,
                 lambda: subprocess.run(undo, capture_output=True).returncode == 0)


class Roamer(Client):
    def __init__(self, setting: Setting, number: int, load: Load) -> None:
        name = f"AGV-{number}"
        super().__init__(setting, name, "roamed")
        self.period_ms, self.language = load.period_ms, load.languages[number % len(load.languages)]
        self.ports = [node["port"] for node in tomllib.loads(setting.target.cluster.read_text())["node"]]
        self.radio = Radio(self.ports, f"{setting.seed} {name} radio", LASTING[number % len(LASTING)])
        self.paused_until: float | None = None
        self.gone_home = False
        subprocess.run(setting.target.command("certify", "--client", name, "--pool", "near"), check=True,
                       stdout=subprocess.DEVNULL)

    def program(self) -> list[str]:
        target = self.setting.target
        if self.language == "c++":
            return [str(target.program.with_name("outside_roamer"))]
        return target.python("vehicle", self.language, str(target.origin_by_ns - MOST_SKEW))

    def command(self) -> list[str]:
        target = self.setting.target
        numbers = (len(self.outputs), self.dice.getrandbits(31), ZONES, self.period_ms,
                   self.period_ms * PERIODS_IN_A_DEADLINE)
        return ["setpriv", "--pdeathsig=KILL", *self.program(), self.name,
                *map(str, numbers), str(target.cluster.with_name("keys") / f"client-{self.name}.pem"),
                *(f"127.0.0.1:{port}" for port in self.ports)]

    def start(self) -> None:
        self.radio.inside.submit(super().start).result()

    def started(self, stdin: IO[bytes]) -> None:
        """It roams until that is closed."""

    def exited(self, code: int, said: str) -> None:
        self.gone_home = code == 0
        if code != 0:
            super().exited(code, said)

    def tend(self, faults: bool) -> None:
        super().tend(faults)
        if self.process is None:
            return
        if self.paused_until is not None:
            if time.monotonic() > self.paused_until or not faults:
                self.process.send_signal(signal.SIGCONT)
                self.paused_until = None
        elif faults and self.dice.random() < 0.002:
            note(self.setting.folder, "fault", kind="vehicle paused", output=self.outputs[-1].name)
            self.process.send_signal(signal.SIGSTOP)
            self.paused_until = time.monotonic() + self.dice.choice([0.02, 0.05, 0.2, 1.5])

    def go_home(self) -> bool:
        if not self.gone_home:
            self.tend(faults=False)
        if self.process and self.process.stdin:
            self.process.stdin.close()
        return self.gone_home


class RoamRecorder:
    def __init__(self, target: Target, federation: Path, folder: Path, load: Load) -> None:
        self.load = load
        shutil.copyfile(federation, folder / "roam.toml")
        self.setting = Setting(target, folder, find_origin(target, load.patience_s), load.seed,
                               load.client_life_s * 2)
        note(folder, "origin", origin_ns=self.setting.origin_ns)
        self.roamers = [Roamer(self.setting, number, load) for number in range(load.roamers)]
        self.books = [DurableSubscriber(self.setting, name) for name in ("office", "ledger")]
        self.publishers: list[Publisher] = []
        self.load_ends = time.monotonic() + load.seconds
        self.calm = threading.Event()
        self.ended = threading.Event()

    def order(self, verb: str, vehicle: str) -> bool:
        command = self.setting.target.command(verb, "--holder", vehicle)
        return subprocess.run(command, capture_output=True).returncode == 0

    def force_off_now_and_then(self) -> None:
        dice = random.Random(f"{self.load.seed} operator")
        while not self.calm.wait(dice.uniform(0, 5)):
            vehicle = dice.choice(self.roamers).name
            note(self.setting.folder, "forcing", vehicle=vehicle)
            if self.order("force-off", vehicle):
                since_ns = self.setting.now()
                time.sleep(dice.choice([0, 0.3, 2]))
                note(self.setting.folder, "barred", vehicle=vehicle, since_ns=since_ns,
                     until_ns=self.setting.now())
            wait_for("a readmission", self.load.patience_s, lambda: self.order("readmit", vehicle))

    async def run_radios(self) -> None:
        ended = asyncio.create_task(asyncio.to_thread(self.ended.wait))
        await asyncio.gather(*(roamer.radio.run(ended) for roamer in self.roamers))

    def load_while(self, more: Callable[[], bool]) -> None:
        with ThreadPoolExecutor(1) as pool:
            operator = pool.submit(self.force_off_now_and_then)
            try:
                while more():
                    for client in (*self.roamers, *self.books):
                        client.tend(faults=True)
                    time.sleep(0.01)
            finally:
                self.calm.set()
                self.calm_the_vehicles()
            operator.result()

    def calm_the_vehicles(self) -> None:
        for roamer in self.roamers:
            roamer.radio.is_calm = True
            roamer.tend(faults=False)

    def settle(self) -> int:
        """With no more faults, every zone must command every vehicle, and the books must go on past that."""
        def is_past_horizon(book: DurableSubscriber) -> bool:
            book.tend(faults=False)
            last = book.last()
            return last is not None and last["tag"]["time_ns"] > horizon

        def has_gone_home(roamer: Roamer) -> bool:
            if not roamer.gone_home:
                self.order("readmit", roamer.name)  # A force-off that timed out may have come late.
            return roamer.go_home()

        wait_for("every vehicle to drive through every zone and park", self.load.patience_s,
                 lambda: all([*map(has_gone_home, self.roamers)]))
        horizon = self.setting.now() + SECOND
        wait_for("the books to go on with all parked", self.load.patience_s,
                 lambda: all([*map(is_past_horizon, self.books)]))
        return horizon

    def run(self, more_faults: Callable[[], bool] = lambda: False) -> None:
        folder = self.setting.folder
        radios = threading.Thread(target=lambda: asyncio.run(self.run_radios()), daemon=True)
        radios.start()
        try:
            with Watcher(self.setting.target, folder):
                self.load_while(lambda: time.monotonic() < self.load_ends or more_faults())
                note(folder, "settled", horizon_ns=self.settle())
            stop(self.setting.target, folder, self.load.patience_s)
        except Stuck as stuck:
            note(folder, "stuck", what=str(stuck), status=self.setting.target.ask("status"),
                 fleet=self.setting.target.ask("fleet"))
        finally:
            for client in (*self.roamers, *self.books):
                client.kill()
            self.ended.set()
            radios.join()
            for roamer in self.roamers:
                note(folder, "radio", vehicle=roamer.name, counts=roamer.radio.counts,
                     changes=roamer.radio.changes)
