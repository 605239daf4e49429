"""Edits through `tagwarden apply`, each with a fault somewhere in its middle."""

import re
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable

from .editions import next_edition
from .faults import Faults
from .record import note
from .recorder import find_shards, wait_for
from .wiring import SECOND, read_wiring


class Edits(Faults):
    """The operator has files of its own, which no host gets."""

    tariff = stops = 0

    def extra_faults(self) -> list[Callable[[str], None]]:
        self.desk = self.nodes.data.with_name("desk")
        self.desk.mkdir()
        self.module = Path(shutil.copy(self.nodes.files.built, self.desk))
        edits = [self.apply_settings, self.apply_code, self.apply_with_a_stop]
        return [*edits * 3, self.lose_a_node_in_a_stop]

    def text(self) -> str:
        """A maxwait is never less than in the first file, which the checker goes by."""
        text = re.sub(r'(?m)^type = "(Relay|Watch)"$', rf"\g<0>\nparams.tariff = {self.tariff}",
                      self.nodes.federation.read_text())
        text = re.sub(r'maxwait = "(\d+)ms"', lambda old: f'maxwait = "{int(old[1]) + self.tariff % 4}ms"',
                      text)
        # Its place changes the numbers of the others, and so of their channels.
        added = f'[federate.added]\ntype = "Relay"\ncount = {self.stops}\npin = {{ step = 1 }}\n'
        return text.replace("[federate.", added + "[federate.", 1) if self.stops else text

    def prepare(self, *options: str) -> tuple[str, ...]:
        """Writes the file, and returns the command that applies it."""
        file = self.desk / "federation.toml"
        file.write_text(self.text())
        return "apply", str(file), "--trial=500ms", *options

    def apply(self, victim: str, within_s: float, *options: str) -> None:
        """After the fault, the operator applies the file again until it is in force."""
        self.disturb(victim, within_s, self.prepare(*options))
        self.put_in_force(*options)

    def disturb(self, victim: str, within_s: float, words: tuple[str, ...]) -> None:
        """Runs that command, mostly with a fault in its middle."""
        mishap = self.dice.choice([self.kill, self.kill_two, self.kill_all, self.pause, self.pause_all, None])
        apply_dies = self.dice.random() < 0.3
        self.await_health()
        with subprocess.Popen(self.nodes.target.command(*words), stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL) as first:
            time.sleep(self.dice.uniform(0, within_s))
            if first.poll() is None and (mishap or apply_dies):
                note(self.nodes.record, "fault", kind="in the middle of an edit", apply_dies=apply_dies,
                     mishap=mishap and mishap.__name__)
            if apply_dies:
                first.kill()
            if mishap:
                mishap(victim)

    def put_in_force(self, *options: str) -> None:
        words = self.prepare(*options)

        def is_in_force() -> bool:
            answer = self.nodes.target.ask(*words)
            note(self.nodes.record, "apply", result=answer.get("result"), obstacles=answer.get("obstacles"))
            return answer.get("result") == "in force"

        wait_for("an edit to come into force", self.patience_s, is_in_force)

    def apply_settings(self, victim: str) -> None:
        self.tariff += 1
        self.apply(victim, self.dice.choice([0.15, 1.2]))
        note(self.nodes.record, "tariff", number=self.tariff)

    def apply_code(self, victim: str) -> None:
        number = next_edition(self.module, 0)
        self.apply(victim, 4)
        note(self.nodes.record, "edition", number=number, from_ns=0)

    def apply_with_a_stop(self, victim: str) -> None:
        self.stops += 1
        began_ns = self.now()
        try:
            self.apply(victim, 2, "--stop")
            self.await_health()
        finally:
            note(self.nodes.record, "change", began_ns=began_ns, ended_ns=self.now())
        self.note_shards()

    def lose_a_node_in_a_stop(self, victim: str) -> None:
        """It stays dead until work goes on, by either plan. With three copies, a restart waits for it."""
        self.stops += 1
        others = [name for name in self.nodes.names if name != victim]
        self.await_health()
        began_ns = self.now()
        try:
            with subprocess.Popen(self.nodes.target.command(*self.prepare("--stop")),
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as first:
                time.sleep(self.dice.uniform(0, 3))
                self.nodes.end([victim], signal.SIGKILL, self.patience_s)
                try:
                    if self.dice.random() < 0.3:
                        first.kill()
                    time.sleep(self.dice.uniform(0, 1))
                    restarted = self.dice.choice([[], [], others[:1], others])
                    self.bounce(restarted)
                    if restarted and self.nodes.copies < 5:
                        self.linger()
                    else:
                        self.await_work(f"without {victim}")
                finally:
                    self.nodes.start(victim)
            self.put_in_force("--stop")
            self.await_health()
        finally:
            note(self.nodes.record, "change", began_ns=began_ns, ended_ns=self.now())
        self.note_shards()

    def await_work(self, why: str) -> None:
        self.await_command("horn", self.now() + SECOND, why)

    def note_shards(self) -> None:
        wiring = read_wiring(self.nodes.federation)
        note(self.nodes.record, "placed",
             shards=find_shards(self.nodes.target, [*wiring.streams, *wiring.sinks], self.patience_s))
