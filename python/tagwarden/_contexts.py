"""Gives a module's context what its imports set, such as `decimal`'s rounding.

Python runs a file for the first to import it. So what it sets is noted then, and set again for the others.
"""

import contextvars
import dataclasses
import decimal
import functools
import importlib.util
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, NamedTuple

from ._core import set_on_type
from .errors import DeclarationError

FIELDS = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
TRAPS = tuple(decimal.DefaultContext.traps)
UNSET = object()

Key = Any
"""One of FIELDS or TRAPS, or a ContextVar."""


class Change(NamedTuple):
    key: Key
    before: object
    after: object


@dataclasses.dataclass
class Trace:
    """What one file did as it ran."""

    steps: list[Change | str] = dataclasses.field(default_factory=list)  # A str is an import.
    assigned: set[Key] = dataclasses.field(default_factory=set)
    consulted: set[Key] = dataclasses.field(default_factory=set)  # What it set may depend on what it found.


traces: dict[str, Trace] = {}


def variable_of_decimal() -> contextvars.ContextVar[decimal.Context]:
    empty = contextvars.Context()
    empty.run(decimal.getcontext)
    return next(iter(empty))


DECIMALS = variable_of_decimal()


def decimal_context() -> decimal.Context | None:
    """`getcontext` would make one, and a later change to `DefaultContext` would then miss it."""
    return DECIMALS.get(None)


def settings() -> dict[Key, object]:
    context = decimal_context() or decimal.DefaultContext
    found: dict[Key, object] = {name: plain_fields[name].__get__(context) for name in FIELDS}
    found.update(context.traps.copy().items())
    found.update(each for each in contextvars.copy_context().items() if each[0] is not DECIMALS)
    return found


def assign(key: Key, value: Any) -> None:
    if key in FIELDS:
        plain_fields[key].__set__(decimal.getcontext(), value)
    elif key in TRAPS:
        plain_set_trap(decimal.getcontext().traps, key, value)
    else:
        key.set(value)


def is_same(key: Key, one: object, other: object) -> bool:
    return one is other or (key in FIELDS and one == other)


class Run:
    """A module's top level, while it runs."""

    def __init__(self) -> None:
        self.imported: set[str] = set()
        self.trace = Trace()  # Of the innermost file.
        self.look()

    def look(self) -> None:
        self.context, self.settings = decimal_context(), settings()
        self.replaced = False
        self.assignments: set[tuple[decimal.Context | None, Key]] = set()  # Some are to a `localcontext`.

    def note_changes(self) -> None:
        assigned = {key for context, key in self.assignments if context is decimal_context()}
        self.trace.assigned |= assigned
        if self.replaced or self.context not in (None, decimal_context()):
            assigned.update(FIELDS)
            self.trace.consulted.update(FIELDS)  # It may be a copy of the old one, or give way to that again.
        for key, after in settings().items():
            before = self.settings.get(key, UNSET)
            if key in assigned or not is_same(key, before, after):
                self.trace.steps.append(Change(key, before, after))
        self.look()

    def note_reading(self, key: Key) -> None:
        if key not in self.trace.assigned and (decimal_context(), key) not in self.assignments:
            self.trace.consulted.add(key)

    def execute(self, spec: ModuleSpec) -> ModuleType:
        self.note_changes()
        self.imported.add(spec.name)
        importer, traces[spec.name] = self.trace, Trace()
        importer.steps.append(spec.name)
        self.trace = traces[spec.name]
        try:
            return plain_execute(spec)
        finally:
            self.note_changes()
            self.trace = importer

    def meet(self, name: str) -> None:
        if name in traces and name in sys.modules:
            self.note_changes()
            self.trace.steps.append(name)
            self.repeat(name)
            self.look()

    def repeat(self, name: str) -> None:
        if name in self.imported:
            return
        self.imported.add(name)
        trace = traces[name]
        for step in trace.steps:
            if isinstance(step, str):
                self.repeat(step)
                continue
            depends = step.key in FIELDS and (step.key in trace.consulted or step.key not in trace.assigned)
            if depends and (found := settings()[step.key]) != step.before:
                raise DeclarationError(
                    f"{name} works out decimal's {step.key} from what it finds. It runs once, and found "
                    f"{step.before}, but here that is {found}: import it before {step.key} is set, in every "
                    "module")
            assign(step.key, step.after)


class Thread(threading.local):
    run: Run | None = None


thread = Thread()
bootstrap: Any = getattr(importlib, "_bootstrap")  # Only there does every kind of import run a file.
plain_execute: Callable[[ModuleSpec], ModuleType] = bootstrap._load_unlocked
plain_fields = {name: vars(decimal.Context)[name] for name in FIELDS}
plain_set_trap: Any = type(decimal.DefaultContext.traps).__setitem__
plain_setcontext = decimal.setcontext


def execute(spec: ModuleSpec) -> ModuleType:
    return thread.run.execute(spec) if thread.run else plain_execute(spec)


def watched_field(name: str) -> property:
    def read(context: decimal.Context) -> object:
        if thread.run and context is decimal_context():
            thread.run.note_reading(name)
        return plain_fields[name].__get__(context)

    def write(context: decimal.Context, value: object) -> None:
        plain_fields[name].__set__(context, value)
        if thread.run:
            thread.run.assignments.add((context, name))

    return property(read, write)


def set_trap(traps: object, signal: Key, value: bool) -> None:
    plain_set_trap(traps, signal, value)
    if thread.run and (context := decimal_context()) and traps is context.traps:
        thread.run.assignments.add((context, signal))


def setcontext(context: decimal.Context, /) -> None:
    if thread.run and context is not decimal_context():
        thread.run.replaced = True
    plain_setcontext(context)


@functools.cache
def watch() -> None:
    """Comparing before and after would miss a file that sets what its first importer had set already."""
    bootstrap._load_unlocked = execute
    setattr(decimal, "setcontext", setcontext)
    setattr(type(decimal.DefaultContext.traps), "__setitem__", set_trap)
    for name in FIELDS:
        set_on_type(decimal.Context, name, watched_field(name))


def run_top_level(code: Callable[[], None]) -> None:
    watch()
    thread.run = Run()
    try:
        code()
    finally:
        thread.run = None


def modules_named(name: str, fromlist: Sequence[str]) -> Iterator[str]:
    parts = name.split(".")
    yield from (".".join(parts[:count + 1]) for count in range(len(parts)))
    if "*" in fromlist:
        fromlist = getattr(sys.modules.get(name), "__all__", ())
    yield from (f"{name}.{item}" for item in fromlist)


def before_import(name: str, package: str | None, fromlist: Sequence[str] | None = None) -> None:
    if thread.run and (package or not name.startswith(".")):
        for each in modules_named(importlib.util.resolve_name(name, package), fromlist or ()):
            thread.run.meet(each)
