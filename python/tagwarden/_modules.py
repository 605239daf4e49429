"""Runs a module's main file as Python runs a script, in the folder that has the module's files."""

import ast
import contextlib
import contextvars
import hashlib
import importlib.util
import os
import sys
from collections.abc import Iterator
from importlib import machinery
from pathlib import Path
from types import CodeType, ModuleType

from ._contexts import modules_named, run_top_level
from ._import_hook import watch_imports
from .errors import DeclarationError

OUTSIDE = "^"  # A module from before format 6 has here what it imported from outside its folder.
INSTALLED = frozenset(sys.path)

files_run: list[bytes] = []


class Loader(machinery.SourceFileLoader):
    """It reads no bytecode, which may be of another version with the same size and time."""

    def get_code(self, fullname: str) -> CodeType:
        files_run.append(os.fsencode(self.path))
        code: CodeType = compile(self.get_data(self.path), self.path, "exec", dont_inherit=True)
        return code


def names_imported(tree: ast.AST, package: str) -> Iterator[str]:
    """By its import statements, wherever they stand."""
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (name for alias in node.names for name in modules_named(alias.name, ()))
        elif isinstance(node, ast.ImportFrom):
            with contextlib.suppress(ImportError):
                base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                yield from modules_named(base, [alias.name for alias in node.names])


def file_for(name: str) -> Path | None:
    """The one that an import would run if nothing had been imported yet. It runs none."""
    spec, folders = None, sys.path
    for part in name.split("."):
        if not (spec := machinery.PathFinder.find_spec(part, folders)):
            break
        folders = list(spec.submodule_search_locations or ())
    return Path(spec.origin) if spec and spec.origin else None


class Module:
    def __init__(self, file: Path, home: Path, declared: list[bytes] | None) -> None:
        """Only in its author's folder is it told which files are `declared`."""
        self.file = file
        self.home = home
        self.is_kept = declared is None
        self.declared = {file, *(home / os.fsdecode(name) for name in declared or ())}
        # Alike on every host and in a replay, since a class's name can reach a message.
        self.top_level = ModuleType(f"<{hashlib.sha256(file.read_bytes()).hexdigest()[:16]}>")
        self.context = contextvars.Context()  # Such as `decimal`'s, which would otherwise be the thread's.
        self.imported: frozenset[str] = frozenset()  # While its top level ran.
        self.settled: frozenset[str] = frozenset()  # All of `sys.modules` once it had.
        self.path: list[str] | None = None  # `sys.path` then.

    def owns(self, path: object) -> bool:
        """Its author's folder may also hold a virtual environment."""
        place = Path(os.path.abspath(path)) if isinstance(path, str | Path) else None
        if not place or not place.is_relative_to(self.home):
            return False
        return not any(self.home in Path(each).parents and place.is_relative_to(each) for each in INSTALLED)

    def run(self) -> None:
        name = self.top_level.__name__
        self.top_level.__file__ = str(self.home / self.file.name)
        loader = self.top_level.__loader__ = Loader(name, str(self.file))
        sys.modules[name] = self.top_level
        sys.path[:] = [str(self.home), *sys.path, *map(str, sorted(self.home.glob(f"{OUTSIDE}/*")))]
        sys.path_hooks.insert(0, self.finder_for)
        watch_imports()
        earlier = set(sys.modules)
        folder = os.open(".", os.O_PATH)  # A sink goes on in its node's.
        try:
            os.chdir(self.home)
            self.imported = self.context.run(run_top_level, lambda: loader.exec_module(self.top_level))
        except Exception:
            self.check_imports(earlier)  # A namesake may be why.
            raise
        finally:
            os.chdir(folder)
            os.close(folder)
        self.settled, self.path = frozenset(sys.modules), list(sys.path)
        self.check_imports(earlier)

    def finder_for(self, entry: str) -> machinery.FileFinder:
        folder = Path(os.path.abspath(entry))
        if self.is_kept and not self.owns(folder) and self.is_earlier_place(entry):
            # The longest end of that path that is a folder among the kept files.
            ends = (self.home / folder.relative_to(above) for above in (*reversed(folder.parents), folder))
            folder = next(filter(Path.is_dir, ends))
        if not self.owns(folder) or not folder.is_dir():
            raise ImportError
        return machinery.FileFinder(str(folder),
                                    (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
                                    (Loader, machinery.SOURCE_SUFFIXES))

    def is_earlier_place(self, entry: str) -> bool:
        """Before format 6, a top level could put any folder on `sys.path`. What it imported there is kept."""
        return (entry in (self.path or sys.path) and entry not in INSTALLED and not os.path.isfile(entry)
                and not {"site-packages", "dist-packages"} & set(Path(entry).parts))

    def check_imports(self, earlier: set[str]) -> None:
        """Reads each of its files that it may import, so that none that only a handler needs is missed."""
        unread, seen = [("", self.file)], set[str]()
        while unread and not self.is_kept:
            package, file = unread.pop()
            try:
                tree = ast.parse(file.read_bytes())
            except (SyntaxError, ValueError):  # An extension, or a file that nothing can import.
                continue
            self.warn_of_files_named(tree, file)
            for name in sorted(set(names_imported(tree, package)) - seen):
                seen.add(name)
                if not (found := file_for(name)) or not self.owns(found):
                    continue
                if name in earlier:
                    raise DeclarationError(f"by {name!r} {file.name} means {found}, but Python has a module "
                                           "of that name: rename the file")
                unread.append((name if found.stem == "__init__" else name.rpartition(".")[0], found))

    def warn_of_files_named(self, tree: ast.Module, file: Path) -> None:
        """A handler that seeks an undeclared file finds none, and may then take a default unnoticed."""
        parts = [each for each in tree.body if not isinstance(each, ast.ClassDef)
                 or not any(ast.unparse(base).endswith("Sink") for base in each.bases)]
        for text in sorted({node.value for part in parts for node in ast.walk(part)
                            if isinstance(node, ast.Constant) and isinstance(node.value, str)}):
            named = Path(os.path.abspath(self.home / text))
            if self.owns(named) and os.path.isfile(named) and named not in self.declared:
                print(f"{file}: warning: it names {text}, which does not exist for its federates unless "
                      "`files` has it", file=sys.stderr)
