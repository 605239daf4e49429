"""Runs the shapes, the interfaces and the peers, checks their answers, and prints their figures."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "examples" / "port"))
