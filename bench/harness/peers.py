"""Runs pipelines on another system, with the drivers in ../peers."""

import contextlib
import json
import os
import re
import select
import signal
import socket
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from harrowgate.processes import BUILD

from .board import ALWAYS, Board, Sheet
from .shapes import OUTAGES_MS, fault_at_ms
from .trial import MS, SECOND, Failure, Figures, Loopback, Trial

DRIVERS = BUILD / "peers" / "bin"
DDS_SETTINGS = Path(__file__).resolve().parent.parent / "peers" / "cyclonedds.xml"
START_SECONDS = 60


@dataclass(frozen=True)
class Peer:
    driver: str
    parts: int  # Independent sets of processes or threads, to use all the cores.
    copies: int = 0  # Of each JetStream stream, with a server for each.
    one_process: bool = False


class Processes(contextlib.ExitStack):
    """All of them are killed on the way out."""

    def __init__(self, log: Path) -> None:
        super().__init__()
        self.log = log
        self.running: list["subprocess.Popen[bytes]"] = []
        self._spent = 0.0

    def start(self, command: list[object]) -> "subprocess.Popen[bytes]":
        with self.log.open("a") as log:
            process = self.enter_context(subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", *map(str, command)], stdout=subprocess.PIPE, stderr=log,
                env=os.environ | {"CYCLONEDDS_URI": str(DDS_SETTINGS),
                                  "PATH": os.environ["PATH"] + ":/usr/sbin"}))
        self.callback(process.kill)
        self.running.append(process)
        return process

    def await_ready(self, process: "subprocess.Popen[bytes]") -> None:
        assert process.stdout
        if not select.select([process.stdout], [], [],
                             START_SECONDS)[0] or process.stdout.readline() != b"ready\n":
            raise Failure(f"a peer did not start: {self.log.read_text()[-1000:]}")

    def kill(self, process: "subprocess.Popen[bytes]") -> None:
        self._spent += cpu_seconds(process.pid)
        self.running.remove(process)
        process.kill()

    def cpu_seconds(self) -> float:
        return self._spent + sum(cpu_seconds(process.pid) for process in self.running)

    def peak_rss_mib(self) -> float:
        statuses = "".join(Path(f"/proc/{process.pid}/status").read_text() for process in self.running)
        return sum(map(int, re.findall(r"VmHWM:\s*(\d+)", statuses))) / 1024


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def free_addresses(count: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    return addresses


def start_nats(processes: Processes, count: int, logs: Path) -> list[str]:
    addresses = free_addresses(2 * count)
    clients, routes = addresses[:count], addresses[count:]
    for number, (address, route) in enumerate(zip(clients, routes)):
        settings = {"server_name": f"server{number}", "listen": address, "max_pending": 1 << 30,
                    "jetstream": {"store_dir": str(logs / f"server{number}")}}
        if count > 1:
            settings["cluster"] = {"name": "bench", "listen": route,
                                   "routes": [f"nats://{to}" for to in routes]}
        (path := logs / f"server{number}.conf").write_text(json.dumps(settings, indent=1))
        processes.start(["nats-server", "--config", path])
    return [f"nats://{address}" for address in clients]


def sleep_until(monotonic_ns: int) -> None:
    time.sleep(max(0, monotonic_ns - time.monotonic_ns()) / SECOND)


def run_peer(peer: Peer, sheet: Sheet, hops: int, trial: Trial, fault: str = "") -> Figures:
    """A fault strikes every process of the first stage of relays, as it strikes their whole node in ours."""
    parts = min(peer.parts, sheet.columns)
    with trial.folders() as (logs, scratch), Processes(scratch / "log") as processes:
        board = Board(scratch / "board", sheet, trial)
        servers = start_nats(processes, peer.copies, logs)

        def start_stage(stage: int) -> list["subprocess.Popen[bytes]"]:
            server = [f"--server={servers[stage % len(servers)]}",
                      f"--copies={peer.copies}"] if servers else []
            return [processes.start([DRIVERS / peer.driver, board.path, f"--hops={hops}", f"--parts={parts}",
                                     f"--stage={stage}", f"--part={part}", *server])
                    for part in range(1 if peer.one_process else parts)]

        stages = [start_stage(stage) for stage in range(1 if peer.one_process else hops + 1)]
        for process in (process for stage in stages for process in stage):
            processes.await_ready(process)
        board.set_origin(origin := time.monotonic_ns() + 200 * MS)
        loopback = Loopback()
        sleep_until(origin + trial.warm_up_ns)
        cpu_before = processes.cpu_seconds()
        if fault:
            sleep_until(origin + fault_at_ms(trial) * MS)
            for process in stages[1]:
                processes.kill(process) if fault == "kill" else process.send_signal(signal.SIGSTOP)
            time.sleep(OUTAGES_MS[fault] / 1000)
            for process in start_stage(1) if fault == "kill" else stages[1]:
                process.send_signal(signal.SIGCONT)
        sleep_until(origin + trial.end_ns)
        cores = (processes.cpu_seconds() - cpu_before) * SECOND / (trial.end_ns - trial.warm_up_ns)
        give_up = time.monotonic() + trial.patience_seconds
        while (score := board.score())["missing"] and time.monotonic() < give_up:
            time.sleep(0.1)
        memory = processes.peak_rss_mib()
        died = any(process.poll() is not None for process in processes.running)
        failure = (f"{score['wrong']} answers were wrong" if score["wrong"] else
                   f"a process died: {processes.log.read_text()[-500:]}" if died else "")
    rate = sheet.columns * sheet.fan_in * hops * sheet.per_million / ALWAYS * SECOND / sheet.period_ns
    return score | {"messages_per_second": rate, "cores": cores, "peak_rss_mib": memory,
                    "failure": failure} | loopback.rates(trial.seconds)
