"""A local cluster for a test or a measurement."""

import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import tagwarden as tw

T = TypeVar("T")
HERE = Path(__file__).resolve().parent
BUILD = Path(os.environ.get("TAGWARDEN_BUILD", HERE.parent.parent / "build"))
PATIENCE = 90
MODULES = f'module = ["{HERE}/federates.py", "python_neighbours.so"]\n'


def wait_for(what: str, look: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE
    while not (found := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.02)
    return found


def first(subscription: tw.Subscription[T], count: int) -> list[tw.Message[T]]:
    messages: list[tw.Message[T]] = []
    while len(messages) < count:
        if not (more := subscription.take(count - len(messages), PATIENCE)):
            raise TimeoutError(f"only {len(messages)} of {count} messages came")
        messages += more
    return messages


def tagwarden(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BUILD / "bin/tagwarden", *map(str, arguments)], text=True, timeout=PATIENCE,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


class Cluster:
    def __init__(self, folder: Path, federation: str) -> None:
        self.folder = folder
        self.data = folder / "data"
        self.file = folder / "federation.toml"
        self.file.write_text(federation.replace("FOLDER", str(folder)))
        self.log = folder / "up.log"
        self.up: subprocess.Popen[bytes] | None = None

    def start(self, *options: str, realtime: bool = False) -> tw.Client:
        with self.log.open("w") as log:
            self.up = up = subprocess.Popen([BUILD / "bin/tagwarden", "up", self.file, "--data", self.data,
                                             *options, *([] if realtime else ["--no-realtime"])],
                                            stdout=log, stderr=log)
        wait_for("the nodes", lambda: "ready" in self.log.read_text() or up.poll() is not None)
        if up.poll() is not None:
            raise RuntimeError(self.log.read_text())
        return self.connect()

    def connect(self, timeout: float = PATIENCE) -> tw.Client:
        return tw.Client(cluster=self.data / "cluster.toml", timeout=timeout)

    def nodes(self) -> dict[str, int]:
        """Their process ids, by name."""
        assert self.up
        found = {}
        # The main thread starts them all.
        for pid in Path(f"/proc/{self.up.pid}/task/{self.up.pid}/children").read_text().split():
            with suppress(FileNotFoundError, ProcessLookupError):  # It has just exited.
                words = Path(f"/proc/{pid}/cmdline").read_text().replace("=", "\0").split("\0")
                if "--name" in words:
                    found[words[words.index("--name") + 1]] = int(pid)
        return found

    def python_leader(self, client: tw.Client) -> str:
        """The node that leads the first shard of Python federates."""
        plan = tagwarden("plan", self.file, "--cluster", self.data / "cluster.toml", "--json").stdout
        shard = next(shard["id"] for shard in json.loads(plan)["shards"] if shard["python"])
        return wait_for("a leader", lambda: str(client.status()["shards"][shard]["leader"] or ""))

    def quarantined(self, client: tw.Client, count: int = 1) -> dict[str, str]:
        """Waits until there are so many, and gives their reasons."""
        def look() -> dict[str, str] | None:
            reasons = {entry["federate"]: entry["reason"]
                       for shard in client.status()["shards"] for entry in shard["quarantined"]}
            return reasons if len(reasons) >= count else None
        return wait_for("a quarantine", look)

    def kill(self, node: str) -> None:
        os.kill(self.nodes()[node], signal.SIGKILL)

    def wait(self) -> int:
        assert self.up
        return self.up.wait(PATIENCE)

    def crash(self) -> None:
        if self.up and self.up.poll() is None:
            nodes = self.nodes().values()
            self.up.kill()
            self.up.wait()
            wait_for("the nodes to die with it",
                     lambda: not any(list(Path(f"/proc/{pid}/task").glob("*/fd/0")) for pid in nodes))


@contextmanager
def cluster_of(federation: str, under: str | None = None) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(dir=under) as folder:
        cluster = Cluster(Path(folder), federation)
        try:
            yield cluster
        finally:
            cluster.crash()
