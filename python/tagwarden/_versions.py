"""What a file of federates is made of, and how each version of it runs from the bytes that were read."""

import ast
import builtins
import contextvars
import hashlib
import importlib.abc
import importlib.machinery
import importlib.util
import os
import re
import sys
import typing
from collections.abc import Sequence
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

SUFFIXES = [*importlib.machinery.EXTENSION_SUFFIXES, ".py"]  # In the order in which Python tries them.
VERSION = "__tagwarden_version__"  # The global by which a module's imports are known for its own.
USES_CONTEXT = re.compile(rb"\b([gs]etcontext|ContextVar)\b")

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


def context_users(companions: Files) -> set[str]:
    """The names whose import may change the context, as of `decimal`."""
    return {name_of(path) for path, source in companions.items() if USES_CONTEXT.search(source)}


def tied_to(names: set[str], companions: Files) -> set[str]:
    """Those names, and all that imports tie to them in either direction."""
    if not names:
        return names
    own = set(map(name_of, companions))
    ties = [{name_of(path), *own.intersection(imported_by(source))} for path, source in companions.items()]
    while more := {name for tie in ties if tie & names for name in tie} - names:
        names = names | more
    return names


plain_import = builtins.__import__
owners: dict[str, "Version"] = {}
"""Whose companion each plain name stands for."""
finished: dict[str, tuple[ModuleType, contextvars.Context]] = {}
"""By package. A second run would skip the companions, and so lack what they set."""


def run_import(name: str, globals: Any = None, locals: Any = None, fromlist: Sequence[str] = (),
               level: int = 0) -> ModuleType:
    """Takes the place of `__import__`, so that each version's import statements find its own companions."""
    version = globals.get(VERSION) if isinstance(globals, dict) else None
    top = name.partition(".")[0]
    if level or version is None or top not in version.private | (owners.keys() - version.names):
        return plain_import(name, globals, locals, fromlist, level)
    if top not in version.names:
        raise ModuleNotFoundError(f"{top!r} is part of the code of {owners[top].file}: put a copy beside "
                                  f"{version.file.name}", name=name)
    module = plain_import(f"{version.package}.{name}", globals, locals, fromlist)
    return module if fromlist else sys.modules[f"{version.package}.{top}"]


class Version:
    """A file and its companions. One whose plain name is not free is imported under a private package."""

    def __init__(self, file: Path, folder: Path, source: bytes, companions: Files) -> None:
        """The companions were read from `folder`."""
        self.file = file
        self.folder = folder
        self.home = folder  # Where `__file__` points. Data files are not kept, so it is the present one's.
        self.source = source
        self.companions = companions
        # Alike on every host, since a class's name can reach a message.
        digest = hashlib.sha256(repr([source, sorted(companions.items())]).encode())
        self.package = f"<{digest.hexdigest()[:16]}>"
        self.names = set(map(name_of, companions))
        self.folders = {folder for path in companions for folder in path.parents}
        self.private = set(self.names)
        self.unshared: set[str] = set()  # Names for which no other version gets the copy that this one does.
        self.context = contextvars.Context()  # Such as `decimal`'s, which would otherwise be the thread's.

    @classmethod
    def present(cls, file: Path) -> "Version":
        source = file.read_bytes()
        version = cls(file, file.parent, source, read_companions(source, file.parent))
        withheld = {name for name in version.names & owners.keys()
                    if name in owners[name].unshared and version.agrees_with(owners[name])}
        # What is shared runs only for the first to import it, and brings along that one's imports.
        version.unshared = tied_to(context_users(version.companions) | withheld, version.companions)
        for name in version.names - sys.stdlib_module_names:
            if name in owners or name not in sys.modules:
                owner = owners.setdefault(name, version)
                if owner is version or (version.agrees_with(owner) and name not in version.unshared):
                    version.private.remove(name)
        return version

    def agrees_with(self, other: "Version") -> bool:
        return self.folder == other.folder and all(other.companions.get(path, text) == text
                                                   for path, text in self.companions.items())

    @classmethod
    def kept(cls, file: Path) -> "Version":
        folder = file.parent / "with"
        return cls(file, folder, file.read_bytes(),
                   {each.relative_to(folder): each.read_bytes() for each in code_under(folder)})

    def likeness(self, classes: set[str]) -> tuple[int, int]:
        """How many of those names its own file binds, and how many its companions do."""
        def bound(sources: typing.Iterable[bytes]) -> int:
            nodes = [node for source in sources for node in nodes_of(source)]
            return len(classes & {getattr(node, "asname", None) or node.name
                                  for node in nodes if isinstance(node, (ast.ClassDef, ast.alias))})
        return bound([self.source]), bound(self.companions.values())

    def run(self) -> ModuleType:
        if self.package in finished:
            module, self.context = finished[self.package]
            return module
        package = sys.modules[self.package] = ModuleType(self.package)
        package.__path__ = []
        sys.meta_path.insert(0, self)
        setattr(builtins, "__import__", run_import)
        name = f"{self.package} itself"
        module = sys.modules[name] = ModuleType(name)
        loader = Loader(name, self.home / self.file.name, self.file, self.source, self)
        self.context.run(loader.exec_module, module)
        finished[self.package] = module, self.context
        return module

    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: ModuleType | None = None) -> importlib.machinery.ModuleSpec | None:
        parts = name.split(".")
        if parts[0] == self.package:
            del parts[0]
        elif owners.get(parts[0]) is not self:
            return None
        place = Path(*parts)
        inside = [str(self.home / place)]
        for file in [Path(f"{stem}{suffix}") for stem in (place / "__init__", place) for suffix in SUFFIXES]:
            if file in self.companions:
                return importlib.util.spec_from_file_location(
                    name, self.home / file if file.suffix == ".py" else self.folder / file,
                    loader=self.loader_of(name, file),
                    submodule_search_locations=inside if file.parent == place else None)
        if place.parent not in self.folders:  # A module that makes up submodules, as six does.
            return None
        if place not in self.folders:  # Or Python would go on to look in the folder as it is now.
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

    def __init__(self, name: str, seems_at: Path, read_from: Path, source: bytes, version: Version) -> None:
        super().__init__(name, str(seems_at))
        self.read_from = read_from
        self.source = source
        self.given = {VERSION: version, "__file__": str(seems_at)}

    def get_code(self, fullname: str) -> CodeType:
        code: CodeType = compile(self.source, self.read_from, "exec", dont_inherit=True)
        return code

    def exec_module(self, module: ModuleType) -> None:
        vars(module).update(self.given)
        super().exec_module(module)
