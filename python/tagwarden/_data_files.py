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
from ._files_at_start import GoneEntry, Listing, lstat_now, path_of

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
    is_traced: bool  # See `_sources.traced`.


views: dict[int, "DataView"] = {}
"""By the thread that runs its top level."""


def through_view(method: Callable[..., Any], now: Any, /, *arguments: Any, **options: Any) -> Any:
    """It asks the view of the moment, since `tarfile` and others keep the `open` that they first find."""
    if (thread := threading.get_ident()) not in views:
        return now(*arguments, **options)
    view = views[thread]

    def without_view(*arguments: Any, **options: Any) -> Any:
        del views[thread]
        try:
            return now(*arguments, **options)
        finally:
            views[thread] = view

    return method(view, without_view, *arguments, **options)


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
        self._hosts: set[Path] = set()  # Not its own, and not sought beside it either.
        self._scratch: dict[Path, str] = {}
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

    def run(self, top_level: Callable[[], None], undo: Callable[[], None],
            alone: Callable[[], None] | None = None) -> None:
        """Kept code that reads a file which is none of its own runs again, with that file hidden.

        Hiding all others at once would also hide those that it only lists, asks about or gives to C code.
        Kept code that fails while its host lacks files that it once read runs again too, with copies of them.
        `alone` runs it as if no other module had imported anything.
        """
        while True:
            try:
                self._run_once(top_level)
            except (Exception, SystemExit):
                if self._gone:
                    self._show(self._gone)
                    self.changed |= self._gone
                    self._gone = {}
                    undo()
                    continue
                if not (self._strangers() or self._strange_folders()):
                    raise
            else:
                lacks_own = (self.own or {}).keys() - self.own_data().keys()
                if not (self._strangers() or lacks_own and self._strange_folders()):
                    return
            if strangers := self._strangers():
                undo()
                self._hosts |= strangers & self._read_by_fixed_paths(alone or top_level)
                self._hidden |= strangers - self._hosts
            else:
                self._hidden |= self._strange_folders()
            undo()

    def differs_from(self, look: Look, is_sure_to_look: bool) -> bool:
        """Whether this view would show another content than a top level has got."""
        if self.own is not None and self.may_be_own(look.path):
            name = look.path.relative_to(self.home)
            if name in self.own:
                return self.own[name] != look.content
            return is_sure_to_look and name not in self._hosts
        return content_of(look.path) != look.content

    def has_read_or_missed(self, look: Look) -> bool:
        if not self.may_be_own(look.path):
            return False
        return look.content is not None or look.path.relative_to(self.home) in self._hidden

    def _run_once(self, top_level: Callable[[], None]) -> None:
        self.looks, self._scratch = [], {}
        with self._standing_in():
            top_level()

    def _strangers(self) -> set[Path]:
        if self.own is None:
            return set()
        return self.own_data().keys() - self.own.keys() - self._hidden - self._hosts

    def _strange_folders(self) -> set[Path]:
        """For each hidden file, the nearest folder that a listing has led to, if that has no own file."""
        seen = {look.path.relative_to(self.home) for look in self.looks}
        needed = {folder for name in (*(self.own or ()), *self._hosts) for folder in name.parents}
        nearest = (next((folder for folder in name.parents[:-1] if folder.parent in seen
                         and folder not in needed and folder not in self._hidden), None)
                   for name in self._hidden)
        return set(filter(None, nearest))

    def _read_by_fixed_paths(self, top_level: Callable[[], None]) -> set[Path]:
        """Such a path may have led out of the folder where the code was named, so that it never counted."""
        _sources.tracers.add(threading.get_ident())
        try:
            with suppress(Exception, SystemExit):
                self._run_once(top_level)
        finally:
            _sources.tracers.remove(threading.get_ident())
        return {look.path.relative_to(self.home) for look in self.looks
                if look.content is not None and not look.is_traced}

    @contextmanager
    def _standing_in(self) -> Iterator[None]:
        methods: list[tuple[Any, str, Callable[..., Any]]] = [
            (builtins, "open", self._open), (io, "open", self._open), (os, "scandir", self._scan),
            (os, "listdir", self._names), *((os, name, self._find) for name in ("stat", "lstat", "access")),
            (os, "rename", self._move), (os, "replace", self._move)]
        if threading.get_ident() in _sources.tracers:
            methods.append((os.path, "realpath", self._resolve))
        stand_ins = []
        for module, name, method in methods:
            now = getattr(module, name)
            stand_in = functools.wraps(now)(functools.partial(through_view, getattr(method, "__func__"), now))
            stand_ins.append((module, name, stand_in))
            setattr(module, name, stand_in)
            for supported in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks:
                if now in supported:  # `shutil` asks as it is imported.
                    supported.add(stand_in)
        self._thread = threading.get_ident()
        views[self._thread] = self
        try:
            yield
        finally:
            del views[threading.get_ident()]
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
            return self._note_path(self._unresolved(path), reads, os.fsdecode(file).startswith("//"))
        finally:
            self._thread = threading.get_ident()

    def _unresolved(self, path: Path) -> Path:
        """`Path(__file__).resolve()` may lead through a link, as to the folder of one release."""
        for folder in filter(path.is_relative_to, self._resolved):
            plain = self.home / path.relative_to(folder)
            if os.path.realpath(plain) == os.path.realpath(path):
                return plain
        return path

    def _note_path(self, path: Path, reads: bool, is_traced: bool) -> Path | None:
        if not path.is_relative_to(self.home):
            return None
        codes = [frame.f_code for frame, _ in traceback.walk_stack(sys._getframe())]
        if any(code.co_filename == _sources.__file__ for code in codes):
            return None
        name = path.relative_to(self.home)
        content = content_of(self._shown(name, path)) if reads else None
        callers = [(file_named(code.co_filename), code.co_name) for code in codes]
        top_levels = frozenset(each for each, function in callers if function == "<module>")
        self.looks.append(Look(path, content, frozenset(each for each, _ in callers), top_levels, is_traced))
        return name

    def _shown(self, name: Path | None, file: Any) -> Any:
        if name is None:
            return file
        if name in self._scratch:
            return Path(self._scratch[name])
        return self._own_folder / name if name in self._hidden else self._copies.get(name, file)

    def _open(self, now: Any, /, file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
        if set(mode) <= set("rbt") and "opener" not in options:
            file = self._shown(self._note(file, reads=True), file)
        elif self._thread == threading.get_ident() and (path := path_of(file)):
            self._written |= (paths := self._spellings(path))
            if "w" in mode and (scratch := self._scratch_for(paths)):
                file = scratch
        return now(file, mode, *more, **options)

    def _spellings(self, path: Path) -> set[Path]:
        return {path, *(self.home / path.relative_to(folder) for folder in self._resolved
                        if path.is_relative_to(folder))}

    def _scratch_for(self, paths: set[Path]) -> str | None:
        """A file that it has sought and then writes is a cache, and the host's must not get earlier data."""
        sought = paths & {look.path for look in self.looks}
        if self.own is None or not (self.changed or self._hidden) or not sought:
            return None
        try:
            lstat_now(path := min(sought))
        except OSError:  # A handler or C code may need it.
            return None
        name = path.relative_to(self.home)
        self._scratch[name] = f"/proc/self/fd/{os.memfd_create('scratch')}"
        return self._scratch[name]

    def _move(self, now: Any, /, src: Any, dst: Any, **options: Any) -> None:
        path = path_of(dst) if self._thread == threading.get_ident() and not options else None
        if not (path and os.path.isfile(src) and (scratch := self._scratch_for(self._spellings(path)))):
            now(src, dst, **options)
            return
        self._written |= self._spellings(path) | self._spellings(_sources.normal(os.fsdecode(src)))
        Path(scratch).write_bytes(Path(os.fsdecode(src)).read_bytes())
        with suppress(FileNotFoundError):  # It may be scratch too.
            os.remove(src)

    def _resolve(self, now: Any, /, path: Any, **options: Any) -> Any:
        real = now(path, **options)
        return _sources.traced(real) if isinstance(real, str) and os.fspath(path).startswith("//") else real

    def _find(self, now: Any, /, path: Any, *more: Any, **options: Any) -> Any:
        is_home = path_of(path) in (self.home, *self._resolved) and Path() not in self._copies
        if options.get("dir_fd") is None and not is_home:  # In a replay, even that may not exist.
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
