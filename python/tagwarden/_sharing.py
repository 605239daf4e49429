"""Loads modules one after another. They share a file that both import, unless it would read them other data.

That happens where kept code has brought its data, and a module with a sink must have its host's.
"""

import ast
import sys
from collections.abc import Iterable
from pathlib import Path
from types import ModuleType

from ._beside import may_import_by_value
from ._data_files import DataView
from ._modules import Module, loaded, names_imported
from ._sources import found, normal, read
from .errors import DeclarationError


def top_of(name: str) -> str:
    return name.partition(".")[0]


def imports_any(source: bytes, name: str, tops: set[str]) -> bool:
    """`name` is that of the file."""
    return any(top_of(each) in tops for each in names_imported(source, name))


def files_among(module: Module, tops: set[str]) -> set[Path]:
    return {file for name, file in module.own_files.items() if top_of(name) in tops} - module.set_aside


def unfit_imports(module: Module, view: DataView) -> set[str]:
    """The top-level names of the module's files that hold other data than the view has, or import such."""
    if module.view.own is None and view.own is None:
        return set()
    files = {name: file for name, file in module.own_files.items() if file not in module.set_aside}
    looks = list(filter(module.view.has_read_or_missed, module.view.looks))
    tops = {top_of(name) for name, file in files.items() for look in looks
            if file in look.callers and view.differs_from(look, file in look.top_levels)}
    while more := {top_of(name) for name, file in files.items()
                   if tops and imports_any(read(file), name, tops)} - tops:
        tops |= more
    return tops


def imports_late(module: Module, tops: set[str]) -> bool:
    """Whether a handler may import one of them, and so get whichever run `sys.modules` has."""
    for name, file in ("", module.file), *module.own_files.items():
        if file.suffix != ".py":
            continue
        functions = [ast.unparse(node).encode() for node in ast.walk(ast.parse(read(file)))
                     if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef))]
        if may_import_by_value(read(file), True) or any(imports_any(each, name, tops) for each in functions):
            return True
    return False


def take_imports(tops: set[str]) -> dict[str, ModuleType]:
    return {name: sys.modules.pop(name) for name in list(sys.modules) if top_of(name) in tops}


def run_with_its_data(module: Module, earlier: Iterable[Module]) -> None:
    tops = {top for each in earlier for top in unfit_imports(each, module.view)}
    taken = take_imports(tops)
    places = {name: found.pop(name) for name in taken if name in found}
    try:
        module.run()
    finally:
        found.update(places | found)
    for each in earlier:  # One that has yet to import it.
        tops |= {top for top in unfit_imports(module, each.view)
                 if files_among(each, {top}) and not any(top_of(name) == top for name in each.imported)}
    sharers = [each for each in earlier if files_among(each, tops)]
    if not files_among(module, tops) or any(imports_late(each, tops) for each in sharers):
        if files_among(module, tops) and imports_late(module, tops):
            raise DeclarationError(f"it shares {min(tops)!r} with {sharers[0].file.name}, but needs other "
                                   "data there: import that only at top levels, or give this host the data "
                                   "that was applied")
        take_imports(tops)
        sys.modules.update(taken)
        sharers = [module]
    for each in sharers:
        each.set_aside |= files_among(each, tops)


def load_module(file: Path, kept: Path | None = None) -> Module:
    """`kept` is the folder of the copy that runs in its place."""
    if (file := normal(file)) not in loaded:
        module = Module(file, DataView(file, kept))
        run_with_its_data(module, loaded.values())
        loaded[file] = module
    return loaded[file]
