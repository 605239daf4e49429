"""Runs another version of a loaded module, for the tags that belong to that version.

If its other files and its data are the loaded ones, the two share those files. Otherwise it runs its own
copies under private names. Only an import statement can be led to those, so a version that may reach them
otherwise is refused. It shares them after all if only data differs, and none of them has read that.
"""

import ast
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType

from ._contexts import run_top_level
from ._data_files import content_of, leading_reads
from ._import_hook import private_names, private_pickles
from ._modules import Module, names_imported
from ._private_pickle import pickle_for
from ._sources import OUTSIDE, Loader, file_of, found, normal, read
from .errors import DeclarationError

IMPORTERS = {"importlib", "pickle", "pkgutil", "runpy"}
RESOURCES = "get_resource_reader"


def may_import_by_value(source: bytes, has_same_code: bool) -> bool:
    """The usual ways to read data do no harm where only data differs."""
    names = set(names_imported(source, ""))
    if has_same_code:
        names.discard("pickle")
        if {name.split(".")[1] for name in names if name.startswith("importlib.")} == {"resources"}:
            names.discard("importlib")
    return bool(names & {*IMPORTERS, "sys.modules"}) or any(
        ast.unparse(node) in ("sys.modules", "__import__", "importlib.import_module")
        for node in ast.walk(ast.parse(source)) if isinstance(node, (ast.Attribute, ast.Name)))


class Version(Module):
    def __init__(self, kept: Path, present: Module, data: Path, must_share: bool = False) -> None:
        super().__init__(kept)
        self.home = present.file.parent
        self.folder = kept.with_name("with")
        self.top_level = ModuleType(f"<{kept.parent.name}{data.name.removeprefix('read')}>")
        self.top_level.__file__ = str(present.file)
        earlier = {file.relative_to(data): file.read_bytes() for file in data.rglob("*") if file.is_file()}
        self.changed_data = {name: data / name for name, content in earlier.items()
                             if content_of(self.home / name) != content
                             or present.data.get(name, content) != content}
        self.unrun = {file for file in self.folder.rglob("*") if file.is_file()}
        shared = {self.folder / name: read(file) for name, file in present.kept_files().items()}
        self.can_share = all(shared.get(file) == read(file) for file in self.unrun)
        if self.can_share and (must_share or not self.changed_data):
            self.names, self.own_files, self.unrun = present.names, present.own_files, set()
            self.data = {name: present.data[name] for name in read_by_imports(present) & present.data.keys()}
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
                if file.suffix != ".py" or may_import_by_value(read(file), self.can_share):
                    raise DeclarationError(f"it cannot run beside other files, since {file.name} is an "
                                           "extension or may import files without an import statement")
            self.top_level.__path__ = []
            private_names[root] = self.is_private
            private_pickles[root] = pickle_for(self.prefix, self.is_private)
        loader = self.top_level.__loader__ = Loader(root, str(self.file))
        sys.meta_path.insert(0, self)
        try:
            with leading_reads(self.home, self.show_data):
                self.imported = self.context.run(run_top_level, lambda: loader.exec_module(self.top_level))
        finally:
            sys.meta_path.remove(self)
            sys.path[:] = path
        if self.can_share and not any(map(self.imports_a_copy, self.unrun)):
            self.unrun.clear()  # A handler that imports one gets the shared file.
        if self.unrun:
            raise DeclarationError("it cannot run beside other files, since no top level imports "
                                   + min(self.unrun).name)

    def show_data(self, name: Path) -> Path | None:
        if (content := content_of(self.changed_data.get(name, self.home / name))) is not None:
            self.data.setdefault(name, content)
        return self.changed_data.get(name)

    def imports_a_copy(self, file: Path) -> bool:
        return any(self.prefix + name in sys.modules for name in names_imported(read(file), ""))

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
            # A package's data lies beside the present file, and not beside the kept copy.
            setattr(spec.loader, RESOURCES, getattr(Loader(name, spec.origin), RESOURCES))
        return spec


def read_by_imports(module: Module) -> set[Path]:
    imports = {str(file) for file in module.own_files.values()}
    return {name for name, readers in module.readers.items() if readers & imports}


def run_version(kept: Path, present: Module, data: Path) -> Version:
    version = Version(kept, present, data)
    try:
        version.run()
    except DeclarationError:
        if not (version.prefix and version.can_share) or read_by_imports(present) & set(version.changed_data):
            raise
        version = Version(kept, present, data, must_share=True)
        version.run()
    return version
