"""The files in a module's folder that its top level reads, such as a tariff.

A node keeps them beside its copy of the module, and shows them to that version once another has come.
"""

import builtins
import functools
import io
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

LARGEST = 64 << 20


@contextmanager
def leading_reads(home: Path, lead: Callable[[Path], Path | None]) -> Iterator[None]:
    """`lead` gets the name within `home` of each file that this thread reads, and may give another."""
    reader: int | None = threading.get_ident()

    def open_file(plain: Any, /, file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
        nonlocal reader
        if (reader == threading.get_ident() and set(mode) <= set("rbt") and "opener" not in options
                and isinstance(file, (str, bytes, os.PathLike))
                and (path := Path(os.path.abspath(os.fsdecode(file)))).is_relative_to(home)):
            reader = None  # `lead` may read too.
            try:
                file = lead(path.relative_to(home)) or file
            finally:
                reader = threading.get_ident()
        return plain(file, mode, *more, **options)

    stand_ins = {each: functools.wraps(each.open)(functools.partial(open_file, each.open))
                 for each in (builtins, io)}
    for module, stand_in in stand_ins.items():
        setattr(module, "open", stand_in)
    try:
        yield
    finally:
        reader = None  # The top level may have kept a stand-in.
        for module, stand_in in stand_ins.items():
            if module.open is stand_in:
                setattr(module, "open", getattr(stand_in, "__wrapped__"))


def content_of(file: Path) -> bytes | None:
    """None for one that is not kept."""
    with suppress(OSError):
        if file.is_file() and file.stat().st_size <= LARGEST and "site-packages" not in file.parts:
            return file.read_bytes()
    return None
