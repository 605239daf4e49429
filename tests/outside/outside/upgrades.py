"""Nodes go to the stand-in for the next release and back, and at last to its level. Clients do not."""

import random
import time
from typing import Callable

from .edits import Edits
from .record import note
from .recorder import wait_for
from .roam import RoamFaults

MOVES_BEFORE_THE_FINISH = 4


class UpgradeFaults(Edits):
    moves = 0

    def extra_faults(self) -> list[Callable[[str], None]]:
        return [*super().extra_faults(), *[self.upgrade] * (MOVES_BEFORE_THE_FINISH + 1)]

    def run_upgrade(self, victim: str, within_s: float, *options: str) -> None:
        """After the fault, the operator undoes any drain that is left, and runs it again."""
        def is_done() -> bool:
            for name in self.nodes.names:
                self.nodes.target.ask("drain", name, "--undo")
            return self.nodes.target.succeeds(*words)

        words = ("upgrade", *options)
        began_ns = time.time_ns()
        try:
            self.disturb(victim, within_s, words)
            wait_for(f"`{' '.join(words)}` to get through", self.patience_s, is_done)
        finally:
            note(self.nodes.record, "restart", began_ns=began_ns)

    def move_nodes(self, victim: str, is_next: Callable[[], bool]) -> None:
        wanted = [is_next() for _ in self.nodes.names]
        for name, each in zip(self.nodes.names, wanted):
            self.nodes.install(name, each)
        self.run_upgrade(victim, 4, "--allow-outage", "--trial=200ms", "--wait=20s")
        self.await_health()
        nodes = self.nodes.target.ask("status").get("nodes", [])
        note(self.nodes.record, "upgraded", wanted=wanted, versions=[node.get("version") for node in nodes])

    def upgrade(self, victim: str) -> None:
        self.moves += 1
        if self.moves <= MOVES_BEFORE_THE_FINISH:
            dice = random.Random(self.dice.random())
            share = dice.choice([0, 0.5, 0.5, 1])
            return self.move_nodes(victim, lambda: dice.random() < share)
        self.move_nodes(victim, lambda: True)
        self.run_upgrade(victim, 0.3, "--finish")
        note(self.nodes.record, "fault", kind="upgrade finished")


class RoamUpgradeFaults(UpgradeFaults, RoamFaults):
    pass
