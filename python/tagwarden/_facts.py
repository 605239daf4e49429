"""What a type's saved bytes mean. See Fact in tagwarden/schema.hpp."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from ._core import Form, Kind
from ._shapes import Shape, name_of, shape_of

PARAMS = "its Params"  # Stands for the port in their facts, as in tagwarden/module.hpp.


def facts_of(hint: Any, port: str = "") -> Iterator[tuple[str, str, str]]:
    """With no `port`, the hint is a state's."""
    for path, shape in parts_of(shape_of(hint, name_of(hint), ()), ""):
        if not port:
            yield port, path, layout_of(shape)
        elif shape.form == Form.mapping:
            yield port, f"{path} keys", "distinct"  # For an ingress port to check.
        members = members_of(shape.python_type) if shape.form == Form.member else []
        namesakes = Counter(member.name.lower() for member in members)
        for member in members:
            number = str(int(member.value))
            # In lower case, as C++ mostly has them.
            yield port, f"{path} value {number}", member.name.lower()
            if namesakes[member.name.lower()] == 1:
                yield port, f"{path} name {member.name.lower()}", number
            yield port, f"{path} spelling {member.name}", number  # Tells mW from MW.
        if shape.form == Form.member and port not in ("", PARAMS):
            for topic, sense in further_names(shape.python_type):
                yield port, f"{path} {topic}", sense


def members_of(kind: Any) -> list[Any]:
    """A Flag does not list its zero. Its masks stay out, since they grow with its bits."""
    listed = list(kind)
    zero = [member for member in kind.__members__.values() if member.value == 0 and member not in listed]
    return listed + zero[:1]


def further_names(kind: Any) -> Iterator[tuple[str, str]]:
    """What else the other end of a connection may call the enum's numbers."""
    yield "called", kind.__name__
    listed = {member.name for member in members_of(kind)}
    for name, member in kind.__members__.items():
        number = str(int(member.value))
        if member.name not in listed:  # A mask goes by its number, so that new code may widen it.
            yield f"mask {number}" if name == member.name else f"mask {number} {name}", name
        elif name not in listed:
            yield f"alias {name}", number


def facts_for_client(hint: Any) -> list[tuple[str, str]]:
    """Subjects and senses, which a port's must not contradict."""
    return [] if hint is None else [(subject, sense) for _, subject, sense in facts_of(hint, "message")]


def parts_of(shape: Shape, path: str) -> Iterator[tuple[str, Shape]]:
    yield path, shape
    for child in shape.children:
        yield from parts_of(child, f"{path}.{child.field}" if shape.kind == Kind.record else f"{path}[]")


def layout_of(shape: Shape) -> str:
    if shape.kind == Kind.record:
        kind = "{" + ", ".join(child.field for child in shape.children) + "}"
    else:
        kind = f"an array of {shape.count}" if shape.kind == Kind.array else shape.kind.name
    return kind if shape.form in (Form.plain, Form.member, Form.dataclass) else f"{kind} ({shape.form.name})"
