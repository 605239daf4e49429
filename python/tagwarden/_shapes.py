"""Works out a schema from type hints. The extension does the encoding."""

import dataclasses
import enum
import functools
import typing
from types import NoneType, UnionType
from typing import Any

from ._core import Codec, Form, Kind
from ._flags import conforms, keep_bits_in_complements
from .errors import DeclarationError
from .values import JSON_TEXT, Length

SCALARS = {bool: Kind.boolean, int: Kind.i64, float: Kind.f64, str: Kind.string}


@dataclasses.dataclass(frozen=True)
class Shape:
    kind: Kind
    children: tuple["Shape", ...] = ()
    form: Form = Form.plain
    python_type: type | None = None
    count: int = 0
    field: str = ""


@functools.cache
def codec_of(hint: Any) -> Codec:
    name = name_of(hint)
    return Codec(name, shape_of(hint, name, ()))


def name_of(hint: Any) -> str:
    if hint is None or hint is NoneType:
        return "Nothing"
    if typing.get_origin(hint) is typing.Annotated:
        kinds = [mark.name for mark in hint.__metadata__ if isinstance(mark, Kind)]
        return kinds[0] if kinds else name_of(hint.__origin__)
    if arguments := [name_of(argument) for argument in typing.get_args(hint) if argument is not ...]:
        return f"{name_of(typing.get_origin(hint))}[{', '.join(arguments)}]"
    return str(getattr(hint, "__name__", hint))


def shape_of(hint: Any, place: str, within: tuple[type, ...]) -> Shape:
    """`place` is for messages. `within` are the records that are being worked out."""
    hint, *marks = typing.get_args(hint) if typing.get_origin(hint) is typing.Annotated else [hint]
    widths = [shape_of(mark, place, within).kind if mark in (int, float) or typing.get_origin(mark) else mark
              for mark in marks]
    width = next((mark for mark in widths if isinstance(mark, Kind)), None)
    shape = unsized_shape_of(getattr(hint, "__supertype__", hint), width, place, within)
    for mark in marks:
        if isinstance(mark, Length):
            if shape.kind != Kind.list:
                raise DeclarationError(f"{place}: only a list, tuple, bytes or memoryview has a Length")
            shape = dataclasses.replace(shape, kind=Kind.array, count=mark.items)
        if mark is JSON_TEXT:
            shape = dataclasses.replace(shape, count=1)
    return shape


def unsized_shape_of(hint: Any, width: Kind | None, place: str, within: tuple[type, ...]) -> Shape:
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)

    def part(hint: Any) -> Shape:
        return shape_of(hint, place, within)

    def record(hints: dict[str, Any], form: Form, python_type: type) -> Shape:
        inside = within if python_type is tuple else (*within, python_type)
        fields = tuple(dataclasses.replace(shape_of(field, f"{place}.{name}", inside), field=name)
                       for name, field in hints.items())
        return Shape(Kind.record, fields, form, python_type, len(fields))

    if hint in within:
        raise DeclarationError(f"{place}: {name_of(hint)} contains itself")
    if hint is None or hint is NoneType:
        return Shape(Kind.record, python_type=NoneType)
    if hint in SCALARS:
        return Shape(width or SCALARS[hint])
    if hint is bytes:
        return Shape(Kind.list, (Shape(Kind.u8),), Form.bytes)
    if hint is memoryview:
        if width and width.name[0] not in "iuf":
            raise DeclarationError(f"{place}: a memoryview holds ints or floats")
        return Shape(Kind.list, (Shape(width or Kind.u8),), Form.view)
    if origin is list:
        return Shape(Kind.list, (part(arguments[0]),))
    if origin is tuple and arguments[1:] == (...,):
        return Shape(Kind.list, (part(arguments[0]),), Form.tuple)
    if origin is tuple:
        return record({f"_{position}": item for position, item in enumerate(arguments)}, Form.tuple, tuple)
    if origin is dict:
        return Shape(Kind.list, (record(dict(zip(("key", "value"), arguments)), Form.tuple, tuple),),
                     Form.mapping)
    if origin in (typing.Union, UnionType) and len(arguments) == 2 and NoneType in arguments:
        return Shape(Kind.optional, (part(arguments[arguments[0] is NoneType]),))
    if (origin or hint) in (set, frozenset):
        raise DeclarationError(f"{place}: a set's order depends on its history, which a snapshot cannot "
                               "keep. Use a dict or a list")
    if isinstance(hint, type):
        if issubclass(hint, enum.Enum) and all(isinstance(member.value, int) for member in hint):
            if issubclass(hint, enum.Flag):
                keep_bits_in_complements(hint)
            return Shape(width or Kind.i32, form=Form.member, python_type=hint)
        if dataclasses.is_dataclass(hint):
            frozen = getattr(hint, "__dataclass_params__").frozen
            names = [field.name for field in dataclasses.fields(hint)]
            return record(hints_of(hint, names, place), Form.frozen if frozen else Form.dataclass, hint)
        if issubclass(hint, tuple) and hasattr(hint, "_fields"):
            return record(hints_of(hint, getattr(hint, "_fields"), place), Form.tuple, hint)
    raise DeclarationError(f"{place}: {name_of(hint)} cannot be encoded. Use bool, int, float, str, bytes, "
                           "an enum of ints, a dataclass, list[T], tuple[...], dict[K, V] or T | None")


def hints_of(record: type, fields: list[str], place: str) -> dict[str, Any]:
    try:
        hints = typing.get_type_hints(record, include_extras=True)
        return {name: hints[name] for name in fields}
    except (NameError, KeyError) as error:
        raise DeclarationError(f"{place}: a field's type is unknown: {error}") from None


def substitute(kind: type[enum.Enum], number: int, member: object) -> object:
    """An enum may choose a member of another number. A flag may do so unasked, by dropping bits."""
    if issubclass(kind, enum.Flag) and not conforms(kind):
        raise ValueError(f"{number} is not a valid {kind.__qualname__}")
    return member
