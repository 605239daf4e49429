"""What becomes of the bits that a `Flag` lacks: they are kept, unless it asks to conform."""

import enum
import functools
import inspect
import operator
import re
import weakref
from collections.abc import Callable
from typing import Any

# Early releases of Python 3.11 conform by default, and a class does not show whether it asked.
CONFORMS_UNASKED = getattr(enum.Flag, "_boundary_") is enum.CONFORM
ASKING = re.compile(r"class \w+\([^)]*boundary\s*=[\s\w.]*CONFORM")
OPERATORS = {f"__{side}{name}__": getattr(operator, f"__{name}__")
             for name in ("or", "and", "xor") for side in ("", "r")}

asked: weakref.WeakKeyDictionary[type, bool] = weakref.WeakKeyDictionary()
plain_new: Any = enum.EnumType.__new__


@functools.wraps(plain_new)
def new_enum(*arguments: Any, **options: Any) -> Any:
    kind = plain_new(*arguments, **options)
    asked[kind] = options.get("boundary") is enum.CONFORM
    return kind


if CONFORMS_UNASKED:
    setattr(enum.EnumType, "__new__", staticmethod(new_enum))


def has_asked(kind: type) -> bool:
    """A client may have made the class before it imported this package."""
    if kind not in asked:
        try:
            asked[kind] = bool(ASKING.search(inspect.getsource(kind)))
        except (OSError, TypeError):
            asked[kind] = False
    return asked[kind]


def conforms(kind: type[enum.Flag]) -> bool:
    bases = (base for base in kind.__mro__ if issubclass(base, enum.Flag) and base is not enum.Flag)
    return getattr(kind, "_boundary_") is enum.CONFORM and (
        not CONFORMS_UNASKED or any(map(has_asked, bases)))


@functools.cache
def keep_bits_in_operators(kind: Any, make_stray: Callable[[Any, int], enum.Enum]) -> None:
    """Python's would drop a stray's bits, or raise. Without a stray they do as before."""
    def flag_of(number: int) -> object:
        try:
            flag = kind(number)
        except ValueError:
            flag = None
        return flag if getattr(flag, "_value_", None) == number else make_stray(kind, number)

    def keeping(plain: Callable[[Any, Any], object], combine: Callable[[int, int], int]) -> object:
        def apply(flag: Any, other: Any) -> object:
            fits = isinstance(other, int if isinstance(flag, int) else kind)
            if fits and (hasattr(flag, "_is_stray") or hasattr(other, "_is_stray")):
                return flag_of(combine(flag._value_, getattr(other, "_value_", other)))
            return plain(flag, other)
        return apply

    for name, combine in OPERATORS.items():
        if (plain := getattr(kind, name)) is getattr(enum.Flag, name):
            setattr(kind, name, keeping(plain, combine))
