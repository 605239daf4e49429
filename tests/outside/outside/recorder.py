"""Loads a running federation, writes down what its clients send and get, and stops it. It judges nothing."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from .clients import (Backdater, Client, CursorSubscriber, DurableSubscriber, ForgedPublisher, Mistagger,
                      Publisher, Setting, Target, WildTagger, readers_away_for)
from .record import Json, note
from .watcher import Watcher
from .wiring import SECOND, read_wiring

CURSOR_SUBSCRIBERS = {
    "auditor": ["ledger.echo"],
    "clerk": ["ledger.echo"],
    "monitor": ["lookout.echo", "guard.echo", "first.echo"],
}
LEASE_SUBSCRIBERS = {"drummer": ["beat.echo"], "tracker": ["picket.echo"]}
PARKED_FOR_S = 20


class Stuck(Exception):
    """The federation made no end of something in the time allowed."""


@dataclass(frozen=True)
class Load:
    seconds: float
    rate: float  # Messages a second at each ingress port.
    seed: int
    client_life_s: float
    patience_s: float
    more_clients: bool = False
    fleet: bool = False
    roamers: int = 0
    period_ms: int = 10  # Of their readings and commands.
    languages: tuple[str, ...] = ("c++",)  # Of their roamers, in turn.


def wait_for(what: str, patience_s: float, done: Callable[[], bool]) -> None:
    give_up = time.monotonic() + patience_s
    while not done():
        if time.monotonic() > give_up:
            raise Stuck(f"waited {patience_s:g} s for {what}")
        time.sleep(0.05)


def find_origin(target: Target, patience_s: float) -> int:
    """The wall-clock time of tag 0. It errs only on the late side, at most by the time of a `status`."""
    estimates: list[int] = []

    def sample() -> bool:
        shards = target.ask("status").get("shards", [])
        estimates.extend(time.time_ns() - shard["now_ns"] for shard in shards if shard.get("now_ns"))
        return bool(estimates) and time.time_ns() > min(estimates)

    for _ in range(3):
        wait_for("a shard to tell the time", patience_s, sample)
    return min(*estimates, target.origin_by_ns)


def find_shards(target: Target, federates: list[str], patience_s: float) -> dict[str, int]:
    def shard_of(federate: str) -> int:
        chain: list[Json] = []

        def answered() -> bool:
            chain.extend(target.ask("why", federate).get("chain", []))
            return bool(chain)

        wait_for(f"`why` to name the shard of {federate}", patience_s, answered)
        return int(chain[0]["shard"])

    with ThreadPoolExecutor() as pool:
        return dict(zip(federates, pool.map(shard_of, federates)))


def stop(target: Target, folder: Path, patience_s: float) -> bool:
    answer = target.ask("stop", "--timeout", f"{patience_s:.0f}s")
    note(folder, "stop", **answer)
    return answer.get("result") == "stopped" and not answer["obstacles"]


class Recorder:
    def __init__(self, target: Target, federation: Path, folder: Path, load: Load) -> None:
        self.load = load
        folder.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(federation, folder / "federation.toml")
        self.wiring = read_wiring(federation)
        self.setting = Setting(target, folder, find_origin(target, load.patience_s), load.seed,
                               load.client_life_s)
        note(folder, "origin", origin_ns=self.setting.origin_ns)
        note(folder, "placed",
             shards=find_shards(target, [*self.wiring.streams, *self.wiring.sinks], load.patience_s))
        publisher_type = ForgedPublisher if load.more_clients else Publisher
        self.publishers = [publisher_type(self.setting, port, client_tags, load.rate)
                           for port, client_tags in self.wiring.client_tags.items()]
        self.durable = {name: DurableSubscriber(self.setting, name) for name in self.wiring.streams}
        readers = CURSOR_SUBSCRIBERS | (LEASE_SUBSCRIBERS if load.more_clients else {})
        self.cursors = [CursorSubscriber(self.setting, *entry) for entry in readers.items()]
        self.clients: list[Client] = [*self.publishers, *self.durable.values(), *self.cursors]
        if load.more_clients:
            self.clients += [kind(publisher) for publisher in self.publishers if publisher.client_tags
                             for kind in (Backdater, WildTagger)]
        self.watcher = Watcher(target, folder)
        self.load_ends = time.monotonic() + load.seconds

    def end_load(self) -> None:
        self.load_ends = 0

    def run(self, more_faults: Callable[[], bool] = lambda: False) -> None:
        """The load lasts its time, and for as long as there are `more_faults`."""
        folder = self.setting.folder
        try:
            with self.watcher:
                self.load_while(lambda: time.monotonic() < self.load_ends or more_faults())
                self.await_health()
                if self.load.more_clients:
                    self.park()
                    self.await_health()
                note(folder, "settled", horizon_ns=self.settle())
            stop(self.setting.target, folder, self.load.patience_s)
        except Stuck as stuck:
            note(folder, "stuck", what=str(stuck), status=self.setting.target.ask("status"))
        finally:
            for client in self.clients:
                client.kill()

    def load_while(self, more: Callable[[], bool], parked: bool = False) -> None:
        while more():
            for publisher in self.publishers:
                if not (parked and publisher.client_tags):
                    publisher.produce()
            for client in self.clients:
                if isinstance(client, (Publisher, Mistagger)) or readers_away_for() is None:
                    client.tend(faults=True)
                else:
                    client.kill()
            time.sleep(0.004)

    def await_health(self) -> None:
        since_ns = time.time_ns()

        def unhealthy() -> bool:
            if time.time_ns() > since_ns + self.load.patience_s * SECOND:
                raise Stuck(f"waited {self.load.patience_s:g} s for a healthy status after the last fault")
            return not self.watcher.says(since_ns, healthy=True)

        self.load_while(unhealthy)

    def park(self) -> None:
        """The client that tags says nothing, so the ledger stands still while every node is well."""
        note(self.setting.folder, "fault", kind="client parked")
        ends = time.monotonic() + PARKED_FOR_S
        self.load_while(lambda: time.monotonic() < ends, parked=True)

    def wait(self, what: str, client: Client, done: Callable[[Json], object]) -> int:
        """Waits until the client's last line is `done`. Returns that line's tag time, if it has one."""
        def tended_and_done() -> bool:
            for each in self.clients:
                each.tend(faults=False)
            last = client.last()
            return last is not None and bool(done(last))

        wait_for(f"{client.name} to {what}", self.load.patience_s, tended_and_done)
        return int((client.last() or {}).get("tag", {}).get("time_ns", 0))

    def settle(self) -> int:
        """Returns a time by which all input was tagged, once all that follows from it has been read."""
        for publisher in self.publishers:
            publisher.finish()
        horizon = self.setting.now()
        for publisher in self.publishers:
            self.wait("have every receipt", publisher, lambda last: last["line"] == len(publisher.lines))
            horizon = max(horizon, self.wait("read every message", self.durable[publisher.name],
                                             lambda last: last["value"]["n"] >= publisher.messages))
        for name, federate in self.wiring.federates.items():
            # Its tags say nothing of what it has yet to get. All its senders tick, so they do send again.
            if any(connection.wait is not None for connection in federate.inputs):
                self.wait("hear from all its senders", self.durable[name],
                          lambda last: last["value"]["heard_ns"] > horizon)
        # A tardy message is echoed at the time of its arrival, maybe after a later one that was on time.
        echoed = max(horizon, self.setting.now()) + SECOND // 2
        for client in [*(self.durable[name] for name in self.wiring.federates), *self.cursors]:
            self.wait("catch up", client, lambda last: last["tag"]["time_ns"] > echoed)
        return horizon
