"""What a module found around it as it loaded, so that as earlier code it finds nothing that came later."""

import dataclasses
import json
from pathlib import Path

FINDINGS = "found.json"  # Beside the kept file, as in src/common/module/source.hpp.


@dataclasses.dataclass(frozen=True)
class Findings:
    """They may differ between hosts, so they are no part of the code's name."""

    homes: list[str]  # How the module's folder was spelled.
    given: list[str]  # The entries of `sys.path` from before any module ran.
    entries: dict[str, str]  # The place of each that modules added.
    listed: dict[str, list[str]]  # By place, the code in each folder that was listed.
    missing: list[str]  # The places of what was looked for in vain.

    @classmethod
    def beside(cls, kept: Path) -> "Findings | None":
        """An earlier release wrote none."""
        try:
            return cls(**json.loads((kept.parent / FINDINGS).read_bytes()))
        except FileNotFoundError:
            return None

    def encode(self) -> bytes:
        return json.dumps(dataclasses.asdict(self), sort_keys=True).encode()

    def code_in(self, place: Path) -> list[str] | None:
        """None if the module did not look."""
        was_missing = any(str(each) in self.missing for each in (place, *place.parents))
        return self.listed.get(str(place), [] if was_missing else None)
