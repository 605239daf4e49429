"""What the `presence` output of an ingress port sends."""

import enum
from dataclasses import dataclass
from typing import Annotated

from .values import u8


class Sign(enum.IntEnum):
    """A sign-on, or the reason for a sign-off."""

    ON = 0
    LEFT = 1
    PARKED = 2
    FORCED = 3
    EXPIRED = 4
    UNHEARD = 5


@dataclass(frozen=True)
class Presence:
    sign: Annotated[Sign, u8]
    holder: str
