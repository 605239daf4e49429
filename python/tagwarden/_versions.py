"""What a file of federates is made of, and how each version of it runs from the bytes that were read."""

import ast
import builtins
import contextvars
import hashlib
import importlib.abc
import importlib.machinery
import importlib.util
import os
import sys
import typing
from collections.abc import Sequence
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

from ._contexts import before_import, run_top_level
from ._search_path import given_entries, places_for

SUFFIXES = [*importlib.machinery.EXTENSION_SUFFIXES, ".py"]  # In the order in which Python tries them.
LIBRARY = "__tagwarden_library__"  # The global by which a module's imports are known for its own.

Files = dict[Path, bytes]
"""By their paths from the module's folder."""


def nodes_of(source: bytes) -> typing.Iterator[ast.AST]:
    try:
        yield from ast.walk(ast.parse(source))
    except (SyntaxError, ValueError):  # An extension, or a file that nothing can import.
        return


def imported_by(source: bytes) -> typing.Iterator[str]:
    """The top-level names in its import statements, wherever they stand."""
    for node in nodes_of(source):
        if isinstance(node, ast.Import):
            yield from (alias.name.partition(".")[0] for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            yield node.module.partition(".")[0]


def code_under(folder: Path) -> typing.Iterator[Path]:
    for place, folders, files in os.walk(folder, followlinks=True):
        if any(os.path.samefile(place, parent) for parent in Path(place).parents):
            folders.clear()  # A link back up.
            continue
        yield from (file for name in files
                    if (file := Path(place, name)).suffix in (".py", ".so") and file.is_file())


def is_installed(name: str) -> bool:
    spec = None if name in owners else importlib.util.find_spec(name)
    return name in sys.stdlib_module_names or bool(spec and spec.origin)


def files_of(name: str, folder: Path) -> list[Path]:
    """Of the module or the whole package that Python would find for the name, if run in the folder."""
    if name in ("tagwarden", "__main__", *sys.builtin_module_names):
        return []
    if not (folder / name / "__init__.py").is_file():
        for suffix in SUFFIXES:
            if (file := folder / f"{name}{suffix}").is_file():
                return [file]
        if not (folder / name).is_dir() or is_installed(name):
            return []
    return list(code_under(folder / name))


def read_companions(source: bytes, folder: Path) -> Files:
    """The files in the folder that the source imports, directly or not."""
    names: set[str] = set()
    found: Files = {}
    unread = [source]
    while unread:
        for name in set(imported_by(unread.pop())) - names:
            names.add(name)
            files = {file.relative_to(folder): file.read_bytes() for file in files_of(name, folder)}
            found |= files
            unread += files.values()
    return found


def name_of(companion: Path) -> str:
    return companion.parts[0].partition(".")[0]


def sources_for(place: Path) -> list[Path]:
    """The files that would make it a module or a regular package, in the order in which Python tries them."""
    return [Path(f"{stem}{suffix}") for stem in (place / "__init__", place) for suffix in SUFFIXES]


def is_part_of(companion: Path, name: str, place: Path) -> bool:
    return place in companion.parents and name_of(companion.relative_to(place)) == name


plain_import = builtins.__import__
plain_import_module = importlib.import_module
shared: list["Library"] = []
"""Those of present modules."""
owners: dict[str, "Library"] = {}
"""Whose companion each plain name stands for."""
finished: dict[str, tuple[ModuleType, "Version"]] = {}
"""By package, which only one library may have."""


def companions_of(module: ModuleType) -> set[str]:
    """Their `__file__`s. Its library may hold those of other modules too."""
    return {str(version.home / path) for each, version in finished.values() if each is module
            for path in version.companions}


def run_import(name: str, globals: Any = None, locals: Any = None, fromlist: Sequence[str] = (),
               level: int = 0) -> ModuleType:
    """Takes the place of `__import__`, so that each version's import statements find its own companions."""
    importer = globals if isinstance(globals, dict) else {}
    library = None if level else importer.get(LIBRARY)
    top = name.partition(".")[0]
    if library:
        library.seek(top, importer.get("__file__"))
    if library and top in owners and top not in library.names and top not in owners[top].places:
        raise ModuleNotFoundError(f"{top!r} is part of the code in {owners[top].folder}: put a copy beside "
                                  f"{importer.get('__file__')}", name=name)
    prefix = library.prefix_of(top) if library else ""
    before_import("." * level + prefix + name, importer.get("__package__"), fromlist)
    module = plain_import(prefix + name, globals, locals, fromlist, level)
    return sys.modules[prefix + top] if prefix and not fromlist else module


def import_module(name: str, package: str | None = None) -> ModuleType:
    """Likewise for `importlib`'s."""
    caller = sys._getframe().f_back
    importer = caller.f_globals if caller else {}
    if (library := importer.get(LIBRARY)) and (top := name.partition(".")[0]):
        library.seek(top, importer.get("__file__"))
        name = library.prefix_of(top) + name
    before_import(name, package)
    return plain_import_module(name, package)


class Version:
    """A file and its companions."""

    def __init__(self, file: Path, folder: Path, source: bytes, companions: Files,
                 shares: bool = False) -> None:
        """The companions were read from `folder`."""
        self.file = file
        self.folder = folder
        self.home = folder  # Where `__file__` points. Data files are not kept, so it is the present one's.
        self.source = source
        self.companions = companions
        self.shares = shares
        self.package = self.digest()
        self.context = contextvars.Context()  # Such as `decimal`'s, which would otherwise be the thread's.

    @classmethod
    def present(cls, file: Path) -> "Version":
        source = file.read_bytes()
        return cls(file, file.parent, source, read_companions(source, file.parent), shares=True)

    @classmethod
    def kept(cls, file: Path) -> "Version":
        folder = file.parent / "with"
        return cls(file, folder, file.read_bytes(),
                   {each.relative_to(folder): each.read_bytes() for each in code_under(folder)})

    def digest(self) -> str:
        """Alike on every host, since a class's name can reach a message."""
        digest = hashlib.sha256(repr([self.source, sorted(self.companions.items())]).encode())
        return f"<{digest.hexdigest()[:16]}>"

    def likeness(self, classes: set[str]) -> tuple[int, int]:
        """How many of those names its own file binds, and how many its companions do."""
        def bound(sources: typing.Iterable[bytes]) -> int:
            nodes = [node for source in sources for node in nodes_of(source)]
            return len(classes & {getattr(node, "asname", None) or node.name
                                  for node in nodes if isinstance(node, (ast.ClassDef, ast.alias))})
        return bound([self.source]), bound(self.companions.values())

    def run(self) -> ModuleType:
        if self.package in finished:
            module, earlier = finished[self.package]
            self.context, self.companions = earlier.context, earlier.companions
            return module
        given_entries()
        setattr(builtins, "__import__", run_import)
        setattr(importlib, "import_module", import_module)
        name = f"{self.package} itself"
        module = sys.modules[name] = ModuleType(name)
        library = self.library()
        loader = Loader(name, self.home / self.file.name, self.file, self.source, library)
        library.is_open = self.shares
        try:
            self.context.run(run_top_level, lambda: loader.exec_module(module))
            if self.shares:
                self.gather(library)
        finally:
            library.is_open = False
            library.sought.pop(None, None)
        finished[self.package] = module, self
        finished.setdefault(self.digest(), (module, self))
        return module

    def gather(self, library: "Library") -> None:
        """Adds what it reaches by way of `sys.path`, which is known only once its top level has run."""
        names: set[str] = set()
        unread = {Path(self.file.name): self.source}
        library.sought.setdefault(str(self.home / self.file.name), set()).update(library.sought.get(None, ()))
        while unread:
            file, source = unread.popitem()
            for name in {*imported_by(source), *library.sought.get(str(self.home / file), ())} - names:
                names.add(name)
                library.seek(name)
                if name in library.names:
                    for place in library.places_of(name):
                        files = library.files_at(name, place)
                        self.companions |= files
                        unread |= files

    def library(self) -> "Library":
        library = next((each for each in shared if self.shares and each.agrees_with(self)), None)
        if library is None:
            library = Library(self)
            if self.shares:
                shared.append(library)
        library.add(set(map(name_of, self.companions)), self.companions)
        return library


class Library:
    """The one copy of each companion that a folder's present modules share, or that a kept version has.

    One whose plain name is not free is imported under a private package.
    """

    def __init__(self, first: Version) -> None:
        self.folder = first.folder
        self.home = first.home
        self.package = first.package
        self.shares = first.shares
        self.is_open = False  # To further files, while a present module loads.
        self.companions: Files = {}
        self.names: set[str] = set()
        self.places: dict[str, list[Path]] = {}  # Of the names that were found by way of `sys.path`.
        self.sought: dict[str | None, set[str]] = {}  # While it was open, by the importing file if known.
        self.folders: set[Path] = set()
        package = sys.modules[self.package] = ModuleType(self.package)
        package.__path__ = []
        sys.meta_path.insert(0, self)

    def agrees_with(self, version: Version) -> bool:
        return (self.folder == version.folder
                and not any(self.places_of(name_of(path)) != [Path()] for path in version.companions)
                and all(self.companions.get(path, text) == text for path, text in version.companions.items()))

    def add(self, names: set[str], companions: Files) -> None:
        if self.shares:
            for name in names - self.names - sys.stdlib_module_names - sys.modules.keys():
                owners.setdefault(name, self)
        self.names |= names
        self.companions |= companions
        self.folders |= {folder for path in companions for folder in path.parents}

    def places_of(self, name: str) -> list[Path]:
        """Only a namespace package has several."""
        return self.places.get(name, [Path()])

    def files_at(self, name: str, place: Path) -> Files:
        return {path: text for path, text in self.companions.items() if is_part_of(path, name, place)}

    def seek(self, name: str, importer: str | None = None) -> None:
        """Makes a companion of what `sys.path` leads to within the folder, or Python would read it unhashed.

        An earlier release kept nothing of such a place. Its code gets what is there now.
        """
        if self.is_open:
            self.sought.setdefault(importer, set()).add(name)
        if name in self.names:
            return
        is_kept = not self.shares and any(name in path.with_suffix("").parts for path in self.companions)
        loaded = None if is_kept or name in owners else sys.modules.get(name)
        found: dict[Path, Files] = {}
        unread: list[Path] = []
        for place in places_for(name, self.home, loaded):
            there = files_of(name, self.home / place)
            if self.is_open:
                files = {file.relative_to(self.home): file.read_bytes() for file in there}
                files = {path: self.companions.get(path, text) for path, text in files.items()}
            else:
                files = {} if self.shares else self.files_at(name, place)
            if any(file in files for file in sources_for(place / name)):
                found = {place: files}
                break
            if files:
                found[place] = files
            elif there and (self.shares or place.parts and place in self.folders):
                unread.append(place)
        if found:
            self.places[name] = list(found)
            self.add({name}, {path: text for files in found.values() for path, text in files.items()})
        elif unread:
            raise ModuleNotFoundError(f"{self.home / unread[0] / name} was not read when this code was "
                                      "loaded: import it at the top level", name=name)

    def prefix_of(self, name: str) -> str:
        return f"{self.package}." if name in self.names and owners.get(name) is not self else ""

    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: ModuleType | None = None) -> importlib.machinery.ModuleSpec | None:
        if self.is_open and path is None and name not in self.sought.get(None, ()):
            self.seek(name)  # For other ways to import, such as `pickle`'s.
        parts = name.split(".")
        if parts[0] == self.package:
            del parts[0]
        elif owners.get(parts[0]) is not self:
            return None
        places = [Path(each, *parts) for each in self.places_of(parts[0])]
        places = [each for each in places if str(self.home / each.parent) in (path or ())] or places
        for place, file in [(place, file) for place in places for file in sources_for(place)]:
            if file in self.companions:
                return importlib.util.spec_from_file_location(
                    name, self.home / file if file.suffix == ".py" else self.folder / file,
                    loader=self.loader_of(name, file),
                    submodule_search_locations=[str(self.home / place)] if file.parent == place else None)
        if self.folders.isdisjoint(place.parent for place in places):
            return None  # A module that makes up submodules, as six does.
        inside = [str(self.home / place) for place in places if place in self.folders]
        if not inside:  # Or Python would go on to look in the folder as it is now.
            raise ModuleNotFoundError(f"No module named {'.'.join(parts)!r}", name=name)
        namespace = importlib.machinery.ModuleSpec(name, None)
        namespace.submodule_search_locations = inside
        return namespace

    def loader_of(self, name: str, file: Path) -> importlib.abc.Loader:
        if file.suffix == ".py":
            return Loader(name, self.home / file, self.folder / file, self.companions[file], self)
        if (self.folder / file).read_bytes() != self.companions[file]:
            raise ImportError(f"{self.folder / file} has changed since the node started: restart it")
        return importlib.machinery.ExtensionFileLoader(name, str(self.folder / file))


class Loader(importlib.machinery.SourceFileLoader):
    """It reads neither the file nor any bytecode."""

    def __init__(self, name: str, seems_at: Path, read_from: Path, source: bytes, library: Library) -> None:
        super().__init__(name, str(seems_at))
        self.read_from = read_from
        self.source = source
        self.given = {LIBRARY: library, "__file__": str(seems_at)}

    def get_code(self, fullname: str) -> CodeType:
        code: CodeType = compile(self.source, self.read_from, "exec", dont_inherit=True)
        return code

    def exec_module(self, module: ModuleType) -> None:
        vars(module).update(self.given)
        super().exec_module(module)
