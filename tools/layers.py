#!/usr/bin/env python3
"""Checks that each library of src/ includes only the libraries that it uses, in the documented order."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SOURCE = ROOT / "src"
FOLDERS = {path.parent.name: path.parent for path in SOURCE.glob("*/*/CMakeLists.txt")}


def documented_order() -> list[str]:
    page = (ROOT / "docs/internals/runtime.md").read_text()
    cells = re.findall(r"^\|[^|]*\| (`.*?`) \|", page, re.MULTILINE)
    return [name for cell in cells for name in re.findall(r"`(.*?)`", cell) if name in FOLDERS]


def used_by(folder: str) -> set[str]:
    library = re.split(r"\)|TESTS_USE", (FOLDERS[folder] / "CMakeLists.txt").read_text())[0]
    return set(re.findall(r"\btw_(\w+)", library))


def problems() -> Iterator[str]:
    order = documented_order()
    yield from (f"docs/internals/runtime.md does not list {folder}" for folder in set(FOLDERS) - set(order))
    reach: dict[str, set[str]] = {}
    for folder in order:
        used = used_by(folder)
        yield from (f"{folder} uses {other}, which is listed after it" for other in used - set(reach))
        reach[folder] = {folder}.union(*(reach.get(other, {other}) for other in used))
        for file in sorted(FOLDERS[folder].rglob("*.[ch]pp")):
            if file.stem.endswith("_test") or file.parent.name in ("sim", "fixtures"):
                continue
            for place in re.findall(r'^#include "(\w+)/', file.read_text(), re.MULTILINE):
                if place != "tagwarden" and place not in reach[folder]:
                    yield f"{file.relative_to(ROOT)} includes {place}/, which its library does not use"


if __name__ == "__main__":
    sys.exit("\n".join(problems()) or None)
