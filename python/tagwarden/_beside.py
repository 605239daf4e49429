"""Runs another version of a loaded module, for the tags that belong to that version.

If its other files and its data are the loaded ones, the two share those files. Otherwise it runs its own
copies under private names. Only an import statement can be led to those, so a version that may reach them
otherwise is refused. It shares them after all if only data differs, and none of them can have got that.
"""

import ast
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType

from ._data_files import DataView, content_of
from ._import_hook import private_names, private_pickles
from ._modules import Module, names_imported
from ._private_pickle import pickle_for
from ._sources import OUTSIDE, Loader, file_of, found, normal, read
from .errors import DeclarationError

IMPORTERS = {"importlib", "pickle", "pkgutil", "runpy"}
READERS = {"metadata", "resources"}  # Parts of `importlib`.
RESOURCES = "get_resource_reader"


def may_import_by_value(source: bytes, has_same_code: bool) -> bool:
    """The usual ways to read data do no harm where only data differs."""
    names = set(names_imported(source, ""))
    used = {ast.unparse(node) for node in ast.walk(ast.parse(source))
            if isinstance(node, (ast.Attribute, ast.Name))}
    if has_same_code:
        names.discard("pickle")
        parts = {name.split(".")[1] for name in names | used if name.startswith("importlib.")}
        if parts and parts <= READERS:
            names.discard("importlib")
    return bool(names & {*IMPORTERS, "sys.modules"} or used & {"sys.modules", "__import__"})


def may_hand_over_data(source: bytes, files: set[str]) -> bool:
    """Whether it uses anything from those files, other than in a reaction."""
    tree, bound = ast.parse(source), set()
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            bound |= {each.asname or each.name.partition(".")[0] for each in node.names if each.name in files}
        elif isinstance(node, ast.ImportFrom) and files & set(names_imported(ast.unparse(node).encode(), "")):
            bound |= {each.asname or each.name for each in node.names}
        elif isinstance(node, ast.FunctionDef) and any(
                isinstance(each, ast.Call) and ast.unparse(each.func).rpartition(".")[2] == "on"
                for each in node.decorator_list):
            node.body = []
    return "*" in bound or any(isinstance(node, ast.Name) and node.id in bound for node in ast.walk(tree))


class Version(Module):
    def __init__(self, kept: Path, present: Module, must_share: bool = False) -> None:
        self.home = present.file.parent
        super().__init__(kept, DataView(present.file, kept.parent, has_hosts_data=True))
        self.present = present
        self.folder = kept.with_name("with")
        self.top_level = ModuleType(f"<{kept.parent.name}>")
        self.files = {file for file in self.folder.rglob("*") if file.is_file()}
        self.unrun: set[Path] = set()
        shared = {self.folder / name: read(file) for name, file in present.kept_files().items()}
        self.can_share = all(shared.get(file) == read(file) for file in self.files)
        own = self.view.own
        has_other_data = self.view.changed if own is None else own != present.view.own_data()
        if self.can_share and not present.set_aside and (must_share or not has_other_data):
            self.names, self.own_files = present.names, present.own_files
        else:
            self.prefix = f"{self.top_level.__name__}."

    def shown_file(self) -> Path:
        return self.present.file

    def run(self) -> None:
        root, path = self.top_level.__name__, list(sys.path)

        def start_afresh() -> None:
            for name in [each for each in list(sys.modules) if each.startswith(root)]:
                del sys.modules[name]
            sys.path[:] = path
            if self.prefix:
                self.unrun, self.own_files = set(self.files), {}

        start_afresh()
        private_names.pop(root, None)
        if self.prefix:
            for file in self.file, *self.unrun:
                if file.suffix != ".py" or may_import_by_value(read(file), self.can_share):
                    raise DeclarationError(f"it cannot run beside other files, since {file.name} is an "
                                           "extension or may import files without an import statement")
            private_names[root] = self.is_private
            private_pickles[root] = pickle_for(self.prefix, self.is_private)
        sys.meta_path.insert(0, self)
        try:
            self.view.run(self.run_file, start_afresh)
        finally:
            sys.meta_path.remove(self)
            sys.path[:] = path
        if self.can_share and not any(map(self.needs_a_copy, self.unrun)):
            self.unrun.clear()  # A handler that imports one gets the shared file.
        if self.unrun:
            raise DeclarationError("it cannot run beside other files, since no top level imports "
                                   + min(self.unrun).name)
        self.require_own_data()

    def needs_a_copy(self, file: Path) -> bool:
        return any(self.prefix + name in sys.modules
                   for name in (*file.relative_to(self.folder).parent.parts, *names_imported(read(file), "")))

    def require_own_data(self) -> None:
        """What it has not read itself, it has from something that ran for the present version."""
        seen = self.present.view.own_data() | self.view.own_data()
        for name, content in (self.view.own or {}).items():
            if seen.get(name, content_of(self.home / name) if self.prefix else None) != content:
                raise DeclarationError(f"it cannot run beside other data, since it does not read {name} anew")

    def would_share_other_data(self) -> bool:
        files, own = set(self.present.own_files.values()), self.view.own
        if self.present.set_aside:
            return True
        if own not in (None, self.present.view.own_data()) and may_hand_over_data(
                self.source, set(self.present.own_files)):
            return True
        return own is not None and any(
            own.get(look.path.relative_to(self.home)) != look.content for look in self.present.view.looks
            if look.content is not None and look.callers & files and self.view.may_be_own(look.path))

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


def run_version(kept: Path, present: Module) -> Version:
    version = Version(kept, present)
    try:
        version.run()
    except Exception:  # A file may also fail because it runs a second time.
        if not (version.prefix and version.can_share) or version.would_share_other_data():
            raise
        version = Version(kept, present, must_share=True)
        version.run()
    return version
