"""What a node calls: it turns a file's classes into types, and exceptions into text."""

import dataclasses
import functools
import inspect
import os
import traceback
import typing
from pathlib import Path
from types import TracebackType
from typing import Any

from . import _contexts, _import_hook, _modules
from ._constants import constants_for
from ._core import Cause, Declaration, Role
from ._facts import PARAMS, facts_of
from ._modules import Module
from ._plain import MUST_RUN, is_plain
from ._shapes import codec_of, hints_of
from .errors import DeclarationError
from .federate import Federate
from .ports import Member, Timer, TypedMember
from .reactions import MARKED, Reaction, reactions_of
from .sink import Sink

MOST_FRAMES = 12
MOST_CHARACTERS = 4000  # Reasons are logged, and every status carries them.
# Like Python's own, they are left out of a traceback.
IMPORTERS = {_contexts.__file__, _import_hook.__file__, _modules.__file__,
             "<frozen importlib._bootstrap>", "<frozen importlib._bootstrap_external>"}
RESERVED = {"state", "params", *vars(Federate), *vars(Sink), *Federate.__annotations__}


class Overdue(BaseException):
    """Is raised in a call that is past its time_limit."""


def describe(error: BaseException, trace: TracebackType | None) -> str:
    report = traceback.TracebackException(type(error), error, trace, limit=-MOST_FRAMES, compact=True)
    report.stack[:] = [frame for frame in report.stack if frame.filename not in IMPORTERS]
    text = "".join(report.format()).rstrip()
    if len(text) > MOST_CHARACTERS:
        text = f"{text[:MOST_CHARACTERS // 2]}\n...\n{text[-MOST_CHARACTERS // 2:]}"
    return text.encode(errors="backslashreplace").decode()


def load(main: bytes, home: bytes, declared: list[bytes] | None, catalog: object) -> str | None:
    """Adds the file's public classes to the catalog, or says why not."""
    file = Path(os.fsdecode(main))
    try:
        module = Module(file, Path(os.fsdecode(home)), declared)
        module.run()
    except BaseException as error:
        return describe_load(error, file)
    return add_types(module, public_classes(module), catalog)


def describe_load(error: BaseException, path: Path) -> str:
    trace = error.__traceback__
    while trace and trace.tb_frame.f_code.co_filename != str(path):
        trace = trace.tb_next
    return "\n" + describe(error, trace)


def public_classes(module: Module) -> list[type]:
    return list(dict.fromkeys(value for name, value in vars(module.top_level).items()
                              if isinstance(value, type) and issubclass(value, (Federate, Sink))
                              and value not in (Federate, Sink) and not name.startswith("_")))


def add_types(module: Module, classes: list[type], catalog: object) -> str | None:
    for given in classes:
        try:
            if not module.is_kept:  # Earlier code must make its steps as it did.
                refuse_hidden_reactions(given)
            declare(given, module).add_to(catalog)
        except Exception as error:
            return f"in the type {given.__name__}, {error}"
    return None if classes else "it has no subclass of tagwarden.Federate or tagwarden.Sink"


def declare(given: Any, module: Module) -> Declaration:
    is_sink = issubclass(given, Sink)
    attributes = {name: value for base in reversed(given.__mro__) for name, value in vars(base).items()}
    params, state = hint_of(given, "params"), None if is_sink else hint_of(given, "state")
    if params and not (dataclasses.is_dataclass(params) and params.__dataclass_params__.frozen):
        raise DeclarationError("the type of `params` must be a @dataclass(frozen=True)")
    if not is_sink:
        if given.__init__ is not object.__init__:
            raise DeclarationError("a federate has no __init__: make its first state in initial()")
        if attributes["state"] is not vars(Federate)["state"]:
            raise DeclarationError("`state` takes only a type hint: make the first state in initial()")
        given._state_type = state
        given._context = module.context.copy()
        given._context.run(_import_hook.IMPORTED.set, module.imported)
        given._constants = constants_for(state, module)
    declaration = Declaration(given, vars(given).get("type_name", given.__name__), is_sink,
                              params and codec_of(params), params and defaults_of(params),
                              state and codec_of(state), 1 if is_sink else given.state_version)

    facts = [*facts_of(state), *facts_of(params, PARAMS)]
    members = {value: name for name, value in attributes.items() if isinstance(value, Member)}
    for member, name in members.items():
        if name in RESERVED:
            raise DeclarationError(f"a port cannot be named '{name}', which means something else")
        if isinstance(member, Timer):
            declaration.add_timer(name, member.offset, member.period)
        elif isinstance(member, TypedMember):
            declaration.add_port(member.role, name, codec_of(member.of), member.wide)
            facts += facts_of(member.of, name)
    for fact in facts:
        declaration.add_fact(*fact)

    for name in ("open", "fail_safe") if is_sink else ():
        if not is_plain(attributes.get(name)):
            raise DeclarationError(f"{name} {MUST_RUN}")
    reactions = [(as_function(given, name, method), reaction) for name, method in attributes.items()
                 if is_method(method) for reaction in nearest_marks(given, name)]
    for method, reaction in in_order_of_inputs(reactions, members) if is_sink else reactions:
        if not members.keys() >= {*reaction.triggers, *reaction.writes}:
            raise DeclarationError(f"{method.__name__} names a port of another class")
        declaration.add_reaction(method, reaction.cause, reaction.second_phase,
                                 [members[trigger] for trigger in reaction.triggers],
                                 [members[port] for port in reaction.writes],
                                 takes_message(method, reaction, is_sink))
    return declaration


