import tagwarden as tw


class Filter(tw.Federate):
    move = tw.Input(int)
    rule = tw.Input(int)
    out = tw.Output(int)

    @tw.on(move, writes=[out])
    def pass_on(self, move: int) -> None:
        self.out.set(move)

    @tw.on(rule)
    def heed(self, rule: int) -> None:
        pass


class Tally(tw.Federate):
    """Books each move: in order, or as the manual says for a tardy one."""

    move = tw.Input(int)
    late = tw.Action(int)
    booked = tw.Output(int)

    @tw.on(move, writes=[booked])
    def book(self, move: int) -> None:
        self.booked.set(move)

    @tw.on_tardy(move, writes=[late])
    def tardy(self, move: tw.Tardy[int]) -> None:
        self.late.set(move.value)

    @tw.on(late, writes=[booked])
    def correct(self, move: int) -> None:
        self.booked.set(move)
