"""The fail-safe beside a device. This is supervisory control, and no certified protective stop."""

import errno
import logging
import os
import queue
import threading
from collections.abc import Callable
from dataclasses import dataclass

from . import _core
from ._scope import Scoped
from .time import Tag

LAST_CALLS = 1  # Seconds that a command waits for them. Its caller may hold a lock that they need.
TURN = 0.005  # The seconds for which one device's `on_lapse` may hold up the next.
log = logging.getLogger("tagwarden")


class Age(int):
    """Nanoseconds that know when they were measured, since the program may be paused before it uses them."""

    as_of: int


@dataclass(frozen=True, kw_only=True)
class Device:
    """It is owed a command each `period`, within `deadline` of its tag. Both are nanoseconds."""

    period: int
    deadline: int
    write: tuple[int, bytes] | None = None
    """At a lapse, these bytes go to this non-blocking descriptor, whatever the interpreter is doing."""
    on_lapse: Callable[[], object] | None = None
    """Is called next, on another thread, as soon as that gets the GIL."""

    def __post_init__(self) -> None:
        if not all(isinstance(span, int) and span > 0 for span in (self.period, self.deadline)):
            raise ValueError("a period and a deadline are ints of nanoseconds above zero, such as 10 * tw.ms")
        if self.write is None and self.on_lapse is None:
            raise ValueError("a device needs `write` or `on_lapse`, or nothing would stop it")
        if self.write and os.get_blocking(self.write[0]):
            raise ValueError("a write that blocks would hold up the watchdog: use os.set_blocking(fd, False)")


class _Caller(threading.Thread):
    """Calls `on_lapse`. While it is busy it serves only the same device, so that it holds up no other."""

    def __init__(self) -> None:
        super().__init__(name="fail-safe", daemon=True)
        self.position = 0
        self.done = threading.Event()  # Of the last call.
        self._calls: queue.SimpleQueue[tuple[Callable[[], object], threading.Event] | None]
        self._calls = queue.SimpleQueue()
        self.start()

    def call(self, position: int, on_lapse: Callable[[], object]) -> None:
        self.position, self.done = position, threading.Event()
        self._calls.put((on_lapse, self.done))

    def finish(self) -> None:
        self._calls.put(None)
        self.join()

    def run(self) -> None:
        while call := self._calls.get():
            on_lapse, done = call
            try:
                on_lapse()
            except BaseException:
                log.exception("the fail-safe of device %d failed", self.position)
            done.set()


class Watchdog(Scoped):
    """Watches devices until it is closed, even if the program drops it. It fires once for each lapse."""

    def __init__(self, *devices: Device) -> None:
        self._devices = devices
        woken, wake = os.pipe()
        os.set_blocking(wake, False)
        self._core = _core.Watchdog([(device.period, device.deadline, *(device.write or (-1, b"")))
                                     for device in devices], wake)
        self._callers: list[_Caller] = []
        self._commanding: list[int] = []  # The threads that are in `supervise`.
        self._closers: set[int] = set()  # Those of them that have called `close` there.
        self._reader = threading.Thread(target=self._read, args=[woken], name="lapses", daemon=True)
        self._reader.start()

    def supervise(self, tag: Tag, lag: int, act: Callable[[bool], object], device: int = 0) -> None:
        """Calls `act` with whether the command is fresh. `lag` is `client.age(tag)`.

        If the device lapses while `act` runs, the fail-safe fires once more, so the command cannot undo it.
        """
        if not 0 <= device < len(self._devices):
            raise IndexError(f"there is no device {device}")
        self._commanding.append(threading.get_ident())
        try:
            self._core.supervise(tag, lag, lag.as_of if isinstance(lag, Age) else None, act, device)
        finally:
            self._commanding.remove(threading.get_ident())
            if threading.get_ident() in self._closers:
                self._reader.join(LAST_CALLS)

    def close(self) -> None:
        """Stops watching. Nobody will command the devices any more, so each gets its fail-safe."""
        self._core.close()
        if threading.get_ident() in self._commanding:
            self._closers.add(threading.get_ident())  # The last calls come after its command.
        elif not isinstance(threading.current_thread(), _Caller):
            self._reader.join()

    def _read(self, woken: int) -> None:
        watching = True
        while watching and os.read(woken, 65536):
            for position, error in self._core.take_lapses():
                if position is None:
                    watching = False
                else:
                    self._heed(position, error)
        os.close(woken)
        for caller in self._callers:
            caller.finish()

    def _heed(self, position: int, error: int) -> None:
        if error == errno.EAGAIN:
            log.error("the line of device %d is full, so its fail-safe waits for room", position)
        elif error:
            log.error("the fail-safe of device %d could not write: %s", position, os.strerror(error))
        if not (on_lapse := self._devices[position].on_lapse):
            return
        fit = ([each for each in self._callers if each.position == position and not each.done.is_set()]
               or [each for each in self._callers if each.done.is_set()])
        if not fit:
            fit = [_Caller()]
            self._callers += fit
        fit[0].call(position, on_lapse)
        fit[0].done.wait(TURN)
