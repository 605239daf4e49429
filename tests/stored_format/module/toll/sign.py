"""Outside billing, so new code for it goes on trial."""

from dataclasses import dataclass

import tagwarden as tw

EDITION = 0


@dataclass
class Move:
    box: str


class Sign(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        colour: str = ""

    params: Params
    moves = tw.Input(Move)
    shown = tw.Output(str)

    @tw.on(moves, writes=[shown])
    def show(self, move: Move) -> None:
        self.shown.set(f"{move.box} in {self.params.colour} by {EDITION}")
