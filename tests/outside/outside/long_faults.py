"""Faults that take a minute: nodes that are lost until their copies move, and spells in which links close."""

import time
from typing import Callable

from .edits import Edits
from .record import note
from .recorder import wait_for

IDLE_LINKS_CLOSE_WITHIN_S = 32
MOVES_BEGIN_S = 15
RELAYS = slice(0, 16, 5)  # Those of the 17th to 24th nodes.


class LongFaults(Edits):
    def extra_faults(self) -> list[Callable[[str], None]]:
        has_room = self.nodes.copies == 5 and len(self.nodes.names) >= 7
        for_five = [self.lose_two_nodes, self.fail_in_a_move] if has_room else []
        return [*super().extra_faults(), self.lose_a_node, self.edit_without_relays, self.calm_then_edit,
                self.calm_then_stop, self.calm_then_lose_a_node, *for_five]

    def movable_holders(self) -> set[str]:
        """Nodes with a copy of an unpinned shard. With no answer, all count."""
        shards = self.nodes.target.ask("status").get("shards", [])
        return {copy["node"] for shard in shards if not shard["pinned"]
                for copy in shard["copies"]} or set(self.nodes.names)

    def await_moves(self, lost: list[str]) -> None:
        wait_for(f"the copies on {' and '.join(lost)} to move", self.patience_s,
                 lambda: self.movable_holders().isdisjoint(lost))

    def lose_a_node(self, _: str) -> None:
        """Another fault strikes while its copies are elsewhere. They go home during later ones."""
        self.await_health()
        lost = self.dice.choice(sorted(self.movable_holders()))
        others = [name for name in self.nodes.names if name != lost]

        def meanwhile() -> None:
            self.await_moves([lost])
            self.bounce(self.dice.choice([others, self.dice.sample(others, 1)]))
            self.linger()

        self.bounce([lost], meanwhile)

    def lose_two_nodes(self, _: str) -> None:
        """One of them comes back with an empty disk."""
        self.await_health()
        lost = self.dice.sample(sorted(self.movable_holders()), 2)

        def meanwhile() -> None:
            self.await_moves(lost)
            self.nodes.replace(lost[0])

        self.bounce(lost, meanwhile)

    def fail_in_a_move(self, _: str) -> None:
        """Around the time at which a lost node's copies move, others crash, and one loses its disk."""
        self.await_health()
        lost, emptied, *others = self.dice.sample(self.nodes.names, len(self.nodes.names))

        def meanwhile() -> None:
            moves_by = time.monotonic() + MOVES_BEGIN_S + 5
            time.sleep(MOVES_BEGIN_S + self.dice.uniform(-1, 3))
            self.bounce([emptied], lambda: self.nodes.replace(emptied))
            while time.monotonic() < moves_by:
                self.bounce([self.dice.choice(others)])
                time.sleep(self.dice.uniform(0, 0.5))
            self.await_moves([lost])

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
