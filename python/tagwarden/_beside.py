"""Runs another version of a loaded module, for the tags that belong to that version.

If its other files and its data are the loaded ones, the two share those files. Otherwise it runs its own
copies under private names. Only an import statement can be led to those, so a version that may reach them
otherwise is refused, unless only its data differs: then it shares them after all.
"""

import ast
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType

from ._contexts import run_top_level
from ._data_files import content_of, leading_reads
from ._import_hook import private_names
from ._modules import Module, names_imported
from ._sources import OUTSIDE, Loader, file_of, found, normal, read
from .errors import DeclarationError

IMPORTERS = {"importlib", "pickle", "pkgutil", "runpy"}


def may_import_by_value(source: bytes) -> bool:
    names = set(names_imported(source, ""))
    return bool(names & {*IMPORTERS, "sys.modules"}) or any(
        ast.unparse(node) in ("sys.modules", "__import__")
        for node in ast.walk(ast.parse(source)) if isinstance(node, (ast.Attribute, ast.Name)))


class Version(Module):
    def __init__(self, kept: Path, present: Module, must_share: bool = False) -> None:
        super().__init__(kept)
        self.home = present.file.parent
        self.folder = kept.with_name("with")
        self.top_level = ModuleType(f"<{kept.parent.name}>")
        self.top_level.__file__ = str(present.file)
        data = kept.with_name("read")
        self.changed_data = {file.relative_to(data): file for file in data.rglob("*") if file.is_file()
                             and content_of(self.home / file.relative_to(data)) != file.read_bytes()}
        self.unrun = {file for file in self.folder.rglob("*") if file.is_file()}
        shared = {self.folder / name: read(file) for name, file in present.kept_files().items()}
        self.can_share = all(shared.get(file) == read(file) for file in self.unrun)
        if self.can_share and (must_share or not self.changed_data):
            self.names, self.own_files, self.unrun = present.names, present.own_files, set()
        else:
            self.prefix = f"{self.top_level.__name__}."

    def run(self) -> None:
        root, path = self.top_level.__name__, list(sys.path)
        for name in [each for each in list(sys.modules) if each.startswith(root)]:
            del sys.modules[name]
        sys.modules[root] = self.top_level
        private_names.pop(root, None)
        if self.prefix:
            for file in self.file, *self.unrun:
                if file.suffix != ".py" or may_import_by_value(read(file)):
                    raise DeclarationError(f"it cannot run beside other files, since {file.name} is an "
                                           "extension or may import files without an import statement")
            self.top_level.__path__ = []
            private_names[root] = self.is_private
        loader = self.top_level.__loader__ = Loader(root, str(self.file))
        sys.meta_path.insert(0, self)
        try:
            with leading_reads(self.home, self.changed_data.get):
                self.imported = self.context.run(run_top_level, lambda: loader.exec_module(self.top_level))
        finally:
            sys.meta_path.remove(self)
            sys.path[:] = path
        if self.unrun:
            raise DeclarationError("it cannot run beside other files, since no top level imports "
                                   + min(self.unrun).name)

    def folders(self) -> list[str]:
        """What stands for `sys.path` among the kept files."""
        inside = [each.relative_to(self.home) for each in map(normal, sys.path)
                  if each.is_relative_to(self.home)]
        return [str(self.folder / each) for each in (*inside, Path(OUTSIDE, "path"))]

    def is_private(self, name: str) -> bool:
        return self.prefix + name in sys.modules or bool(
            self.unrun and PathFinder.find_spec(name, self.folders()))

    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: ModuleType | None = None) -> ModuleSpec | None:
        if not self.prefix or not name.startswith(self.prefix):
            return None
        spec = PathFinder.find_spec(name, path or self.folders())
        if spec and (file := file_of(spec)):
            plain = name.removeprefix(self.prefix)
            self.unrun.discard(file)
            self.own_files[plain] = file
            spec.loader = Loader(name, str(file))
            spec.origin = str(found.get(plain, self.home / file.relative_to(self.folder)))
        return spec


def run_version(kept: Path, present: Module) -> Version:
    version = Version(kept, present)
    try:
        version.run()
    except DeclarationError:
        if not (version.prefix and version.can_share):
            raise
        version = Version(kept, present, must_share=True)
        version.run()
    return version
