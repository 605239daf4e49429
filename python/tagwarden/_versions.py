"""What a file of federates is made of, and how an earlier version of it runs beside the present one."""

import ast
import builtins
import importlib.machinery
import importlib.util
import sys
import typing
from collections.abc import Sequence
from pathlib import Path
from types import ModuleType
from typing import Any


def imported_by(file: Path) -> typing.Iterator[str]:
    """The top-level names in its import statements, wherever they stand."""
    try:
        tree = ast.parse(file.read_bytes())
    except (SyntaxError, ValueError):  # An extension, or a file that nothing can import.
        return
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name.partition(".")[0] for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            yield node.module.partition(".")[0]


def files_of(name: str, folder: Path) -> list[Path]:
    """Of the module or the whole package that the name stands for, if that lies in the folder."""
    try:
        spec = importlib.util.find_spec(name)
    except ValueError:  # Such as __main__.
        return []
    if spec is None or name == "tagwarden":
        return []
    if spec.submodule_search_locations is None:
        return [Path(spec.origin)] if spec.origin and Path(spec.origin).parent == folder else []
    if str(folder / name) not in spec.submodule_search_locations:
        return []
    return [file for file in (folder / name).rglob("*") if file.suffix in (".py", ".so") and file.is_file()]


def companions_of(file: Path) -> set[Path]:
    """The files beside it that it imports, directly or not."""
    names: set[str] = set()
    found: set[Path] = set()
    unread = [file]
    while unread:
        for name in set(imported_by(unread.pop())) - names:
            names.add(name)
            files = files_of(name, file.parent)
            found.update(files)
            unread += files
    return found


class KeptVersion:
    """Runs a kept file. Its import statements, and its companions', find the companions kept with it."""

    def __init__(self, file: Path, home: Path) -> None:
        """Data files are not kept, so `__file__` points into `home`, where the present version is."""
        self.file = file
        self.home = home
        self.folder = file.parent / "with"
        self.package = f"<{self.folder}>".replace(".", "_")
        self.names = {entry.name.partition(".")[0] for entry in self.folder.glob("*")}
        self.builtins = {**vars(builtins), "__import__": self.run_import}

    def run(self) -> ModuleType:
        package = sys.modules[self.package] = ModuleType(self.package)
        package.__path__ = [str(self.folder)]
        sys.meta_path.insert(0, self)
        name = f"<{self.file}>".replace(".", "_")
        module = sys.modules[name] = ModuleType(name)
        KeptLoader(name, self.file, self.home / self.file.name, self).exec_module(module)
        return module

    def run_import(self, name: str, globals: Any = None, locals: Any = None, fromlist: Sequence[str] = (),
                   level: int = 0) -> ModuleType:
        top = name.partition(".")[0]
        if level or top not in self.names:
            return __import__(name, globals, locals, fromlist, level)
        module = __import__(f"{self.package}.{name}", globals, locals, fromlist)
        return module if fromlist else sys.modules[f"{self.package}.{top}"]

    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: ModuleType | None = None) -> importlib.machinery.ModuleSpec | None:
        if not name.startswith(f"{self.package}."):
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        if spec and spec.origin and spec.origin.endswith(".py"):
            file = Path(spec.origin)
            spec.loader = KeptLoader(name, file, self.home / file.relative_to(self.folder), self)
        return spec


class KeptLoader(importlib.machinery.SourceFileLoader):
    def __init__(self, name: str, file: Path, seems_at: Path, version: KeptVersion) -> None:
        super().__init__(name, str(file))
        self.given = {"__builtins__": version.builtins, "__file__": str(seems_at)}

    def exec_module(self, module: ModuleType) -> None:
        vars(module).update(self.given)
        super().exec_module(module)
