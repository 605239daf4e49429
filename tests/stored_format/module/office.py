"""Each bill tells which price and which edition of this file made it."""

from dataclasses import dataclass

import tagwarden as tw

EDITION = 1


@dataclass
class Move:
    box: str
    first_tag: tw.Duration | None = None


class Office(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        price: int = 0

    @dataclass
    class State:
        bills: int = 0

    params: Params
    state: State
    moves = tw.WideInput(Move)
    bill = tw.Output(str)

    @tw.on(moves, writes=[bill])
    def charge(self, move: Move) -> None:
        self.state.bills += 1
        self.bill.set(f"{self.state.bills}: {move.box} for {self.params.price} by {EDITION}")
