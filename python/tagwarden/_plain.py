"""A call of an async function or a generator runs none of its body, and nothing here would resume it."""

import inspect
from types import AsyncGeneratorType, CoroutineType, GeneratorType

MUST_RUN = "must run to its end, so it cannot be async or yield"


def is_plain(function: object) -> bool:
    return not (inspect.iscoroutinefunction(function) or inspect.isgeneratorfunction(function)
                or inspect.isasyncgenfunction(function))


def require_finished(result: object) -> None:
    """For one that a lambda or a decorator hid until it was called."""
    if isinstance(result, CoroutineType | GeneratorType | AsyncGeneratorType):
        raise TypeError(f"{getattr(result, '__name__')} {MUST_RUN}")
