"""A file on the client's own disk, through which messages reach one port exactly once."""

import os
from collections.abc import Iterable
from typing import Any, Generic, TypeVar, cast

from . import _core
from ._facts import facts_for_client
from ._scope import Scoped
from ._shapes import codec_of
from .client import File, nodes_and_identity
from .presence import Sign
from .time import wait_of

T = TypeVar("T")


class Spool(Scoped, Generic[T]):
    """Takes messages with or without a connection, and sends them in order from a thread of its own.

    It tags them, declares the port's progress, and signs on and off. Closing it loses nothing, and neither
    flushes nor signs off.
    """

    def __init__(self, file: File, port: str, of: type[T], *addresses: str, cluster: File | None = None,
                 identity: File | None = None, pool: str = "", holder: str = "",
                 keep: float | None = 7 * 86_400, progress_every: float = 0.25) -> None:
        """With a `pool`, the port is a bank of its seats. Saved messages stay for `keep` seconds.

        If the client tags the port, `of` needs `first_tag: tw.Duration | None = None`, with only optional
        fields after it.
        """
        self._core = _core.Spool(*nodes_and_identity(addresses, cluster, identity), os.fspath(file), port,
                                 pool, holder, wait_of(keep), wait_of(progress_every),
                                 codec_of(cast(Any, of)), facts_for_client(of))

    def publish(self, value: T) -> int:
        """Returns the message's number once it is synced to the file."""
        return self._core.publish((value,))

    def publish_many(self, values: Iterable[T]) -> int:
        """Takes all of them with one sync, or none. Returns the last one's number."""
        return self._core.publish(tuple(values))

    def sign_on(self) -> None:
        self._core.sign_on()

    def sign_off(self, why: Sign = Sign.PARKED) -> None:
        """It takes its turn behind the messages. The next `publish` signs on again."""
        self._core.sign_off(why)

    def flush(self, timeout: float | None = 30) -> None:
        """Waits until every message is saved, and the spool is signed on or off as it was last asked."""
        self._core.flush(wait_of(timeout))

    def discard(self, number: int) -> bytes:
        """Drops a message that has been set aside, and returns it as it was encoded."""
        return self._core.discard(number)

    @property
    def taken(self) -> int:
        """How many messages the file has ever taken."""
        return self._core.taken()

    @property
    def unsaved(self) -> int:
        return self._core.unsaved()

    @property
    def trouble(self) -> str:
        """The last reason why messages were not being saved, if any."""
        return self._core.trouble()

    def close(self) -> None:
        self._core.close()
