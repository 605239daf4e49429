"""Tells the entries of `sys.path` that lead to a module's own code from those that lead to installed code."""

import functools
import importlib.machinery
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType


@functools.cache
def given_entries() -> frozenset[str]:
    """Those from before any module ran, such as `PYTHONPATH`'s."""
    return frozenset(sys.path)


@functools.cache
def place_of(entry: str, home: Path) -> Path | None:
    """Its path from the module's folder, if a module added it and it leads there."""
    for folder, root in [(Path(os.path.abspath(entry)), os.path.abspath(home)),
                         (Path(os.path.realpath(entry)), os.path.realpath(home))]:
        if entry not in given_entries() and folder.is_relative_to(root):
            place = folder.relative_to(root)
            return None if {"site-packages", "dist-packages"} & set(place.parts) else place
    return None


@functools.cache
def installed_in(folder: Path) -> set[str]:
    """As by `pip install --target`."""
    return {line.partition("/")[0].partition(".")[0] for record in folder.glob("*.dist-info/RECORD")
            for line in record.read_text(errors="replace").splitlines()}


def places_for(name: str, home: Path, loaded: ModuleType | None) -> Iterator[Path]:
    """Where under `home` Python would look, before it came to an installed module of that name.

    It would give one that is `loaded` already without looking.
    """
    entries = [(entry, place_of(entry, home)) for entry in sys.path if isinstance(entry, str)]
    own = tuple(os.path.join(os.path.abspath(entry), name) for entry, place in entries if place)
    if not own or loaded and not str(getattr(loaded, "__file__", "")).startswith(own):
        return
    for entry, place in entries:
        if place and name not in installed_in(home / place):
            yield place
        elif (spec := importlib.machinery.PathFinder.find_spec(name, [entry])) and spec.origin:
            return
