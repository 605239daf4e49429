"""Python types for the tests and measurements."""

import ctypes
import itertools
import os
import sys
import time
from dataclasses import dataclass, field
from typing import Annotated

import tagwarden as tw


@dataclass
class Charge:
    amount: int
    note: str = ""


@dataclass
class Cloud:
    number: tw.u32
    ranges: Annotated[memoryview, tw.f32]
    image: bytes
    corner: Annotated[tuple[tw.i16, ...], tw.Length(2)] = (0, 0)
    exposure: tw.Duration | None = None


class PythonRelay(tw.Federate):
    charge = tw.Input(Charge)
    passed = tw.Output(Charge)

    @tw.on(charge, writes=[passed])
    def pass_on(self, charge: Charge) -> None:
        self.passed.set(charge)


class PythonMirror(tw.Federate):
    cloud = tw.Input(Cloud)
    seen = tw.Output(Cloud)

    @tw.on(cloud, writes=[seen])
    def pass_on(self, cloud: Cloud) -> None:
        self.seen.set(cloud)


class Tally(tw.Federate):
    """Its output depends on all that a snapshot could get wrong."""

    @dataclass
    class State:
        by_note: dict[str, list[int]] = field(default_factory=dict)
        first: list[int] | None = None
        mean: tw.f32 = 0

    state: State
    charge = tw.Input(Charge)
    line = tw.Output(str)

    @tw.on(charge, writes=[line])
    def count(self, charge: Charge) -> None:
        state = self.state
        amounts = state.by_note.setdefault(charge.note, [])
        amounts.append(charge.amount)
        state.first = state.first or amounts
        state.mean += (charge.amount - state.mean) / 3
        self.line.set(f"{list(state.by_note)} {sum(state.first)} {state.mean} {list(set(state.by_note))}")


class Asker(tw.Federate):
    tick = tw.Timer(offset=tw.ms)
    again = tw.Action(int)
    questions = tw.WideOutput(int)
    answers = tw.WideReplyInput(int)
    result = tw.Output(str)

    @tw.on(tick, writes=[again])
    def begin(self) -> None:
        self.again.after(2 * tw.ms, 10)

    @tw.on(again, writes=[questions])
    def ask(self, number: int) -> None:
        for slot in range(len(self.questions)):
            self.questions.set(slot, number + slot)

    @tw.after_replies(again, answers, writes=[result])
    def gather(self) -> None:
        self.result.set(f"{[got.value if got.present else None for got in self.answers]} "
                        f"{self.answers.present} {self.answers[1].absent} {self.tag.time}")


class Answerer(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        factor: int = 2
        unused: tw.Duration = tw.ms

    params: Params
    question = tw.Input(int)
    answer = tw.Output(int)

    @tw.on(question, writes=[answer])
    def reply(self, number: int) -> None:
        if self.index != 1:
            self.answer.set(number * self.params.factor)


class Impatient(tw.Federate):
    @dataclass
    class State:
        timeouts: int = 0

    state: State
    tick = tw.Timer(offset=5 * tw.ms)
    charge = tw.Input(Charge)
    late = tw.Action(str)
    line = tw.Output(str)

    @tw.on_any(tick, charge, writes=[line])
    def look(self) -> None:
        self.state.timeouts += self.charge.timed_out
        self.line.set(f"timed out: {self.charge.timed_out}")

    @tw.on_tardy(charge, writes=[late])
    def note(self, tardy: tw.Tardy[Charge]) -> None:
        self.state.timeouts += tardy.value.amount
        self.late.set(f"{tardy.value.note} for {tardy.intended.time} after {self.state.timeouts}")

    @tw.on(late, writes=[line])
    def tell(self, text: str) -> None:
        self.line.set(text)


class Rogue(tw.Federate):
    """Does what a charge's note says, unless the file `params.cure` exists."""

    @dataclass(frozen=True)
    class Params:
        cure: str = ""

    params: Params
    charge = tw.Input(Charge)
    amount = tw.Output(int)
    other = tw.Output(int)

    @tw.on(charge, writes=[amount])
    def obey(self, charge: Charge) -> None:
        if charge.note and not os.path.exists(self.params.cure):
            getattr(self, charge.note)()
        self.amount.set(charge.amount)

    def divide(self) -> float:
        return 1 / 0

    def leave(self) -> None:
        sys.exit(0)

    def write_twice(self) -> None:
        self.amount.set(0)

    def write_undeclared(self) -> None:
        self.other.set(0)

    def remember(self) -> None:
        self.secret = 1

    def spin(self) -> None:
        while True:
            pass

    def swallow(self) -> None:
        try:
            self.spin()
        except BaseException:
            pass

    def spin_in_c(self) -> None:
        sum(itertools.repeat(0))

    def sleep(self) -> None:
        time.sleep(3600)

    def crash(self) -> None:
        ctypes.PyDLL(None).strlen(None)


class Hog(tw.Federate):
    """Holds the GIL for as long as the file `params.hold` exists, or else for `params.busy`."""

    @dataclass(frozen=True)
    class Params:
        hold: str = ""
        busy: tw.Duration = 0

    params: Params
    tick = tw.Timer(period=10 * tw.ms)
    count = tw.Output(int)

    @tw.on(tick, writes=[count])
    def hog(self) -> None:
        with_gil = ctypes.PyDLL(None)
        if os.path.exists(self.params.hold):
            with_gil.close(with_gil.open(self.params.hold.encode(), os.O_RDONLY))  # A FIFO: this waits.
        until = time.monotonic_ns() + self.params.busy
        while time.monotonic_ns() < until:
            pass
        self.count.set(1)


class Scribe(tw.Sink):
    @dataclass(frozen=True)
    class Params:
        file: str = ""

    params: Params
    count = tw.Input(int)

    def open(self) -> None:
        self.out = open(self.params.file, "a", buffering=1)

    @tw.on(count)
    def write(self, got: tw.Delivery[int]) -> None:
        with open("/proc/thread-self/comm") as name:
            self.out.write(f"{got.id} {got.value} {name.read()}")

    def fail_safe(self) -> None:
        self.out.write("fail-safe\n")
