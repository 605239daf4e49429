"""For the fail-safe process: the modules' folders as they were when their node started.

Its first try has today's files, and only notes whether it has missed one. Its last try has the earlier ones.
"""

import builtins
import functools
import io
import os
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

WANTED = "TAGWARDEN_FILES_WANTED"  # As in files_at_start.cpp.
lstat_now, scandir_now = os.lstat, os.scandir


def read_copies(source: str) -> dict[Path, bytes]:
    files: dict[Path, bytes] = {}
    with open(source, "rb") as stream, suppress(EOFError):
        def read(size: int) -> bytes:
            if len(got := stream.read(size)) < size:
                raise EOFError  # The last file may be only half copied.
            return got

        def take() -> bytes:
            return read(int.from_bytes(read(4), "little"))

        while name := take():
            files[Path(os.path.abspath(os.fsdecode(name)))] = take()
    return files


def normal(path: str | Path) -> Path:
    """`abspath` keeps two slashes at the start."""
    return Path("/" + os.path.abspath(path).lstrip("/"))


def path_of(file: Any) -> Path | None:
    with suppress(TypeError, OSError):
        return normal(os.fsdecode(file))
    return None


class GoneEntry:
    """Stands for an `os.DirEntry`."""

    def __init__(self, folder: str, name: str) -> None:
        self.name, self.path = name, os.path.join(folder, name)

    def __fspath__(self) -> str:
        return self.path

    def __getattr__(self, question: str) -> Callable[..., Any]:
        ask = getattr(Path(self.path), question)
        return lambda **_: ask()


class Listing:
    """Stands for what `os.scandir` returns."""

    def __init__(self, entries: list[Any]) -> None:
        self._entries = iter(entries)

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        return next(self._entries)

    def close(self, *_: object) -> None:
        pass

    __enter__, __exit__ = __iter__, close


class EarlierFiles:
    """The methods that take `now` stand in for that function."""

    def __init__(self, source: str) -> None:
        self.are_shown = os.environ.get(WANTED) == "earlier"
        self.files = read_copies(source)
        self._copied_at = os.stat(source).st_mtime_ns
        self._stand_ins: dict[Path, str] = {}
        self._folders: dict[Path, set[str]] = {}
        for path in self.files:
            while path.name and path.name not in (names := self._folders.setdefault(path.parent, set())):
                names.add(path.name)
                path = path.parent

    def open(self, now: Any, /, file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
        return now(self._earlier(file) if set(mode) <= set("rbt") else file, mode, *more, **options)

    def open_descriptor(self, now: Any, /, path: Any, flags: int, *more: Any, **options: Any) -> Any:
        only_reads = not flags & (os.O_ACCMODE | os.O_CREAT | os.O_NOFOLLOW) and options.get("dir_fd") is None
        return now(self._earlier(path) if only_reads else path, flags, *more, **options)

    def find(self, now: Any, /, path: Any, *more: Any, **options: Any) -> Any:
        if options.get("dir_fd") is not None or not self._is_brought_back(path_of(path)):
            return now(path, *more, **options)
        stand_in = self._earlier(path) if path_of(path) in self.files else "/"
        return (os.stat if now is lstat_now else now)(stand_in, *more)

    def find_library(self, now: Any, /, name: Any, *more: Any) -> Any:
        return self.find(now, name, *more) if "/" in str(name) else now(name, *more)

    def scan(self, now: Any, /, path: Any = ".") -> Any:
        return now(path) if (entries := self._entries(path)) is None else Listing(entries)

    def names(self, now: Any, /, path: Any = ".") -> Any:
        return now(path) if (entries := self._entries(path)) is None else [each.name for each in entries]

    def connect(self, now: Any, /, database: Any, *more: Any, **options: Any) -> Any:
        path = path_of(database)
        # The first try leaves an empty file where it found none.
        if not (path and self.files.get(path)
                and (self._is_brought_back(path) or self.are_shown and not path.stat().st_size)):
            return now(database, *more, **options)
        copy = now(":memory:", *more, **options)
        copy.deserialize(self.files[path])
        copy.execute("PRAGMA query_only = ON")  # A write to the copy would stop nothing.
        return copy

    def _is_brought_back(self, path: Path | None) -> bool:
        if path is None or path not in self.files and path not in self._folders:
            return False
        with suppress(OSError):
            lstat_now(path)
            return False
        if not self.are_shown:
            os.environ[WANTED] = "missed"
        return self.are_shown

    def _earlier(self, file: Any) -> Any:
        path = path_of(file)
        if not (path and path in self.files and (self.are_shown or self._is_brought_back(path))):
            return file
        if path not in self._stand_ins:
            os.pwrite(copy := os.memfd_create("earlier"), self.files[path], 0)
            self._stand_ins[path] = f"/proc/self/fd/{copy}"
        return self._stand_ins[path]

    def _entries(self, folder: Any) -> list[Any] | None:
        """Those of a folder that has lost some. It leaves out newer ones, which may be the same renamed."""
        if (path := path_of(folder)) is None or isinstance(folder, bytes):
            return None
        known = self._folders.get(path, set())
        if not (gone := [GoneEntry(folder, name) for name in known if self._is_brought_back(path / name)]):
            return None
        with suppress(OSError), scandir_now(folder) as today:
            return [*gone, *(each for each in today if each.name in known or not each.is_file()
                             or each.stat().st_ctime_ns < self._copied_at)]
        return gone


def install() -> dict[Path, bytes]:
    """Returns the files that are shown in place of today's. In any other process there are none."""
    if not os.access(source := os.environ.pop("TAGWARDEN_FILES_AT_START", ""), os.R_OK):
        return {}
    earlier = EarlierFiles(source)

    def replace(module: object, name: str, method: Callable[..., Any]) -> None:
        now = getattr(module, name)
        setattr(module, name, functools.wraps(now)(functools.partial(method, now)))

    for module in builtins, io:
        replace(module, "open", earlier.open)
    for name in "stat", "lstat", "access":
        replace(os, name, earlier.find)
    replace(os, "open", earlier.open_descriptor)
    replace(os, "scandir", earlier.scan)
    replace(os, "listdir", earlier.names)
    with suppress(ImportError, AttributeError):
        replace(__import__("ctypes"), "_dlopen", earlier.find_library)
    with suppress(ImportError):
        replace(__import__("sqlite3"), "connect", earlier.connect)
    return earlier.files if earlier.are_shown else {}
