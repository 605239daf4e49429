"""Runs a whole federation on logical time, under any test framework."""

import json
import os
import socket
import subprocess
from collections.abc import Iterable
from types import TracebackType
from typing import Any, NamedTuple, Self

from .errors import Error
from .presence import Sign
from .seat import Seat
from .time import Tag, never


class SimulationError(Error):
    """A name or an input is wrong, or a federate has failed."""


class Tagged(NamedTuple):
    tag: Tag
    value: Any


class Simulation:
    """Its clock starts at zero, and only `run_to` moves it. An input arrives at the clock's time, so it is
    late if the clock is past its tag. No sink or driver runs. Values are as in the JSON of `publish` and
    `tail`."""

    def __init__(self, file: str | os.PathLike[str], *, nodes: int = 1,
                 cluster: str | os.PathLike[str] | None = None, outputs: Iterable[str] = (),
                 program: str | os.PathLike[str] = "tagwarden") -> None:
        """Pins and "auto" maxwaits depend on `nodes`, or on a `cluster` file. If `outputs` are given, only
        those are kept."""
        ours, theirs = socket.socketpair()
        with ours, theirs:
            try:
                self._process = subprocess.Popen(
                    [program, "simulate", "--for-tests",
                     f"--cluster={os.fspath(cluster)}" if cluster else f"--nodes={nodes}",
                     *(f"--tail={pattern}" for pattern in outputs), os.path.abspath(file)],
                    stdin=theirs.fileno())
            except OSError as error:
                raise SimulationError(f"cannot run {program}: {error.strerror}") from error
            self._socket = ours.dup()
        try:
            self._answer()
        except SimulationError:
            self.close()
            raise

    def send(self, port: str, value: object, tag: Tag | int | None = None) -> None:
        """`tag` is for a port with `tags = "client"`."""
        self._ask(port=port, value=value, **({} if tag is None else {"tag": _text_of(tag)}))

    def advance(self, port: str, tag: Tag | int) -> None:
        """The port has nothing more before `tag`. `tw.never` ends its stream."""
        if tag in (never, never.time):
            self._ask(port=port, end=True)
        else:
            self._ask(port=port, progress=_text_of(tag))

    def sign_on(self, port: str) -> Tag:
        """Returns the first tag that the port takes."""
        return _tag_in(self._ask(port=port, sign="on")[0])

    def sign_off(self, port: str, why: Sign) -> None:
        """A seat's port signs its seat off."""
        if why not in (Sign.LEFT, Sign.PARKED):
            raise SimulationError("a client signs off as parked, or as having left")
        self._ask(port=port, sign=why.name.lower())

    def take_seat(self, pool: str, holder: str) -> Seat:
        since, first, *members = self._ask(pool=pool, holder=holder, sign="on")
        return Seat(pool, holder, _tag_in(since), _tag_in(first), members)

    def run_to(self, time: int) -> bool:
        """Does all the work through that time. Returns False once a federate has requested a stop."""
        if not isinstance(time, int):
            raise TypeError("a time is an int of nanoseconds, such as 40 * tw.ms")
        return not self._ask(run_to=time)

    def outputs(self, port: str) -> list[Tagged]:
        """The messages of one output since the last call for it."""
        return [Tagged(_tag_in(line), json.loads(line.split(" ", 2)[2])) for line in self._ask(outputs=port)]

    def state(self, federate: str) -> Any:
        """As `tagwarden history` shows it."""
        return json.loads(self._ask(state=federate)[0])

    def close(self) -> None:
        self._socket.close()
        try:
            self._process.wait(timeout=5)
        except subprocess.TimeoutExpired:  # The test was interrupted in a call that hangs.
            self._process.kill()
            self._process.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None,
                 trace: TracebackType | None) -> None:
        self.close()

    def _ask(self, **request: object) -> list[str]:
        try:
            self._socket.sendall(json.dumps(request).encode() + b"\n")
            return self._answer()
        except ConnectionError as error:
            raise SimulationError(_ENDED) from error

    def _answer(self) -> list[str]:
        """A zero byte ends it. Its first line is "ok", or else the rest is an error."""
        answer = bytearray()
        while not answer.endswith(b"\0"):
            if not (piece := self._socket.recv(1 << 16)):
                raise SimulationError(_ENDED)
            answer += piece
        verdict, _, rest = answer[:-1].decode(errors="replace").partition("\n")
        if verdict != "ok":
            raise SimulationError(rest)
        return rest.split("\n")[:-1]


_ENDED = "the simulation's process has ended. A federate may have crashed"


def _text_of(tag: Tag | int) -> str:
    time, microstep = tag if isinstance(tag, Tag) else Tag(tag)
    return f"{time}ns+{microstep}"


def _tag_in(line: str) -> Tag:
    time, microstep = line.split(" ", 2)[:2]
    return Tag(int(time), int(microstep))
