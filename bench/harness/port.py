"""Runs the port example. Its answers are checked by the verifier and against the ledger's own totals."""

import json
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path

from .trial import MS, Failure, Figures, Trial

ROOT = Path(__file__).resolve().parents[2]
PORT_MACHINES = 3000


def run_port(trial: Trial, arguments: list[str], under: Sequence[str] = (),
             read_logs: Callable[[Path], Figures] = lambda _: {}) -> tuple[Figures, str]:
    """Returns the report with what `read_logs` adds, and why the run failed if it did.
    `under` is a command that wraps the run."""
    with trial.folders() as (logs, scratch):
        file = scratch / "report.json"
        done = subprocess.run([
            *under, ROOT / "examples/port/run", f"--seed={trial.seed}", f"--for={trial.end_ns // MS}ms",
            f"--data={logs}", "--verify", f"--report={file}", *arguments], capture_output=True, text=True)
        if not file.exists() or not (text := file.read_text()):
            raise Failure(f"the port did not run: {done.stderr}")
        report = json.loads(text) | read_logs(logs)
    causes = done.stderr.strip().splitlines() or [f"its driver exited with {done.returncode}"]
    return report, causes[-1] if done.returncode else ""
