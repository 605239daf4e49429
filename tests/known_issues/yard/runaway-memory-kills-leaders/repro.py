"""A handler's endless loop takes memory, and leader after leader dies.

Each node runs under `ulimit -d` of 1,900 MB. To stand for a small host, a node gets SIGKILL once it holds 600
MB. --ulimit-only: no node gets that signal. --control: the same job fails an assertion instead.
"""
import sys

from rig import CONTROL, main
from case import case

main(
    lambda r: case(
        r,
        "inline" if CONTROL else "route",
        cap=1900 * 10**6,
        host_memory=None if "--ulimit-only" in sys.argv else 600 * 10**6,
    )
)
