"""Seeded faults on one machine, all within what the design promises to survive."""

import random
import signal
import subprocess
import time
from typing import Callable

from .clients import READERS_CYCLE_S, readers_away_for
from .nodes import Nodes
from .record import latest_given, note
from .recorder import Stuck, find_origin, find_shards, stop, wait_for
from .wiring import SECOND

# As in federation.toml.
BEAT_PIN = 3

SCRUBBED_WITHIN_S = 11


def network_faults(seed: int, count: int, seconds: float) -> list[str]:
    """A node takes these from its command line only, so they are drawn first. They overlap the others."""
    dice = random.Random(f"{seed} network")
    faults = [f"at=0s,node={node},skew={dice.randint(-2000, 2000)}us" for node in range(count)]
    at_ms = dice.randint(500, 3000)
    while at_ms < seconds * 1000:
        length = f"{dice.choice([50, 300, 1000, 3000, 6000])}ms"
        kind = dice.choice(["cut", "cut", "loss=10%,for", "delay=30ms,for"])
        faults.append(f"at={at_ms}ms,node={dice.randrange(count)},{kind}={length}")
        at_ms += dice.randint(1000, 12000)
    return faults


class Faults:
    """Deals from a shuffled deck, so that every kind comes once before any comes twice."""

    def __init__(self, nodes: Nodes, seed: int, patience_s: float, more: bool, only: list[str]) -> None:
        self.nodes, self.patience_s = nodes, patience_s
        self.dice = random.Random(f"{seed} faults")
        self.dice_for_files = random.Random(f"{seed} files")
        self.beats_node = nodes.names[(nodes.first_pin + BEAT_PIN) % len(nodes.names)]
        self.deck: list[Callable[[str], None]] = [
            self.kill, self.kill_two, self.kill_all, self.kill_while_recovering, self.terminate, self.pause,
            self.pause_all, self.wipe, self.old_disk, self.kill_all_and_wipe, self.kill_all_and_old_disk,
            self.stop_and_start, self.kill_all_in_calm, self.kill_two_in_calm,
            self.kill_all_and_keep_a_sender_away]
        if more:
            self.deck += [
                self.overwrite_module, self.kill_all_and_start_other_code, self.restart_with_other_code,
                self.kill_in_turn_for_other_code, self.kill_all_and_lose_a_sender, self.kill_a_stop_and_all,
                self.decay]
        self.deck += self.extra_faults()
        if unknown := set(only) - {fault.__name__ for fault in self.deck}:
            raise Stuck(f"there is no fault {min(unknown)}, or it needs --more-faults or --edits")
        self.deck = [fault for fault in self.deck if not only or fault.__name__ in only]
        if nodes.copies < 3:
            lose_disks = (self.wipe, self.old_disk, self.kill_all_and_wipe, self.kill_all_and_old_disk,
                          self.decay)
            self.deck = [fault for fault in self.deck if fault not in lose_disks]

    def extra_faults(self) -> list[Callable[[str], None]]:
        return []

    def run(self, rounds: int, is_stalled: Callable[[], bool]) -> None:
        """A stalled publisher must recover without the help of another fault."""
        for _ in range(rounds):
            for fault in self.dice.sample(self.deck, len(self.deck)):
                time.sleep(self.dice.uniform(0.1, 1))
                wait_for("a stalled publisher to get a receipt", self.patience_s, lambda: not is_stalled())
                victim = self.dice.choice(self.nodes.names)
                note(self.nodes.record, "fault", kind=fault.__name__.replace("_", " "), node=victim)
                note(self.nodes.record, "host files", harm=self.nodes.files.spoil(self.dice_for_files))
                fault(victim)
        self.await_health()

    def linger(self) -> None:
        """The longest is past the replay window."""
        time.sleep(self.dice.choice([0, 0.02, 0.1, 0.3, 1, 3]))

    def await_health(self) -> None:
        wait_for("every copy to be current", self.patience_s, self.nodes.copies_current)

    def now(self) -> int:
        """As a tag time."""
        return time.time_ns() - find_origin(self.nodes.target, self.patience_s)

    def await_command(self, sink: str, after_ns: int, why: str) -> None:
        wait_for(f"the {sink} to be given a command {why}", self.patience_s,
                 lambda: latest_given(self.nodes.record, sink) > after_ns)

    def put_other_code(self, from_ns: int) -> None:
        self.nodes.files.put_other_code(from_ns)
        note(self.nodes.record, "host files", harm="other code", from_ns=from_ns)

    def bounce(self, names: list[str], meanwhile: Callable[[], None] = lambda: None,
               how: signal.Signals | None = signal.SIGKILL) -> None:
        self.nodes.end(names, how, self.patience_s)
        meanwhile()
        self.bring_back(names)

    def bring_back(self, names: list[str]) -> None:
        self.linger()
        for name in self.dice.sample(names, len(names)):
            self.nodes.start(name)
            time.sleep(self.dice.choice([0, 0, 0.1]))

    def freeze(self, names: list[str]) -> None:
        self.nodes.note_away(names)
        self.nodes.send(names, signal.SIGSTOP)
        self.linger()
        self.nodes.send(names, signal.SIGCONT)
        self.nodes.note_back(names)

    def lose_disk(self, names: list[str], lose: Callable[[], None]) -> None:
        """Only one disk's loss at a time is survived, so the one before must have been made good."""
        self.await_health()
        self.bounce(names, lose)

    def age_backup(self, victim: str) -> None:
        self.await_health()
        self.bounce([victim], lambda: self.nodes.back_up(victim))
        self.linger()

    def kill_in_calm(self, names: list[str]) -> None:
        """In calm, where work that left before its commit would be lost."""
        self.await_health()
        time.sleep(1)  # For tardy messages to end.
        wait_for("the subscribers to be away", self.patience_s, lambda: (readers_away_for() or 0) > 0.2)
        self.nodes.end(names, signal.SIGKILL, self.patience_s)

    def kill(self, victim: str) -> None:
        self.bounce([victim])

    def kill_two(self, victim: str) -> None:
        self.bounce([victim, self.dice.choice([name for name in self.nodes.names if name != victim])])

    def kill_all(self, _: str) -> None:
        self.bounce(self.nodes.names)

    def kill_all_in_calm(self, _: str) -> None:
        self.kill_in_calm(self.nodes.names)
        self.bring_back(self.nodes.names)

    def kill_two_in_calm(self, _: str) -> None:
        first = self.dice.randrange(len(self.nodes.names))
        neighbours = [self.nodes.names[first - 1], self.nodes.names[first]]
        self.kill_in_calm(neighbours)
        self.bring_back(neighbours)

    def kill_all_and_keep_a_sender_away(self, _: str) -> None:
        """For longer than a lease, and then the sentry's next tick, take."""
        sender = self.beats_node
        self.kill_in_calm(self.nodes.names)
        self.bring_back([name for name in self.nodes.names if name != sender])
        time.sleep(3.5)
        self.nodes.start(sender)

    def kill_all_and_lose_a_sender(self, _: str) -> None:
        """It stays away until the sentry has decided without it, if the sentry's shard has no copy there."""
        target, sender = self.nodes.target, self.beats_node
        self.await_health()
        sentry, status = find_shards(target, ["sentry"], self.patience_s)["sentry"], target.ask("status")
        can_lead = any(shard["id"] == sentry and all(copy["node"] != sender for copy in shard["copies"])
                       for shard in status.get("shards", []))
        self.kill_in_calm(self.nodes.names)
        self.bring_back([name for name in self.nodes.names if name != sender])
        try:
            if can_lead:
                self.await_command("lamp", self.now() + 4 * SECOND, "while a pinned sender was away")
        finally:
            self.nodes.start(sender)

    def kill_all_and_start_other_code(self, _: str) -> None:
        """The disks stall first, and the code differs only in steps that they lack. So no replay shows it."""
        self.await_health()
        wait_for("the subscribers to be away", self.patience_s, lambda: (readers_away_for() or 1) < 0.5)
        stall_ns = self.now() + READERS_CYCLE_S * SECOND  # They are away again by then.
        self.nodes.end(self.nodes.names, signal.SIGKILL, self.patience_s)
        for name in self.nodes.names:
            self.nodes.start(name, f"at={stall_ns}ns,node=all,sync=2s,for=2s")
        time.sleep(max(0, stall_ns - self.now()) / SECOND + 0.8)
        self.nodes.end(self.nodes.names, signal.SIGKILL, self.patience_s)
        self.put_other_code(max(stall_ns, latest_given(self.nodes.record, "gong") - SECOND // 10))
        self.bring_back(self.nodes.names)

    def restart_with_other_code(self, _: str) -> None:
        """`restart` rightly stops at a node that is cut off, and an operator then runs it again."""
        def restarted() -> bool:
            began_ns = time.time_ns()
            answer = self.nodes.target.ask("restart", "--allow-outage", "--wait", f"{self.patience_s:.0f}s")
            note(self.nodes.record, "restart", began_ns=began_ns, **answer)
            if answer.get("left_drained"):
                self.nodes.target.ask("drain", answer["stopped_at"], "--undo")
            return len(answer.get("restarted", [])) == len(self.nodes.names)

        self.await_health()
        self.put_other_code(0)
        wait_for("a rolling restart to get through", self.patience_s, restarted)

    def kill_in_turn_for_other_code(self, _: str) -> None:
        self.await_health()
        self.put_other_code(0)
        for name in self.dice.sample(self.nodes.names, len(self.nodes.names)):
            self.bounce([name])
            self.await_health()

    def kill_a_stop_and_all(self, _: str) -> None:
        """Before its tag. The nodes come back before it too, or just after."""
        self.await_health()
        at_ns = self.now() + 4 * SECOND
        note(self.nodes.record, "stop killed", at_ns=at_ns)
        with subprocess.Popen(self.nodes.target.command("stop", "--at", f"{at_ns}ns"),
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as coordinator:
            time.sleep(1)
            coordinator.kill()
        self.bounce(self.nodes.names)
        for sink in ("valve", "bell"):
            self.await_command(sink, at_ns + SECOND, "after a stop that was killed")

    def decay(self, victim: str) -> None:
        """`status` can tell of damage only once the scrub has found it."""
        self.lose_disk([victim], lambda: self.nodes.decay(victim, random.Random(self.dice.random())))
        time.sleep(SCRUBBED_WITHIN_S)
        self.await_health()

    def kill_while_recovering(self, victim: str) -> None:
        self.bounce([victim])
        for name in (victim, self.dice.choice(self.nodes.names)):
            time.sleep(self.dice.uniform(0, 0.2))
            self.bounce([name])

    def terminate(self, victim: str) -> None:
        self.await_health()  # A process that has only just started has no handler yet.
        self.bounce([victim], how=signal.SIGTERM)

    def pause(self, victim: str) -> None:
        self.freeze([victim])

    def pause_all(self, _: str) -> None:
        self.freeze(self.nodes.names)

    def wipe(self, victim: str) -> None:
        self.lose_disk([victim], lambda: self.nodes.replace(victim))

    def old_disk(self, victim: str) -> None:
        self.age_backup(victim)
        self.lose_disk([victim], lambda: self.nodes.restore(victim))

    def kill_all_and_wipe(self, victim: str) -> None:
        self.lose_disk(self.nodes.names, lambda: self.nodes.replace(victim))

    def kill_all_and_old_disk(self, victim: str) -> None:
        self.age_backup(victim)
        self.lose_disk(self.nodes.names, lambda: self.nodes.restore(victim))

    def overwrite_module(self, _: str) -> None:
        """In place, as `cp` does: the file is empty for a while."""
        self.nodes.files.put_back()
        self.await_health()
        module = self.nodes.files.module
        code = module.read_bytes()
        with module.open("wb") as file:
            time.sleep(0.3)
            file.write(code)

    def stop_and_start(self, _: str) -> None:
        self.await_health()
        if not stop(self.nodes.target, self.nodes.record, self.patience_s):
            raise Stuck("a stop with every node up did not complete")
        self.bounce(self.nodes.names, how=None)
