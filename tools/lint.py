#!/usr/bin/env python3
"""Runs every linter on all the code, and exits with 1 if any finds something. ./dev lint calls it."""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

ROOT = Path(__file__).resolve().parent.parent
CODE_FOLDERS = [".ci", "bench", "examples", "include", "packaging", "python", "src", "tests", "tools"]
SUFFIXES = {".c": "c++", ".cpp": "c++", ".h": "c++", ".hpp": "c++", ".py": "python", ".sh": "shell"}


@dataclass
class Check:
    command: list[str]
    stamp: Path | None = None  # Touched when the check passes.

    def run(self) -> bool:
        done = subprocess.run(self.command, cwd=ROOT, text=True, errors="replace",
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if done.returncode != 0:
            print(f"lint: {self.command[0]} failed\n{done.stdout}", flush=True)
        elif self.stamp:
            self.stamp.touch()
        return done.returncode == 0


def language_of(path: Path) -> str | None:
    if path.suffix:
        return SUFFIXES.get(path.suffix)
    with path.open("rb") as file:
        first_line = file.readline(100).strip()
    if not first_line.startswith(b"#!"):
        return None
    return "python" if b"python" in first_line else "shell"


def sources() -> dict[str | None, list[str]]:
    """The files of each language, relative to the root."""
    found: dict[str | None, list[str]] = {language: [] for language in [None, *SUFFIXES.values()]}
    for path in [ROOT / "dev", *(path for folder in CODE_FOLDERS for path in (ROOT / folder).rglob("*"))]:
        if path.is_file():
            found[language_of(path)].append(str(path.relative_to(ROOT)))
    return found


def is_test(path: str) -> bool:
    return "tests" in Path(path).parts or Path(path).stem.endswith("_test")


def tidy_checks(build: Path) -> Iterator[Check]:
    """A file that passed is checked again only once it is recompiled or the rules change."""
    entries = json.loads((build / "compile_commands.json").read_text())
    # The largest groups take minutes, so they start first.
    for entry in sorted(entries, key=lambda entry: -Path(entry["file"]).read_text().count('.cpp"')):
        words = shlex.split(entry["command"])
        compiled = Path(entry["directory"], words[words.index("-o") + 1])
        stamp = compiled.with_suffix(".tidy")
        causes = [compiled, ROOT / ".clang-tidy"]
        if not stamp.exists() or any(cause.stat().st_mtime > stamp.stat().st_mtime for cause in causes):
            yield Check(["clang-tidy-19", "--quiet", "-p", str(build), entry["file"]],
                        stamp if compiled.exists() else None)


def unused_usings(paths: list[str]) -> Iterator[str]:
    """clang-tidy looks for these only in the file that it is given, and it is given groups."""
    for path in paths:
        text = (ROOT / path).read_text() if path.endswith(".cpp") else ""
        for name in re.findall(r"^using [\w:]*::(\w+);", text, re.MULTILINE):
            if len(re.findall(rf"\b{name}\b", text)) == 1:
                yield f"{path} does not use {name}"


def unlisted_known_issues() -> Iterator[str]:
    page = (ROOT / "README.md").read_text()
    for script in ROOT.glob("tests/known_issues/*/*/repro.py"):
        if f"({script.parent.relative_to(ROOT)})" not in page:
            yield f"README.md lacks a line for {script.parent.name}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="an up-to-date build folder")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    build = options.build.resolve()

    files = sources()
    checks = [
        Check(["clang-format", "--dry-run", "--Werror", *files["c++"]]),
        Check(["flake8", *files["python"]]),
        Check(["mypy", "--strict", "--scripts-are-modules", f"--cache-dir={build}/mypy",
               *(path for path in files["python"] if not is_test(path))]),
        Check(["shellcheck", *files["shell"]]),
        Check([str(ROOT / "tools/layers.py")]),
    ]
    tidy = list(tidy_checks(build))
    print("lint: clang-format, flake8, mypy, shellcheck, the layers, "
          f"and clang-tidy on {len(tidy)} new or changed groups of files", flush=True)
    problems = [*unused_usings(files["c++"]), *unlisted_known_issues()]
    for problem in problems:
        print(f"lint: {problem}", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        failures = len(problems) + list(pool.map(Check.run, checks + tidy)).count(False)
    print(f"lint: {failures} checks failed" if failures else "lint: clean")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
