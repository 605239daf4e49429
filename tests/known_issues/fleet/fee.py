import tagwarden as tw


class Meter(tw.Federate):
    """Sends a fee every 100 ms."""

    tick = tw.Timer(period=100 * tw.ms)
    fee = tw.Output(int)

    @tw.on(tick, writes=[fee])
    def send(self) -> None:
        self.fee.set(1)


class Tally(tw.Federate):
    """In a seat: says at each tick what it knows of the fee."""

    move = tw.Input(int)
    fee = tw.Input(int)
    tick = tw.Timer(period=100 * tw.ms)
    line = tw.Output(str)

    @tw.on_any(tick, fee, move, writes=[line])
    def book(self) -> None:
        self.line.set("present" if self.fee.present else "absent" if self.fee.absent else "timed out")
