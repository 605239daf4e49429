"""A federate's state, as `tagwarden history` shows it."""

import dataclasses
import enum
import json
import math
from collections.abc import Mapping, Sequence, Set


def as_json(state: object) -> str:
    return json.dumps(_shown(state))


def _shown(value: object) -> object:
    if isinstance(value, enum.Enum):
        return value.name
    if dataclasses.is_dataclass(value):
        return {field.name: _shown(getattr(value, field.name)) for field in dataclasses.fields(value)}
    if value is None or isinstance(value, int | str) or isinstance(value, float) and math.isfinite(value):
        return value
    if isinstance(value, Mapping):
        return {str(_shown(key)): _shown(item) for key, item in value.items()}
    if isinstance(value, Sequence | Set):
        return [_shown(item) for item in value]
    return str(value)
