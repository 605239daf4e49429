"""Keeps the files that a module imports as they were when it was loaded.

A handler may first import one much later, and on each node at another time. By then the next version may have
been put in its place, while the log still names this one.
"""

import os
import sys
from collections.abc import Iterable
from contextlib import suppress
from importlib.machinery import (BYTECODE_SUFFIXES, EXTENSION_SUFFIXES, SOURCE_SUFFIXES, ExtensionFileLoader,
                                 FileFinder, ModuleSpec, SourceFileLoader, SourcelessFileLoader)
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType
from typing import NoReturn

contents: dict[Path, bytes] = {}
packages: set[Path] = set()


def pin(files: Iterable[Path], home: Path) -> None:
    """They lie in `home`, or in packages there."""
    for file in files:
        if file not in contents:
            contents[file] = file.read_bytes()
        packages.update(file.parents[:file.parents.index(home)])
    for folder in map(str, (home, *packages)):
        sys.path_importer_cache[folder] = PinnedFinder(folder)


class PinnedFinder(FileFinder):
    """Of one folder. It looks among the pinned files in Python's own order, and only then on the disk."""

    def __init__(self, folder: str) -> None:
        super().__init__(folder, (ExtensionFileLoader, EXTENSION_SUFFIXES),
                         (SourceFileLoader, SOURCE_SUFFIXES), (SourcelessFileLoader, BYTECODE_SUFFIXES))

    def find_spec(self, name: str, target: ModuleType | None = None) -> ModuleSpec | None:
        base = Path(self.path, name.rpartition(".")[2])
        for stem in base / "__init__", base:
            for suffix in EXTENSION_SUFFIXES + SOURCE_SUFFIXES:
                if Path(file := f"{stem}{suffix}") in contents:
                    loader = PinnedSource if suffix in SOURCE_SUFFIXES else PinnedExtension
                    return spec_from_file_location(name, file, loader=loader(name, file))
        if base not in packages:
            return super().find_spec(name, target)
        namespace = ModuleSpec(name, None)
        namespace.submodule_search_locations = [str(base)]
        return namespace


class PinnedSource(SourceFileLoader):
    def get_data(self, path: str) -> bytes:
        return contents[Path(path)] if Path(path) in contents else super().get_data(path)

    def path_stats(self, path: str) -> NoReturn:
        raise OSError  # So that no cached bytecode is used, which may be the next version's.


class PinnedExtension(ExtensionFileLoader):
    def create_module(self, spec: ModuleSpec) -> ModuleType:
        path = Path(self.get_filename(spec.name))
        # From its file if possible, since it may look for libraries beside itself.
        with suppress(OSError):
            if path.read_bytes() == contents[path]:
                return super().create_module(spec)
        # It stays open, or the system's loader would take the next one with that number for this one.
        with open(copy := os.memfd_create(path.name), "wb", closefd=False) as file:
            file.write(contents[path])
        return super().create_module(ModuleSpec(spec.name, self, origin=f"/proc/self/fd/{copy}"))
