from dataclasses import dataclass
import tagwarden as tw


class Account(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        instalments: int = 0

    @dataclass
    class State:
        owed: int = 0

    params: Params
    state: State
    moves = tw.WideInput(int)
    total = tw.Output(int)

    def initial(self):
        return self.State(1200 // self.params.instalments)

    @tw.on_any(moves, writes=[total])
    def book(self) -> None:
        self.state.owed += 5
        self.total.set(self.state.owed)
