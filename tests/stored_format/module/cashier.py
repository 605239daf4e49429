"""The Python code of the committed data folders. Each archive has the copy that wrote it."""

import enum
from dataclasses import dataclass, field

import tagwarden as tw
import tariff


@dataclass
class Crate:
    number: int
    label: str


@dataclass
class Tally:
    crate: Crate
    total: int


class Lane(enum.Enum):
    EVEN = 0
    ODD = 1


class Cashier(tw.Federate):
    @dataclass
    class State:
        fees: dict[int, int] = field(default_factory=dict)
        reminded: int = 0

    state: State
    crate = tw.Input(Crate)
    due = tw.Action(Crate)
    tally = tw.Output(Tally)
    lane = tw.Output(Lane)
    reminder = tw.Output(Tally)

    @tw.on(crate, writes=[tally, lane, due])
    def bill(self, crate: Crate) -> None:
        self.state.fees[crate.number] = tariff.fee(crate.number)
        self.tally.set(Tally(crate, sum(self.state.fees.values())))
        self.lane.set(Lane(crate.number % 2))
        self.due.after(3_600_000 * tw.ms, crate)

    @tw.on(due, writes=[reminder])
    def remind(self, crate: Crate) -> None:
        self.state.reminded += crate.number
        self.reminder.set(Tally(crate, self.state.reminded))
