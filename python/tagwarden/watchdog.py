"""The fail-safe beside a device. This is supervisory control, and no certified protective stop."""

import logging
import os
import select
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from . import _core
from ._plain import MUST_RUN, is_plain, require_finished
from ._scope import Scoped
from .time import Tag

LAST_CALLS = 1  # Seconds that a command waits for them. Its caller may hold a lock that they need.
TURN = 0.005  # The seconds for which one device's `on_lapse` may hold up the next.
RENEWAL = 0.1  # The seconds for which `signal.signal` may leave a signal with its default action.
log = logging.getLogger("tagwarden")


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


class _Callers:
    """Threads that call `on_lapse`, in turn until they fall behind. One device's calls never overlap."""

    def __init__(self, call: Callable[[int], None]) -> None:
        self._call = call
        self._work = threading.Condition()
        self._waiting: deque[tuple[int, float]] = deque()  # Devices with no thread yet, and since when.
        self._owed: Counter[int] = Counter()  # The calls that have not returned, by device.
        self._threads: list[threading.Thread] = []
        self._busy: set[int] = set()  # The devices whose call is under way.
        self._closing = False
        self._add(1)  # Python 3.12 starts none once the program is exiting.

    def ask(self, position: int) -> None:
        with self._work:
            self._owed[position] += 1
            if self._owed[position] == 1:
                self._waiting.append((position, time.monotonic()))
                if len(self._waiting) == 1 and not self._busy:
                    self._work.notify()

    def catch_up(self) -> bool:
        """Returns whether calls wait. Doubling gets past any number of slow ones in a few turns."""
        with self._work:
            waiting = len(self._waiting)
            if not waiting or time.monotonic() - self._waiting[0][1] < TURN:
                return waiting > 0
            self._work.notify_all()
        if len(self._busy) == len(self._threads):
            self._add(min(max(len(self._threads), 1), waiting))
        return True

    def has_this_thread(self) -> bool:
        return threading.current_thread() in self._threads

    def finish(self) -> None:
        while self.catch_up():
            time.sleep(TURN)
        with self._work:
            self._closing = True
            self._work.notify_all()
        for thread in self._threads:
            thread.join()

    def _add(self, count: int) -> None:
        for _ in range(count):
            self._threads.append(threading.Thread(target=self._serve, name="fail-safe", daemon=True))
            try:
                self._threads[-1].start()
            except RuntimeError:  # The next turn tries again.
                self._threads.pop()
                return

    def _serve(self) -> None:
        while True:
            with self._work:
                self._work.wait_for(lambda: self._waiting or self._closing)
                if not self._waiting:
                    return
                position, _ = self._waiting.popleft()
            while self._call_once(position):
                pass

    def _call_once(self, position: int) -> bool:
        """Returns whether the device is owed another."""
        self._busy.add(position)
        self._call(position)
        self._busy.remove(position)
        with self._work:
            self._owed[position] -= 1
            return self._owed[position] > 0


class Watchdog(Scoped):
    """Watches devices until it is closed, even if the program drops it. It fires once for each lapse."""

    def __init__(self, *devices: Device) -> None:
        self._devices = devices
        woken, wake = os.pipe()
        os.set_blocking(wake, False)
        try:
            self._core = _core.Watchdog(
                [(device.period, device.deadline, device.write, list(map(os.fsencode, device.command)),
                  device.has_own_watchdog, device.on_lapse is not None) for device in devices], wake)
        except BaseException:
            os.close(woken)
            os.close(wake)
            raise
        self._callers = _Callers(self._call)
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
        if not is_plain(act):
            raise TypeError(f"act {MUST_RUN}")
        self._commanding.append(threading.get_ident())
        try:
            self._core.supervise(tag, lag, lag.as_of if isinstance(lag, Age) else None,
                                 lambda fresh: require_finished(act(fresh)), device)
        finally:
            self._commanding.remove(threading.get_ident())
            if threading.get_ident() in self._closers:
                self._reader.join(LAST_CALLS)

    def close(self) -> None:
        """Stops watching. Nobody will command the devices any more, so each gets its fail-safe."""
        self._core.close()
        if threading.get_ident() in self._commanding:
            self._closers.add(threading.get_ident())  # The last calls come after its command.
        elif not self._callers.has_this_thread():
            self._reader.join()

    def _read(self, woken: int) -> None:
        news = select.poll()
        news.register(woken, select.POLLIN)
        watching = True
        while watching:
            if news.poll(1000 * (TURN if self._callers.catch_up() else RENEWAL)):
                os.read(woken, 65536)
            self._core.renew_handlers()
            for position, complaint in self._core.take_lapses():
                if position is not None:
                    self._callers.ask(position)
                elif complaint:
                    log.error("%s", complaint)
                else:
                    watching = False
        os.close(woken)
        self._callers.finish()

    def _call(self, position: int) -> None:
        try:
            if (on_lapse := self._devices[position].on_lapse) is not None:
                require_finished(on_lapse())
        except BaseException:
            log.exception("the fail-safe of device %d failed", position)
        self._core.end_call(position)
