"""Reading committed messages."""

from collections.abc import Iterator
from typing import Any, Generic, TypeVar

from . import _core
from ._scope import Scoped
from .gap import Gap
from .time import forever, wait_of

T = TypeVar("T")


class Message(_core.MessageBase, Generic[T]):
    """It has a `value`, a `tag` and the name of its `port`, and unpacks to those."""

    __slots__ = ()
    __match_args__ = ("value", "tag", "port")
    value: T

    def __iter__(self) -> Iterator[Any]:
        return iter((self.value, self.tag, self.port))

    def __getitem__(self, place: int | slice) -> Any:
        return tuple(self)[place]

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Message | tuple):
            return NotImplemented
        return tuple(self) == tuple(other)

    def __hash__(self) -> int:
        return hash(tuple(self))

    def __reduce__(self) -> tuple[type, tuple[Any, ...]]:
        return type(self), tuple(self)

    def __repr__(self) -> str:
        return f"Message(value={self.value!r}, tag={self.tag!r}, port={self.port!r})"

    @property
    def id(self) -> str:
        """The same however often, and from whichever copy, the message is read."""
        return _core.message_id(self.port, self.tag)


class Subscription(Scoped, Generic[T]):
    """Gives each message once, and each port's in tag order, across any failure. It is for one thread.

    A `with` block ends with a flush, but acknowledges nothing by itself.
    """

    def __init__(self, core: _core.Subscription) -> None:
        self._core = core
        self.ports = core.ports()

    # Python runs signals' handlers at calls and loops, but not at an assignment or a return. So nothing can
    # come between `given` and the return. The extension notices if the caller then drops the result.

    def next(self, timeout: float | None = None) -> Message[T] | None:
        """None if `timeout` seconds pass first, or the subscription has ended."""
        message = self._core.offer_one(wait_of(timeout))
        self._core.given = True
        return message

    def take(self, most: int = 1000, timeout: float | None = None) -> list[Message[T]]:
        """Waits for one message as `next` does, and adds those that have come already."""
        messages = self._core.offer(most, wait_of(timeout))
        self._core.given = True
        return messages

    def __iter__(self) -> Iterator[Message[T]]:
        """Ends only with `until_stop`."""
        core = self._core
        while message := core.offer_one(forever):
            core.given = True
            yield (message, message := None)[0]  # Keeps no reference to it, and makes no call.

    @property
    def ended(self) -> bool:
        return self._core.ended()

    @property
    def cursor(self) -> str:
        """The place just after the last message that was given out."""
        return self._core.cursor()

    def take_gap(self) -> Gap | None:
        """What was dropped before its place since the last call, if the file allows it a gap."""
        return self._core.take_gap()

    def acknowledge(self) -> None:
        """For a durable subscriber: all that was given out is dealt with. It does not wait."""
        self._core.acknowledge()

    def flush(self) -> None:
        """Waits until the last acknowledgement is saved."""
        self._core.flush()

    def close(self) -> None:
        self._core.close()

    def _finish(self, error: BaseException | None) -> None:
        if error is None:
            self.flush()
