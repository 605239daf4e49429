"""Creates and scores the file that board/board.hpp describes."""

import json
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harrowgate.processes import BUILD

from .trial import MS, Trial

HEADER = struct.Struct("<Q4I4q")
ORIGIN = struct.Struct("<q")
ALWAYS = 1_000_000


@dataclass(frozen=True)
class Sheet:
    """What a run's sinks are owed."""
    columns: int
    fan_in: int = 1
    per_million: int = ALWAYS
    period_ns: int = 10 * MS  # The mean time between a sink's answers is at least this.
    within_ms: int = 40


class Board:
    def __init__(self, path: Path, sheet: Sheet, trial: Trial) -> None:
        self.path = path
        rounds = -(-trial.end_ns // sheet.period_ns)
        with path.open("wb") as file:
            file.write(HEADER.pack(trial.seed, sheet.columns, rounds, sheet.fan_in, sheet.per_million,
                                   sheet.period_ns, trial.warm_up_ns, trial.end_ns, sheet.within_ms * MS))
            file.write(bytes(ORIGIN.size + 2 * sheet.columns * rounds))

    def set_origin(self, monotonic_ns: int) -> None:
        with self.path.open("r+b") as file:
            file.seek(HEADER.size)
            file.write(ORIGIN.pack(monotonic_ns))

    def score(self) -> dict[str, Any]:
        return dict(json.loads(subprocess.check_output([BUILD / "bin" / "bench-score", self.path])))
