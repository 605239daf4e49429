"""One holder's tenure of a seat."""

from dataclasses import dataclass

from .errors import ClientError
from .time import Tag


@dataclass(frozen=True)
class Seat:
    pool: str
    holder: str
    since: Tag  # Of the sign-on. It is the same when the holder asks again.
    first_tag: Tag  # The first that all its ports took, when the holder asked.
    members: list[str]

    def name_of(self, port: str) -> str:
        """Makes "guard[17].brake" of "guard.brake", and "pose[17]" of "pose"."""
        bank, dot, output = port.partition(".")
        for member in self.members:
            if member.partition("[")[0] == bank:
                return member + dot + output
        raise ClientError(f"a seat of {self.pool} has no {bank}")
