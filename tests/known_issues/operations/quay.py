"""A guard, and a sensor whose readings do not compress."""
import hashlib
from dataclasses import dataclass

import tagwarden as tw


class Guard(tw.Federate):
    gap = tw.Input(int)
    brake = tw.Output(bool)

    @tw.on(gap, writes=[brake])
    def decide(self, gap_mm: int) -> None:
        if gap_mm < 0:
            raise ValueError("a gap below zero")
        self.brake.set(gap_mm < 2000)


@dataclass
class Scan:
    number: int
    points: str


class Lidar(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        size: int = 0

    @dataclass
    class State:
        scans: int = 0

    params: Params
    state: State
    tick = tw.Timer(period=20 * tw.ms)
    scan = tw.Output(Scan)

    @tw.on(tick, writes=[scan])
    def sweep(self) -> None:
        self.state.scans += 1
        self.scan.set(
            Scan(self.state.scans, hashlib.shake_128(b"%d" % self.state.scans).hexdigest(self.params.size))
        )
