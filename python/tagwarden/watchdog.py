"""The fail-safe beside a device. This is supervisory control, and no certified protective stop."""

import logging
import os
import struct
import threading
from collections.abc import Callable
from dataclasses import dataclass

from . import _core
from ._scope import Scoped
from .time import Tag

LAPSE = struct.Struct("=ii")  # A device's position, and the errno of its write.
log = logging.getLogger("tagwarden")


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


class Watchdog(Scoped):
    """Watches devices until it is closed, even if the program drops it. It fires once for each lapse."""

    def __init__(self, *devices: Device) -> None:
        self._devices = devices
        lapses, tell = os.pipe()
        os.set_blocking(tell, False)
        self._core = _core.Watchdog([(device.period, device.deadline, *(device.write or (-1, b"")))
                                     for device in devices], tell)
        self._caller = threading.Thread(target=self._call_back, args=[lapses], name="fail-safe", daemon=True)
        self._caller.start()

    def supervise(self, tag: Tag, lag: int, act: Callable[[bool], object], device: int = 0) -> None:
        """Calls `act` with whether the command is fresh. `lag` is `client.age(tag)`.

        If the device lapses while `act` runs, the fail-safe fires once more, so the command cannot undo it.
        """
        if not 0 <= device < len(self._devices):
            raise IndexError(f"there is no device {device}")
        self._core.supervise(tag, lag, act, device)

    def close(self) -> None:
        """Stops watching. Nobody will command the devices any more, so each gets its fail-safe."""
        self._core.close()
        if threading.current_thread() is not self._caller:
            self._caller.join()

    def _call_back(self, lapses: int) -> None:
        while lapse := os.read(lapses, LAPSE.size):
            position, errno = LAPSE.unpack(lapse)
            if errno:
                log.error("the fail-safe of device %d could not write: %s", position, os.strerror(errno))
            try:
                if on_lapse := self._devices[position].on_lapse:
                    on_lapse()
            except BaseException:
                log.exception("the fail-safe of device %d failed", position)
        os.close(lapses)
