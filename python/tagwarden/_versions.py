"""What a file of federates is made of, and how each version of it runs from the bytes that were read."""

import ast
import contextlib
import contextvars
import hashlib
import importlib.abc
import importlib.machinery
import importlib.util
import os
import sys
import typing
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from types import CodeType, ModuleType

from ._contexts import run_top_level
from ._findings import Findings
from ._lookups import LIBRARY, answer_imports, answering_listings, claimed, plain_import_module
from ._own_modules import OwnModules, sys_with
from ._search_path import (OUTSIDE, Entries, Entry, code_under, counts_as_installed, ends_search, entries,
                           entries_for, given_entries, installed_parts, is_also_installed, is_outside,
                           place_within, refuse_namesake)

SUFFIXES = [*importlib.machinery.EXTENSION_SUFFIXES, ".py"]  # In the order in which Python tries them.

Files = dict[Path, bytes]
"""By their paths from the module's folder, or under the place of a folder outside it."""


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


def is_installed(name: str) -> bool:
    if name in sys.stdlib_module_names or name in owners:
        return name not in owners
    if name in sys.modules:
        return bool(getattr(sys.modules[name], "__file__", None))
    specs = (each.find_spec(name, None) for each in sys.meta_path
             if hasattr(each, "find_spec") and not isinstance(each, Library))
    return bool((spec := next(filter(None, specs), None)) and spec.origin)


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


def is_whole(place: Path, files: Files) -> bool:
    """Whether Python would look for no other part of it."""
    source = next((file for file in sources_for(place) if file in files), None)
    return source is not None and not (source.parent == place and b"extend_path(" in files[source])


def is_part_of(companion: Path, name: str, place: Path) -> bool:
    return place in companion.parents and name_of(companion.relative_to(place)) == name


def is_listed_code(path: Path, place: Path) -> bool:
    is_code = path.suffix in (".py", ".so") and os.path.isfile(path) or os.path.isfile(path / "__init__.py")
    return is_code and not counts_as_installed(name_of(Path(path.name)), Entry(place, path.parent))


def code_names_in(folder: str, place: Path) -> list[str]:
    with contextlib.suppress(OSError):
        return sorted(each.name for each in os.scandir(folder)
                      if (each.name.endswith((".py", ".so")) or each.is_dir())
                      and is_listed_code(Path(folder, each.name), place))
    return []


shared: list["Library"] = []
"""Those of present modules."""
owners: dict[str, "Library"] = {}
"""Whose companion each plain name stands for."""
aliases: set[str] = set()
"""The private names that stand for installed modules."""
extensions: dict[bytes, ModuleType] = {}
"""The first that was loaded with each content."""
openers: dict[str, str] = {}
"""The name under which each extension's file was first loaded."""
finished: dict[str, tuple[ModuleType, "Version"]] = {}
"""By package, which only one library may have."""


def companions_of(module: ModuleType) -> set[str]:
    """Their `__file__`s. Its library may hold those of other modules too."""
    return {str(vars(module)[LIBRARY].seems_at(path)) for each, version in finished.values() if each is module
            for path in version.companions}


