"""Seeded faults on one machine that make leaders change and copies move."""

import json
import random
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable

from .faults import Faults
from .record import Json, last_line, latest_given, note
from .recorder import Stuck, wait_for
from .wiring import SECOND

REPAIR_AFTER = "4s"
MID_MOVE_S = 10  # A shard that is so for this long has not just met an election.
# As in federation.toml.
HATCH_PIN, GUARD_PIN = 1, 2


def brief_network_faults(seed: int, count: int, seconds: float) -> list[str]:
    """Most are about as long as a leader's allowance, or leave it half in touch."""
    dice = random.Random(f"{seed} network")
    faults = [f"at=0s,node={node},skew={dice.randint(-2000, 2000)}us" for node in range(count)]
    at_ms = dice.randint(500, 3000)
    while at_ms < seconds * 1000:
        kind = dice.choice(["cut={}", "cut={},only=in", "cut={},only=out", "cut={},only=clients",
                            "delay=12ms,for={}", "sync=20ms,for={}"])
        length = f"{dice.choice([10, 30, 100, 300, 1500])}ms"
        faults.append(f"at={at_ms}ms,node={dice.randrange(count)},{kind.format(length)}")
        at_ms += dice.randint(100, 2500)
    return faults


def is_pinned_to(shard: Json, name: str) -> bool:
    return bool(shard["pinned"] and shard["copies"][0]["node"] == name)


def can_leave(shard: Json, name: str) -> bool:
    return any(copy["node"] == name for copy in shard["copies"]) and not is_pinned_to(shard, name)


def waits_in_mid_move(shard: Json) -> bool:
    return not shard["leader"] and any(copy["role"] == "recovering" for copy in shard["copies"])


