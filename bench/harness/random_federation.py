"""Draws a layered federation from a seed. Its federates and its check are in ../shapes/random.hpp."""

import random
from dataclasses import dataclass, field

from harrowgate.files import Row

from .trial import MS

NODES = 8
MOST_CHECKED = 300  # Steps that a sink works out for one answer.
FEED_COLUMNS = ("from_timed", "from_led", "to_timed", "to_led", "to_lead", "to_sink")


@dataclass(eq=False)
class Member:
    id: int
    node: int
    phase_ns: int
    period_ns: int
    bank: str = "timed"
    maxwait: str = "forever"
    feeds: dict["Member", int] = field(default_factory=dict)  # With their delays. A lead comes first.
    checked: int = 1


@dataclass(frozen=True)
class Character:
    """What the seed decides for the whole federation."""
    depth: int
    narrowing: float  # Of each layer, against the one before.
    shortest_period_ms: float
    fan_in_tail: float
    led_share: float
    auto_share: float
    delayed_share: float

    @staticmethod
    def draw(chance: random.Random) -> "Character":
        uniform = chance.uniform
        return Character(chance.randint(2, 6), uniform(0.4, 0.9), uniform(5, 12), uniform(1.1, 2.5),
                         uniform(0.1, 0.7), uniform(0.3, 1), uniform(0, 0.2))


class Drawing:
    """Whatever no other member hears gets a sink. No connection has both ends on one `node`."""

    def __init__(self, size: int, seed: int) -> None:
        # How many sinks there will be is known only afterwards, so a first drawing gives the proportion.
        self._draw(size, seed)
        self._draw(round(size * size / (len(self.members) + len(self.ends))), seed)

    def _draw(self, members: int, seed: int) -> None:
        self._chance = random.Random(seed)
        self.character = Character.draw(self._chance)
        self.within_ms = 40 if self.character.depth <= 4 else 100
        self.members: list[Member] = []
        self.ends: dict[Member, None] = {}
        shares = [self.character.narrowing ** layer for layer in range(self.character.depth)]
        for share in shares:
            earlier, unheard = list(self.members), self._chance.sample(list(self.ends), len(self.ends))
            for place in range(max(2, round(members * share / sum(shares)))):
                member = self._source()
                if earlier:
                    self._connect(member, earlier, unheard, led=place == 0)
                self.members.append(member)
                self.ends[member] = None

    def _source(self) -> Member:
        chance = self._chance
        period_ns = round(self.character.shortest_period_ms * MS * chance.choice([1, 1, 2, 4, 10])
                          * chance.uniform(1, 1.2))
        return Member(len(self.members), chance.randrange(NODES), chance.randrange(period_ns), period_ns)

    def _connect(self, member: Member, earlier: list[Member], unheard: list[Member], led: bool) -> None:
        chance, character = self._chance, self.character
        for _ in range(min(MOST_CHECKED, round(chance.paretovariate(character.fan_in_tail) + 0.4))):
            sender = unheard.pop() if unheard else chance.choice(earlier)
            if not member.feeds:
                member.node = self._other_than(sender.node)
            elif sender.node == member.node or member.checked + sender.checked > MOST_CHECKED:
                continue
            delayed = chance.random() < character.delayed_share
            member.feeds[sender] = chance.randrange(20 * MS) if delayed else 0
            member.checked += sender.checked
            self.ends.pop(sender, None)
        if led or chance.random() < character.led_share:
            lead, after_ns = next(iter(member.feeds.items()))
            member.bank, member.phase_ns, member.period_ns = "led", lead.phase_ns + after_ns, lead.period_ns
        elif chance.random() < character.auto_share:
            member.maxwait = "auto"

    def _other_than(self, node: int) -> int:
        return (node + self._chance.randrange(1, NODES)) % NODES

    def tables(self, pinned: bool) -> dict[str, list[Row]]:
        banks: dict[str, list[Row]] = {"timed": [], "led": [], "sinks": [], "feeds": [], "drawing": []}
        index: dict[Member, int] = {}

        def connect(sender: Member, column: str, receiver: int, after_ns: int) -> None:
            banks["feeds"].append({**dict.fromkeys(FEED_COLUMNS, ""), f"from_{sender.bank}": index[sender],
                                   column: receiver, "after": f"{after_ns}ns"})

        for member in self.members:
            index[member] = len(banks[member.bank])
            banks[member.bank].append({
                "id": member.id, "node": member.node if pinned else "", "maxwait": member.maxwait,
                "phase": f"{member.phase_ns}ns", "period": f"{member.period_ns}ns"})
            numbers = [member.phase_ns, member.period_ns, len(member.feeds)]
            for place, (sender, after_ns) in enumerate(member.feeds.items()):
                leads = member.bank == "led" and place == 0
                connect(sender, "to_lead" if leads else f"to_{member.bank}", index[member], after_ns)
                numbers += [sender.id, after_ns]
            banks["drawing"].append({"members": " ".join(map(str, numbers))})
        for column, member in enumerate(self.ends):
            banks["sinks"].append({"id": member.id, "node": self._other_than(member.node) if pinned else ""})
            connect(member, "to_sink", column, 0)
        return {f"{name}.csv": rows for name, rows in banks.items()}
