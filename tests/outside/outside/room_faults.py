"""Restarts beside a dead node: those that need no operator, a power cut, and disks that only seem current."""

import shutil
import signal
import time
from typing import Callable

from .faults import Faults
from .recorder import wait_for

VACANT_AFTER_S = 3


class RoomFaults(Faults):
    def extra_faults(self) -> list[Callable[[str], None]]:
        self.deck.clear()
        for_five = [self.lose_two, self.old_and_empty_disks] if self.nodes.copies == 5 else []
        return [*for_five, self.kill_all_and_lose_one, self.restart_beside_a_dead_node, self.power_cut,
                self.old_disk_beside_a_dead_node, self.empty_disk_beside_a_dead_node]

    def others(self, victim: str) -> list[str]:
        return [name for name in self.nodes.names if name != victim]

    def neighbours(self, victim: str) -> list[str]:
        """In random order, those that have the other copies of the shards that it leads."""
        names, reach = self.nodes.names, self.nodes.copies // 2
        steps = self.dice.sample([step for step in range(-reach, reach + 1) if step], 2 * reach)
        return [names[(names.index(victim) + step) % len(names)] for step in steps]

    def go_on_without(self, dead: str, help_out: Callable[[], object] = lambda: None) -> None:
        def all_are_led() -> bool:
            help_out()
            shards = self.nodes.target.ask("status").get("shards", [])
            return bool(shards) and all(shard["leader"] or shard["pinned"] for shard in shards)

        try:
            wait_for(f"every shard to go on without {dead}", self.patience_s, all_are_led)
            self.linger()
        finally:
            self.nodes.start(dead)

    def kill_all_and_lose_one(self, victim: str) -> None:
        self.await_health()
        self.nodes.end(self.nodes.names, signal.SIGKILL, self.patience_s)
        self.bring_back(self.others(victim))
        self.go_on_without(victim)

    def restart_beside_a_dead_node(self, victim: str) -> None:
        self.await_health()
        self.nodes.end([victim], signal.SIGKILL, self.patience_s)
        time.sleep(self.dice.uniform(0, VACANT_AFTER_S + 1))
        self.bounce(self.neighbours(victim)[:1])
        self.go_on_without(victim)

    def power_cut(self, victim: str) -> None:
        self.await_health()
        self.nodes.end(self.nodes.names, signal.SIGKILL, self.patience_s)
        for name in self.nodes.names:
            self.nodes.reboot(name)
        self.bring_back(self.others(victim))
        if self.nodes.copies == 5:
            self.go_on_without(victim)
        else:
            self.go_on_without(victim, lambda: self.nodes.target.ask("recover", "--without", victim))

    def lose_disk_beside_a_dead_node(self, victim: str, lose: Callable[[], None]) -> None:
        """Only the dead nodes then have the last commits, so a majority that lacks them must wait."""
        near = self.neighbours(victim)
        behind, dead = near[::2], near[1::2]
        self.nodes.end(behind, signal.SIGKILL, self.patience_s)
        time.sleep(self.dice.uniform(0.2, 1))
        self.nodes.end([victim, *dead], signal.SIGKILL, self.patience_s)
        lose()
        if self.dice.random() < 0.25:
            self.nodes.reboot(victim)
        self.bring_back([victim, *behind])
        time.sleep(self.dice.uniform(0, 2))
        if self.dice.random() < 0.5:
            self.bounce([victim])
        for name in dead:
            time.sleep(2)
            self.nodes.start(name)

    def back_up_in_a_pause(self, victim: str) -> None:
        """The backup is of the same run, so that only the end of its log is old."""
        self.await_health()
        self.nodes.send([victim], signal.SIGSTOP)
        try:
            self.nodes.back_up(victim)
        except shutil.Error:  # A file was deleted as the node came to rest.
            self.nodes.back_up(victim)
        self.nodes.send([victim], signal.SIGCONT)
        self.await_health()

    def old_disk_beside_a_dead_node(self, victim: str) -> None:
        self.back_up_in_a_pause(victim)
        self.lose_disk_beside_a_dead_node(victim, lambda: self.nodes.restore(victim))

    def empty_disk_beside_a_dead_node(self, victim: str) -> None:
        self.await_health()
        self.lose_disk_beside_a_dead_node(victim, lambda: self.nodes.replace(victim))

    def lose_two(self, victim: str) -> None:
        second = self.dice.choice(self.others(victim))
        self.await_health()
        self.nodes.end([victim, second], signal.SIGKILL, self.patience_s)
        self.go_on_without(victim)
        self.nodes.start(second)

    def old_and_empty_disks(self, victim: str) -> None:
        """One of five then has the last commits, and it is the last to return."""
        emptied, dead, *behind = self.neighbours(victim)
        self.back_up_in_a_pause(victim)
        self.nodes.end(behind, signal.SIGKILL, self.patience_s)
        time.sleep(self.dice.uniform(0.2, 1))
        self.nodes.end([victim, emptied, dead], signal.SIGKILL, self.patience_s)
        self.nodes.restore(victim)
        self.nodes.replace(emptied)
        for name in (victim, emptied):
            self.nodes.reboot(name)
        self.bring_back([victim, emptied, *behind])
        time.sleep(3)
        self.nodes.start(dead)
