"""A vehicle that drives from one pool of seats to the next."""

import logging
import threading
from collections.abc import Callable, Iterable
from functools import reduce
from typing import Any, Generic, TypeVar, cast

from . import _core
from ._facts import facts_for_client
from ._lapses import LAST_CALLS, Lapses
from ._plain import MUST_RUN, is_plain, require_finished
from ._scope import Scoped
from ._shapes import codec_of
from .client import Client
from .presence import Sign
from .time import Tag, wait_of
from .watchdog import Device, fields_of

T = TypeVar("T")
Command = TypeVar("Command")
log = logging.getLogger("tagwarden")


class RoamingPort(Generic[T]):
    """One ingress port of whichever seats a roamer holds."""

    def __init__(self, roamer: _core.Roamer, place: int) -> None:
        self._roamer = roamer
        self._place = place

    def publish(self, value: T, tag: Tag, progress: Tag) -> None:
        """Sends it to every seat, and promises that the port has nothing more before `progress`."""
        self._roamer.publish(self._place, value, tag, progress)

    def advance(self, progress: Tag) -> None:
        """Only the promise, as for a sensor that has yet to make its first reading."""
        self._roamer.advance(self._place, progress)


class Roamer(Scoped, Generic[Command]):
    """Holds a seat in each pool that it is told to, and has the vehicle obey the strictest of their commands.

    The vehicle is stopped when any seat that counts lapses, or none is left. No call waits for the
    federation. Use it from one thread at a time.
    """

    def __init__(self, client: Client, holder: str, commands: str, of: type[Command], *, vehicle: Device,
                 obey: Callable[[Command], object], stricter: Callable[[Command, Command], Command],
                 on_trouble: Callable[[str], object] = log.warning, window_bytes: int = 64 << 10) -> None:
        """`commands` is an output of the seats, such as "guard.brake". `stricter` returns one of two.

        `obey` and `on_trouble` are called in `poll`. A seat that is refused or lost is asked for again.
        """
        if not is_plain(obey):
            raise TypeError(f"obey {MUST_RUN}")
        self._obey = lambda latest: require_finished(obey(reduce(stricter, latest)))
        self._on_trouble = on_trouble
        self._period = vehicle.period
        self._poller: int | None = None
        self._is_closed_in_poll = False
        self._lapses = Lapses([vehicle.on_lapse], lambda wake: _core.Roamer(
            client._core, holder, commands, codec_of(cast(Any, of)), facts_for_client(of), fields_of(vehicle),
            window_bytes, wake))
        self._core = self._lapses.core

    def port(self, bank: str, of: type[T]) -> RoamingPort[T]:
        """Name each bank of the seats' ports before the first `stay_in`. The client must tag them."""
        return RoamingPort(self._core, self._core.port(bank, codec_of(cast(Any, of)), facts_for_client(of)))

    def stay_in(self, pools: Iterable[str], why: Sign = Sign.LEFT) -> None:
        """Takes a seat in each of up to four pools, and signs off from any other for that reason."""
        if isinstance(pools, str):
            raise TypeError(f"give a list of pools, such as [{pools!r}]")
        self._core.stay_in(list(pools), why)

    def counts(self, pool: str) -> bool:
        """Whether the pool commands the vehicle, which may therefore enter its zone."""
        return self._core.counts(pool)

    @property
    def is_signed_off(self) -> bool:
        """After `stay_in` with no pool: it has no seat, and its last sign-off is saved."""
        return self._core.is_signed_off()

    @property
    def dropped(self) -> int:
        """Readings for which a seat had no room, that went stale, or whose seat was lost just then."""
        return self._core.dropped()

    def together(self, sends: Callable[[], object]) -> None:
        """What `sends` publishes leaves in as few packets as may be."""
        self._core.together(lambda: require_finished(sends()))

    def poll(self, timeout: float = 0) -> None:
        """Handles the commands and seats that have come, after waiting that long for one, or a period.

        Call it about every millisecond, or all the time with a `timeout`.
        """
        self._poller = threading.get_ident()
        try:
            troubles = self._core.poll(self._obey, min(wait_of(max(timeout, 0)), self._period))
        finally:
            self._poller = None
            if self._is_closed_in_poll:
                self._lapses.join(LAST_CALLS)
        for trouble in troubles:
            self._on_trouble(trouble)

    def close(self) -> None:
        """Stops the vehicle. It does not sign off, so after a restart the holder gets the same seats."""
        self._core.close()
        self._is_closed_in_poll = self._poller == threading.get_ident()
        if not self._is_closed_in_poll:
            self._lapses.join()
