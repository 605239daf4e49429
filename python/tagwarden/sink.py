"""A sink: code that acts on the world, and therefore sees committed messages only."""

from typing import ClassVar, Generic, NamedTuple, TypeVar

from . import _core
from .gap import Gap
from .time import Tag

T = TypeVar("T")


class Delivery(NamedTuple, Generic[T]):
    value: T
    sink: str
    input: str
    slot: int
    tag: Tag
    lag: int  # Local time less the tag's.
    stale: bool  # The sink has a deadline, and `lag` is past it.
    tardy: bool  # It came after the sink had closed its tag.
    gap: Gap | None = None  # What was dropped for this sink since its last message.

    @property
    def id(self) -> str:
        """After a crash the message may come again, with the same id."""
        return _core.delivery_id(self.sink, self.input, self.slot, self.tag)


class Sink:
    """A subclass has inputs, and an `@on` method for each that takes a Delivery. It may have:

        params: Params                # A frozen dataclass, filled in from the federation file.
        def fail_safe(self) -> None   # For a pinned sink with a `command_period`. It has its own thread.

    It may keep anything in its attributes. None of that is saved.
    """

    type_name: ClassVar[str]
    name: str
    index: int

    def open(self) -> None:
        """Runs before the first delivery."""
