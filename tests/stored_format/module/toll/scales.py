"""Edition 1 fails on the box X, and edition 2 on the box Y."""

from dataclasses import dataclass

import tagwarden as tw

EDITION = 0


@dataclass
class Move:
    box: str


class Scale(tw.Federate):
    moves = tw.Input(Move)
    weighed = tw.Output(str)

    @tw.on(moves, writes=[weighed])
    def weigh(self, move: Move) -> None:
        if (move.box, EDITION) in (("X", 1), ("Y", 2)):
            raise ValueError("it is too heavy")
        self.weighed.set(f"{move.box} weighed by {EDITION}")
