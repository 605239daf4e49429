"""The files in a module's folder that its top level reads, such as a tariff.

They are the module's own data, and part of its code. But a sink may need a key or an address that is its
host's alone. So for a module with a sink, each node only keeps them beside its copy of that module.
"""

import builtins
import functools
import io
import os
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from . import _sources
from ._files_at_start import GoneEntry, Listing, path_of

LARGEST = 64 << 20
HOSTS_DATA, OWN_DATA, OWN_DATA_MARK = "read", "own-data", "own-data.kept"  # As in source.hpp.

file_named = functools.cache(_sources.normal)


def content_of(file: Path) -> bytes | None:
    """None for one that is not kept."""
    with suppress(OSError):
        if file.is_file() and file.stat().st_size <= LARGEST and "site-packages" not in file.parts:
            return file.read_bytes()
    return None


def files_in(folder: Path) -> dict[Path, Path]:
    return {file.relative_to(folder): file for file in folder.rglob("*") if file.is_file()}


@dataclass(frozen=True)
class Look:
    """A top level has opened that path, listed it or asked about it."""

    path: Path
    content: bytes | None  # If it has read it.
    callers: frozenset[Path]  # The files whose code was running.
    top_levels: frozenset[Path]  # Those of them that were being imported.


class DataView:
    """The folder of a `module` as one top level sees it, with the data of the code that is `kept`, if any.

    The methods that take `now` stand in for that function, on the thread that runs the top level.
    """

    def __init__(self, module: Path, kept: Path | None = None, has_hosts_data: bool = False) -> None:
        self.home = home = module.parent
        self._resolved = {module.resolve().parent, home.resolve()} - {home}
        self._own_folder = (kept or home) / OWN_DATA
        self.own: dict[Path, bytes] | None = None  # If its data is part of that code.
        copies = files_in(kept / HOSTS_DATA) if kept and has_hosts_data else {}
        if kept and (kept / OWN_DATA_MARK).exists():
            copies |= (own := files_in(kept / OWN_DATA))
            self.own = {name: file.read_bytes() for name, file in own.items()}
        self.changed = {name: file for name, file in copies.items()
                        if content_of(home / name) != file.read_bytes()}
        self.looks: list[Look] = []
        self._written: set[Path] = set()
        self._hidden: set[Path] = set()
        self._thread: int | None = None
        self._copies: dict[Path, Path] = {}
        self._show(self.changed)
        spare = files_in(kept / HOSTS_DATA) if kept and not has_hosts_data and self.own is None else {}
        self._gone = {name: file for name, file in spare.items() if not os.path.lexists(home / name)}

    def _show(self, copies: dict[Path, Path]) -> None:
        for name, file in copies.items():
            self._copies[name] = file
            self._copies |= {folder: its for folder, its in zip(name.parents, file.parents)
                             if not (self.home / folder).is_dir()}

    def may_be_own(self, path: Path) -> bool:
        """Python files count only if they are imported, since every traceback reads some."""
        if not path.is_relative_to(self.home) or path.suffix == ".py" or path in self._written:
            return False
        top = "".join(path.relative_to(self.home).parts[:1]).partition(".")[0]
        return "site-packages" not in path.parts and top not in _sources.installed_in(self.home)

    def all_data(self) -> dict[Path, bytes]:
        """Each file as it was first read."""
        return {look.path.relative_to(self.home): look.content for look in reversed(self.looks)
                if look.content is not None and look.path.is_relative_to(self.home)}

    def own_data(self) -> dict[Path, bytes]:
        return {name: content for name, content in self.all_data().items()
                if self.may_be_own(self.home / name)}

    def has_sought_data(self) -> bool:
        """Even if it found none, since a file that comes later is then no part of this code."""
        return any(self.may_be_own(look.path) for look in self.looks)

    def run(self, top_level: Callable[[], None], undo: Callable[[], None]) -> None:
        """Kept code that reads a file which is none of its own runs again, with that file hidden.

        Hiding all others at once would also hide those that it only lists, asks about or gives to C code.
        Kept code that fails while its host lacks files that it once read runs again too, with copies of them.
        """
        while True:
            self.looks = []
            try:
                with self._standing_in():
                    top_level()
            except (Exception, SystemExit):
                if self._gone:
                    self._show(self._gone)
                    self.changed |= self._gone
                    self._gone = {}
                    undo()
                    continue
                if not self._strangers():
                    raise
            if not (strangers := self._strangers()):
                return
            self._hidden |= strangers
            undo()

    def _strangers(self) -> set[Path]:
        return set() if self.own is None else self.own_data().keys() - self.own.keys() - self._hidden

    @contextmanager
    def _standing_in(self) -> Iterator[None]:
        methods: list[tuple[Any, str, Callable[..., Any]]] = [
            (builtins, "open", self._open), (io, "open", self._open), (os, "scandir", self._scan),
            (os, "listdir", self._names), *((os, name, self._find) for name in ("stat", "lstat", "access"))]
        stand_ins = []
        for module, name, method in methods:
            now = getattr(module, name)
            stand_ins.append((module, name, stand_in := functools.wraps(now)(functools.partial(method, now))))
            setattr(module, name, stand_in)
            for supported in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks:
                if now in supported:  # `shutil` asks as it is imported.
                    supported.add(stand_in)
        self._thread = threading.get_ident()
        try:
            yield
        finally:
            self._thread = None  # The top level may have kept a stand-in.
            for module, name, stand_in in stand_ins:
                if getattr(module, name) is stand_in:
                    setattr(module, name, getattr(stand_in, "__wrapped__"))

    def _note(self, file: Any, reads: bool = False) -> Path | None:
        """Returns its name within the folder, unless it is no concern of this view."""
        if self._thread != threading.get_ident() or not (path := path_of(file)):
            return None
        self._thread = None  # This looks at files too.
        try:
            return self._note_path(self._unresolved(path), reads)
        finally:
            self._thread = threading.get_ident()

    def _unresolved(self, path: Path) -> Path:
        """`Path(__file__).resolve()` may lead through a link, as to the folder of one release."""
        for folder in filter(path.is_relative_to, self._resolved):
            plain = self.home / path.relative_to(folder)
            if os.path.realpath(plain) == os.path.realpath(path):
                return plain
        return path

    def _note_path(self, path: Path, reads: bool) -> Path | None:
        if not path.is_relative_to(self.home):
            return None
        codes = [frame.f_code for frame, _ in traceback.walk_stack(sys._getframe())]
        if any(code.co_filename == _sources.__file__ for code in codes):
            return None
        name = path.relative_to(self.home)
        content = content_of(self._shown(name, path)) if reads else None
        callers = [(file_named(code.co_filename), code.co_name) for code in codes]
        self.looks.append(Look(path, content, frozenset(each for each, _ in callers),
                               frozenset(each for each, function in callers if function == "<module>")))
        return name

    def _shown(self, name: Path | None, file: Any) -> Any:
        if name is None:
            return file
        return self._own_folder / name if name in self._hidden else self._copies.get(name, file)

    def _open(self, now: Any, /, file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
        if set(mode) <= set("rbt") and "opener" not in options:
            file = self._shown(self._note(file, reads=True), file)
        elif self._thread == threading.get_ident() and (path := path_of(file)):
            self._written |= {path, *(self.home / path.relative_to(folder) for folder in self._resolved
                                      if path.is_relative_to(folder))}
        return now(file, mode, *more, **options)

    def _find(self, now: Any, /, path: Any, *more: Any, **options: Any) -> Any:
        if options.get("dir_fd") is None and path_of(path) not in (self.home, *self._resolved):
            path = self._shown(self._note(path), path)
        return now(path, *more, **options)

    def _scan(self, now: Any, /, path: Any = None) -> Any:
        if not (differences := self._differences(path)):
            return now(path)
        entries = [GoneEntry(os.fspath(path or "."), name) for name, is_in in differences.items() if is_in]
        with suppress(FileNotFoundError), now(path) as today:
            entries += [each for each in today if each.name not in differences]
        return Listing(entries)

    def _names(self, now: Any, /, path: Any = None) -> Any:
        if not (differences := self._differences(path)):
            return now(path)
        names = [name for name, is_in in differences.items() if is_in]
        with suppress(FileNotFoundError):
            names += [name for name in now(path) if name not in differences]
        return names

    def _differences(self, folder: Any) -> dict[str, bool]:
        """Whether it shows each entry of that folder which may not be as it is today."""
        if (listed := self._note("." if folder is None else folder)) is None or isinstance(folder, bytes):
            return {}
        return {name.name: name not in self._hidden for name in (*self._copies, *self._hidden)
                if name.name and name.parent == listed}
