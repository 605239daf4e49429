"""The federation on which the runbooks are practised."""

from dataclasses import dataclass

import tagwarden as tw


class Guard(tw.Federate):
    """Brakes a vehicle that is too close to what is ahead of it."""

    @dataclass(frozen=True)
    class Params:
        margin_mm: int = 0

    params: Params
    gap = tw.Input(int)
    brake = tw.Output(bool)

    @tw.on(gap, writes=[brake])
    def decide(self, gap_mm: int) -> None:
        self.brake.set(gap_mm < self.params.margin_mm)


class Account(tw.Federate):
    """Charges a ship for its time at a berth."""

    @dataclass(frozen=True)
    class Params:
        cents: int = 0

    @dataclass
    class State:
        total: int = 0

    params: Params
    state: State
    tick = tw.Timer(period=100 * tw.ms)
    charge = tw.Output(int)

    @tw.on(tick, writes=[charge])
    def bill(self) -> None:
        cents = self.params.cents
        self.state.total += cents
        self.charge.set(cents)
