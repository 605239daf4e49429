"""What a reader with `when_full = "gap"` is told of the messages that were dropped for it."""

from typing import NamedTuple

from .time import Tag


class Gap(NamedTuple):
    messages: int  # With any that the reader had got, but not yet confirmed.
    first: Tag  # The least and the greatest of their tags.
    last: Tag