class Version:
    """A file and its companions."""

    def __init__(self, file: Path, folder: Path, source: bytes, companions: Files,
                 shares: bool = False, findings: Findings | None = None) -> None:
        """The companions were read from `folder`."""
        self.file = file
        self.folder = folder
        self.home = folder  # Where `__file__` points. Data files are not kept, so it is the present one's.
        self.source = source
        self.companions = companions
        self.shares = shares
        self.findings = findings
        self.origins: dict[Path, Path] = {}  # Of the companions that lie outside the folder.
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
                   {each.relative_to(folder): each.read_bytes() for each in code_under(folder)},
                   findings=Findings.beside(file))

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
        while self.package in finished:
            module, earlier = finished[self.package]
            is_alike = earlier.home == self.home if self.shares else self.findings is None
            if is_alike or earlier.companions == self.companions:
                self.context, self.companions = earlier.context, earlier.companions
                self.origins, self.findings = earlier.origins, earlier.findings
                return module
            self.package = self.package.replace(">", "'>")  # In this folder `sys.path` leads to other files.
        given_entries()
        answer_imports()
        name = f"{self.package} itself"
        module = sys.modules[name] = ModuleType(name)
        library = self.library()
        loader = Loader(name, self.home / self.file.name, self.file, self.source, library)
        library.is_open = self.shares
        try:
            with answering_listings():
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
        own = str(self.home / self.file.name)
        library.sought.setdefault(own, set()).update(library.sought.get(None, ()))
        read: set[Path] = set()
        unread = {own: self.source}
        while unread:
            file, source = unread.popitem()
            wanted = {*imported_by(source), *library.sought.get(file, ())}
            found: Files = {}
            for folder in library.listed.get(file, ()):
                listed, files = library.read_listed(folder)
                wanted |= listed
                found |= files
            for name in wanted - names:
                names.add(name)
                library.seek(name)
                if name in library.names:
                    for place in library.places_of(name):
                        found |= library.files_at(name, place)
            self.companions |= found
            unread |= {str(library.seems_at(path)): found[path] for path in found.keys() - read}
            read |= found.keys()
        self.origins = library.origins
        self.findings = library.findings()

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
        self.then = first.findings  # Those of earlier code.
        self.is_open = False  # To further files, while a present module loads.
        self.companions: Files = {}
        self.names: set[str] = set()
        self.places: dict[str, list[Path]] = {}  # Of the names that were found by way of `sys.path`.
        self.sought: dict[str | None, set[str]] = {}  # While it was open, by the importing file if known.
        self.listed: dict[str | None, set[str]] = {}  # Likewise.
        self.listings: dict[str, list[str]] = {}  # The code in each place that was listed while it was open.
        self.absent: dict[Path, str] = {}  # What was asked for while it was open, and was not there.
        self.searched: dict[str, list[str]] = {}  # What `sys.path` was when each name was last sought.
        alike = next((each for each in shared if each.home == self.home), None)
        self.entries_before: Counter[Entry | None] = alike.entries_before if alike else self.count_entries()
        self.outside: dict[Entry, None] = {}  # Those that it has met, in order.
        self.origins: dict[Path, Path] = {}
        self.folders: set[Path] = set()
        self.sys = sys if self.shares else sys_with(OwnModules(f"{self.package}.", self.has_own))
        package = sys.modules[self.package] = ModuleType(self.package)
        package.__path__ = []
        sys.meta_path.insert(0, self)

    def agrees_with(self, version: Version) -> bool:
        return (self.folder == version.folder
                and all(self.places_of(name_of(path))[0] == Path() for path in version.companions)
                and all(self.companions.get(path, text) == text for path, text in version.companions.items()))

    def add(self, names: set[str], companions: Files) -> None:
        if self.shares:
            for name in names - self.names - sys.stdlib_module_names - sys.modules.keys():
                owners.setdefault(name, self)
        claimed.update(names)
        self.names |= names
        self.companions |= companions
        self.folders |= {folder for path in companions for folder in path.parents}

    def places_of(self, name: str) -> list[Path]:
        """Only a namespace package has several."""
        return self.places.get(name, [Path()])

    def files_at(self, name: str, place: Path) -> Files:
        return {path: text for path, text in self.companions.items() if is_part_of(path, name, place)}

    def entries(self) -> Entries:
        return entries(self.home, self.then.entries if self.then else {})

    def count_entries(self) -> Counter[Entry | None]:
        return Counter(entry for _, entry in self.entries())

    def findings(self) -> Findings:
        return Findings(
            homes=[os.path.abspath(self.home), os.path.realpath(self.home)],
            given=sorted(given_entries()), listed=dict(self.listings),
            entries={text: str(entry.place) for text, entry in self.entries() if entry},
            missing=sorted(str(place) for place, path in self.absent.items() if not os.path.exists(path)))

    def own_first(self, some: typing.Iterable[Entry]) -> list[Entry]:
        """Those that only another folder's module has added come last."""
        return sorted(some, key=lambda entry: is_outside(entry.place)
                      and 0 < self.count_entries()[entry] <= self.entries_before[entry])

    def seems_at(self, path: Path) -> Path:
        """Where the companion is, or would be now. Folders outside the module's may share a place."""
        if path in self.origins:
            return self.origins[path]
        if not is_outside(path):
            return self.home / path
        paths = [entry.folder / path.relative_to(entry.place) for entry in self.own_first(list(self.outside))
                 if path.is_relative_to(entry.place)] or [self.home / path]
        return next(filter(os.path.exists, paths), paths[0])

    def read(self, entry: Entry, files: typing.Iterable[Path]) -> Files:
        paths = {entry.place / file.relative_to(entry.folder): file for file in files}
        if is_outside(entry.place):
            self.origins.update({path: file for path, file in paths.items() if path not in self.origins})
        return {path: self.companions[path] if path in self.companions else self.seems_at(path).read_bytes()
                for path in paths}

    def seek(self, name: str, importer: str | None = None) -> None:
        """Makes a companion of what the entries that modules added lead to, or Python would read it unhashed.

        An earlier release kept nothing of such a place, and no findings. Its code gets what is there now.
        """
        if self.is_open:
            self.sought.setdefault(importer, set()).add(name)
        known = self.places_of(name) if name in self.names else []
        if known and (self.shares and not self.is_open or self.searched.get(name) == sys.path):
            return
        self.searched[name] = list(sys.path)
        if any(is_whole(place / name, self.companions) for place in known):
            return
        is_kept = not self.shares and any(name in path.with_suffix("").parts for path in self.companions)
        loaded = None if known or is_kept or name in owners else sys.modules.get(name)
        if self.is_open and loaded:
            self.check_shared(name, loaded)
        found: dict[Path, Files] = {}
        unread: list[Path] = []
        kept = {entry.place for _, entry in self.entries()
                if is_kept and entry and self.files_at(name, entry.place)}
        for entry in self.own_first(entries_for(name, self.entries(), loaded, kept)):
            if is_outside(entry.place):
                self.outside[entry] = None
            there = files_of(name, entry.folder)
            if self.is_open:
                files = self.read(entry, there)
            else:
                files = {} if self.shares else self.files_at(name, entry.place)
            if is_whole(entry.place / name, files):
                if not (known and self.prefix_of(name) + name in sys.modules):  # As a namespace.
                    known, found = [], {entry.place: files}
                break
            if files:
                found.setdefault(entry.place, {}).update(files)
            elif there and (self.shares or self.came_later(name, entry)):
                unread.append(entry.folder)
        if found:
            self.places[name] = list(dict.fromkeys([*known, *found]))
            self.add({name}, {path: text for files in found.values() for path, text in files.items()})
        elif unread and not known:
            raise ModuleNotFoundError(f"{unread[0] / name} was not read when this code was loaded: import it "
                                      "at the top level", name=name,
                                      path=str(unread[0]) if self.shares else None)

    def check_shared(self, name: str, loaded: ModuleType) -> None:
        having = []
        for text, entry in self.entries():
            if entry and (entry.folder / name).is_dir():
                having.append(entry)
            elif not entry and ends_search(name, text):
                break
        for entry in self.own_first(having)[:1]:
            refuse_namesake(name, entry, loaded)

    def came_later(self, name: str, entry: Entry) -> bool:
        """Of a name that the entry now leads to, and that earlier code has no file for."""
        if entry.place.parts and entry.place in self.folders:
            return True
        return bool(self.then and os.path.realpath(entry.folder) not in self.then.given
                    and not is_also_installed(name, self.entries()))

    def has_own(self, module: str) -> bool:
        """Whether that name in `sys.modules` was one of its files, while this was the present code."""
        top = module.partition(".")[0]
        return top in self.names and top not in sys.stdlib_module_names

    def prefix_of(self, name: str) -> str:
        return "" if owners.get(name) is self else f"{self.package}."

    def prefix_for(self, name: str, importer: str | None) -> str:
        """What must come before a top-level name, for Python to import what this library means by it."""
        self.seek(name, importer)
        if name in self.names:
            return self.prefix_of(name)
        if name in owners and name not in owners[name].places:
            raise ModuleNotFoundError(f"{name!r} is part of the code in {owners[name].folder}: put a copy "
                                      f"beside {importer}", name=name)
        return ""

    def places_at(self, path: str) -> list[Path]:
        """What a file or a folder could be kept as. The module's own folder is `.`."""
        self.outside |= {entry: None for _, entry in self.entries() if entry and is_outside(entry.place)}
        whole = Path(os.path.abspath(path))
        homes = [self.folder, self.home, *map(Path, self.then.homes if self.then else ())]
        places = [*(place_within(path, home) for home in dict.fromkeys(homes)),
                  *(entry.place / whole.relative_to(entry.folder) for entry in self.outside
                    if whole.is_relative_to(entry.folder))]
        return [place for place in places if place]

    def read_listed(self, folder: str) -> tuple[set[str], Files]:
        """The names and files of the code in it, if it is one that code is imported from."""
        added = {entry.place for _, entry in self.entries() if entry}
        place = next((each for each in self.places_at(folder)
                      if each.parts and (each in self.folders or each in added)), None)
        if place is None or not os.path.isdir(folder):
            return set(), {}
        code = [each for each in Path(folder).iterdir() if is_listed_code(each, place)]
        files = self.read(Entry(place, Path(folder)),
                          (file for each in code for file in (code_under(each) if each.is_dir() else [each])))
        self.add(set(), files)
        return {name_of(Path(each.name)) for each in code} if place in added else set(), files

    def listing_of(self, folder: str, importer: str | None) -> list[os.DirEntry[str]] | None:
        """Code that a top level lists is kept, so earlier code finds the same. None: as it is now."""
        places = self.places_at(folder)
        if self.is_open:
            self.listed.setdefault(importer, set()).add(os.path.abspath(folder))
            self.listings |= {str(place): code_names_in(folder, place) for place in places}
        found = {place: code for place in places
                 if self.then and (code := self.then.code_in(place)) is not None}
        place = next(iter([each for each in places if each.parts and each in self.folders] or found), None)
        if self.shares or place is None or not (place in self.folders or os.path.isdir(folder)):
            return None
        now: dict[str, os.DirEntry[str]] = {}
        with contextlib.suppress(FileNotFoundError):
            now = {each.name: each for each in os.scandir(folder)}
        if place.parts and place not in self.folders and found[place] - now.keys():
            return None  # Files that count as data are gone, and may be there under other names.
        kept = {each.name: each for each in (os.scandir(self.folder / place) if place in self.folders else ())
                if each.name in now
                or each.name != OUTSIDE and not os.path.exists(self.seems_at(place / each.name))}
        had = {*kept, *found.get(place, ())}
        return [each for name, each in (now | kept | now).items()
                if name in had or not is_listed_code(Path(folder, name), place)]

    def note_absence(self, path: str) -> None:
        if self.is_open:
            self.absent |= dict.fromkeys(self.places_at(path), os.path.abspath(path))

    def lacked(self, path: str) -> bool:
        """Whether earlier code looked for that file of code in vain."""
        return bool(self.then and path.endswith(".py")
                    and any(str(place) in self.then.missing and place not in self.companions
                            for place in self.places_at(path)))

    def copy_of(self, path: str) -> Path | None:
        """Of a file or a folder of earlier code."""
        return next((self.folder / place for place in ([] if self.shares else self.places_at(path))
                     if place in self.companions or place.parts and place in self.folders), None)

    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: ModuleType | None = None) -> importlib.machinery.ModuleSpec | None:
        if self.is_open and path is None:
            self.seek(name)  # For an installed file's top level.
        plain = name.removeprefix(f"{self.package}.")
        parts = plain.split(".")
        if plain == name and owners.get(parts[0]) is not self:
            return None
        folders, is_namespace = self.places_of(parts[0]), True
        for part in parts[:-1]:
            places = [each / part for each in folders]
            whole = [each for each in places if is_whole(each, self.companions)]
            folders = [each for each in whole[:1] or places if each in self.folders]
            is_namespace &= not whole
        places = [each / parts[-1] for each in folders]
        inside = [str(self.seems_at(place)) for place in places if place in self.folders]
        installed = installed_parts(parts, self.entries()) if is_namespace else []
        for place, file in [(place, file) for place in places for file in sources_for(place)]:
            if file in self.companions:
                within = [str(self.seems_at(file).parent)] if is_whole(place, self.companions) else inside
                return importlib.util.spec_from_file_location(
                    name, self.seems_at(file) if file.suffix == ".py" else self.read_from(file),
                    loader=self.loader_of(name, file),
                    submodule_search_locations=within if file.parent == place else None)
        if inside:
            namespace = importlib.machinery.ModuleSpec(name, None)
            namespace.submodule_search_locations = inside + installed
            return namespace
        others = installed_parts(parts[:-1], self.entries()) if is_namespace and parts[:-1] else []
        spec = importlib.machinery.PathFinder.find_spec(plain, others) if others else None
        if plain != name and (spec or name.rpartition(".")[0] in aliases):
            return importlib.machinery.ModuleSpec(name, Alias(plain))
        if spec or not folders:
            return spec if folders else None  # A module may make up submodules, as six does.
        # Or Python would go on to look in the folder as it is now.
        raise ModuleNotFoundError(f"No module named {plain!r}", name=name)

    def read_from(self, file: Path) -> Path:
        return self.seems_at(file) if self.shares else self.folder / file

    def loader_of(self, name: str, file: Path) -> importlib.abc.Loader:
        if file.suffix == ".py":
            return Loader(name, self.seems_at(file), self.read_from(file), self.companions[file], self)
        if self.read_from(file).read_bytes() != self.companions[file]:
            raise ImportError(f"{self.read_from(file)} has changed since the node started: restart it")
        return ExtensionLoader(name, str(self.read_from(file)), self.companions[file])


