"""Whoever looks for code, the version that it works for answers: the nearest on the stack.

So it does not matter whether that version's file has an import statement, or has a library do the work.
"""

import builtins
import contextlib
import errno
import functools
import importlib
import importlib.util
import io
import os
import pickle
import pkgutil
import sys
import typing
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import FileFinder, ModuleSpec
from types import FrameType, ModuleType
from typing import Any

from ._contexts import before_import

if typing.TYPE_CHECKING:
    from ._versions import Library

LIBRARY = "__tagwarden_library__"  # The global by which a version's files are known.
# They list all of `sys.path`, but not for code.
SEEKERS_OF_METADATA = ("importlib.metadata", "importlib_metadata", "pkg_resources")

claimed: set[str] = set()
"""The top-level names that any version has a file for."""

plain_import = builtins.__import__
plain_import_module = importlib.import_module
plain_find_spec = importlib.util.find_spec
plain_listdir, plain_scandir, plain_stat = os.listdir, os.scandir, os.stat
plain_get_importer = pkgutil.get_importer
PythonUnpickler: Any = getattr(pickle, "_Unpickler")
plain_find_class = PythonUnpickler.find_class


def nearest_file(frame: FrameType | None) -> dict[str, Any]:
    """Its globals. An installed file's top level runs once for all versions, so it works for none."""
    while frame:
        if LIBRARY in frame.f_globals:
            return frame.f_globals
        if (frame.f_code.co_name == "<module>" and frame.f_globals.get("__spec__")
                or frame.f_globals.get("__name__") == "tagwarden._versions"):
            break
        frame = frame.f_back
    return {}


def prefix_for(name: str, caller: FrameType | None, importer: Any = None) -> str:
    """What makes the name mean the right version's file. Installed code keeps what is installed."""
    top = name.partition(".")[0]
    if not (isinstance(importer, dict) and LIBRARY in importer):
        importer = caller.f_globals if caller else {}
    if LIBRARY not in importer:
        if top in sys.stdlib_module_names or top in sys.modules and not (top in claimed and is_own(top)):
            return ""
        importer = nearest_file(caller)
    library: Library | None = importer.get(LIBRARY)
    return library.prefix_for(top, importer.get("__file__")) if library and top else ""


def is_own(name: str) -> bool:
    """A namespace package has no code of its own, so it may be anyone's."""
    attributes = getattr(sys.modules.get(name), "__dict__", {})
    return LIBRARY in attributes or not attributes.get("__file__")


def unmask(error: ImportError, prefix: str) -> None:
    """Programs compare the name that is missing with the one that they asked for."""
    error.name = error.name and error.name.removeprefix(prefix)


def run_import(name: str, globals: Any = None, locals: Any = None, fromlist: Sequence[str] = (),
               level: int = 0) -> ModuleType:
    prefix = "" if level else prefix_for(name, sys._getframe().f_back, globals)
    package = globals.get("__package__") if isinstance(globals, dict) else None
    before_import("." * level + prefix + name, package, fromlist)
    try:
        module = plain_import(prefix + name, globals, locals, fromlist, level)
    except ImportError as error:
        unmask(error, prefix)
        raise
    if module is sys and isinstance(globals, dict) and LIBRARY in globals:
        return typing.cast(ModuleType, globals[LIBRARY].sys)
    return sys.modules[prefix + name.partition(".")[0]] if prefix and not fromlist else module


def import_module(name: str, package: str | None = None) -> ModuleType:
    name = importlib.util.resolve_name(name, package) if package else name
    prefix = prefix_for(name, sys._getframe().f_back)
    before_import(prefix + name, None)
    try:
        return plain_import_module(prefix + name)
    except ImportError as error:
        unmask(error, prefix)
        raise


def find_spec(name: str, package: str | None = None) -> ModuleSpec | None:
    name = importlib.util.resolve_name(name, package)
    prefix = ""
    try:
        prefix = prefix_for(name, sys._getframe().f_back)
        return plain_find_spec(prefix + name)
    except ModuleNotFoundError as error:
        unmask(error, prefix)
        if error.name != name or error.path:  # With a path it is there, but cannot be run.
            raise
        return None


