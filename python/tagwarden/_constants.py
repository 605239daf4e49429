"""Names a module's tuples and frozen dataclasses, so that a saved state can say which of them it holds."""

import collections
import contextlib
import functools
import hashlib
import sys
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any

from ._core import Form
from ._facts import parts_of as shapes_in
from ._import_hook import import_if_there
from ._modules import Loader, Module
from ._shapes import name_of, shape_of

PLAIN = {bool, int, float, str, bytes, type(None)}
COLLECTIONS: tuple[Any, ...] = (tuple, list, set, frozenset)
LONGEST_PATH = 120
WITHOUT_CONSTANTS = {"tagwarden", *sys.stdlib_module_names}


def is_frozen(kind: type) -> bool:
    return issubclass(kind, tuple) or getattr(vars(kind).get("__dataclass_params__"), "frozen", False)


def attributes_of(value: Any) -> Any:
    """It runs none of the object's own code."""
    with contextlib.suppress(AttributeError, TypeError):
        return object.__getattribute__(value, "__dict__")
    return {}


def is_own_file(attributes: Any) -> bool:
    return type(attributes.get("__loader__")) is Loader


def is_own(kind: type) -> bool:
    return is_own_file(attributes_of(sys.modules.get(kind.__module__)))


def members_of(attributes: Any) -> Iterator[tuple[str, Any]]:
    return ((f".{name}", value) for name, value in list(attributes.items())
            if name == "__init__" or not str(name).startswith("__"))


def parts_of(value: Any) -> Iterator[tuple[str, Any]]:
    kind = type(value)
    if issubclass(kind, ModuleType):
        yield from parts_of_module(attributes_of(value))
    elif issubclass(kind, type):
        for base in value.__mro__:
            yield from (part for part in members_of(vars(base)) if is_own(base) or is_frozen(type(part[1])))
    elif kind is FunctionType:
        if is_own_file(value.__globals__):
            yield from ((f"().default[{n}]", each) for n, each in enumerate(value.__defaults__ or ()))
            yield from members_of(value.__kwdefaults__ or {})
            yield from (("()", value.__code__), ("().module", sys.modules.get(value.__globals__["__name__"])))
    elif kind is CodeType:
        yield from ((f"[{n}]", each) for n, each in enumerate(value.co_consts))
    elif kind in (staticmethod, classmethod, property):
        yield "", value.fget if kind is property else value.__func__
    elif issubclass(kind, dict) or kind is MappingProxyType:
        for n, (key, each) in enumerate(list(dict.items(value) if issubclass(kind, dict) else value.items())):
            yield f".key[{n}]", key
            yield f"[{key!a}]" if type(key) is str else f"[{n}]", each
    elif base := next((each for each in COLLECTIONS if issubclass(kind, each)), None):
        yield from ((f"[{n}]", each) for n, each in enumerate(list(base.__iter__(value))))
    elif hasattr(kind, "__dataclass_fields__"):
        for name in kind.__dataclass_fields__:
            with contextlib.suppress(AttributeError):
                yield f".{name}", object.__getattribute__(value, name)
    elif is_own(kind):
        yield from members_of(attributes_of(value))


def parts_of_module(attributes: Any) -> Iterator[tuple[str, Any]]:
    """An installed package is only skimmed, or the walk would cover the whole interpreter."""
    inside = f"{attributes.get('__name__')}."
    for name, value in members_of(attributes):
        kind = type(value)
        if (is_own_file(attributes) or is_frozen(value if issubclass(kind, type) else kind)
                or kind is ModuleType and str(vars(value).get("__name__")).startswith(inside)):
            yield name, value


def shortened(path: str) -> str:
    """Or the paths in a linked list would take the square of its length."""
    if len(path) <= LONGEST_PATH:
        return path
    return "#" + hashlib.sha256(path.encode(errors="surrogatepass")).hexdigest()[:24]


def constants_from(roots: dict[str, object], is_wanted: Callable[[type], bool],
                   searched: Iterable[object] = ()) -> dict[str, object]:
    """By their paths from the roots, the shortest first. One may have several."""
    constants = {name: root for name, root in roots.items() if is_wanted(type(root))}
    seen = {id(root): root for root in (*roots.values(), *searched)}
    unread = collections.deque(roots.items())
    while unread:
        path, whole = unread.popleft()
        for step, part in parts_of(whole):
            if (kind := type(part)) in PLAIN:
                continue
            if is_wanted(kind):
                constants.setdefault(shortened(path + step), part)
            if id(part) not in seen and not (kind in COLLECTIONS and PLAIN.issuperset(map(type, part))):
                seen[id(part)] = part
                unread.append((shortened(path + step), part))
    return constants


def constants_in(root: object, name: str) -> dict[str, object]:
    return constants_from({name: root}, is_frozen)


class ModuleConstants:
    """A file joins the end of `sys.modules` once it has run, so a constant's maker names it first."""

    def __init__(self, module: Module, kinds: frozenset[type]) -> None:
        self.module = module
        self.kinds = kinds
        self.files: dict[str, object] = {f"<{name}>": each for name, each in list(sys.modules.items())
                                         if module.owns(attributes_of(each).get("__file__"))
                                         and each is not module.top_level} | {"": module.top_level}
        self.at_start = constants_from(self.files, kinds.__contains__)
        self.later: dict[str, object] = {}

    def of_later_imports(self) -> dict[str, object]:
        files: dict[str, object] = {
            f"<{name}>": each for name, each in list(sys.modules.items())
            if name not in self.module.settled and f"<{name}>" not in self.files
            and attributes_of(each).get("__file__")
            and name.partition(".")[0] not in WITHOUT_CONSTANTS}
        if files:
            searched = [part for each in self.files.values()
                        for part in (each, *attributes_of(each).values())]
            self.later |= constants_from(files, self.kinds.__contains__, searched)
            self.files |= files
        return self.later


constants_of = functools.cache(ModuleConstants)


def import_file_of(constant: str) -> None:
    """It may be one that only a handler imports."""
    if constant.startswith("<"):
        import_if_there(constant[1:].partition(">")[0])


def constants_for(state: Any, module: Module) -> ModuleConstants | None:
    """Those that a state of that type could hold. None if it has no place for any."""
    shapes = shapes_in(shape_of(state, name_of(state), ()), "")
    kinds = {shape.python_type or tuple for _, shape in shapes if shape.form in (Form.tuple, Form.frozen)}
    return constants_of(module, frozenset(kinds)) if kinds else None
