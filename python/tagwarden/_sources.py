"""Has an import run a file as it was at the node's start, since new code comes before the restart."""

import functools
import importlib.util
import os
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from importlib.machinery import ExtensionFileLoader, ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

from . import _files_at_start
from .errors import DeclarationError, ReactionError

OUTSIDE = "^"  # Among kept files, it holds folders of those from outside the module's folder.
STARTED = time.time_ns()
GIVEN_PATH = list(sys.path)
"""From before any module ran."""

AT_START = _files_at_start.install()

contents: dict[Path, bytes] = {}
"""Of the modules' own files, each as it was first read."""
copies: dict[Path, Path] = {}
"""Kept files that are read in place of those."""
kept_folders: list[Path] = []
"""Of the kept code that runs."""
paths: dict[Path, list[str]] = {}
"""For each module's file, what `sys.path` would be if no other module had been loaded."""
found: dict[str, Path] = {}
"""The file that an import of each name last led to."""
is_stopping_device = ContextVar("is_stopping_device", default=False)
tracers: set[int] = set()
"""The threads whose top level runs only to show which paths it makes from `__file__`."""
normal = _files_at_start.normal


def call_fail_safe(fail_safe: Callable[[], object]) -> object:
    """It may import files that have changed, since any code is better than a device that runs on."""
    token = is_stopping_device.set(True)
    try:
        return fail_safe()
    finally:
        is_stopping_device.reset(token)


def read(file: Path) -> bytes:
    if file not in contents:
        is_saved = file in AT_START and file not in copies
        contents[file] = AT_START[file] if is_saved else copies.get(file, file).read_bytes()
    return contents[file]


def traced(path: str) -> str:
    """A second slash leads to the same file, and shows in every path that is made from this one."""
    return "/" + path if threading.get_ident() in tracers and not path.startswith("//") else path


def file_of(spec: ModuleSpec | None) -> Path | None:
    return normal(spec.origin) if spec and spec.origin and spec.has_location else None


def entry_of(name: str, file: Path) -> Path:
    """The folder on `sys.path` from which the name leads to the file."""
    return file.parents[min(name.count(".") + file.name.startswith("__init__."), len(file.parents) - 1)]


@functools.cache
def is_own_entry(entry: Path) -> bool:
    return not (entry.resolve() in [Path(each).resolve() for each in GIVEN_PATH] or entry.is_file()
                or entry.is_relative_to("/usr/lib") or {"site-packages", "dist-packages"} & set(entry.parts))


@functools.cache
def installed_in(entry: Path) -> set[str]:
    """As by `pip install --target`."""
    return {line.partition("/")[0].partition(".")[0] for record in entry.glob("*.dist-info/RECORD")
            for line in record.read_text(errors="replace").splitlines()}


def is_own(name: str, file: Path) -> bool:
    """Whether it lies beside a module, or in a folder that one put on `sys.path`, and is not installed."""
    entry = entry_of(name, file)
    return ((is_own_entry(entry) or any(entry == module.parent for module in paths))
            and name.partition(".")[0] not in {"tagwarden", *installed_in(entry)}
            and (file in contents or file in copies or file in AT_START or file.is_file()))


def search(name: str, folders: Sequence[str]) -> ModuleSpec | None:
    """As Python does, but a file that has been read may be gone."""
    spec = PathFinder.find_spec(name, folders)
    stem = name.rpartition(".")[2]
    for folder in () if file_of(spec) else folders:
        for file in normal(f"{folder}/{stem}/__init__.py"), normal(f"{folder}/{stem}.py"):
            if file in contents or file in copies or file in AT_START:
                return importlib.util.spec_from_file_location(name, file)
    return spec


def resolve(name: str, folders: Sequence[str]) -> Path | None:
    """The file that Python would run for that name, with that `sys.path`. It runs none."""
    spec = None
    for part in name.split("."):
        if not (spec := search(part, folders)):
            break
        folders = list(spec.submodule_search_locations or ())
    return file_of(spec)


def find_copy(file: Path, entry: Path) -> None:
    """Kept code may put a folder on `sys.path` by its absolute name."""
    for kept in () if any(map(file.is_relative_to, kept_folders)) else kept_folders:
        inside = [kept / entry.relative_to(above) for above in entry.parents]
        for folder in *inside, *kept.glob(f"{OUTSIDE}/*"):
            if (copy := folder / file.relative_to(entry)).is_file():
                copies.setdefault(file, copy)


def refuse_namesakes(name: str, taken: Path) -> None:
    """`taken` is what an import of the name gives. A process has only one of each name."""
    for module, path in paths.items():
        meant = resolve(name, path)
        if (meant and os.path.realpath(meant) != os.path.realpath(taken)
                and (is_own(name, meant) or is_own(name, taken))):
            raise DeclarationError(f"by {name!r} {module.name} means {meant}, but would get {taken}: rename "
                                   "one of them, or have the modules import one copy from a shared folder")


class Loader(SourceFileLoader):
    """It reads no bytecode, which may be of another version with the same size and time."""

    def get_code(self, fullname: str) -> CodeType:
        if threading.get_ident() in tracers and fullname in sys.modules:  # It is about to run.
            sys.modules[fullname].__file__ = traced(str(sys.modules[fullname].__file__))
        code: CodeType = compile(read(normal(self.path)), self.path, "exec", dont_inherit=True)
        return code

    def get_resource_reader(self, name: Any = None) -> Any:
        return getattr(SourceFileLoader(self.name, traced(self.path)), "get_resource_reader")(name)


class Finder:
    is_loading = False  # A module's top level is running.

    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: ModuleType | None = None) -> ModuleSpec | None:
        spec = search(name, sys.path if path is None else path)
        if not spec or not (file := file_of(spec)):
            return None
        found[name] = file
        if kept_folders and is_own(name, file):
            find_copy(file, entry_of(name, file))
        if type(spec.loader) is SourceFileLoader and is_own(name, file):
            spec.loader = Loader(name, str(spec.origin))
        elif file in copies and file.read_bytes() != read(file):
            spec.origin = str(copies[file])
            spec.loader = ExtensionFileLoader(name, spec.origin)
        if self.is_loading or is_stopping_device.get() or AT_START:
            return spec
        refuse_namesakes(name, file)
        is_settled = (isinstance(spec.loader, Loader) and file in contents
                      or name.partition(".")[0] in {"tagwarden", *sys.stdlib_module_names})
        # No ImportError, which a program may take to mean that it can do without.
        if not is_settled and file.is_file() and STARTED < file.stat().st_ctime_ns <= time.time_ns():
            raise ReactionError(f"{file} has changed since this node started: restart the node")
        return spec


@functools.cache
def finder() -> Finder:
    sys.meta_path.insert(sys.meta_path.index(PathFinder), installed := Finder())
    return installed
