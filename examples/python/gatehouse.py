"""A federate that bills trucks, and sums up each haulier's account once a second."""

from dataclasses import dataclass, field

import tagwarden as tw


@dataclass
class Truck:
    haulier: str
    kilograms: tw.u32


@dataclass
class Bill:
    haulier: str
    cents: int
    owed: int


class Cashier(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        cents_a_tonne: int = 25

    @dataclass
    class State:
        owed: dict[str, int] = field(default_factory=dict)
        changed: bool = False

    params: Params
    state: State

    truck = tw.Input(Truck)
    bill = tw.Output(Bill)
    summary = tw.Output(str)
    tick = tw.Timer(period=tw.second)

    @tw.on(truck, writes=[bill])
    def weigh(self, truck: Truck) -> None:
        cents = truck.kilograms * self.params.cents_a_tonne // 1000
        owed = self.state.owed[truck.haulier] = self.state.owed.get(truck.haulier, 0) + cents
        self.state.changed = True
        self.bill.set(Bill(truck.haulier, cents, owed))

    @tw.on(tick, writes=[summary])
    def sum_up(self) -> None:
        if self.state.changed:
            self.summary.set(", ".join(f"{name} owes {cents}" for name, cents in self.state.owed.items()))
        self.state.changed = False
