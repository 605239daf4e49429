"""Feeding ingress ports."""

from collections.abc import Callable, Iterable
from typing import Any, Generic, TypeVar, overload

from . import _core
from ._facts import facts_for_client
from ._plain import require_finished
from ._scope import Scoped
from ._shapes import codec_of
from .errors import ClientError, MessageRefused
from .presence import Sign
from .seat import Seat
from .time import Tag, never

T = TypeVar("T")


class Port(Generic[T]):
    """An ingress port, as one publisher knows it. Each call returns the number of what it sent."""

    def __init__(self, publisher: _core.Publisher, port: _core.Port) -> None:
        self._publisher = publisher
        self._port = port
        self.name = port.name
        self.client_tags = port.client_tags

    def publish(self, value: T, tag: Tag | None = None, progress: Tag | None = None) -> int:
        """Returns at once, unless the window is full. The tags are for a port where the client tags."""
        return self._publisher.publish(self._port, value, tag, progress, True)

    def try_publish(self, value: T, tag: Tag | None = None, progress: Tag | None = None) -> int | None:
        """The same, but a full window gives None instead of a wait."""
        return self._publisher.publish(self._port, value, tag, progress, False)

    def publish_many(self, values: Iterable[T], tags: Iterable[Tag] | None = None) -> int:
        """Sends them in as few packets as may be. If it raises, it has taken none of them."""
        return self._publisher.publish_many(self._port, tuple(values), None if tags is None else list(tags))

    def advance(self, tag: Tag) -> int:
        """Promises that the port has nothing more before `tag`."""
        return self._publisher.advance(self._port, tag)

    def end_stream(self) -> int:
        return self.advance(never)

    def sign_off(self, why: Sign = Sign.PARKED) -> int:
        """Promises silence until the next sign-on. It takes its turn behind what was sent before it."""
        return self._publisher.sign_off(self._port, why)

    def saved_earlier(self) -> int:
        """How many messages earlier publishers of this session saved on the port. `advance` sends none."""
        return self._publisher.saved_earlier(self._port)


class Publisher(Scoped):
    """Numbers messages from 1, and resends them until they are saved.

    A `with` block ends with a flush, however it is left, unless by Ctrl-C.
    """

    def __init__(self, core: _core.Publisher) -> None:
        self._core = core

    @overload
    def ports(self, pattern: str, of: type[T]) -> list[Port[T]]: ...

    @overload
    def ports(self, pattern: str, of: object = None) -> list[Port[Any]]: ...

    def ports(self, pattern: str, of: Any = None) -> list[Port[Any]]:
        """Those that a pattern such as "lidar[0..99]" names. They must have the shape `of`, if given."""
        found = self._core.ports(pattern, None if of is None else codec_of(of), facts_for_client(of))
        return [Port(self._core, port) for port in found]

    @overload
    def port(self, name: str, of: type[T]) -> Port[T]: ...

    @overload
    def port(self, name: str, of: object = None) -> Port[Any]: ...

    def port(self, name: str, of: Any = None) -> Port[Any]:
        found = self.ports(name, of)
        if len(found) != 1:
            raise ClientError(f"{name} names {len(found)} ports, not one")
        return found[0]

    def together(self, sends: Callable[[], object]) -> None:
        """Calls `sends`, and holds back what is published meanwhile, so that it shares packets."""
        self._core.together(lambda: require_finished(sends()))

    @property
    def saved(self) -> int:
        """Every number up to this one is saved, or was skipped as refused."""
        return self._core.saved()

    @property
    def dropped(self) -> int:
        """How many messages could not be sent within their port's `stale_after`."""
        return self._core.dropped()

    @property
    def replay_confirmed(self) -> bool:
        """With `replays`: all that the session had saved has come again and been found equal."""
        return self._core.replay_confirmed()

    def wait_saved(self, number: int) -> None:
        self._core.wait_saved(number)

    def flush(self) -> None:
        """Waits until all that was sent is saved."""
        self._core.flush()

    def take_refusals(self) -> list[MessageRefused]:
        """With `skip_refused`: the messages that were skipped since the last call."""
        return [MessageRefused(*refusal) for refusal in self._core.take_refusals()]

    def progress(self, ports: Iterable[Port[Any]]) -> list[Tag]:
        """For each port, the first tag that it can still take, or `never` if its stream has ended."""
        return self._core.progress([port._port for port in ports])

    def sign_on(self, ports: Iterable[Port[Any]]) -> Tag:
        """Ends their silence. It waits until that is saved, and returns the first tag that they all take."""
        return self._core.sign_on([port._port for port in ports])

    def take_seat(self, pool: str, holder: str) -> Seat:
        """Signs on at any free seat, or raises PoolFull. A holder that has a seat there gets the same again.

        Open the seat's ports after this. A sign-off on any of them gives the whole seat up.
        """
        return Seat(*self._core.take_seat(pool, holder))

    def close_session(self) -> None:
        """Flushes, then has the federation forget the session, so that its name starts afresh."""
        self._core.close_session()

    def close(self) -> None:
        """Drops what is not yet saved."""
        self._core.close()

    def _finish(self, error: BaseException | None) -> None:
        if error is None or (self._core.usable() and not isinstance(error, KeyboardInterrupt)):
            self.flush()
