"""Faults that take a minute: nodes that are lost until their copies move, and spells in which links close."""

import time
from typing import Callable

from .edits import Edits
from .record import note
from .recorder import wait_for

IDLE_LINKS_CLOSE_WITHIN_S = 32
RELAYS = slice(0, 16, 5)  # Those of the 17th to 24th nodes.


class LongFaults(Edits):
    def extra_faults(self) -> list[Callable[[str], None]]:
        return [*super().extra_faults(), self.lose_a_node, self.edit_without_relays, self.calm_then_edit,
                self.calm_then_stop, self.calm_then_lose_a_node]

    def movable_holders(self) -> set[str]:
        """Nodes with a copy of an unpinned shard. With no answer, all count."""
        shards = self.nodes.target.ask("status").get("shards", [])
        return {copy["node"] for shard in shards if not shard["pinned"]
                for copy in shard["copies"]} or set(self.nodes.names)

    def lose_a_node(self, _: str) -> None:
        """Another fault strikes while its copies are elsewhere. They go home during later ones."""
        self.await_health()
        lost = self.dice.choice(sorted(self.movable_holders()))
        others = [name for name in self.nodes.names if name != lost]

        def meanwhile() -> None:
            wait_for(f"the copies on {lost} to move", self.patience_s,
                     lambda: lost not in self.movable_holders())
            self.bounce(self.dice.choice([others, self.dice.sample(others, 1)]))
            self.linger()

        self.bounce([lost], meanwhile)

    def edit_without_relays(self, _: str) -> None:
        """A pinned shard must agree to a common tag, so on a small cluster it waits for the nodes' return."""
        relays = self.nodes.names[RELAYS][:self.dice.randint(1, 4)]
        self.await_health()
        self.tariff += 1
        if self.nodes.first_pin >= RELAYS.stop:
            self.bounce(relays, self.put_in_force)
        else:
            self.bounce(relays)
            self.put_in_force()
        note(self.nodes.record, "tariff", number=self.tariff)

    def calm(self) -> None:
        self.await_health()
        time.sleep(IDLE_LINKS_CLOSE_WITHIN_S)

    def calm_then_edit(self, victim: str) -> None:
        self.calm()
        self.dice.choice([self.apply_settings, self.apply_code, self.apply_with_a_stop])(victim)

    def calm_then_stop(self, victim: str) -> None:
        self.calm()
        self.stop_and_start(victim)

    def calm_then_lose_a_node(self, victim: str) -> None:
        self.calm()
        self.lose_a_node(victim)
