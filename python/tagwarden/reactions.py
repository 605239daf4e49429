"""The decorators that make a method a reaction.

At a tag, the reactions to single inputs run first, message by message in source order. The others follow in
the order in which they are written. A second phase does the same with the replies.
"""

import inspect
import sys
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from types import FrameType
from typing import Any, TypeVar

from ._core import Cause, Role
from .errors import DeclarationError
from .ports import Member

Handler = TypeVar("Handler", bound=Callable[..., None])
INPUTS = Role.input, Role.reply
BEFORE_REPLIES = Role.input, Role.timer, Role.action
MARKED = "__tagwarden_marked__"  # Of a class: each reaction that its body made, with its function's name.


@dataclass(frozen=True)
class Reaction:
    cause: Cause
    second_phase: bool
    triggers: tuple[Member, ...]
    writes: tuple[Member, ...]


def reactions_of(method: object) -> tuple[Reaction, ...]:
    try:
        reactions = getattr(method, "_tagwarden_reactions")
    except Exception:  # A `__getattr__` may raise anything.
        return ()
    return reactions if isinstance(reactions, tuple) else ()  # A proxy answers to any name.


def on(trigger: Member, *, writes: Iterable[Member] = ()) -> Callable[[Handler], Handler]:
    """Runs for each message of an input or value of an action, which it may take, or each tick of a timer."""
    _require("on(...) takes an input, a timer or an action", [trigger], *BEFORE_REPLIES, Role.reply)
    cause = Cause.picture if trigger.role == Role.timer else Cause.message
    return _marker(Reaction(cause, trigger.role == Role.reply, (trigger,), tuple(writes)))


def on_any(first: Member, *rest: Member, writes: Iterable[Member] = ()) -> Callable[[Handler], Handler]:
    """Runs once at each tag at which any of these is present."""
    _require("on_any(...) takes inputs, timers and actions; reply inputs need after_replies(...)",
             [first, *rest], *BEFORE_REPLIES)
    return _marker(Reaction(Cause.picture, False, (first, *rest), tuple(writes)))


def after_replies(first: Member, *rest: Member,
                  writes: Iterable[Member] = ()) -> Callable[[Handler], Handler]:
    """The same in the second phase. Name the request's trigger too, and it runs even if no reply comes."""
    _require("after_replies(...) takes inputs, timers and actions", [first, *rest],
             *BEFORE_REPLIES, Role.reply)
    return _marker(Reaction(Cause.picture, True, (first, *rest), tuple(writes)))


def on_tardy(port: Member, *, writes: Iterable[Member] = ()) -> Callable[[Handler], Handler]:
    """Runs with a Tardy for each message that comes after its input was closed."""
    reaction = Reaction(Cause.tardy, False, (port,), tuple(writes))
    _require("on_tardy(...) takes an input", [port], *INPUTS)
    _require("a tardy handler writes actions only", reaction.writes, Role.action)
    return _marker(reaction)


def _require(rule: str, members: Iterable[Any], *roles: Role) -> None:
    if not all(isinstance(member, Member) and member.role in roles for member in members):
        raise DeclarationError(rule)


def _marker(reaction: Reaction) -> Callable[[Handler], Handler]:
    _require("writes=[...] takes outputs and actions", reaction.writes, Role.output, Role.action)

    def mark(method: Handler) -> Handler:
        own = replace(reaction)  # One marker may serve several methods.
        setattr(method, "_tagwarden_reactions", (own, *reactions_of(method)))
        _note_in_class(sys._getframe(), own, getattr(method, "__name__", "a reaction"))
        return method

    return mark


def _note_in_class(frame: FrameType | None, reaction: Reaction, name: str) -> None:
    """A later decorator may give the class something that has no marks."""
    while frame and frame.f_code.co_flags & inspect.CO_OPTIMIZED:
        frame = frame.f_back
    if frame and "__qualname__" in (body := frame.f_locals):
        body[MARKED] = *body.get(MARKED, ()), (reaction, name)