class Moves(Faults):
    """No disk is lost here but a lost node's, since a copy may be moving at any time."""

    def kinds(self, _: bool) -> list[Callable[[str], None]]:
        return [self.pause_leaders_briefly, self.cut_clients_off, self.move_away_and_back,
                self.kill_all_in_mid_move, self.kill_one_in_mid_move, self.lose_for_good,
                self.kill_until_repaired, self.pause_until_repaired, self.kill, self.kill_all_under_lease]

    def shards(self) -> list[Json]:
        found: list[Json] = []

        def answered() -> bool:
            found.extend(self.nodes.target.ask("status").get("shards", []))
            return bool(found)

        wait_for("`status` to answer", self.patience_s, answered)
        return found

    def other_than(self, victim: str) -> str:
        return self.dice.choice([name for name in self.nodes.names if name != victim])

    def order(self, *words: str) -> None:
        """A cut or a takeover may rightly be an obstacle, so callers go by `status` and ask again."""
        note(self.nodes.record, "asked", words=words, **self.nodes.target.ask(*words))

    def await_without(self, what: str, done: Callable[[list[Json]], bool]) -> bool:
        """For when nodes have gone since all was current, and none has restarted. A copy that recovers is
        then a new one, and a shard that was in mid-move rightly waits for them. Returns False if so."""
        moving_since = time.monotonic()
        is_done = False

        def ended() -> bool:
            nonlocal moving_since, is_done
            shards = self.shards()
            if not any(map(waits_in_mid_move, shards)):
                moving_since, is_done = time.monotonic(), done(shards)
            return is_done or time.monotonic() > moving_since + MID_MOVE_S

        wait_for(what, self.patience_s, ended)
        if not is_done:
            note(self.nodes.record, "fault", kind="node away in mid move")
        return is_done

    def await_leaving(self, victim: str, ask: Callable[[], None] = lambda: None) -> bool:
        def has_left(shards: list[Json]) -> bool:
            if all(shard["copies_current"] and not can_leave(shard, victim)
                   for shard in shards if not is_pinned_to(shard, victim)):
                return True
            ask()
            return False

        return self.await_without(f"the copies of {victim} to be current elsewhere", has_left)

    def move_back(self, victim: str) -> None:
        self.await_health()
        self.order("move", victim, "--back", "--wait", "5s")

    def do_without_another(self, victim: str) -> bool:
        """It takes the new copies to make a majority now."""
        other = self.other_than(victim)
        self.nodes.end([other], signal.SIGKILL, self.patience_s)
        since_ns = self.now()
        try:
            return self.await_without(f"the horn to be given a command with {victim} and {other} away",
                                      lambda _: latest_given(self.nodes.record, "horn") > since_ns)
        finally:
            self.bring_back([other])

    def pause_leaders_briefly(self, _: str) -> None:
        """Each wakes with work in hand, beside an heir that has just taken over or is about to."""
        self.await_health()
        for _round in range(4):
            leaders = sorted({shard["leader"] for shard in self.shards()
                              if shard["realtime"] and not shard["pinned"] and shard["leader"]})
            for name in self.dice.choices(leaders or self.nodes.names, k=4):
                self.nodes.send([name], signal.SIGSTOP)
                time.sleep(self.dice.choice([0.005, 0.01, 0.02, 0.04, 0.15]))
                self.nodes.send([name], signal.SIGCONT)
                time.sleep(self.dice.choice([0, 0.01, 0.1, 0.4]))

    def next_tag_ns(self, port: str) -> int:
        """Of the first message that a new subscriber gets, or 0 if the replay window overtakes it. It reads
        on through many more, so a detour that stalls after its first batch does not pass."""
        done = subprocess.run(self.nodes.target.command("tail", port, "--follow", "--count", "100"),
                              capture_output=True, text=True, timeout=self.patience_s)
        if done.returncode == 0:
            return int(json.loads(done.stdout.splitlines()[0])["tag"]["time_ns"])
        if done.returncode == 1 and "replay window" in done.stderr:
            return 0
        raise Stuck(f"a subscriber of {port} ended with {done.returncode}: {done.stderr[-500:]}")

    def cut_clients_off(self, _: str) -> None:
        """From pinned leaders, so that only a way through another copy can serve them. The load's subscriber
        is killed every few seconds, so on a slow host it may never catch up, cut or not. It must get further,
        and one without a backlog must get what was sent during the cut."""
        def printed(files: str, but: frozenset[Path] = frozenset()) -> list[Json]:
            return [*filter(None, map(last_line, set(self.nodes.record.glob(files)) - but))]

        def furthest(lines: list[Json]) -> tuple[int, int]:
            return max(((last["tag"]["time_ns"], last["tag"]["microstep"]) for last in lines), default=(0, 0))

        names = [self.nodes.names[HATCH_PIN], self.nodes.names[GUARD_PIN]]
        for name in names:
            self.await_health()
            self.nodes.end([name], signal.SIGKILL, self.patience_s)
            self.nodes.start(name, f"at=0s,node={self.nodes.names.index(name)},cut=24h,only=clients")
            since_ns, lines = self.now(), (self.nodes.record / "hatch.sent").read_bytes().count(b"\n")
            earlier = frozenset(self.nodes.record.glob("guard.*.durable"))
            had_read = furthest(printed("guard.*.durable"))
            try:
                wait_for(f"a receipt, with clients cut off from {name}", self.patience_s,
                         lambda: any(last["line"] > lines for last in printed("hatch.*.receipts")))
                wait_for(f"a message, with clients cut off from {name}", self.patience_s,
                         lambda: furthest(printed("guard.*.durable", but=earlier)) > had_read
                         and self.next_tag_ns("guard.echo") > since_ns + 2 * SECOND)
            finally:
                self.bounce([name])

    def move_away_and_back(self, victim: str) -> None:
        self.await_health()
        self.await_leaving(victim, lambda: self.order("move", victim, "--wait", "5s"))
        self.linger()
        self.move_back(victim)

    def kill_in_mid_move(self, victim: str, names: list[str]) -> None:
        self.await_health()
        self.order("move", victim, "--wait", self.dice.choice(["20ms", "100ms", "300ms"]))
        self.bounce(names)
        self.move_back(victim)

    def kill_all_in_mid_move(self, victim: str) -> None:
        self.kill_in_mid_move(victim, self.nodes.names)

    def kill_one_in_mid_move(self, victim: str) -> None:
        self.kill_in_mid_move(victim, [self.dice.choice(self.nodes.names)])

    def lose_for_good(self, victim: str) -> None:
        """An empty machine takes its name in the end, for the shards that are pinned there."""
        def declare_lost() -> None:
            if (self.await_leaving(victim, lambda: self.order("lost", victim, "--wait", "5s"))
                    and self.do_without_another(victim)):
                self.nodes.replace(victim)

        self.lose_disk([victim], declare_lost)
        self.move_back(victim)

    def kill_until_repaired(self, victim: str) -> None:
        """It returns with the files of copies that are no longer its own, as all the others restart."""
        self.await_health()
        self.nodes.end([victim], signal.SIGKILL, self.patience_s)
        try:
            self.await_leaving(victim)
            self.nodes.end(list(self.nodes.running), signal.SIGKILL, self.patience_s)
        finally:
            self.bring_back([name for name in self.nodes.names if name not in self.nodes.running])

    def pause_until_repaired(self, victim: str) -> None:
        """It wakes as the leader of shards in which it has no place any more."""
        self.await_health()
        self.nodes.send([victim], signal.SIGSTOP)
        try:
            if self.await_leaving(victim):
                self.do_without_another(victim)
        finally:
            self.nodes.send([victim], signal.SIGCONT)
