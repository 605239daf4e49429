#!/usr/bin/env python3
"""Reads ctest's output, and prints each failed test on one line, with its last complaints."""

import re
import sys

RESULT = re.compile(r"^ *\d+/\d+ Test +#\d+: (\S+) [. ]*(.*)$", re.MULTILINE)
FAILED = re.compile(r"\*\*\*(?!Skipped)")
COMPLAINT = re.compile(r"(?:: Failure\n.*\n|^\S*(?:Error|Exception): |^(?:port|tagwarden): ).*"
                       r"|line \d+, in test_\w+|\w+\.[ch]pp:\d+(?=: Failure)", re.MULTILINE)


def main() -> None:
    _, *parts = RESULT.split(sys.stdin.buffer.read().decode(errors="replace"))
    for name, result, output in zip(parts[0::3], parts[1::3], parts[2::3]):
        if FAILED.search(result):
            complaints = [complaint[:200] for complaint in COMPLAINT.findall(output)[-4:]]
            print(*" | ".join([name, result, *complaints]).split())


if __name__ == "__main__":
    main()
