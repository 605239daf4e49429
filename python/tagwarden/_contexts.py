"""Gives each federate the context that it would have if it were alone, such as `decimal`'s rounding.

Python runs a file for the first handler to import it. So what it does to contexts is noted then, and done
again for the other federates.
"""

import contextvars
import dataclasses
import decimal
import dis
import functools
import importlib
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from decimal import Context
from importlib.machinery import ModuleSpec
from types import CodeType, FrameType, ModuleType
from typing import Any, TypeVar

from . import _decimals as plain
from ._core import set_on_type
from ._decimals import FIELDS, TEMPLATES, TRAPS, Key, Settings, in_force, settings_of
from .errors import DeclarationError

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class Took:
    """The file asked for the context in force. For another federate, the later steps mean that one's."""

    context: Context


@dataclasses.dataclass(frozen=True)
class Found:
    context: Context
    key: Key
    value: object


@dataclasses.dataclass(frozen=True)
class Assigned:
    context: Context
    settings: Settings


@dataclasses.dataclass(frozen=True)
class Copied:
    context: Context
    copy: Context


@dataclasses.dataclass(frozen=True)
class Installed:
    context: Context


@dataclasses.dataclass(frozen=True)
class Bound:
    variable: contextvars.ContextVar[Any]
    value: object


Step = Took | Found | Assigned | Copied | Installed | Bound | str  # A str is an import.

traces: dict[str, list[Step]] = {}
originals: dict[Context, Settings] = {each: settings_of(each) for each in TEMPLATES}
"""The contexts that are watched, as they were when that began, or when a copy had been set up."""
owners = {id(each.traps): each for each in TEMPLATES}
implicit: set[Context] = set()
"""Those that `decimal` made for a module that had none."""


def learn(context: Context) -> None:
    if context not in originals:
        originals[context] = settings_of(context)
        owners[id(context.traps)] = context


