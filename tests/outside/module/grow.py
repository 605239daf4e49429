"""A message that grows. `known` says how many of the further fields it has. Each release edits FIELDS."""

from dataclasses import dataclass, field, make_dataclass, replace
from typing import Any

import tagwarden as tw

FIELDS = 0

Move: Any = make_dataclass("Move", [
    ("n", int), ("known", int), ("padding", str),
    *((f"extra{place}", int | None, field(default=None)) for place in range(FIELDS))])


class Relay(tw.Federate):
    @dataclass
    class State:
        unused: int = 0

    state: State
    moves = tw.Input(Move)
    out = tw.Output(Move)

    @tw.on(moves, writes=[out])
    def pass_on(self, move: Any) -> None:
        self.out.set(replace(move, known=min(move.known, FIELDS)))
