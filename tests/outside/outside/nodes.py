"""Node processes on this machine, and what an operator does with them (docs/running.md)."""

import json
import random
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

from .clients import Target
from .record import note

START_IN_S = 1


def free_ports(count: int) -> list[int]:
    """Below the range for outgoing connections, which could take a port while its node is down."""
    ports: list[int] = []
    for port in random.SystemRandom().sample(range(10_000, 30_000), 1000):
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


class Nodes:
    def __init__(self, program: Path, federation: Path, data: Path, record: Path, count: int) -> None:
        self.federation, self.data, self.record = federation, data, record
        self.names = [f"host{number}" for number in range(count)]
        self.target = Target(program, data / "cluster.toml")
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.network_faults: list[str] = []
        data.mkdir(parents=True)
        record.mkdir(parents=True, exist_ok=True)
        self.target.cluster.write_text("".join(
            f'[[node]]\nname = "{name}"\nhost = "127.0.0.1"\nport = {port}\n'
            for name, port in zip(self.names, free_ports(count))))
        subprocess.run(self.target.command("certify"), check=True, stdout=subprocess.DEVNULL)
        self.ticket = re.findall(r"\b[0-9a-f]{32,}\b", self.init("--start-in", f"{START_IN_S}s"))[0]

    def command(self, verb: str, *words: str) -> list[str]:
        return self.target.command(verb, str(self.federation), "--data", str(self.data), *words)

    def init(self, *words: str) -> str:
        return subprocess.check_output(self.command("init", *words), text=True)

    def start(self, name: str) -> None:
        home = self.record / name  # Sinks write here.
        home.mkdir(exist_ok=True)
        faults = [word for fault in self.network_faults for word in ("--fault", fault)]
        command = self.command("node", "--name", name, "--no-realtime", *faults)
        with (home / "node.log").open("ab") as log:
            self.running[name] = subprocess.Popen(command, cwd=home, stdout=log, stderr=log)

    def end(self, names: list[str], how: signal.Signals | None, patience_s: float) -> None:
        """With no signal, waits for them to exit by themselves."""
        if how:
            self.send(names, how)
        for name in names:
            code = self.running[name].wait(patience_s)
            del self.running[name]
            if code != (-signal.SIGKILL if how == signal.SIGKILL else 0):
                note(self.record, "node failed", node=name, code=code)

    def send(self, names: list[str], what: signal.Signals) -> None:
        for name in names:
            self.running[name].send_signal(what)

    def close(self) -> None:
        for process in self.running.values():
            process.kill()
            process.wait()

    def healthy(self) -> bool:
        return bool(self.target.ask("status").get("healthy"))

    def note_leases(self, names: list[str]) -> None:
        """What those nodes' logs end with. It shows what a fault reached, and no promise is judged by it."""
        folders = [str(self.data / name) for name in names]
        listing = subprocess.run([str(self.target.program), "history", *folders, "--kind", "lease"],
                                 capture_output=True, text=True).stdout
        last = {lease["shard"]: lease for lease in map(json.loads, listing.splitlines())}
        note(self.record, "leases", shards=[shard for shard, lease in last.items() if lease["until_ns"]])

    def backup_of(self, name: str) -> Path:
        return self.data.with_name(f"{self.data.name}-backups") / name

    def back_up(self, name: str) -> None:
        shutil.rmtree(self.backup_of(name), ignore_errors=True)
        shutil.copytree(self.data / name, self.backup_of(name))

    def restore(self, name: str) -> None:
        shutil.rmtree(self.data / name)
        shutil.copytree(self.backup_of(name), self.data / name)

    def replace(self, name: str) -> None:
        shutil.rmtree(self.data / name)
        self.init("--name", name, "--replace", self.ticket)