def is_method(value: object) -> bool:
    return callable(value) or inspect.ismethoddescriptor(value) and not isinstance(value, Member)


def as_function(given: type, name: str, method: Any) -> Any:
    """What a decorator has made an object is called as any method would be."""
    if inspect.isfunction(method):
        return method

    def through_instance(self: object, *arguments: object) -> object:
        return getattr(self, name)(*arguments)

    if not callable(method):
        method = method.func if isinstance(method, functools.singledispatchmethod) else getattr(given, name)
    functools.update_wrapper(through_instance, method).__name__ = name
    return through_instance


def marks_of(given: type, method: object) -> tuple[Reaction, ...]:
    """Two decorators hide them. What they make from another method of the class is only a way to call it."""
    if isinstance(method, functools.partialmethod | functools.singledispatchmethod) and not any(
            each is method.func for base in given.__mro__ for each in vars(base).values()):
        return reactions_of(method) + marks_of(given, method.func)
    return reactions_of(method)


def nearest_marks(given: type, name: str) -> tuple[Reaction, ...]:
    """A method that overrides a reaction is that reaction, unless it has marks of its own."""
    return next(filter(None, (marks_of(given, vars(base).get(name)) for base in given.__mro__)), ())


def refuse_hidden_reactions(given: type) -> None:
    carried = {id(reaction) for base in given.__mro__ for value in vars(base).values() if is_method(value)
               for reaction in marks_of(given, value)}
    for reaction, name in (each for base in given.__mro__ for each in vars(base).get(MARKED, ())):
        if id(reaction) not in carried:  # An equal one is another method's.
            raise DeclarationError(f"{name} would never run, since a decorator or a later method of its name "
                                   "hides it: put @on above other decorators, or give them functools.wraps")


def hint_of(given: type, name: str) -> Any:
    """A nested class called State or Params needs no hint. The nearest class that has either decides."""
    for base in given.__mro__:
        if name in inspect.get_annotations(base):
            return hints_of(given, [name], given.__name__)[name]
        if name.capitalize() in vars(base):
            return vars(base)[name.capitalize()]
    return None


def defaults_of(params: Any) -> object:
    try:
        return params()
    except TypeError:
        raise DeclarationError("every field of `params` needs a default") from None


def in_order_of_inputs(reactions: list[tuple[Any, Reaction]],
                       members: dict[Member, str]) -> typing.Iterator[tuple[Any, Reaction]]:
    if any(member.role != Role.input for member in members):
        raise DeclarationError("a sink has only inputs: no outputs, timers or actions")
    if any(reaction.cause != Cause.message for _, reaction in reactions):
        raise DeclarationError("a sink's methods take only @on(input)")
    for member, name in members.items():
        own = [(method, reaction) for method, reaction in reactions if reaction.triggers == (member,)]
        if len(own) != 1:
            raise DeclarationError(f"the input '{name}' has {len(own)} callbacks, not one")
        yield own[0]


def takes_message(method: Any, reaction: Reaction, is_sink: bool) -> bool:
    if not is_plain(method):
        raise DeclarationError(f"{method.__name__} {MUST_RUN}")
    extra = len(inspect.signature(method).parameters) - 1
    allowed = [0] if reaction.cause == Cause.picture else [1] if is_sink or reaction.cause == Cause.tardy \
        else [0, 1]
    if extra not in allowed:
        wanted = "self and the message" if 1 in allowed else "self"
        raise DeclarationError(f"{method.__name__} takes {wanted}, and nothing else")
    return extra == 1
