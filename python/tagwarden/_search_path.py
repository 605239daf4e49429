"""Tells the entries of `sys.path` that lead to a module's own code from those that lead to installed code."""

import functools
import importlib.machinery
import os
import sys
import typing
from collections.abc import Container, Iterator, Mapping
from pathlib import Path
from types import ModuleType

OUTSIDE = "^"  # Starts the place of a folder outside the module's.


class Entry(typing.NamedTuple):
    place: Path  # Under which its files are kept.
    folder: Path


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
    return Entry(place_outside(entry, home), folder)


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


def is_extension(file: Path) -> bool:
    """A C++ module has the same suffix."""
    return file.suffix == ".so" and file.is_file() and b"PyInit_" in file.read_bytes()


@functools.cache
def holds_extension(folder: Path, name: str) -> bool:
    files = [folder / f"{name}{suffix}" for suffix in importlib.machinery.EXTENSION_SUFFIXES]
    return bool(name) and any(map(is_extension, [*files, *code_under(folder / name)]))


def counts_as_installed(name: str, entry: Entry) -> bool:
    """Many extensions break if they are loaded twice, so versions share those from outside."""
    return (name in installed_in(entry.folder)
            or is_outside(entry.place) and holds_extension(entry.folder, name))


def entries_for(name: str, every: Entries, loaded: ModuleType | None,
                kept: Container[Path]) -> Iterator[Entry]:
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
        elif (spec := importlib.machinery.PathFinder.find_spec(name, [text])) and spec.origin:
            return


def is_also_installed(name: str, every: Entries) -> bool:
    installed = [text for text, entry in every if not entry or counts_as_installed(name, entry)]
    return name in sys.stdlib_module_names or bool(importlib.machinery.PathFinder.find_spec(name, installed))


def installed_parts(package: list[str], every: Entries) -> list[str]:
    """Of a namespace package, whose name is given in its parts."""
    return [part for text, entry in every if not entry or counts_as_installed(package[0], entry)
            if os.path.isdir(part := os.path.join(text, *package))]
