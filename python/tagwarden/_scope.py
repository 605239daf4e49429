from types import TracebackType
from typing import TypeVar

Own = TypeVar("Own", bound="Scoped")


class Scoped:
    """Is closed at the end of a `with` block."""

    def close(self) -> None:
        raise NotImplementedError

    def _finish(self) -> None:
        """Comes first, if the block ends without an exception."""

    def __enter__(self: Own) -> Own:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        try:
            if kind is None:
                self._finish()
        finally:
            self.close()
