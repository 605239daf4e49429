"""Times the commands, each on an input of a given size, and checks what they print."""

import contextlib
import dataclasses
import json
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harrowgate import files
from harrowgate.layout import lay_out
from harrowgate.processes import BUILD, TAGWARDEN, start

from .graphs import PLANNED, tenants
from .ours import TEMPLATES, write_federation
from .port import PORT_MACHINES
from .shapes import pipelines
from .trial import Failure, Figures, Trial

HISTORY_SECONDS = 3


def timed(name: str, size: int, output: Path, *arguments: object, source: Path = Path(os.devnull)) -> Figures:
    """GNU time starts the command, since a child of this process would count this one's memory as its own."""
    usage = output.with_suffix(".usage")
    with source.open() as lines, output.open("w") as printed:
        began = time.monotonic()
        done = subprocess.run(["time", "--format=%U %S %M", f"--output={usage}", TAGWARDEN,
                               *map(str, arguments)],
                              stdin=lines, stdout=printed, stderr=subprocess.PIPE, text=True)
        seconds = time.monotonic() - began
    if done.returncode:
        raise Failure(f"{name} exited with {done.returncode}: {done.stderr or output.read_text()[-1000:]}")
    user, system, kib = map(float, usage.read_text().split())
    return {"interface": name, "size": size, "seconds": seconds, "cpu_seconds": user + system,
            "peak_rss_mib": kib / 1024}


@contextlib.contextmanager
def cluster(*arguments: object) -> Iterator["subprocess.Popen[str]"]:
    """It ends as in a crash."""
    with start("up", *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as up:
        try:
            assert up.stdout
            if not up.stdout.readline().startswith("ready"):
                raise Failure(up.communicate()[1])
            yield up
        finally:
            up.kill()


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise Failure(otherwise)


def planning(machines: int, trial: Trial) -> Iterator[Figures]:
    """The cluster grows with the port, as it would have to."""
    with trial.folders() as (_, scratch):
        layout = lay_out(machines / PORT_MACHINES, trial.seed, False)
        federation = files.write_federation(layout, scratch, None)
        for command in ("check", "plan"):
            yield timed(command, machines, scratch / "out", command, federation,
                        f"--nodes={max(1, machines // 30)}", "--json")
        require(json.loads((scratch / "out").read_text())["federates"] > 6 * machines, "plan is incomplete")


def graphs(size: int, trial: Trial) -> Iterator[Figures]:
    with trial.folders() as (logs, scratch):
        federation, output = scratch / "federation.toml", scratch / "out"
        for shape in PLANNED:
            federation.write_text(shape(size))
            yield timed(shape.__name__, size, output, "plan", federation, f"--nodes={1 + size // 100}",
                        "--json")
            require(json.loads(output.read_text())["federates"] > size, "plan is incomplete")
        federation.write_text(tenants(size))
        yield timed("up", size, output, "up", federation, f"--data={logs}", "--nodes=2", "--copies=1",
                    "--for=100ms", "--no-realtime")
        yield timed("change", size, output, "change", federation, f"--data={logs}", "--nodes=3", "--dry-run")


def clients(lines: int, trial: Trial) -> Iterator[Figures]:
    chance = random.Random(trial.seed)
    values = [chance.getrandbits(64) for _ in range(lines)]
    with trial.folders() as (logs, scratch), cluster(TEMPLATES / "echo.toml", f"--data={logs}", "--nodes=3"):
        source, output, connect = scratch / "in", scratch / "out", f"--cluster={logs / 'cluster.toml'}"
        with source.open("w") as file:
            rest = '"source":0,"round":0,"heard":1,"blind":0,"filler":[1,2,3,4,5]'
            file.writelines(f'{{"value":{value},{rest}}}\n' for value in values)
        yield timed("publish", lines, output, "publish", "gate", connect, source=source)
        require(output.read_text().count('"saved":true') == lines, "publish left lines without a receipt")
        yield timed("tail", lines, output, "tail", "echo", "--from-start", f"--count={lines}", connect)
        with output.open() as file:
            require([json.loads(line)["value"]["value"] for line in file] == values,
                    "tail printed other values than were published")


def stored(count: int, trial: Trial) -> Iterator[Figures]:
    """Pipelines crash and recover. Their whole history is then read."""
    trial = dataclasses.replace(trial, seconds=min(trial.seconds, HISTORY_SECONDS))
    with trial.folders() as (logs, scratch):
        federation, board = write_federation(pipelines(count, 2), trial, scratch)
        up, output, report = [federation, f"--data={logs}", "--nodes=4"], scratch / "out", scratch / "report"
        with cluster(*up, "--copies=1") as running:
            while running.poll() is None and board.score()["missing"] > count * 20 * trial.seconds:
                time.sleep(0.1)
        timed("recovery", count, output, "up", *up, "--for=1s", f"--report={report}")
        recovered, score = json.loads(report.read_text()), board.score()
        require(score["wrong"] + score["missing"] == 0, f"answers were wrong or lost in the crash: {score}")
        yield {"interface": "recovery", "size": count, "seconds": recovered["ready_seconds"],
               "peak_rss_mib": recovered["peak_rss_mib"]}
        yield timed("verify", count, output, "verify", logs, "--stopped")
        yield timed("replay", count, output, "replay", logs, f"--module={BUILD / 'lib' / 'shapes.so'}")
        yield timed("history", count, output, "history", logs, "--kind=message", "--federate=relay[0]")


# Each with its large size: machines of the port, relays, lines, and pipelines.
GROUPS: dict[str, tuple[Callable[[int, Trial], Iterator[Figures]], int]] = {
    "planning": (planning, 30_000), "graphs": (graphs, 30_000),
    "clients": (clients, 1_000_000), "stored": (stored, 5000)}
