import tagwarden as tw


class Toll(tw.Federate):
    """In a seat: charges an entry fee at its startup tick, and one unit for each move."""

    move = tw.Input(int)
    startup = tw.Timer()
    charge = tw.Output(str)

    @tw.on(startup, writes=[charge])
    def enter(self) -> None:
        self.charge.set("entry")

    @tw.on(move, writes=[charge])
    def moved(self, move: int) -> None:
        self.charge.set("move")


class Ledger(tw.Federate):
    charges = tw.WideInput(str)
    line = tw.Output(str)

    @tw.on_any(charges, writes=[line])
    def book(self) -> None:
        self.line.set(
            " ".join(f"{slot}:{each.value}" for slot, each in enumerate(self.charges) if each.present)
        )
