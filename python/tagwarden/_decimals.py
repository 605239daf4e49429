"""Reads and sets `decimal`'s contexts in ways that `_contexts` does not watch."""

import contextvars
import decimal
from typing import Any

FIELDS = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
TRAPS = tuple(decimal.DefaultContext.traps)
TEMPLATES = (decimal.DefaultContext, decimal.BasicContext, decimal.ExtendedContext)
"""`setcontext` takes a copy of these."""

Key = Any
"""One of FIELDS or TRAPS."""
Settings = dict[Key, object]

Traps: Any = type(decimal.DefaultContext.traps)
fields = {name: vars(decimal.Context)[name] for name in FIELDS}
get_trap, set_trap = Traps.__getitem__, Traps.__setitem__
getcontext, setcontext, localcontext = decimal.getcontext, decimal.setcontext, decimal.localcontext
copy, reduce = decimal.Context.copy, decimal.Context.__reduce__


def variable_of_decimal() -> contextvars.ContextVar[decimal.Context]:
    empty = contextvars.Context()
    empty.run(getcontext)
    return next(iter(empty))


VARIABLE = variable_of_decimal()


def in_force() -> decimal.Context | None:
    """`getcontext` would make one, and a later change to `DefaultContext` would then miss it."""
    return VARIABLE.get(None)


def get(context: decimal.Context, key: Key) -> Any:
    return fields[key].__get__(context) if key in FIELDS else get_trap(context.traps, key)


def put(context: decimal.Context, settings: Settings) -> None:
    for key, value in settings.items():
        if key in FIELDS:
            fields[key].__set__(context, value)
        else:
            set_trap(context.traps, key, value)


def settings_of(context: decimal.Context) -> Settings:
    return {key: get(context, key) for key in (*FIELDS, *TRAPS)}
