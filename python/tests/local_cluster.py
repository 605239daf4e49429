"""A local cluster for a test or a measurement."""

import json
import os
import signal
import subprocess
import tempfile
import time
import venv
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar
from unittest import mock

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

    def write(self, files: dict[str, str]) -> None:
        for name, text in files.items():
            (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / name).write_text(text.replace("FOLDER", str(self.folder)))

    def declare(self, *patterns: str) -> None:
        """As the key `files`."""
        lines = [line for line in self.file.read_text().splitlines() if not line.startswith("files =")]
        self.file.write_text("\n".join([f"files = {list(patterns)}", *lines, ""]))

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        return tagwarden(*words, "--cluster", self.data / "cluster.toml")

    def apply(self, *options: str) -> None:
        """Brings the files into force as they are now."""
        applied = self.command("apply", self.file, "--trial=0s", *options)
        assert applied.returncode == 0, applied.stdout

    def start(self, *options: str, realtime: bool = False) -> tw.Client:
        with self.log.open("w") as log:
            self.up = up = subprocess.Popen([BUILD / "bin/tagwarden", "up", self.file, "--data", self.data,
                                             *options, *([] if realtime else ["--no-realtime"])],
                                            stdout=log, stderr=log)
        wait_for("the nodes", lambda: "ready after" in self.log.read_text() or up.poll() is not None)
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

    def python_children(self, node: str) -> list[int]:
        found = []
        for task in Path(f"/proc/{self.nodes()[node]}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):  # It has just ended.
                found += [int(pid) for pid in (task / "children").read_text().split()
                          if "/tw-python\0" in Path(f"/proc/{pid}/cmdline").read_text()]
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
def installed(files: dict[str, str]) -> Iterator[None]:
    """Commands find these among the packages of a virtual environment."""
    with tempfile.TemporaryDirectory() as folder, mock.patch.dict(os.environ, VIRTUAL_ENV=folder):
        venv.create(folder, symlinks=True)
        for name, text in files.items():
            (file := Path(folder, "lib/python3.11/site-packages", name)).parent.mkdir(parents=True,
                                                                                      exist_ok=True)
            file.write_text(text)
        yield


@contextmanager
def cluster_of(federation: str, under: str | None = None) -> Iterator[Cluster]:
    # A fail-safe process outlives the crash, and its device may still write here.
    with tempfile.TemporaryDirectory(dir=under, ignore_cleanup_errors=True) as folder:
        cluster = Cluster(Path(folder), federation)
        try:
            yield cluster
        finally:
            cluster.crash()
