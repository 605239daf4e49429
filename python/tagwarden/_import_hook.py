"""Tells `_contexts` of each import, also of a file that has already run.

What a handler's import does to contexts, it does once for each federate. That is part of the saved state.
"""

import builtins
import contextvars
import functools
import importlib
import importlib.util
from collections.abc import Callable, Sequence
from decimal import Context
from types import ModuleType
from typing import Any

from . import _decimals as plain
from ._contexts import modules_named, run_later, setters_among, thread

plain_import, plain_import_module = builtins.__import__, importlib.import_module

IMPORTED = contextvars.ContextVar[frozenset[str]]("tagwarden.imported", default=frozenset())
"""The files that have had their effect on these contexts."""
LATE = contextvars.ContextVar[dict[str, Context | None]]("tagwarden.late")
"""Those of them that no top level imported, in order, each with the context of `decimal` that it acted on."""

setters: dict[object, frozenset[str]] = {}
"""For each import that has succeeded, the files that it leads to which set anything in a context."""


def importing(run: Callable[[], ModuleType], name: str, package: str | None,
              fromlist: Sequence[str]) -> ModuleType:
    statement = name, package, *fromlist
    if not thread.run and statement in setters and setters[statement] <= IMPORTED.get():
        return run()
    if name.startswith(".") and not package:
        return run()
    name = importlib.util.resolve_name(name, package)

    def meet_and_run() -> ModuleType:
        assert thread.run
        for each in modules_named(name, fromlist):
            thread.run.meet(each)
        return run()

    if thread.run:
        return meet_and_run()
    before = plain.in_force()
    module = run_later(meet_and_run, IMPORTED.get())
    files = setters_among(modules_named(name, fromlist))
    if new := [each for each in files if each not in IMPORTED.get()]:
        late = LATE.get({}) | dict.fromkeys(new, before)
        LATE.set({each: plain.in_force() if context is before else context for each, context in late.items()})
        IMPORTED.set(IMPORTED.get().union(new))
    setters[statement] = frozenset(files)
    return module


def run_import(name: str, globals: Any = None, locals: Any = None, fromlist: Sequence[str] = (),
               level: int = 0) -> ModuleType:
    package = globals.get("__package__") if level and isinstance(globals, dict) else None
    return importing(functools.partial(plain_import, name, globals, locals, fromlist, level),
                     "." * level + name, package, fromlist or ())


def import_module(name: str, package: str | None = None) -> ModuleType:
    return importing(functools.partial(plain_import_module, name, package), name, package, ())


@functools.cache
def watch_imports() -> None:
    setattr(builtins, "__import__", run_import)
    setattr(importlib, "import_module", import_module)


def import_if_there(name: str) -> None:
    """New code may do without a file that a saved state names."""
    try:
        import_module(name)
    except ModuleNotFoundError as error:
        if error.name not in set(modules_named(name, ())):
            raise


def save_imports() -> str:
    """A `~` marks one whose context has ended, as a `localcontext` does."""
    return " ".join("~" * (context is not plain.in_force()) + name for name, context in LATE.get().items())


def restore_imports(saved: str) -> None:
    for name in saved.split():
        if name.startswith("~"):
            with plain.localcontext():
                import_if_there(name[1:])
        else:
            import_if_there(name)
