"""What a version with private copies of its files gets for `pickle`.

A pickle names a class by its file. It must load as this version's class, and be written with the plain name.
"""

import io
import pickle
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any

PlainPickler: Any = getattr(pickle, "_Pickler")  # Only the one in Python lets a name be changed.


def pickle_for(prefix: str, is_private: Callable[[str], bool]) -> ModuleType:
    class Unpickler(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            return super().find_class(prefix * is_private(module.partition(".")[0]) + module, name)

    def save_global(pickler: Any, value: Any, name: str | None = None) -> None:
        if not (module := getattr(value, "__module__", None) or "").startswith(prefix):
            PlainPickler.save_global(pickler, value, name)
            return
        lines = f"{module.removeprefix(prefix)}\n{name or value.__qualname__}\n"
        pickler.write(pickle.GLOBAL + lines.encode())
        pickler.memoize(value)

    pickler = type("Pickler", (PlainPickler,), {
        "save_global": save_global, "dispatch": PlainPickler.dispatch | {FunctionType: save_global}})

    def dumps(value: object, *more: Any, **options: Any) -> bytes:
        pickler(file := io.BytesIO(), *more, **options).dump(value)
        return file.getvalue()

    stand_in = ModuleType("pickle")
    vars(stand_in).update(
        vars(pickle), Pickler=pickler, Unpickler=Unpickler, dumps=dumps,
        dump=lambda value, file, *more, **options: pickler(file, *more, **options).dump(value),
        load=lambda file, **options: Unpickler(file, **options).load(),
        loads=lambda data, **options: Unpickler(io.BytesIO(data), **options).load())
    return stand_in
