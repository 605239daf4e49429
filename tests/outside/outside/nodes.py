"""Node processes on this machine, and what an operator does with them (docs/running.md)."""

import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from .clients import Target
from .host_files import HostFiles
from .record import note
from .wiring import MS, SECOND

ORIGIN_IN_TICKET = slice(16, 24)
MOST_SKEW = 5 * MS
START_IN_S = 1
NODES_WITHOUT_RELAYS = 16
PINS = 5  # As in federation.toml.
TICKET = r"\b[0-9a-f]{32,}\b"


def free_ports(count: int) -> list[int]:
    """Below the range for outgoing connections, which could take a port while its node is down."""
    ports: list[int] = []
    first_outgoing = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    for port in random.SystemRandom().sample(range(2000, first_outgoing), 1000):
        with socket.socket() as stream, socket.socket(type=socket.SOCK_DGRAM) as datagrams:
            try:
                stream.bind(("127.0.0.1", port))
                datagrams.bind(("127.0.0.1", port))
            except OSError:
                continue
        ports.append(port)
        if len(ports) == count:
            return ports
    raise OSError("no free ports on loopback")


def first_pin(count: int) -> int:
    """On a large cluster the pinned federates run on the last nodes, which need relays."""
    return count - PINS if count > NODES_WITHOUT_RELAYS else 0


def two_rooms(count: int) -> list[str]:
    """Each node's lines in the cluster file. The last only stores and votes."""
    return [*(f'rack = "room{node % 2}"\n' for node in range(count - 1)), 'rack = "gate"\nleads = false\n']