class Unpickler(pickle.Unpickler):
    """Python's ignores what the import gives it, and takes the module from `sys.modules`."""

    def find_class(self, module: str, name: str, /) -> Any:
        return super().find_class(prefix_for(module, sys._getframe()) + module, name)


def find_class(unpickler: object, module: str, name: str) -> Any:
    return plain_find_class(unpickler, prefix_for(module, sys._getframe()) + module, name)


def load(file: Any, **options: Any) -> Any:
    return Unpickler(file, **options).load()


def loads(data: Any, /, **options: Any) -> Any:
    return Unpickler(io.BytesIO(memoryview(data)), **options).load()


@functools.cache
def answer_imports() -> None:
    setattr(builtins, "__import__", run_import)
    setattr(importlib, "import_module", import_module)
    setattr(importlib.util, "find_spec", find_spec)
    vars(pickle).update(Unpickler=Unpickler, load=load, loads=loads)
    PythonUnpickler.find_class = find_class


class Listing:
    """Stands for what `os.scandir` gives."""

    def __init__(self, entries: list[os.DirEntry[str]]) -> None:
        self.entries = iter(entries)

    def __iter__(self) -> "Listing":
        return self

    def __next__(self) -> os.DirEntry[str]:
        return next(self.entries)

    def __enter__(self) -> "Listing":
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    def close(self) -> None:
        self.entries = iter(())


def library_for(path: object) -> tuple["Library | None", str | None]:
    """And the file that asks."""
    is_text = isinstance(path, str) or isinstance(path, os.PathLike) and isinstance(os.fspath(path), str)
    importer = nearest_file(sys._getframe()) if is_text else {}
    return importer.get(LIBRARY), importer.get("__file__")


def listing_of(path: Any) -> list[os.DirEntry[str]] | None:
    lister = sys._getframe(1).f_back
    if lister and lister.f_globals.get("__name__") in SEEKERS_OF_METADATA:
        return None
    library, importer = library_for(path)
    return library.listing_of(os.fspath(path), importer) if library else None


def listdir(path: Any = None) -> Any:
    return plain_listdir(path) if (listing := listing_of(path)) is None else [each.name for each in listing]


def scandir(path: Any = None) -> Any:
    return plain_scandir(path) if (listing := listing_of(path)) is None else Listing(listing)


def stat(path: Any, **options: Any) -> os.stat_result:
    """What is listed must seem to be there, and no code that came later."""
    library, _ = library_for(path)
    if library and library.lacked(os.fspath(path)):
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
    try:
        return plain_stat(path, **options)
    except FileNotFoundError:
        if library:
            library.note_absence(os.fspath(path))
        if not (library and (copy := library.copy_of(os.fspath(path)))):
            raise
    return plain_stat(copy)


def in_place_of(plain: Callable[..., Any], function: Callable[..., Any]) -> Callable[..., Any]:
    """Like the built-in function, it becomes no method in a class."""
    stand_in = functools.update_wrapper(functools.partial(function), plain)
    for able in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks:
        if plain in able:
            able.add(stand_in)
    return stand_in


LISTERS = {"listdir": in_place_of(plain_listdir, listdir), "scandir": in_place_of(plain_scandir, scandir),
           "stat": in_place_of(plain_stat, stat)}


def get_importer(path: Any) -> Any:
    """Python has none for a folder that is gone, and `pkgutil` would then not ask for its listing."""
    library, _ = library_for(path)
    if library and not os.path.exists(path):
        library.note_absence(os.fspath(path))
    copy = library and library.copy_of(path)
    return plain_get_importer(path) or (FileFinder(os.fspath(path)) if copy and copy.is_dir() else None)


@contextlib.contextmanager
def answering_listings() -> Iterator[None]:
    """For a top level, which may import whatever it finds in a folder."""
    vars(os).update(LISTERS)
    vars(pkgutil).update(get_importer=get_importer)
    try:
        yield
    finally:
        vars(pkgutil).update(get_importer=plain_get_importer)
        vars(os).update(listdir=plain_listdir, scandir=plain_scandir, stat=plain_stat)