class Run:
    """A module's top level while it runs, or an import that comes later."""

    def __init__(self, imported: Iterable[str]) -> None:
        self.imported = set(imported)
        self.steps: list[Step] = []  # Of the innermost file.
        self.recent: set[Step] = set()  # What would tell nothing new.
        self.meanings: dict[Context, set[Context]] = {}  # Of what files took while another federate ran.
        self.has_lent = False
        self.drafts: set[Context] = set()  # Copies that are still being set up.
        self.look()

    def finish(self) -> None:
        """The module keeps a copy, since its handlers may reach the object through a global."""
        self.note_changes()
        for draft in list(self.drafts):
            self.settle(draft)
        plain.setcontext(plain.copy(plain.getcontext()))

    def settle(self, context: Context) -> None:
        """A function may make a copy once for all its callers, and then no trace sets it up again."""
        if context in self.drafts:
            self.drafts.remove(context)
            copied, originals[context] = originals[context], settings_of(context)
            self.note_assigned(context, [key for key in copied if copied[key] != originals[context][key]])

    def look(self) -> None:
        self.context = in_force()
        self.settings = {each: settings_of(each) for each in (decimal.DefaultContext, self.context) if each}
        self.variables = contextvars.copy_context()

    def note(self, step: Step) -> None:
        if not isinstance(step, (Took, Found)):
            self.recent.clear()
        elif step in self.recent:
            return
        else:
            self.recent.add(step)
        self.steps.append(step)

    def note_assigned(self, context: Context, keys: Iterable[Key]) -> None:
        meant = self.meaning_of(context)
        settings = {key: plain.get(meant, key) for key in keys}
        self.note(Assigned(context, settings))
        self.settings.get(meant, {}).update(settings)

    def note_found(self, context: Context, keys: Iterable[Key] = (*FIELDS, *TRAPS)) -> None:
        for key in keys:
            self.note(Found(context, key, plain.get(self.meaning_of(context), key)))

    def note_changes(self) -> None:
        """Those that cannot be watched, as by arithmetic, `localcontext` or an assignment to `traps`."""
        for context, before in self.settings.items():
            if changed := [key for key, value in settings_of(context).items() if value != before[key]]:
                self.note_assigned(context, changed)
        if (now := in_force()) and now is not self.context:
            if not self.context and now not in originals:
                implicit.add(now)
            learn(now)
            self.note(Took(self.context or now))
            if self.context:
                self.note(Installed(now))
        for variable, value in contextvars.copy_context().items():
            if variable is not plain.VARIABLE and self.variables.get(variable, self) is not value:
                self.note(Bound(variable, value))
        self.look()

    def catch_up(self) -> None:
        """A `localcontext` leaves nothing behind, so it is not watched unless a file is imported in it."""
        if not self.context or in_force() in originals:
            self.note_changes()

    def take(self) -> Context:
        self.catch_up()
        context = plain.getcontext()
        if not self.context:
            self.note_changes()
        if context in originals:
            self.note(Took(context))
        return context

    def meaning_of(self, context: Context) -> Context:
        """A file may have kept what `getcontext` gave it while another federate ran."""
        meanings = self.meanings.get(context, ())
        if not meanings or context is in_force():
            return context
        if context in implicit and len(meanings) == 1:
            return next(iter(meanings))
        raise DeclarationError("a shared file keeps this context from what it finds, and it ran for another "
                               "federate: use decimal.getcontext() instead of a global that keeps its result")

    def read(self, context: Context, key: Key, reader: FrameType) -> object:
        if context in originals and not is_only_kept(reader.f_code, reader.f_lasti):
            self.catch_up()
            self.note_found(context, [key])
        return plain.get(self.meaning_of(context), key)

    def write(self, context: Context, settings: Settings) -> None:
        self.catch_up()
        plain.put(self.meaning_of(context), settings)
        plain.put(context, settings)
        if context in originals:
            self.note_assigned(context, settings)

    def copy(self, context: Context) -> Context:
        copy = plain.copy(self.meaning_of(context))
        if context in originals:
            self.catch_up()
            learn(copy)
            self.drafts.add(copy)
            self.note(Copied(context, copy))
        return copy

    def install(self, context: Context) -> None:
        self.note_changes()
        if context in TEMPLATES:
            context = self.copy(context)
            context.clear_flags()
        elif context not in originals:  # Its fields may come from these.
            self.note_found(decimal.DefaultContext)
            if self.has_lent and self.context:
                self.note(Took(self.context))
                self.note_found(self.context)
            learn(context)
        self.settle(context)
        plain.setcontext(self.meaning_of(context))
        self.note(Installed(context))
        self.look()

    def execute(self, spec: ModuleSpec) -> ModuleType:
        self.note_changes()
        self.imported.add(spec.name)
        self.note(spec.name)
        importer = self.steps, self.has_lent
        self.steps = traces[spec.name] = []
        self.has_lent = False
        try:
            return plain_execute(spec)
        finally:
            self.note_changes()
            self.steps, self.has_lent = importer
            self.recent.clear()

    def meet(self, name: str) -> None:
        if name in traces and name in sys.modules:
            self.note_changes()
            self.note(name)
            try:
                self.repeat(name)
            finally:
                self.look()

    def repeat(self, name: str) -> None:
        if name in self.imported:
            return
        self.imported.add(name)
        taken: dict[Context, Context] = {}

        def here(context: Context) -> Context:
            return taken.get(context) or self.meaning_of(context)

        for step in traces[name]:
            match step:
                case str():
                    self.repeat(step)
                case Took(context):
                    if not in_force():
                        learn(plain.getcontext())
                        implicit.add(plain.getcontext())
                    taken[context] = plain.getcontext()
                    if taken[context] is not context and (context in implicit or keeps(name, context)):
                        self.meanings.setdefault(context, set()).add(taken[context])
                case Found(context, key, value) if (found := plain.get(here(context), key)) != value:
                    setting = key if key in FIELDS else f"the trap {key.__name__}"
                    raise DeclarationError(
                        f"{name} may work out decimal's context from what it finds. It runs once, and found "
                        f"{value} for {setting}, but here that is {found}: import it before {setting} is "
                        "set, or at the top level")
                case Assigned(context, settings):
                    plain.put(here(context), settings)
                case Copied(context, copy):
                    plain.put(copy, settings_of(here(context)))
                case Installed(context):
                    plain.setcontext(here(context))
                case Bound(variable, value):
                    variable.set(value)


def keeps(name: str, context: Context) -> bool:
    return any(each is context for each in getattr(sys.modules.get(name), "__dict__", {}).values())


def mentions(code: CodeType, name: str) -> int:
    return ([each.argval for each in dis.get_instructions(code)].count(name)
            + sum(mentions(each, name) for each in code.co_consts if isinstance(each, CodeType)))


@functools.cache
def is_only_kept(code: CodeType, offset: int) -> bool:
    """Whether what is read there goes into a constant that its file never uses, and so decides nothing."""
    after = next((each for each in dis.get_instructions(code) if each.offset > offset), None)
    return bool(code.co_name == "<module>" and after and after.opname == "STORE_NAME"
                and mentions(code, after.argval) == 1)


