"""The members of a class of federates or sinks. In a handler, `self.NAME` reads or writes the port."""

from typing import TYPE_CHECKING, Any, ClassVar, Generic, TypeVar, overload

from . import _core
from ._core import Role

T = TypeVar("T")


class Member:
    role: ClassVar[Role]


class Timer(Member):
    """With no period it ticks once. The federation file may override both."""

    role = Role.timer

    def __init__(self, *, offset: int = 0, period: int = 0) -> None:
        self.offset = offset
        self.period = period


class TypedMember(Member, Generic[T]):
    wide: ClassVar[bool] = False

    @overload
    def __init__(self: "TypedMember[None]") -> None: ...

    @overload
    def __init__(self, of: type[T]) -> None: ...

    @overload
    def __init__(self: "TypedMember[Any]", of: object) -> None: ...

    def __init__(self, of: Any = None) -> None:
        """`of` is the values' type. Without one, they only say "now"."""
        self.of = of


# Each instance has its own attribute for a port, which hides the class's. `__get__` tells type checkers so.

class Input(TypedMember[T]):
    """Takes one connection."""

    role = Role.input
    if TYPE_CHECKING:
        def __get__(self, instance: object, owner: type) -> _core.Reading[T]: ...


class WideInput(TypedMember[T]):
    """Takes any number of connections. Each has a slot, in source order."""

    role = Role.input
    wide = True
    if TYPE_CHECKING:
        def __get__(self, instance: object, owner: type) -> _core.WideReading[T]: ...


class ReplyInput(Input[T]):
    """Closes a zero-delay loop: it is read in the second phase of a tag."""

    role = Role.reply


class WideReplyInput(WideInput[T]):
    role = Role.reply


class Output(TypedMember[T]):
    """Sends one value a tag to all its receivers."""

    role = Role.output
    if TYPE_CHECKING:
        def __get__(self, instance: object, owner: type) -> _core.Writer[T]: ...


class WideOutput(TypedMember[T]):
    """Has a slot for each receiver."""

    role = Role.output
    wide = True
    if TYPE_CHECKING:
        def __get__(self, instance: object, owner: type) -> _core.WideWriter[T]: ...


class Action(TypedMember[T]):
    """A message from a federate to its later self."""

    role = Role.action
    if TYPE_CHECKING:
        def __get__(self, instance: object, owner: type) -> _core.Scheduler[T]: ...
