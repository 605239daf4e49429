"""Other deterministic code for the same federation: copies of the built witness with two constants set."""

import struct
from pathlib import Path

MARK = b"#Edition"  # As in module/witness.cpp.
CONSTANTS = struct.Struct("<Qq")


def next_edition(module: Path, from_ns: int, step: int = 1) -> int:
    """Puts the next one in the module's place, and returns its number. It differs from that tag time on."""
    before, mark, rest = module.read_bytes().partition(MARK)
    if not mark or MARK in rest:
        raise OSError(f"{module} is not the witness")
    number: int = CONSTANTS.unpack_from(rest)[0] + step
    fresh = module.with_suffix(".new")
    fresh.write_bytes(before + mark + CONSTANTS.pack(number, from_ns) + rest[CONSTANTS.size:])
    fresh.replace(module)
    return number
