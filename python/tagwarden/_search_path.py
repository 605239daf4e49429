"""Tells the entries of `sys.path` that lead to a module's own code from those that lead to installed code."""

import functools
import importlib.machinery
import os
import re
import sys
import typing
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from types import ModuleType

OUTSIDE = "^"  # Starts the place of a folder outside the module's.


class Entry(typing.NamedTuple):
    place: Path  # Under which its files are kept.
    folder: Path
    towards_home: str | None = None  # The package in it that holds the module.


Entries = list[tuple[str, Entry | None]]
"""All of `sys.path`. Those that lead to installed code have no `Entry`."""


@functools.cache
def given_entries() -> frozenset[str]:
    """Those from before any module ran, such as `PYTHONPATH`'s."""
    return frozenset(os.path.realpath(each) for each in sys.path)


def is_outside(path: Path) -> bool:
    return path.parts[:1] == (OUTSIDE,)


def is_in_site(path: Path) -> bool:
    return not {"site-packages", "dist-packages"}.isdisjoint(path.parts)


def spellings(path: str, home: Path) -> list[tuple[Path, Path]]:
    return [(Path(os.path.abspath(path)), Path(os.path.abspath(home))),
            (Path(os.path.realpath(path)), Path(os.path.realpath(home)))]


def place_within(path: str, home: Path) -> Path | None:
    return next((each.relative_to(root) for each, root in spellings(path, home) if each.is_relative_to(root)),
                None)


def place_outside(entry: str, home: Path) -> Path:
    """It says nothing of where either folder is, since each host must give the code the same name."""
    for folder, root in spellings(entry, home):
        if folder in root.parents:
            return Path(OUTSIDE, OUTSIDE * len(root.relative_to(folder).parts))
    return Path(OUTSIDE, os.path.basename(os.path.abspath(entry)))


@functools.cache
def own_entry(entry: str, home: Path) -> Entry | None:
    """None unless a module added it, and it leads to no installed code."""
    if os.path.realpath(entry) in given_entries() or os.path.isfile(entry):
        return None
    if place := place_within(entry, home):
        return None if is_in_site(place) else Entry(place, home / place)
    folder = Path(os.path.abspath(entry))
    if is_in_site(folder) or folder.is_relative_to("/usr/lib"):
        return None
    below = (root.relative_to(each).parts[0] for each, root in spellings(entry, home) if each in root.parents)
    return Entry(place_outside(entry, home), folder, next(below, None))


def entries(home: Path, places: Mapping[str, str]) -> Entries:
    """Earlier code knows the `places` that entries had, wherever its home is now."""
    return [(each, Entry(Path(places[each]), Path(os.path.abspath(each))) if each in places
             else own_entry(each, home)) for each in sys.path if isinstance(each, str)]


@functools.cache
def installed_in(folder: Path) -> set[str]:
    """As by `pip install --target`."""
    return {line.partition("/")[0].partition(".")[0] for record in folder.glob("*.dist-info/RECORD")
            for line in record.read_text(errors="replace").splitlines()}


def code_under(folder: Path) -> Iterator[Path]:
    for place, folders, files in os.walk(folder, followlinks=True):
        if any(os.path.samefile(place, parent) for parent in Path(place).parents):
            folders.clear()  # A link back up.
            continue
        if "tagwarden-folder" in files or "pyvenv.cfg" in files:
            folders.clear()  # A node's data folder, which has earlier code, or an environment.
            continue
        yield from (file for name in files
                    if (file := Path(place, name)).suffix in (".py", ".so") and file.is_file())


def names_within(extension: Path, package: str) -> set[str]:
    """Those of its strings by which it could import from the package, or the package itself."""
    content, name = extension.read_bytes(), os.fsencode(package)
    if b"PyImport_" not in content:
        return set()
    names = {os.fsdecode(each) for each in re.findall(re.escape(name) + rb"\.[\w.]+(?=\0)", content)}
    is_namesake = extension.name.partition(".")[0] == package
    return names | {package} if b"\0%b\0" % name in content and not is_namesake else names


@functools.cache
def is_bound_to_name(package: Path) -> bool:
    """Whether an extension in it imports its other files by their full names, as NumPy's do.

    C code takes those from `sys.modules`, so a second copy of the package would be mixed with the first.
    """
    modules = {file: ".".join([*file.parent.relative_to(package.parent).parts, file.name.partition(".")[0]])
               .removesuffix(".__init__") for file in code_under(package)}
    # Its build for another Python has its own name, and is no other module.
    return any(names_within(file, package.name)
               & {name for other, name in modules.items() if other.suffix != ".so" or name != own}
               for file, own in modules.items() if file.suffix == ".so")


def is_single(name: str, entry: Entry) -> bool:
    """An outside package that versions must share. One that holds the module is its code all the same."""
    return (bool(name) and is_outside(entry.place) and name != entry.towards_home
            and is_bound_to_name(entry.folder / name))


def counts_as_installed(name: str, entry: Entry) -> bool:
    return name in installed_in(entry.folder) or is_single(name, entry)


def entries_for(name: str, every: Entries, loaded: ModuleType | None,
                kept: Collection[Path]) -> Iterator[Entry]:
    """Where among the module's own Python would look, before it came to an installed module of that name.

    It would give one that is `loaded` already without looking, but goes on looking for a namespace's parts.
    Earlier code has files for the name in the places `kept`, whatever is there now.
    """
    own = tuple(os.path.join(os.path.abspath(text), name) for text, entry in every if entry)
    file = getattr(loaded, "__file__", None)
    if not own or loaded and not (str(file).startswith(own) if file else hasattr(loaded, "__path__")):
        return
    for text, entry in every:
        if entry and (entry.place in kept or not counts_as_installed(name, entry)):
            yield entry
        elif not kept and ends_search(name, text):
            return


def ends_search(name: str, entry: str) -> bool:
    """A part of a namespace package does not."""
    return bool((spec := importlib.machinery.PathFinder.find_spec(name, [entry])) and spec.origin)


def refuse_namesake(name: str, entry: Entry, loaded: ModuleType | None) -> None:
    """Python would give the one that another module has loaded."""
    if (file := getattr(loaded, "__file__", None)) and is_single(name, entry):
        theirs, own = Path(file).parent, entry.folder / name
        if is_bound_to_name(theirs) and code_of(theirs) != code_of(own):
            raise ImportError(f"{own} cannot be loaded beside {theirs}, since an extension binds each to the "
                              f"name {name!r}: use one of them in both modules, or rename one")


@functools.cache
def code_of(package: Path) -> dict[Path, int]:
    return {file.relative_to(package): hash(file.read_bytes()) for file in code_under(package)}


def is_also_installed(name: str, every: Entries) -> bool:
    installed = [text for text, entry in every if not entry or counts_as_installed(name, entry)]
    return name in sys.stdlib_module_names or bool(importlib.machinery.PathFinder.find_spec(name, installed))


def installed_parts(package: list[str], every: Entries) -> list[str]:
    """Of a namespace package, whose name is given in its parts."""
    return [part for text, entry in every if not entry or counts_as_installed(package[0], entry)
            if os.path.isdir(part := os.path.join(text, *package))]
