"""Calls `on_lapse` for the extension, whose threads stop devices and never take the GIL."""

import logging
import os
import select
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from . import _core
from ._plain import require_finished

Core = TypeVar("Core", "_core.Watchdog", "_core.Roamer")
LAST_CALLS = 1  # Seconds that a command waits for them. Its caller may hold a lock that they need.
TURN = 0.005  # The seconds for which one device's `on_lapse` may hold up the next.
RENEWAL = 0.1  # The seconds for which `signal.signal` may leave a signal with its default action.
log = logging.getLogger("tagwarden")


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


class Lapses(Generic[Core]):
    """Keeps a watchdog or a roamer until it is closed, even if the program drops it."""

    def __init__(self, on_lapse: Sequence[Callable[[], object] | None], make: Callable[[int], Core]) -> None:
        """`make` is given the pipe by which the extension wakes this."""
        self._on_lapse = on_lapse
        woken, wake = os.pipe()
        os.set_blocking(wake, False)
        try:
            self.core: Core = make(wake)
        except BaseException:
            os.close(woken)
            os.close(wake)
            raise
        self._callers = _Callers(self._call)
        self._reader = threading.Thread(target=self._read, args=[woken], name="lapses", daemon=True)
        self._reader.start()

    def join(self, timeout: float | None = None) -> None:
        """Waits for the last calls after a `close`. One of those calls does not wait for itself."""
        if timeout is not None or not self._callers.has_this_thread():
            self._reader.join(timeout)

    def _read(self, woken: int) -> None:
        news = select.poll()
        news.register(woken, select.POLLIN)
        watching = True
        while watching:
            if news.poll(1000 * (TURN if self._callers.catch_up() else RENEWAL)):
                os.read(woken, 65536)
            _core.Watchdog.renew_handlers()
            for position, complaint in self.core.take_lapses():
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
            if (on_lapse := self._on_lapse[position]) is not None:
                require_finished(on_lapse())
        except BaseException:
            log.exception("the fail-safe of device %d failed", position)
        self.core.end_call(position)
