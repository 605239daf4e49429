"""A sink and a device, which add each message and this file's edition to the file that they are given."""

from dataclasses import dataclass

import tagwarden as tw

EDITION = 0


@dataclass(frozen=True)
class Outlet:
    file: str = ""


def write(outlet: Outlet, line: str) -> None:
    with open(outlet.file, "a") as file:
        print(f"{line}, written by {EDITION}", file=file)


class Printer(tw.Sink):
    Params = Outlet

    params: Outlet
    lines = tw.Input(str)

    @tw.on(lines)
    def deliver(self, line: tw.Delivery[str]) -> None:
        write(self.params, line.value)


class Barrier(tw.Sink):
    Params = Outlet

    params: Outlet
    orders = tw.Input(str)

    @tw.on(orders)
    def obey(self, order: tw.Delivery[str]) -> None:
        write(self.params, order.value)

    def fail_safe(self) -> None:
        pass
