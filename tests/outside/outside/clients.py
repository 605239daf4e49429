"""Publishers and subscribers: `tagwarden publish` and `tail`, killed and started again as a user would."""

import contextlib
import json
import random
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from .record import Json, last_line, note
from .wiring import MS, SECOND

READERS_CYCLE_S, READERS_AWAY_S = 6, 1.5
STALL = 10 * SECOND  # After so long without progress, `publish` gives up by default.


def readers_away_for() -> float | None:
    """A subscriber makes its shard write at once. So all are away now and then, and writes wait in memory."""
    phase = time.monotonic() % READERS_CYCLE_S
    return phase if phase < READERS_AWAY_S else None


@dataclass(frozen=True)
class Target:
    """A running federation."""

    program: Path
    cluster: Path
    origin_by_ns: int = 2**63  # Tag 0 has come by then, on every node's clock.
    next_release: Path | None = None  # If nodes are to be upgraded, the operator has it. Clients never do.

    def command(self, *words: str) -> list[str]:
        program = self.program if words[0] in ("publish", "tail") else self.next_release or self.program
        return [str(program), *words, "--cluster", str(self.cluster)]

    def succeeds(self, *words: str) -> bool:
        return subprocess.run(self.command(*words), capture_output=True).returncode == 0

    def python(self, module: str, *words: str) -> list[str]:
        """Runs one of this package's clients, with the libraries that were built beside the program."""
        lib = self.program.parent.parent / "lib"
        return ["env", f"PYTHONPATH={Path(__file__).parent.parent}:{lib}/python3/dist-packages",
                f"LD_LIBRARY_PATH={lib}", sys.executable, "-B", "-m", f"outside.{module}", *words]

    def ask(self, *words: str) -> Json:
        """What a command prints with --json, or nothing if it failed."""
        done = subprocess.run(self.command(*words, "--json"), capture_output=True, text=True)
        answer: Json = json.loads(done.stdout or "{}")
        return answer


@dataclass(frozen=True)
class Setting:
    target: Target
    folder: Path
    origin_ns: int
    seed: int
    mean_life_s: float  # Of a client process.

    def now(self) -> int:
        return time.time_ns() - self.origin_ns


class Client:
    """One process after another, each printing to a file of its own."""

    def __init__(self, setting: Setting, name: str, kind: str) -> None:
        self.setting, self.name, self.kind = setting, name, kind
        self.dice = random.Random(f"{setting.seed} {name} {kind}")
        self.outputs: list[Path] = []
        self.process: subprocess.Popen[bytes] | None = None
        self.change_at = 0.0

    def arguments(self) -> list[str]:
        raise NotImplementedError

    def command(self) -> list[str]:
        return self.setting.target.command(*self.arguments())

    def started(self, stdin: IO[bytes]) -> None:
        stdin.close()

    def exited(self, code: int, said: str) -> None:
        note(self.setting.folder, "exit", output=self.outputs[-1].name, code=code, said=said,
             now_ns=self.setting.now())

    def tend(self, faults: bool) -> None:
        """Restarts it when it has exited, and with `faults` kills it now and then."""
        due = time.monotonic() >= self.change_at
        if self.process is None:
            if due or not faults:
                self.start()
        elif (code := self.process.poll()) is not None:
            self.process, self.change_at = None, 0.0
            self.exited(code, self.outputs[-1].with_suffix(f".{self.kind}-log").read_text()[-500:])
        elif due and faults:
            self.kill()
            note(self.setting.folder, "fault", kind="client killed", output=self.outputs[-1].name)
            # Sometimes for longer than the replay window.
            self.change_at = time.monotonic() + self.dice.choice([0, 0, 0.1, 0.5, 1, 5])

    def start(self) -> None:
        command = self.command()
        output = self.setting.folder / f"{self.name}.{len(self.outputs):05}.{self.kind}"
        self.outputs.append(output)
        note(self.setting.folder, "start", output=output.name, command=command[1:])
        with output.open("ab") as out, output.with_suffix(f".{self.kind}-log").open("wb") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=out, stderr=log, bufsize=0)
        assert self.process.stdin
        self.started(self.process.stdin)
        self.change_at = time.monotonic() + self.setting.mean_life_s * self.dice.uniform(0.05, 1.95)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def last(self, first_run: int = 0) -> Json | None:
        return next(filter(None, map(last_line, reversed(self.outputs[first_run:]))), None)


