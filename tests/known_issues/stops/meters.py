"""Two meters that count their ticks, on the nodes a and c, and a book that adds them up."""
from dataclasses import dataclass

import tagwarden as tw


class Meter(tw.Federate):
    @dataclass
    class State:
        ticks: int = 0

    tick = tw.Timer(period=200_000_000)
    ticks = tw.Output(int)

    @tw.on(tick, writes=[ticks])
    def count(self) -> None:
        self.state.ticks += 1
        self.ticks.set(self.state.ticks)


class Book(tw.Sink):
    ticks = tw.WideInput(int)

    @tw.on(ticks)
    def note(self, ticks):
        with open(f"meter-{ticks.slot}.txt", "a") as file:
            print(ticks.tag.time, file=file)