class Nodes:
    def __init__(self, program: Path, federation: Path, data: Path, record: Path, count: int,
                 copies: int = 3, third_site: bool = False) -> None:
        self.federation, self.data, self.record, self.copies = federation, data, record, copies
        self.names = [f"host{number}" for number in range(count)]
        self.first_pin = first_pin(count)
        self.target = Target(program, data / "cluster.toml")
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.network_faults: list[str] = []
        self.too_few = copies // 2  # So many nodes are no majority of any shard.
        self.away_since: dict[str, int] = {}  # By node that was ended or paused.
        self.no_majority_since: int | None = None
        self.parent = ThreadPoolExecutor(1)  # Nodes die with the thread that started them, so this one lasts.
        data.mkdir(parents=True)
        record.mkdir(parents=True, exist_ok=True)
        self.files = HostFiles(data.with_name("hosts"), federation, program.parent.parent / "lib")
        self.starts = 0
        sites = two_rooms(count) if third_site else [""] * count
        self.target.cluster.write_text(f"copies = {copies}\n" + "".join(
            f'[[node]]\nname = "{name}"\nhost = "127.0.0.1"\nport = {port}\n{site}'
            for name, port, site in zip(self.names, free_ports(count), sites)))
        subprocess.run(self.target.command("certify"), check=True, stdout=subprocess.DEVNULL)
        self.ticket = re.findall(TICKET, self.init(self.files.federation, "--start-in", f"{START_IN_S}s"))[0]
        origin_ns = int.from_bytes(bytes.fromhex(self.ticket)[ORIGIN_IN_TICKET], "little")
        self.target = Target(program, self.target.cluster, origin_ns + MOST_SKEW)
        self.has_changed = False
        self.memory = Path(tempfile.mkdtemp(prefix="outside-", dir="/dev/shm"))  # Each host's has a folder.

    def prepare_upgrades(self) -> None:
        """Gives each host an installation of its own."""
        self.target = replace(self.target, next_release=self.target.program.with_name("tagwarden-next"))
        for program in (self.target.program, self.target.next_release):
            shutil.copy(program, self.data.parent)
        for name in self.names:
            self.program_of(name).parent.mkdir(parents=True)
            (self.program_of(name).parents[1] / "lib").symlink_to(self.target.program.parents[1] / "lib")
            self.install(name, is_next=False)

    def program_of(self, name: str) -> Path:
        own = self.data.with_name(name) / "bin/tagwarden"
        return own if self.target.next_release else self.target.program

    def install(self, name: str, is_next: bool) -> None:
        """By renaming, as a package manager does."""
        draft = self.program_of(name).with_suffix(".new")
        draft.hardlink_to(self.data.with_name("tagwarden-next" if is_next else "tagwarden"))
        draft.replace(self.program_of(name))
        draft.unlink(missing_ok=True)  # A rename does nothing if both are one file.

    def init(self, file: Path, *words: str) -> str:
        return subprocess.check_output(self.target.command("init", str(file), f"--data={self.data}", *words),
                                       text=True)

    def start(self, name: str, *own_faults: str) -> None:
        if self.no_majority_since and len(self.running) >= self.too_few:
            self.note_outage(self.no_majority_since)
            self.no_majority_since = None
        home = self.record / name  # Sinks write here.
        home.mkdir(exist_ok=True)
        faults = [word for fault in (*self.network_faults, *own_faults) for word in ("--fault", fault)]
        (self.memory / name).mkdir(exist_ok=True)
        self.starts += 1
        note(self.record, "node started", node=name)
        file = [str(self.files.federation)] if self.starts % 4 else []
        command = self.target.command("node", *file, f"--data={self.data}", "--name", name, "--no-realtime",
                                      *faults)
        command[0] = str(self.program_of(name))
        with (home / "node.log").open("ab") as log:
            # A group of its own: the kernel hangs up on all of a group that is orphaned while one is paused.
            self.running[name] = self.parent.submit(
                subprocess.Popen, ["setpriv", "--pdeathsig=KILL", *command], cwd=home, process_group=0,
                env=os.environ | {"RUNTIME_DIRECTORY": str(self.memory / name)},
                stdin=subprocess.DEVNULL, stdout=log, stderr=log).result()
        self.note_back([name])

    def end(self, names: list[str], how: signal.Signals | None, patience_s: float) -> None:
        """With no signal, waits for them to exit by themselves."""
        self.note_away(names)
        if how:
            self.send(names, how)
        for name in names:
            code = self.running[name].wait(patience_s)
            del self.running[name]
            if code != (-signal.SIGKILL if how == signal.SIGKILL else 0):
                said = (self.record / name / "node.log").read_text(errors="replace")[-400:]
                note(self.record, "node failed", node=name, code=code, said=said)
            if len(self.running) == self.too_few:
                self.no_majority_since = time.time_ns()

    def note_away(self, names: list[str]) -> None:
        self.away_since |= dict.fromkeys(names, time.time_ns())

    def note_back(self, names: list[str]) -> None:
        for name in self.away_since.keys() & names:
            note(self.record, "away", node=name, since_ns=self.away_since.pop(name))

    def note_outage(self, since_ns: int) -> None:
        """Too few nodes have run since then. Notes how much the clients have printed meanwhile."""
        files = ((path.name, path.stat()) for kind in ("receipts", "durable", "cursor")
                 for path in self.record.glob(f"*.{kind}"))
        note(self.record, "outage", since_ns=since_ns,
             printed={name: file.st_size for name, file in files if file.st_mtime_ns > since_ns - SECOND})

    def send(self, names: list[str], what: signal.Signals) -> None:
        for name in names:
            self.running[name].send_signal(what)

    def close(self) -> None:
        for process in self.running.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.memory)

    def reboot(self, name: str) -> None:
        """Its node has ended."""
        shutil.rmtree(self.memory / name)

    def copies_current(self) -> bool:
        """And none raises an alarm. Work may be overdue, since the clients are killed too."""
        status = self.target.ask("status")
        return bool(status.get("copies_current")) and not any(
            trouble["kind"] in ("quarantine", "clock", "no_room") for trouble in status["troubles"])

    def backup_of(self, name: str) -> Path:
        return self.data.with_name(f"{self.data.name}-backups") / name

    def back_up(self, name: str) -> None:
        shutil.rmtree(self.backup_of(name), ignore_errors=True)
        shutil.copytree(self.data / name, self.backup_of(name))

    def restore(self, name: str) -> None:
        shutil.rmtree(self.data / name)
        shutil.copytree(self.backup_of(name), self.data / name)

    def decay(self, name: str, dice: random.Random) -> None:
        """Changes a byte in each log, in a segment that is older than the open one and its spare."""
        for log in sorted((self.data / name).glob("shard-*[0-9]")):
            if log.suffix or not (older := sorted(log.glob("*.segment"))[:-2]):
                continue
            with older[-1].open("r+b") as file:
                written = file.read().rstrip(b"\0")
                if written:
                    place = file.seek(int(dice.random() * len(written)))
                    file.write(bytes([written[place] ^ 0x10]))

    def replace(self, name: str) -> None:
        """After a change the first file no longer fits, and the nodes have logged another ticket."""
        self.has_changed |= any(self.data.glob("*/generation-0"))  # A replaced folder does not show it.
        shutil.rmtree(self.data / name)
        other = next(each for each in self.names if each != name)
        if self.has_changed:
            ticket = re.findall(TICKET, (self.record / other / "node.log").read_text())[-1]
            subprocess.check_output(self.target.command(
                "init", f"--data={self.data}", "--name", name, f"--pack={self.data / other}", "--replace",
                ticket))
        else:
            self.init(self.federation, "--name", name, "--replace", self.ticket)
