from dataclasses import dataclass
import tagwarden as tw


@dataclass
class Move:
    box: str
    first_tag: tw.Duration | None = None


class Office(tw.Federate):
    """Counts the moves, and tells of each with the count so far."""

    @dataclass
    class State:
        billed: int = 0

    state: State
    moves = tw.WideInput(Move)
    presence = tw.WideInput(tw.Presence)
    line = tw.Output(list[str])
    total = tw.Output(int)

    @tw.on_any(moves, presence, writes=[line, total])
    def bill(self):
        lines = []
        for slot in range(len(self.moves)):
            if self.presence[slot].present:
                lines.append("<" + self.presence[slot].value.sign.name.lower() + ">")
            if self.moves[slot].present:
                self.state.billed += 1
                lines.append(self.moves[slot].value.box)
        self.line.set(lines)
        self.total.set(self.state.billed)
