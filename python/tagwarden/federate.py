"""A federate: a deterministic state machine."""

import decimal
from collections.abc import Callable
from contextvars import Context
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, ClassVar, Generic, NamedTuple, TypeVar

from . import _core
from ._shapes import codec_of
from .errors import ReactionError
from .time import Tag

T = TypeVar("T")


class Tardy(NamedTuple, Generic[T]):
    """A message that came after its input was closed."""

    value: T
    intended: Tag
    delivered: Tag  # The last tag at which the input had been closed.
    slot: int


@dataclass(frozen=True)
class Saved:
    """A state that older code wrote."""

    encoded: bytes
    _restore: Callable[[_core.Codec, bytes], Any] = lambda codec, encoded: codec.restore(encoded)

    def read(self, old_type: type[T]) -> T:
        hint: Any = old_type
        state: T = self._restore(codec_of(hint), self.encoded)
        return state


class StateCopy:
    """Is reached only in a tardy handler, for which the real state is hidden."""

    def __get__(self, federate: "Federate | None", owner: type) -> Any:
        if federate is None:
            return self
        return vars(federate).setdefault("state", federate._seat.copy_of_state())


class Federate:
    """Besides ports and reactions, a subclass may have:

        state: State     # A dataclass with all that changes.
        params: Params   # A frozen dataclass, filled in from the federation file.
        def migrate(self, version: int, saved: Saved) -> State   # For an older `state_version`.
        def follow_widths(self) -> None   # Resizes `state`, if `initial` reads the len() of a port.
    """

    type_name: ClassVar[str]
    """Its name in the federation file, if that is not the class's."""
    state_version: ClassVar[int] = 1
    name: str
    """Such as "guard[7]"."""
    index: int
    """In its bank."""
    _seat: _core.Seat
    _state_type: ClassVar[type]
    _context: ClassVar[Context]
    _constants: ClassVar[object]

    if not TYPE_CHECKING:
        state = StateCopy()

        def __setattr__(self, name, value):
            if name != "state" or self._state_type is None:
                raise ReactionError(f"self.{name} would not be saved: keep what changes in `state: State`")
            object.__setattr__(self, name, value)

    @classmethod
    def _new_context(cls) -> Context:
        """`decimal` changes its settings in place, so a plain copy would share them."""
        context = cls._context.copy()
        for variable, value in cls._context.items():
            if isinstance(value, decimal.Context):
                context.run(variable.set, value.copy())
        return context

    def initial(self) -> Any:
        """The first state. It may use `params`, `name`, `index` and the len() of wide ports."""
        return self._state_type()

    @property
    def tag(self) -> Tag:
        return self._seat.tag()

    @property
    def slot(self) -> int:
        """Which connection of a wide input the message in hand came by."""
        return self._seat.slot()

    @property
    def maxwait(self) -> int:
        """The one under which this tag was processed."""
        return self._seat.maxwait()

    def set_maxwait(self, maxwait: int) -> None:
        """For later tags. It must lie in the range that the federation file gives."""
        self._seat.set_maxwait(maxwait)

    def end_stream(self) -> None:
        """After this tag the timers stop and the outputs stay silent, so that nobody waits for them."""
        self._seat.end_stream()

    def request_stop(self) -> None:
        """Asks the whole federation to stop."""
        self._seat.request_stop()
