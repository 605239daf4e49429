"""The fail-safe beside a device. This is supervisory control, and no certified protective stop."""

import os
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from . import _core
from ._lapses import LAST_CALLS, Lapses
from ._plain import MUST_RUN, is_plain, require_finished
from ._scope import Scoped
from .time import Tag


class Age(int):
    """Nanoseconds that know when they were measured, since the program may be paused before it uses them."""

    as_of: int


@dataclass(frozen=True, kw_only=True)
class Device:
    """It is owed a command each `period`, within `deadline` of its tag. Both are nanoseconds.

    A program that is killed, crashes or is suspended runs no code, so a child process then stops the device
    by its `write` and its `command`. It needs one of those, unless it `has_own_watchdog`.
    """

    period: int
    deadline: int
    write: tuple[int, bytes] | None = None
    """At a lapse, these bytes go to this non-blocking descriptor, whatever the interpreter is doing."""
    command: Sequence[str | os.PathLike[str]] = ()
    """A program and its arguments, which is run at a lapse. It exits with 0 once the device has stopped."""
    has_own_watchdog: bool = False
    """It stops by itself when the commands end."""
    on_lapse: Callable[[], object] | None = None
    """Is called next, on another thread, as soon as that gets the GIL. Commands are stale meanwhile."""

    def __post_init__(self) -> None:
        if not all(isinstance(span, int) and span > 0 for span in (self.period, self.deadline)):
            raise ValueError("a period and a deadline are ints of nanoseconds above zero, such as 10 * tw.ms")
        if self.write is None and not self.command and self.on_lapse is None:
            raise ValueError("a device needs `write`, `command` or `on_lapse`, or nothing would stop it")
        if not is_plain(self.on_lapse):
            raise ValueError(f"`on_lapse` {MUST_RUN}")
        if self.write is None and not self.command and not self.has_own_watchdog:
            raise ValueError("`on_lapse` cannot run once the program is killed, so the device would run on. "
                             "Give it `write` or `command`, or has_own_watchdog=True if it stops by itself")
        if isinstance(self.command, (str, bytes)):
            raise ValueError('a command is a list of a program and its arguments, such as ["brake", "--on"]')
        if self.write and os.get_blocking(self.write[0]):
            raise ValueError("a write that blocks would hold up the watchdog: use os.set_blocking(fd, False)")


def fields_of(device: Device) -> tuple[int, int, tuple[int, bytes] | None, list[bytes], bool, bool]:
    """As the extension takes them."""
    return (device.period, device.deadline, device.write, list(map(os.fsencode, device.command)),
            device.has_own_watchdog, device.on_lapse is not None)


class Watchdog(Scoped):
    """Watches devices until it is closed, even if the program drops it. It fires once for each lapse."""

    def __init__(self, *devices: Device) -> None:
        self._devices = devices
        self._lapses = Lapses([device.on_lapse for device in devices],
                              lambda wake: _core.Watchdog(list(map(fields_of, devices)), wake))
        self._core = self._lapses.core
        self._commanding: list[int] = []  # The threads that are in `supervise`.
        self._closers: set[int] = set()  # Those of them that have called `close` there.

    def supervise(self, tag: Tag, lag: int, act: Callable[[bool], object], device: int = 0) -> None:
        """Calls `act` with whether the command is fresh. `lag` is `client.age(tag)`.

        If the device lapses while `act` runs, the fail-safe fires once more, so the command cannot undo it.
        """
        if not 0 <= device < len(self._devices):
            raise IndexError(f"there is no device {device}")
        if not is_plain(act):
            raise TypeError(f"act {MUST_RUN}")
        self._commanding.append(threading.get_ident())
        try:
            self._core.supervise(tag, lag, lag.as_of if isinstance(lag, Age) else None,
                                 lambda fresh: require_finished(act(fresh)), device)
        finally:
            self._commanding.remove(threading.get_ident())
            if threading.get_ident() in self._closers:
                self._lapses.join(LAST_CALLS)

    def close(self) -> None:
        """Stops watching. Nobody will command the devices any more, so each gets its fail-safe."""
        self._core.close()
        if threading.get_ident() in self._commanding:
            self._closers.add(threading.get_ident())  # The last calls come after its command.
        else:
            self._lapses.join()
