"""Stands for a dict in a message that has one key twice."""

from collections.abc import ItemsView, Iterator, Mapping, ValuesView
from typing import Any

from .errors import DecodeError


class RepeatedKeys(Mapping[Any, Any]):
    """Iterates over every entry. Looking up a key that came twice raises, since neither value is right."""

    def __init__(self, entries: list[tuple[Any, Any]]) -> None:
        self._entries = entries
        self._values: dict[Any, list[Any]] = {}
        for key, value in entries:
            self._values.setdefault(key, []).append(value)

    def __getitem__(self, key: Any) -> Any:
        if len(self._values[key]) > 1:
            raise DecodeError(f"the message has the key {key!r:.100} twice, so go through its items()")
        return self._values[key][0]

    def __contains__(self, key: object) -> bool:
        return key in self._values

    def __iter__(self) -> Iterator[Any]:
        return (key for key, _ in self._entries)

    def __len__(self) -> int:
        return len(self._entries)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, RepeatedKeys) and self._values == other._values

    def __repr__(self) -> str:
        return f"RepeatedKeys({self._entries!r})"

    def items(self) -> ItemsView[Any, Any]:
        return Items(self)

    def values(self) -> ValuesView[Any]:
        return Values(self)


class Items(ItemsView[Any, Any]):
    _mapping: RepeatedKeys

    def __iter__(self) -> Iterator[tuple[Any, Any]]:
        return iter(self._mapping._entries)

    def __contains__(self, item: object) -> bool:
        return any(item == entry for entry in self)


class Values(ValuesView[Any]):
    _mapping: RepeatedKeys

    def __iter__(self) -> Iterator[Any]:
        return (value for _, value in self._mapping._entries)

    def __contains__(self, value: object) -> bool:
        return value in iter(self)
