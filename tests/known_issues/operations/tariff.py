import tagwarden as tw

PRICE = 0


class Ledger(tw.Federate):
    moves = tw.WideInput(int)
    charge = tw.Output(int)

    @tw.on_any(moves, writes=[charge])
    def book(self) -> None:
        self.charge.set(PRICE)
