"""What the audit hook of a federates' child needs from Python. The hook is in python/child/confinement.cpp.

Some of the standard library's C functions open files without an audit event, so they are given one here.
"""

import _imp
import contextlib
import functools
import operator
import os
import posix
import site
import sys
from collections.abc import Callable
from importlib.machinery import BuiltinImporter, ExtensionFileLoader
from pathlib import Path
from types import ModuleType
from typing import Any

from ._core import set_on_type

Audit = Callable[..., None]


class Refused(BaseException):
    """The call has failed, whether or not this is caught."""


def reads(*paths: object) -> None:
    for path in paths:
        sys.audit("open", path, None, os.O_RDONLY)


def loads_chain(context: object, certfile: object, keyfile: object = None, password: object = None) -> None:
    reads(certfile, keyfile)


def loads_authorities(context: object, cafile: object = None, capath: object = None, *_: object,
                      **__: object) -> None:
    reads(cafile, capath)


def opens_database(name: Any, flags: str = "r", mode: int = 0, /, suffixes: tuple[str, ...] = ("",)) -> None:
    access = os.O_RDONLY if flags.startswith("r") else os.O_RDWR | os.O_TRUNC * flags.startswith("n")
    for suffix in suffixes:
        sys.audit("open", os.fsdecode(name) + suffix, None, access)


def makes(path: Any, *_: object, dir_fd: int | None = None, **__: object) -> None:
    sys.audit("open", within(dir_fd, path), None, os.O_WRONLY)


def within(folder: int | None, path: Any) -> Any:
    return path if folder is None else os.path.join(f"/proc/self/fd/{folder}", os.fsdecode(path))


AUDITS: dict[str, dict[str, Audit]] = {
    "posix": {"mkfifo": makes, "mknod": makes},
    "_posixsubprocess": {"fork_exec": lambda words, *_: sys.audit("os.exec", None, words, None)},
    "_dbm": {"open": functools.partial(opens_database, suffixes=(".db", ".dir", ".pag"))},
    "_gdbm": {"open": opens_database},
    "_ssl": {"_SSLContext.load_cert_chain": loads_chain,
             "_SSLContext.load_verify_locations": loads_authorities,
             "_test_decode_cert": reads},
    "readline": {"read_history_file": lambda file=None: reads(file or os.path.expanduser("~/.history")),
                 "read_init_file": lambda file=None: reads(file or os.path.expanduser("~/.inputrc")),
                 "write_history_file": lambda file=None: makes(file),
                 "append_history_file": lambda _, file=None: makes(file)},
    "_tkinter": {"create": lambda *_: sys.audit("os.system", "Tcl")},
}


def audited(function: Any, audit: Audit) -> Any:
    @functools.wraps(function)
    def call(*arguments: Any, **options: Any) -> Any:
        audit(*arguments, **options)
        return function(*arguments, **options)
    return call


def add_audits(module: ModuleType) -> None:
    for place, audit in AUDITS.get(module.__name__, {}).items():
        owner, _, attribute = place.rpartition(".")
        if owner:
            kind = getattr(module, owner)
            set_on_type(kind, attribute, audited(getattr(kind, attribute), audit))
        else:
            setattr(module, attribute, audited(getattr(module, attribute), audit))


def exec_module(module: ModuleType) -> None:
    """What both loaders of C modules do, and then the audits."""
    _imp.exec_dynamic(module)
    add_audits(module)


def installed() -> list[str]:
    """The folders of Python's own modules and of packages."""
    places = [os.path.dirname(os.__file__), os.path.dirname(__file__), *site.getsitepackages()]
    if sys.prefix != sys.base_prefix:
        places += [f"{sys.prefix}/lib", f"{sys.prefix}/share"]
    if site.ENABLE_USER_SITE:
        places.append(site.getusersitepackages())
    return places + [each for each in sys.path
                     if os.path.basename(each) in ("site-packages", "dist-packages")]


plain_open, plain_listdir, plain_scandir = os.open, os.listdir, os.scandir


def open_by_path(path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
    """Its event leaves `dir_fd` out."""
    return plain_open(within(dir_fd, path), flags, mode)


def list_in_order(path: Any = None) -> list[str]:
    """Each node's disk would give another order."""
    return sorted(plain_listdir(path))


class ScanInOrder(contextlib.AbstractContextManager["ScanInOrder"]):
    def __init__(self, path: Any = None) -> None:
        self.entries = iter(sorted(plain_scandir(path), key=operator.attrgetter("name")))

    def __iter__(self) -> "ScanInOrder":
        return self

    def __next__(self) -> os.DirEntry[str]:
        return next(self.entries)

    def close(self, *_: object) -> None:
        self.entries = iter(())

    __exit__ = close


def install() -> None:
    stand_ins = {"open": open_by_path, "listdir": list_in_order, "scandir": ScanInOrder}
    vars(posix).update(stand_ins)
    for name in AUDITS.keys() & sys.modules.keys():
        add_audits(sys.modules[name])
    for name in *stand_ins, *AUDITS["posix"]:
        for supported in os.supports_dir_fd, os.supports_fd:
            if getattr(os, name) in supported:
                supported.add(getattr(posix, name))
        setattr(os, name, getattr(posix, name))
    for loader in BuiltinImporter, ExtensionFileLoader:
        setattr(loader, "exec_module", staticmethod(exec_module))
    # A `.pth` file may add a folder that is no part of the installation, as for `pip install --editable`.
    sys.path[:] = [each for each in sys.path
                   if any(Path(each).is_relative_to(folder) for folder in installed())]
