"""Runs a file of federates as Python runs a script, and lists the files that it is made of."""

import ast
import contextlib
import contextvars
import hashlib
import importlib.util
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import ModuleType

from . import _sources
from ._contexts import modules_named, run_top_level
from ._data_files import DataView
from ._import_hook import watch_imports
from ._sources import (GIVEN_PATH, OUTSIDE, Loader, entry_of, finder, is_own, normal, read, refuse_namesakes,
                       resolve)
from .errors import DeclarationError


def names_imported(source: bytes, package: str) -> Iterator[str]:
    """By its import statements, wherever they stand."""
    with contextlib.suppress(SyntaxError, ValueError):  # An extension, or a file that nothing can import.
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                yield from (name for alias in node.names for name in modules_named(alias.name, ()))
            elif isinstance(node, ast.ImportFrom):
                with contextlib.suppress(ImportError):
                    base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                    yield from modules_named(base, [alias.name for alias in node.names])


def file_taken_for(name: str) -> Path | None:
    """By an import from now on."""
    if name not in sys.modules:
        return None if name in sys.builtin_module_names else resolve(name, sys.path)
    file = _sources.found.get(name) or getattr(sys.modules[name], "__dict__", {}).get("__file__")
    return normal(file) if file else None


class Module:
    def __init__(self, file: Path, view: DataView) -> None:
        self.file = file
        self.view = view
        self.source = read(file)
        # Alike on every host and in a replay, since a class's name can reach a message.
        self.top_level = ModuleType(f"<{hashlib.sha256(self.source).hexdigest()[:16]}>")
        self.context = contextvars.Context()  # Such as `decimal`'s, which would otherwise be the thread's.
        self.imported: frozenset[str] = frozenset()  # While its top level ran.
        self.names: set[str] = set()  # All that it or its own files may import.
        self.own_files: dict[str, Path] = {}  # Of those that are not installed.
        self.set_aside: set[Path] = set()  # Those that an import now takes from another module's run.
        self.prefix = ""  # Of their names in `sys.modules`.

    def run_file(self) -> None:
        root = self.top_level.__name__
        sys.modules[root] = self.top_level = ModuleType(root)
        self.top_level.__file__ = str(self.shown_file())
        loader = self.top_level.__loader__ = Loader(root, str(self.file))
        if self.prefix:
            self.top_level.__path__ = []
        self.context = contextvars.Context()
        self.imported = self.context.run(run_top_level, lambda: loader.exec_module(self.top_level))

    def run_alone(self) -> None:
        shared = {name: sys.modules.pop(name) for name, file in list(_sources.found.items())
                  if name in sys.modules and file.suffix == ".py" and is_own(name, file)}
        try:
            self.run_file()
        finally:
            sys.modules.update(shared)
            for name, module in shared.items():
                package, _, part = name.rpartition(".")
                if package in sys.modules and package not in shared:  # A namespace package.
                    setattr(sys.modules[package], part, module)

    def shown_file(self) -> Path:
        return self.file

    def run(self) -> None:
        home, before = self.file.parent, Counter(sys.path)
        sys.path[:] = [str(home), *sys.path, *map(str, sorted(home.glob(f"{OUTSIDE}/*")))]
        _sources.paths[self.file] = []
        watch_imports()
        found_before = set(_sources.found)
        finder().is_loading = True
        try:
            self.view.run(self.run_file, lambda: forget_files(_sources.found.keys() - found_before),
                          self.run_alone)
        finally:
            finder().is_loading = False
            added = Counter(sys.path) - before
            _sources.paths[self.file] = [each for each in sys.path if each in added or each in GIVEN_PATH]
            self.read_own_files(self.imported | _sources.found.keys() - found_before)
            # Even if it has failed, since a namesake may be why.
            for module in *loaded.values(), self:
                module.check_names()
        # A file that an earlier module imported has not run again.
        files = set(self.own_files.values())
        self.view.looks[:0] = dict.fromkeys(look for module in loaded.values() for look in module.view.looks
                                            if look.top_levels & files - module.set_aside)

    def read_own_files(self, sought: Iterable[str]) -> None:
        """Also those that only a handler imports, so that it gets them as they are now."""
        unread = [name for name in sought if name in _sources.found
                  and is_own(name, _sources.found[name])] + list(names_imported(self.source, ""))
        while unread:
            if (name := unread.pop()) in self.names:
                continue
            self.names.add(name)
            if (file := file_taken_for(name)) and is_own(name, file):
                self.own_files[name] = file
                is_package = file.name.startswith("__init__.")
                unread += names_imported(read(file), name if is_package else name.rpartition(".")[0])

    def check_names(self) -> None:
        homes = {each.parent for each in _sources.paths}
        for name in sorted(self.names):
            if not (file := file_taken_for(name)):
                continue
            refuse_namesakes(name, file)
            if ("." not in name and entry_of(name, file) in homes - {self.file.parent}
                    and not resolve(name, _sources.paths[self.file])):
                raise DeclarationError(f"{self.file.name} imports {name!r}, and would get {file} only "
                                       "because another module lies there: put that folder on sys.path")

    def kept_files(self) -> dict[Path, Path]:
        """Its own, by the names to keep them under. Those say nothing of where the module is."""
        kept = {}
        for name, file in self.own_files.items():
            if (entry := entry_of(name, file)).is_relative_to(self.file.parent):
                kept[file.relative_to(self.file.parent)] = file
            else:
                kept[Path(OUTSIDE, "path", file.relative_to(entry))] = file
        return kept


loaded: dict[Path, Module] = {}


def forget_files(names: Iterable[str]) -> None:
    for name in names:
        if is_own(name, _sources.found[name]):
            del _sources.found[name]
            sys.modules.pop(name, None)
            package, _, part = name.rpartition(".")
            getattr(sys.modules.get(package), "__dict__", {}).pop(part, None)  # A namespace package stays.


def forget_modules() -> None:
    """So that other versions of them can run as if alone."""
    forget_files(list(_sources.found))
    sys.path[:] = GIVEN_PATH
    loaded.clear()
    _sources.contents.clear()
    _sources.paths.clear()
