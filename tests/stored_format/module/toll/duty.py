"""Each duty tells which edition of its import and of its data file made it."""

from dataclasses import dataclass
from pathlib import Path

import rates
import tagwarden as tw

TARIFF = (Path(__file__).parent / "tariff.csv").read_text().strip()


@dataclass
class Move:
    box: str
    first_tag: tw.Duration | None = None


class Customs(tw.Federate):
    moves = tw.WideInput(Move)
    duty = tw.Output(str)

    @tw.on(moves, writes=[duty])
    def charge(self, move: Move) -> None:
        self.duty.set(f"{move.box} at rate {rates.EDITION} and tariff {TARIFF}")
