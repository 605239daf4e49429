"""Runs `tagwarden up`, with a publisher of gate events and a subscriber to the statements beside it."""

import bisect
import contextlib
import dataclasses
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .books import SECOND_NS, gate_event
from .home import Home
from .layout import Layout

BUILD = Path(os.environ.get("TAGWARDEN_BUILD") or Path(__file__).resolve().parents[3] / "build")
TAGWARDEN = BUILD / "bin" / "tagwarden"
GATEWAY = BUILD / "bin" / "port_gateway"
VEHICLES = BUILD / "bin" / "port_vehicles"
ENDS_WITH_US = ["setpriv", "--pdeathsig=TERM"]
EXIT_SUSPENDED = 2
GATE_PERIOD_NS = SECOND_NS // 10


def start(*arguments: object, **streams: Any) -> "subprocess.Popen[str]":
    """The child does not see the terminal's Ctrl-C, and ends if the driver is killed."""
    return subprocess.Popen([*ENDS_WITH_US, TAGWARDEN, *map(str, arguments)],
                            text=True, start_new_session=True, **streams)


class Clients:
    def __init__(self, home: Home, layout: Layout, launched_ns: int) -> None:
        self._layout = layout
        self._launched_ns = launched_ns
        self._saved_after_ns: list[int] = []  # By gate event: when its receipt came, from the launch.
        self._marks = home.gate_marks
        self._data = home.data
        self._log = home.folder / "clients.log"
        connect = ["--cluster", home.data / "cluster.toml", "--timeout", "1d"]
        with home.statements.open("a") as statements, self._log.open("w") as log:
            self._tail = start("tail", "--durable", "statements", *connect, stdout=statements, stderr=log)
            self._publish = start("publish", "gate", "--session", "gate", *connect,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        self._feeder = threading.Thread(target=self._feed_gate, daemon=True)
        self._feeder.start()

    def _feed_gate(self) -> None:
        """It begins with all the events of earlier runs, which the session compares with the saved ones
        before it gives their receipts. After that, each event waits for the receipt of the one before."""
        lines, receipts = self._publish.stdin, self._publish.stdout
        assert lines and receipts
        with contextlib.suppress(BrokenPipeError), lines, self._marks.open("ab", buffering=0) as marks:
            sent_earlier = marks.tell()
            for number in itertools.count(1):
                if number > sent_earlier:
                    marks.write(b".")
                event = gate_event(self._layout, number)
                print(json.dumps(dataclasses.asdict(event)), file=lines, flush=True)
                if number < sent_earlier:
                    continue
                while len(self._saved_after_ns) < number:
                    if not receipts.readline():
                        return
                    self._saved_after_ns.append(time.monotonic_ns() - self._launched_ns)
                time.sleep(GATE_PERIOD_NS / SECOND_NS)

    def finish(self) -> list[str]:
        """Ends both clients once the nodes are gone, and returns their failures."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._tail.wait(1)
        failures = []
        for name, client in (("tail", self._tail), ("publish", self._publish)):
            client.kill()
            code, said = client.wait(), self._log.read_text().strip()
            # A stop does not wait for a subscriber. The ledger's check reads the rest from the log.
            left_behind = name == "tail" and code == 1 and "before this subscriber had everything" in said
            if code not in (0, -signal.SIGKILL) and not left_behind:
                failures.append(f"{name} failed with {code}: {said[-500:]}")
        self._feeder.join()
        return failures

    def statements_left_behind(self) -> list[str]:
        """The ledger's log as `tail` would print it, unless `tail` has said that it had everything."""
        if self._tail.returncode == 0:
            return []
        return subprocess.run([TAGWARDEN, "history", self._data, "--federate=ledger", "--kind=message"],
                              stdout=subprocess.PIPE, text=True, check=False).stdout.splitlines()

    def gate_events_by(self, started_ns: int, time_ns: int) -> range:
        """A run's tags start after its launch, and an event is stamped before its receipt comes.
        One second is allowed for a node whose clock is ahead."""
        surely_stamped = bisect.bisect(self._saved_after_ns, time_ns - started_ns - SECOND_NS)
        return range(surely_stamped, time_ns // GATE_PERIOD_NS + 1000)


def run_cluster(home: Home, layout: Layout, arguments: list[object],
                on_ready: Callable[[], None] = lambda: None) -> tuple[int, Clients | None]:
    """Returns the exit code of `tagwarden up`, and the clients if it got ready."""
    launched_ns = time.monotonic_ns()
    clients = None
    with start("up", *arguments, stdout=subprocess.PIPE) as up:
        assert up.stdout
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda caught, _: up.send_signal(caught))
        for line in up.stdout:
            print(line, end="", flush=True)
            if not clients and line.startswith("ready"):
                on_ready()
                clients = Clients(home, layout, launched_ns)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    return up.returncode, clients
