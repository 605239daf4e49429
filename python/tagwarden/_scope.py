from types import TracebackType
from typing import TypeVar

Own = TypeVar("Own", bound="Scoped")


class Scoped:
    """Is closed at the end of a `with` block."""

    def close(self) -> None:
        raise NotImplementedError

    def _finish(self, error: BaseException | None) -> None:
        """Comes first. `error` is what ends the block, if anything."""

    def __enter__(self: Own) -> Own:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        try:
            self._finish(error)
        finally:
            self.close()
