"""`sys.modules` as earlier code sees it: there the plain names of its files stand for its own copies."""

import sys
from collections.abc import Callable, Iterator, MutableMapping
from types import ModuleType
from typing import Any


class OwnModules(MutableMapping[str, Any]):
    def __init__(self, prefix: str, is_own: Callable[[str], bool]) -> None:
        self.prefix = prefix
        self.is_own = is_own

    def key_of(self, name: str) -> str:
        return self.prefix + name if isinstance(name, str) and self.is_own(name) else name

    def __getitem__(self, name: str) -> Any:
        return sys.modules[self.key_of(name)]

    def __setitem__(self, name: str, module: Any) -> None:
        sys.modules[self.key_of(name)] = module
        sys.modules.setdefault(name, module)  # `dataclasses` needs some module under a class's `__module__`.

    def __delitem__(self, name: str) -> None:
        del sys.modules[self.key_of(name)]

    def __iter__(self) -> Iterator[str]:
        return iter(self.copy())

    def __len__(self) -> int:
        return len(self.copy())

    def copy(self) -> dict[str, Any]:
        every = sys.modules.copy()
        return {plain: module for name, module in every.items()
                for plain in (name, name.removeprefix(self.prefix)) if self.key_of(plain) == name}


def sys_with(modules: OwnModules) -> ModuleType:
    """All else is the real one's."""
    class Sys(ModuleType):
        def __getattribute__(self, name: str) -> Any:
            return modules if name == "modules" else getattr(sys, name)

        def __setattr__(self, name: str, value: Any) -> None:
            if value is not modules:
                setattr(sys, name, value)

        def __delattr__(self, name: str) -> None:
            delattr(sys, name)

    return Sys("sys")