class Thread(threading.local):
    run: Run | None = None


thread = Thread()
bootstrap: Any = getattr(importlib, "_bootstrap")  # Only there does every kind of import run a file.
plain_execute: Callable[[ModuleSpec], ModuleType] = bootstrap._load_unlocked


def execute(spec: ModuleSpec) -> ModuleType:
    return thread.run.execute(spec) if thread.run else plain_execute(spec)


def watched_field(name: str) -> property:
    field = plain.fields[name]

    def read(context: Context) -> object:
        return thread.run.read(context, name, sys._getframe(1)) if thread.run else field.__get__(context)

    def write(context: Context, value: object) -> None:
        if thread.run:
            thread.run.write(context, {name: value})
        else:
            field.__set__(context, value)

    return property(read, write)


def get_trap(traps: object, signal: Key) -> object:
    if thread.run and id(traps) in owners and signal in TRAPS:
        return thread.run.read(owners[id(traps)], signal, sys._getframe(1))
    return plain.get_trap(traps, signal)


def set_trap(traps: object, signal: Key, value: bool) -> None:
    if thread.run and id(traps) in owners and signal in TRAPS:
        thread.run.write(owners[id(traps)], {signal: value})
    else:
        plain.set_trap(traps, signal, value)


def clear_traps(context: Context) -> None:
    for signal in TRAPS:
        set_trap(context.traps, signal, False)


def copy(context: Context) -> Context:
    return thread.run.copy(context) if thread.run else plain.copy(context)


def reduce(context: Context) -> object:
    if thread.run and context in originals:
        thread.run.note_found(context)
        context = thread.run.meaning_of(context)
    return plain.reduce(context)


def getcontext() -> Context:
    return thread.run.take() if thread.run else plain.getcontext()


def setcontext(context: Context, /) -> None:
    if thread.run and isinstance(context, Context):
        thread.run.install(context)
    else:
        plain.setcontext(context)


def localcontext(*arguments: Any, **settings: Any) -> object:
    if thread.run:
        thread.run.take()
        thread.run.has_lent = True
    return plain.localcontext(*arguments, **settings)


@functools.cache
def watch() -> None:
    """Comparing before and after would miss a file that sets what its first importer had set already."""
    bootstrap._load_unlocked = execute
    for function in getcontext, setcontext, localcontext:
        setattr(decimal, function.__name__, function)
    plain.Traps.__getitem__, plain.Traps.__setitem__ = get_trap, set_trap
    methods = {"copy": copy, "__copy__": copy, "__reduce__": reduce, "clear_traps": clear_traps}
    for name, attribute in (methods | {name: watched_field(name) for name in FIELDS}).items():
        set_on_type(Context, name, attribute)


def run_top_level(code: Callable[[], None]) -> frozenset[str]:
    """Gives the files that it has imported."""
    watch()
    run = thread.run = Run(())
    try:
        code()
    finally:
        thread.run = None
        run.finish()
    return frozenset(run.imported)


def run_later(an_import: Callable[[], T], imported: Iterable[str]) -> T:
    """In contexts on which the `imported` files have had their effect."""
    own = in_force()
    if watched := own not in originals and own:
        learn(watched)
    thread.run = Run(imported)
    try:
        return an_import()
    finally:
        thread.run = None
        if watched:
            del originals[watched]
            owners.pop(id(watched.traps), None)
        if (installed := in_force()) and installed is not own:
            plain.setcontext(plain.copy(installed))


def setters_among(names: Iterable[str]) -> list[str]:
    """Those of the files, and of what they import, that set anything in a context. As they began to run."""
    met: dict[str, None] = {}
    unmet = list(names)[::-1]
    while unmet:
        if (name := unmet.pop()) in traces and name in sys.modules and name not in met:
            met[name] = None
            unmet += [step for step in reversed(traces[name]) if isinstance(step, str)]
    return [name for name in met
            if any(isinstance(step, (Assigned, Installed, Bound)) for step in traces[name])]


def modules_named(name: str, fromlist: Sequence[str]) -> Iterator[str]:
    parts = name.split(".")
    yield from (".".join(parts[:count + 1]) for count in range(len(parts)))
    if "*" in fromlist:
        fromlist = getattr(sys.modules.get(name), "__all__", ())
    yield from (f"{name}.{item}" for item in fromlist)
