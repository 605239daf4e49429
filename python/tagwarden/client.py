"""For programs outside the federation. Timeouts are seconds, and every wait lets other threads run."""

import json
import os
from dataclasses import dataclass
from typing import Any, TypeVar, overload

from . import _core
from ._facts import facts_for_client
from ._scope import Scoped
from ._shapes import codec_of
from .publisher import Publisher
from .seat import Seat
from .subscription import Message, Subscription
from .time import Tag, wait_of
from .watchdog import Age

T = TypeVar("T")
File = str | os.PathLike[str]
WINDOW_BYTES = 4 << 20


@dataclass(frozen=True)
class StopResult:
    complete: bool  # All work through the tag is done. Nothing saved is lost either way.
    tag: Tag
    obstacles: list[str]
    result: str  # "stopped", "suspended", "outage" or "called_off", as from `tagwarden stop --json`.


@dataclass(frozen=True)
class ClockCheck:
    """This host's clock against the federation's, in nanoseconds."""

    ahead: int  # Negative if it is behind.
    doubt: int  # Either way.
    wrong: bool  # Then the client does not go by it.


def nodes_and_identity(addresses: tuple[str, ...], cluster: File | None,
                       identity: File | None) -> tuple[list[str], str]:
    if bool(addresses) == (cluster is not None):
        raise TypeError("say where the federation is, with either addresses or cluster=FILE")
    nodes, usual = (list(addresses), "") if cluster is None else _core.read_cluster(os.fspath(cluster))
    return nodes, usual if identity is None else os.fspath(identity)


class Client(Scoped):
    """A connection to a federation. Any thread may call it, and what it makes may outlive it.

    In a child of `fork` they all raise ClientError, so make a new one there.
    """

    def __init__(self, *addresses: str, cluster: File | None = None, identity: File | None = None,
                 timeout: float | None = 30, patience: float = 0.05) -> None:
        """Give "host:port" of any of the nodes, or the cluster file. Waits until a node answers.

        `identity` is a file from `tagwarden certify`. With `cluster`, it is by default the first operator's.
        A call raises Unavailable after `timeout` without progress.
        """
        self._where = nodes_and_identity(addresses, cluster, identity)
        self._core = _core.Client(*self._where, wait_of(timeout), wait_of(patience))
        self.federation = self._core.name()
        self.origin = self._core.origin()  # As time.time_ns() gives it.

    def now(self) -> int:
        """The time, for a tag. It is this host's clock, or the nodes' if that is wrong."""
        return self._core.now()

    def age(self, tag: Tag) -> int:
        """The most that a message with this tag can have aged by now, whatever this host's clock says."""
        nanoseconds, as_of = self._core.age(tag)
        age = Age(nanoseconds)
        age.as_of = as_of
        return age

    def clock(self) -> ClockCheck:
        return ClockCheck(*self._core.clock())

    @property
    def trouble(self) -> str:
        """The last trouble that the client had, if any: a wait, or a wrong clock."""
        return self._core.trouble()

    def publisher(self, session: str = "", *, replays: bool = False, skip_refused: bool = False,
                  window_bytes: int = WINDOW_BYTES) -> Publisher:
        """`session` is the name under which the federation remembers what is saved.

        With `replays`, the program sends the session's messages again from the first, and the saved ones are
        passed over. Without `skip_refused`, a refused message fails the publisher.
        """
        return Publisher(_core.Publisher(self._core, session, replays, window_bytes, skip_refused))

    @overload
    def subscribe(self, *ports: str, of: type[T], durable: str = ..., cursor: str = ...,
                  from_start: bool = ..., until_stop: bool = ...,
                  window_bytes: int = ..., seat: Seat | None = ...) -> Subscription[T]: ...

    @overload
    def subscribe(self, *ports: str, of: object = ..., durable: str = ..., cursor: str = ...,
                  from_start: bool = ..., until_stop: bool = ...,
                  window_bytes: int = ..., seat: Seat | None = ...) -> Subscription[Any]: ...

    def subscribe(self, *ports: str, of: Any = None, durable: str = "", cursor: str = "",
                  from_start: bool = False, until_stop: bool = False,
                  window_bytes: int = WINDOW_BYTES, seat: Seat | None = None) -> Subscription[Any]:
        """Give patterns such as "guard[0..9].brake", or the name of a `durable` subscriber.

        Values have the type `of`. Without it, records are dicts. Returns once the subscription has begun.
        With a `seat`, the ports are its own, such as "guard.brake", and only its tenure's messages come.
        """
        declared = None if of is None else codec_of(of)
        held = None if seat is None else (seat.pool, seat.holder, seat.since, seat.first_tag, seat.members)
        return Subscription(_core.Subscription(self._core, list(ports), durable, cursor, from_start,
                                               until_stop, window_bytes, declared, facts_for_client(of),
                                               Message, held))

    def status(self, timeout: float = 3) -> dict[str, Any]:
        """What `tagwarden status --json` prints. A node that is silent for `timeout` is unreachable."""
        status: dict[str, Any] = json.loads(_core.status(*self._where, wait_of(timeout)))
        return status

    def stop(self, at: Tag | None = None, timeout: float = 10, as_outage: bool = False) -> StopResult:
        """Brings every shard to one tag, and has the nodes exit. If a shard that must agree cannot, the stop
        is called off. With `as_outage` the nodes then exit anyway, and timers catch up at the next start."""
        return StopResult(*_core.stop(*self._where, wait_of(timeout), at, as_outage))

    def release(self, federates: str, timeout: float = 10) -> list[str]:
        """Lets those of the federates that are in quarantine go on, and returns their names.

        Raises ClientError if one fails again at once.
        """
        return _core.release(*self._where, wait_of(timeout), federates)

    def close(self) -> None:
        self._core.close()
