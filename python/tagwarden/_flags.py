"""What becomes of the bits that a `Flag` lacks: they are kept, unless it asks to conform."""

import enum
import functools
import inspect
import operator
import re
import sys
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
plain_invert: Any = enum.Flag.__invert__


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


def bare_member(kind: Any, number: int) -> Any:
    return int.__new__(kind, number) if issubclass(kind, int) else object.__new__(kind)


@functools.cache
def stray_member(kind: Any, number: int) -> Any:
    """Stands for a number that a C++ enum or a client sent, and that this enum lacks."""
    member = bare_member(kind, number)
    vars(member).update(_name_=str(number), _value_=number)
    if issubclass(kind, enum.Flag):
        member._is_stray = True
        # Or `~` would make this the inverse of a real member, for good.
        member._inverted_ = kind(~number & kind._flag_mask_)
        keep_bits_in_operators(kind)
    return member


def flag_of(kind: Any, number: int) -> Any:
    try:
        flag = kind(number)
    except ValueError:
        flag = None
    return flag if getattr(flag, "_value_", None) == number else stray_member(kind, number)


@functools.lru_cache(maxsize=None, typed=True)
def complement(flag: Any, bits: int) -> Any:
    """It equals `flag`, and is sent as that. But `&` takes it for all of `bits`, named or not."""
    if getattr(flag, "_value_", bits) == bits:
        return flag
    twin = bare_member(type(flag), flag._value_)
    vars(twin).update(vars(flag), _plain=flag, _all_bits=bits)
    keep_bits_in_operators(flag.__class__)
    return twin


def plain_of(flag: Any) -> Any:
    return getattr(flag, "_plain", flag) if isinstance(flag, enum.Flag) else flag


def bits_of(flag: Any) -> Any:
    return getattr(flag, "_all_bits", flag._value_)


@functools.cache
def keep_bits_in_operators(kind: Any) -> None:
    """Python's would drop a stray's bits, or raise. Without a stray they do as before."""
    def keeping(plain: Callable[[Any, Any], object], combine: Callable[[int, int], int]) -> object:
        def apply(flag: Any, other: Any) -> object:
            complements = hasattr(flag, "_all_bits") + hasattr(other, "_all_bits")
            if complements and isinstance(other, kind):
                bits = combine(bits_of(flag), bits_of(other))
                if combine is operator.__and__ and complements == 1:
                    return flag_of(kind, bits)
                return complement(apply(plain_of(flag), plain_of(other)), bits)
            fits = isinstance(other, int if isinstance(flag, int) else kind)
            if fits and (hasattr(flag, "_is_stray") or hasattr(other, "_is_stray")):
                return flag_of(kind, combine(flag._value_, getattr(other, "_value_", other)))
            return plain(flag, other)
        return apply

    def equals(flag: Any, other: Any) -> object:
        return plain_of(flag) is plain_of(other) or NotImplemented

    for name, combine in OPERATORS.items():
        if (plain := getattr(kind, name)) is getattr(enum.Flag, name):
            setattr(kind, name, keeping(plain, combine))
    if kind.__eq__ is object.__eq__:
        kind.__eq__ = equals


def invert(flag: Any) -> Any:
    return complement(plain_invert(plain_of(flag)), ~bits_of(flag))


def invert_if_own(flag: Any) -> Any:
    """A module's top level may make a mask before any port has been declared with its class."""
    loader = getattr(sys.modules.get(type(flag).__module__), "__loader__", None)
    is_own = type(loader).__module__ == f"{__package__}._sources"
    return (invert if is_own and not conforms(type(flag)) else plain_invert)(flag)


def keep_bits_in_complements(kind: Any) -> None:
    if kind.__invert__ in (plain_invert, invert_if_own) and not conforms(kind):
        kind.__invert__ = invert


setattr(enum.Flag, "__invert__", invert_if_own)
