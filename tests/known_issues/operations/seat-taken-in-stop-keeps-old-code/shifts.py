from dataclasses import dataclass
import tagwarden as tw


class Shift(tw.Federate):
    """A vehicle pays the price that was in force when it signed on."""

    @dataclass(frozen=True)
    class Params:
        price: int = 0

    @dataclass
    class State:
        price: int = 0

    params: Params
    state: State
    move = tw.Input(int)
    charge = tw.Output(int)

    def initial(self) -> State:
        return self.State(self.params.price)

    @tw.on(move, writes=[charge])
    def book(self, move: int) -> None:
        self.charge.set(self.state.price)


class Ledger(tw.Federate):
    charges = tw.WideInput(int)

    @tw.on(charges)
    def book(self, charge: int) -> None:
        pass
