"""Type hints for what Python's own types leave open. A plain `int` is an i64, and a `float` an f64."""

from dataclasses import dataclass
from typing import Annotated

from ._core import Kind

i8 = Annotated[int, Kind.i8]
i16 = Annotated[int, Kind.i16]
i32 = Annotated[int, Kind.i32]
i64 = Annotated[int, Kind.i64]
u8 = Annotated[int, Kind.u8]
u16 = Annotated[int, Kind.u16]
u32 = Annotated[int, Kind.u32]
u64 = Annotated[int, Kind.u64]
f32 = Annotated[float, Kind.f32]
f64 = Annotated[float, Kind.f64]
Duration = Annotated[int, Kind.duration]
"""Nanoseconds. In JSON and in `params` it is text such as "40ms"."""

JSON_TEXT = "the text of a JSON value"
AnyJson = Annotated[str, JSON_TEXT]
"""Any JSON value, as its text. Where a message is shown as JSON, the value itself stands there."""


@dataclass(frozen=True)
class Length:
    """`Annotated[list[f32], Length(3)]` is C++'s `std::array<float, 3>`."""

    items: int