class Alias(importlib.abc.Loader):
    """Gives a private namespace package the one copy of a part that is installed."""

    def __init__(self, plain: str) -> None:
        self.plain = plain

    def exec_module(self, module: ModuleType) -> None:
        sys.modules[module.__name__] = plain_import_module(self.plain)
        aliases.add(module.__name__)


class ExtensionLoader(importlib.machinery.ExtensionFileLoader):
    """Many extensions refuse to be loaded twice. Then an earlier copy with the same bytes will do."""

    def __init__(self, name: str, path: str, content: bytes) -> None:
        super().__init__(name, path)
        self.plain = name.rpartition(">.")[2]
        self.file = path
        self.content = content
        self.has_refused = False

    @contextlib.contextmanager
    def allowing_refusal(self) -> typing.Iterator[None]:
        try:
            yield
        except ImportError:
            installed = sys.modules.get(self.plain)
            file = getattr(installed, "__file__", None)
            if installed and file and not isinstance(installed.__loader__, ExtensionLoader):
                with contextlib.suppress(OSError):
                    extensions.setdefault(Path(file).read_bytes(), installed)
            if self.content not in extensions:
                raise
            self.has_refused = True

    def copy_if_taken(self, name: str) -> str | None:
        """A process maps a file once, so its static variables would still belong to the first importer."""
        if openers.setdefault(os.path.realpath(self.file), name) == name:
            return None
        copy = os.memfd_create(os.path.basename(self.file))  # It stays open, or its path would be used again.
        with open(copy, "wb", closefd=False) as file:
            file.write(self.content)
        return f"/proc/self/fd/{copy}"

    def create_module(self, spec: importlib.machinery.ModuleSpec) -> ModuleType:
        with self.allowing_refusal():
            if not (copy := self.copy_if_taken(spec.name)):
                return super().create_module(spec)
            module = super().create_module(importlib.machinery.ModuleSpec(spec.name, self, origin=copy))
            module.__file__ = self.file
            return module
        return ModuleType(spec.name)

    def exec_module(self, module: ModuleType) -> None:
        if not self.has_refused:
            with self.allowing_refusal():
                super().exec_module(module)
                extensions.setdefault(self.content, module)
        if self.has_refused:
            sys.modules[module.__name__] = extensions[self.content]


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
