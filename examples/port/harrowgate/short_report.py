"""Cuts a run's report down to a few kilobytes, whatever the size of the cluster."""

import json
import sys
from typing import Any

KEPT = 3


def cut_lists(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: cut_lists(each) for key, each in value.items()}
    if isinstance(value, list):
        rest = [f"and {len(value) - KEPT} more"] if len(value) > KEPT else []
        return [cut_lists(each) for each in value[:KEPT]] + rest
    return value


def late_releases(machine: tuple[str, dict[str, int]]) -> int:
    return machine[1]["late_releases"]


def shorten(report: dict[str, Any]) -> Any:
    """Keeps the first items of each list, and the machines with the most late releases."""
    worst = sorted(report["machines"]["each"].items(), key=late_releases, reverse=True)
    return cut_lists({**report, "machines": {**report["machines"], "each": dict(worst[:KEPT])}})


if __name__ == "__main__":
    print(json.dumps(shorten(json.load(sys.stdin)), indent=1))
