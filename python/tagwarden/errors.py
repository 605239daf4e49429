"""What the package raises, besides TypeError and ValueError for a value that does not fit its type."""


class Error(Exception):
    """The base of them all."""


class ClientError(Error):
    """Trying again will not help: a name is unknown, a type does not match, a cursor is too old."""


class Unavailable(ClientError):
    """No progress for the client's whole timeout. It goes on trying, and the call may be made again."""


class ReplayIncomplete(ClientError):
    """That cannot be saved until the rest of a replay has been sent. The publisher can go on."""


class PoolFull(ClientError):
    """Every seat of the pool is taken just now. The publisher can go on, and may ask again."""


class MessageRefused(ClientError):
    """The message with this `number` was refused for good, and is not saved."""

    def __init__(self, reason: str, number: int) -> None:
        super().__init__(reason, number)
        self.reason = reason
        self.number = number

    def __str__(self) -> str:
        return self.reason


class DecodeError(Error):
    """Bytes are not a value of the type that they were read as."""


class DeclarationError(Error):
    """A type cannot be encoded, or a federate's declaration breaks a rule."""


class ReactionError(Error):
    """A handler broke a rule, such as writing an output twice at one tag."""
