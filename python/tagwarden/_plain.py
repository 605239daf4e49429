"""A call of an async function or a generator runs none of its body, and nothing here would resume it."""

import functools
import inspect
from types import AsyncGeneratorType, CoroutineType, GeneratorType

MUST_RUN = "must run to its end, so it cannot be async or yield"


def is_plain(function: object) -> bool:
    while isinstance(function, functools.partial):
        function = function.func
    return not any(inspect.iscoroutinefunction(each) or inspect.isgeneratorfunction(each)
                   or inspect.isasyncgenfunction(each) for each in (function, type(function).__call__))


def require_finished(result: object) -> None:
    """For one that a lambda or a decorator hid until it was called."""
    if isinstance(result, CoroutineType | GeneratorType | AsyncGeneratorType):
        raise TypeError(f"{getattr(result, '__name__')} {MUST_RUN}")
