"""Messages that grow, and a reader with gaps: grow.toml, its faults and its recording."""

import re
import shutil
import signal
import time
from pathlib import Path
from typing import IO, Callable

from .clients import Client, DurableSubscriber, Publisher, Setting, Target
from .edits import Edits
from .record import note
from .recorder import Load, Stuck, find_origin, stop, wait_for
from .watcher import Watcher

MUST_START_AGAIN = "gained a field before a change"


def allow_fields(record: Path, count: int) -> None:
    draft = record / "fields.draft"
    draft.write_text(str(count))
    draft.replace(record / "fields")


class GrowthFaults(Edits):
    most_fields = 0

    def extra_faults(self) -> list[Callable[[str], None]]:
        super().extra_faults()
        return [*[self.grow] * 6, *[self.grow_with_a_stop, self.go_back, self.apply_with_a_stop] * 2]

    def text(self) -> str:
        added = f'federate.added = {{ type = "Relay", count = {self.stops}, optional = ["moves"] }}\n'
        return self.nodes.federation.read_text() + (added if self.stops else "")

    def note_shards(self) -> None:
        """This record's checks need none."""

    def release(self, fields: int, apply: Callable[[], None]) -> None:
        self.module.write_text(re.sub(r"FIELDS = \d+", f"FIELDS = {fields}", self.module.read_text()))
        apply()
        self.most_fields = max(self.most_fields, fields)
        allow_fields(self.nodes.record, self.most_fields)

    def grow(self, victim: str) -> None:
        self.release(self.most_fields + 1, lambda: self.apply(victim, 3))

    def grow_with_a_stop(self, victim: str) -> None:
        self.release(self.most_fields + 1, lambda: self.apply_with_a_stop(victim))

    def go_back(self, victim: str) -> None:
        self.release(self.dice.randint(0, self.most_fields), lambda: self.apply(victim, 3))


class Dawdler(Client):
    """It is often suspended, so that fields and changes come while it is behind."""

    paused_until: float | None = None

    def exited(self, code: int, said: str) -> None:
        if MUST_START_AGAIN in said:
            note(self.setting.folder, "fault", kind="reader told to start again")
        elif code != 0:
            super().exited(code, said)

    def tend(self, faults: bool) -> None:
        super().tend(faults)
        if self.process is None:
            self.paused_until = None
        elif self.paused_until is not None:
            if time.monotonic() > self.paused_until or not faults:
                self.process.send_signal(signal.SIGCONT)
                self.paused_until = None
        elif faults and self.dice.random() < 0.002:
            note(self.setting.folder, "fault", kind="client paused")
            self.process.send_signal(signal.SIGSTOP)
            self.paused_until = time.monotonic() + self.dice.choice([0.5, 4, 10])


class Tail(Dawdler, DurableSubscriber):
    pass


class Untyped(Dawdler):
    def __init__(self, setting: Setting, name: str) -> None:
        super().__init__(setting, name, "untyped")
        self.has_ended = False

    def command(self) -> list[str]:
        target = self.setting.target
        return target.python("untyped_client", self.name, str(target.cluster), str(self.setting.folder))

    def started(self, stdin: IO[bytes]) -> None:
        """The mover sends until that is closed."""

    def exited(self, code: int, said: str) -> None:
        self.has_ended = code == 0
        super().exited(code, said)

    def finish(self) -> bool:
        if not self.has_ended:
            self.tend(faults=False)
        if self.process and self.process.stdin:
            self.process.stdin.close()
        return self.has_ended


class GrowthRecorder:
    def __init__(self, target: Target, federation: Path, folder: Path, load: Load) -> None:
        self.load = load
        shutil.copyfile(federation, folder / "grow.toml")
        allow_fields(folder, 0)
        self.setting = Setting(target, folder, find_origin(target, load.patience_s), load.seed,
                               load.client_life_s * 3)
        self.mover = Untyped(self.setting, "mover")
        self.readers = [Untyped(self.setting, "archive"), Tail(self.setting, "moves"),
                        Tail(self.setting, "relay")]
        self.publishers: list[Publisher] = []
        self.load_ends = time.monotonic() + load.seconds

    def settle(self) -> None:
        def has_all(reader: Client) -> bool:
            reader.tend(faults=False)
            return (reader.last() or {}).get("value", {}).get("n") == saved

        wait_for("the mover to have all saved", self.load.patience_s, self.mover.finish)
        saved = (self.mover.last() or {})["saved"]
        wait_for("the readers to have the last move", self.load.patience_s,
                 lambda: all([*map(has_all, self.readers)]))

    def run(self, more_faults: Callable[[], bool] = lambda: False) -> None:
        folder = self.setting.folder
        try:
            with Watcher(self.setting.target, folder):
                while time.monotonic() < self.load_ends or more_faults():
                    for client in (self.mover, *self.readers):
                        client.tend(faults=True)
                    time.sleep(0.01)
                self.settle()
                note(folder, "settled")
            stop(self.setting.target, folder, self.load.patience_s)
        except Stuck as stuck:
            note(folder, "stuck", what=str(stuck), status=self.setting.target.ask("status"))
        finally:
            for client in (self.mover, *self.readers):
                client.kill()
