"""For the fail-safe process's last try: the modules' folders as they were when their node started."""

import builtins
import io
import os
from contextlib import suppress
from pathlib import Path
from typing import Any


def install() -> dict[Path, bytes]:
    """Has `open` read those files as they were, and returns them. In any other process there are none."""
    files: dict[Path, bytes] = {}
    if not (source := os.environ.pop("TAGWARDEN_FILES_AT_START", "")):
        return files
    with open(source, "rb") as stream, suppress(EOFError):
        def read(size: int) -> bytes:
            if len(got := stream.read(size)) < size:
                raise EOFError  # The last file may be only half copied.
            return got

        def take() -> bytes:
            return read(int.from_bytes(read(4), "little"))

        while name := take():
            files[Path(os.path.abspath(os.fsdecode(name)))] = take()

    open_now = io.open

    def open_as_then(file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
        path = None if isinstance(file, int) else Path(os.path.abspath(os.fsdecode(file)))
        if path and path in files and set(mode) <= set("rbt"):
            os.pwrite(file := os.memfd_create("earlier"), files[path], 0)
        return open_now(file, mode, *more, **options)

    for module in builtins, io:
        setattr(module, "open", open_as_then)
    return files