class Publisher(Client):
    """Each run is given all the lines from the first, and the session passes over the saved ones."""

    def __init__(self, setting: Setting, port: str, client_tags: bool, rate: float) -> None:
        super().__init__(setting, port, "receipts")
        self.client_tags, self.rate = client_tags, rate
        self.values = random.Random(f"{setting.seed} {port} values")
        self.lines: list[bytes] = []
        self.messages = 0
        self.began = setting.now()
        self.frontier = (0, 0)
        self.printed = (0, 0)  # The run, and the size of its receipts.
        self.served_ns = time.time_ns()  # When it last got a receipt, or was owed none.
        self.is_stalled = False

    def arguments(self) -> list[str]:
        return ["publish", "--session", self.name, "--timeout", "5min"]

    def tend(self, faults: bool) -> None:
        """A stalled run is spared, since it must get going again by itself."""
        self.watch_receipts()
        super().tend(faults and not self.is_stalled)

    def is_owed_receipts(self) -> bool:
        return bool(self.process and (last_line(self.outputs[-1]) or {}).get("line", 0) < len(self.lines))

    def watch_receipts(self) -> None:
        now_ns, before = time.time_ns(), self.printed
        if self.process:
            self.printed = len(self.outputs), self.outputs[-1].stat().st_size
        if self.printed != before or not self.is_owed_receipts():
            if self.is_stalled:
                note(self.setting.folder, "stall", port=self.name, since_ns=self.served_ns)
            self.served_ns = now_ns
        self.is_stalled = now_ns - self.served_ns >= STALL

    def started(self, stdin: IO[bytes]) -> None:
        threading.Thread(target=self.feed, args=(stdin, len(self.outputs)), daemon=True).start()

    def feed(self, stdin: IO[bytes], run: int) -> None:
        given = 0
        try:
            with open(stdin.fileno(), "wb", closefd=False) as pipe:
                while run == len(self.outputs):
                    fresh = self.lines[given:]
                    given += len(fresh)
                    pipe.writelines(fresh)
                    pipe.flush()
                    time.sleep(0.002)
        except BrokenPipeError:
            pass  # The next run starts from the first line.
        finally:
            stdin.close()

    def add(self, lines: list[Json]) -> None:
        texts = [json.dumps({"port": self.name, **line}) + "\n" for line in lines]
        with (self.setting.folder / f"{self.name}.sent").open("a") as file:
            file.writelines(f"{self.setting.now()} {text}" for text in texts)
        self.lines.extend(text.encode() for text in texts)

    def next_tag(self) -> Json:
        """Whole milliseconds, so that tags often meet the timers' and source order matters."""
        self.frontier = max((self.setting.now() // MS * MS, 0), (self.frontier[0], self.frontier[1] + 1))
        return {"time_ns": self.frontier[0], "microstep": self.frontier[1]}

    def produce(self) -> None:
        lines: list[Json] = []
        while self.messages < (self.setting.now() - self.began) * self.rate / SECOND:
            self.messages += 1
            lines.append({"value": {"n": self.messages, "hash": self.values.getrandbits(64)}})
            if self.client_tags:
                lines[-1]["tag"] = self.next_tag()
        if self.client_tags and not lines:
            lines.append({"progress": self.next_tag()})
        if lines:
            self.add(lines)

    def finish(self) -> None:
        if self.client_tags:
            self.add([{"end": True}])


class Forger(Client):
    """Each run replays a session with a saved line changed or moved, and may end among the saved."""

    def __init__(self, publisher: Publisher) -> None:
        super().__init__(publisher.setting, publisher.name, "forged")
        self.publisher = publisher

    def arguments(self) -> list[str]:
        return self.publisher.arguments()

    def saved_messages(self) -> list[int]:
        """Their places among the lines."""
        saved = (self.publisher.last() or {}).get("line", 0)
        return [place for place, line in enumerate(self.publisher.lines[:saved]) if b'"value"' in line]

    def started(self, stdin: IO[bytes]) -> None:
        places = self.saved_messages()
        place = self.dice.choice([places[0], self.dice.choice(places), places[-1]])
        lines = self.publisher.lines[:self.dice.choice([place + 1, None])]
        # A client's tags would be refused for going backwards, if for nothing else.
        swapped = place > 0 and not self.publisher.client_tags and self.dice.random() < 0.5
        if swapped:
            place -= 1
            lines[place], lines[place + 1] = lines[place + 1], lines[place]
        else:
            forged = json.loads(lines[place])
            forged["value"]["hash"] ^= 1
            lines[place] = json.dumps(forged).encode() + b"\n"
        note(self.setting.folder, "forged", output=self.outputs[-1].name, line=place + 1, swapped=swapped)

        def feed() -> None:
            with stdin, contextlib.suppress(BrokenPipeError):
                for line in lines:
                    stdin.write(line)

        threading.Thread(target=feed, daemon=True).start()


class ForgedPublisher(Publisher):
    """A session has one client at a time, so its forger runs only between its own runs."""

    def __init__(self, setting: Setting, port: str, client_tags: bool, rate: float) -> None:
        super().__init__(setting, port, client_tags, rate)
        self.forger = Forger(self)

    def start(self) -> None:
        if self.forger.process:
            self.forger.tend(faults=True)
        elif self.forger.dice.random() < 0.5 and self.forger.saved_messages():
            self.forger.start()
        if not self.forger.process:
            super().start()

    def kill(self) -> None:
        self.forger.kill()
        super().kill()


class Mistagger(Client):
    """Each run offers one message with a tag that the port must refuse."""

    def tag_ns(self) -> int:
        raise NotImplementedError

    def arguments(self) -> list[str]:
        return ["publish"]

    def started(self, stdin: IO[bytes]) -> None:
        line = {"port": self.name, "tag": f"{self.tag_ns()}ns", "value": {"n": 0, "hash": 0}}
        with stdin, contextlib.suppress(BrokenPipeError):
            stdin.write(json.dumps(line).encode() + b"\n")

    def exited(self, code: int, said: str) -> None:
        super().exited(code, said)
        self.change_at = time.monotonic() + 0.2


class WildTagger(Mistagger):
    """Its tags are in Unix time, or from the next time zone."""

    def __init__(self, publisher: Publisher) -> None:
        super().__init__(publisher.setting, publisher.name, "wild")

    def tag_ns(self) -> int:
        return self.dice.choice([time.time_ns(), self.setting.now() + 3600 * SECOND])


class Backdater(Mistagger):
    """Its tags are just behind what the port's own publisher has a receipt for."""

    def __init__(self, publisher: Publisher) -> None:
        super().__init__(publisher.setting, publisher.name, "backdated")
        self.publisher = publisher
        self.saved_ns = 0

    def tag_ns(self) -> int:
        return self.saved_ns - 1

    def start(self) -> None:
        if receipt := self.publisher.last():
            line = json.loads(self.publisher.lines[receipt["line"] - 1])
            self.saved_ns = max(self.saved_ns, line.get("tag", line.get("progress", {})).get("time_ns", 0))
        if self.saved_ns:
            super().start()


class DurableSubscriber(Client):
    def __init__(self, setting: Setting, name: str) -> None:
        super().__init__(setting, name, "durable")

    def arguments(self) -> list[str]:
        return ["tail", "--durable", self.name, "--follow"]


class CursorSubscriber(Client):
    def __init__(self, setting: Setting, name: str, ports: list[str]) -> None:
        super().__init__(setting, name, "cursor")
        self.ports = ports
        self.unbroken_from = 0
        self.noted_runs = 0

    def tend(self, faults: bool) -> None:
        super().tend(faults)
        if self.noted_runs < len(self.outputs) and self.outputs[-1].stat().st_size:
            self.noted_runs = len(self.outputs)
            note(self.setting.folder, "reading", output=self.outputs[-1].name, now_ns=self.setting.now())

    def arguments(self) -> list[str]:
        last = self.last(self.unbroken_from)
        start = ["--cursor", last["cursor"]] if last else ["--from-start"]
        return ["tail", *self.ports, "--follow", *start]

    def exited(self, code: int, said: str) -> None:
        """Its cursor was refused. The checker judges whether it was old enough for that."""
        super().exited(code, said)
        self.unbroken_from = len(self.outputs)
