"""Runs a shape on a local Tagwarden cluster."""

import dataclasses
import json
import string
import subprocess
from pathlib import Path

from harrowgate.files import write_table
from harrowgate.processes import EXIT_SUSPENDED, start

from .board import Board
from .port import PORT_MACHINES, run_port
from .random_federation import NODES
from .scatter import scatter
from .shapes import SHAPES, Workload
from .trial import Failure, Figures, Loopback, Trial

TEMPLATES = Path(__file__).resolve().parent.parent / "shapes"
FROM_REPORT = ("federates", "nodes", "copies", "messages_per_second", "cores", "peak_rss_mib",
               "ready_seconds",
               "timeouts", "tardy", "hold_overruns", "data_bytes", "progress_bytes", "copy_bytes")


def spread_of(workload: Workload, trial: Trial) -> int:
    """The time over which the timers' phases are spread."""
    scattered = trial.scattered or workload.scattered
    return workload.sheet.period_ns if scattered and workload.route and workload.route.timed else 0


def write_federation(workload: Workload, trial: Trial, folder: Path) -> tuple[Path, Board]:
    sheet = workload.sheet
    board = Board(folder / "board", sheet, trial)
    for name, rows in workload.tables.items():
        write_table(folder / name, rows)
    text = "".join((TEMPLATES / f"{name}.toml.in").read_text() for name in ("common", workload.template))
    path = folder / "federation.toml"
    spread_ns = spread_of(workload, trial)
    text = string.Template(text).substitute(
        dataclasses.asdict(sheet) | workload.values, seed=trial.seed, board=json.dumps(str(board.path)),
        within=f"{sheet.within_ms}ms", period=f"{sheet.period_ns}ns", spread=f"{spread_ns}ns",
        drawing=json.dumps(str(folder / "drawing.csv")))
    if workload.route and (trial.scattered or workload.scattered):
        text = scatter(text, workload.route, sheet.columns, workload.nodes, trial.seed, spread_ns)
    path.write_text(text)
    return path, board


def run_workload(workload: Workload, trial: Trial) -> Figures:
    with trial.folders() as (logs, scratch):
        federation, board = write_federation(workload, trial, scratch)
        report_file = scratch / "report.json"
        # The last round is owed by timers of every phase.
        end_ns = trial.end_ns + -trial.end_ns % (spread_of(workload, trial) or 1)
        loopback = Loopback()
        with start("up", federation, f"--data={logs}", f"--report={report_file}", f"--for={end_ns}ns",
                   f"--nodes={workload.nodes}", f"--copies={workload.copies}",
                   *([f"--threads={workload.threads}"] if workload.threads else []),
                   f"--stop-timeout={trial.patience_seconds}s",
                   *(f"--fault={fault}" for fault in workload.faults),
                   *[f"--fault=at=0s,node=all,sync={trial.sync_ms}ms"] * (trial.sync_ms > 0),
                   *["--verify"] * trial.verify, *["--no-realtime"] * (not trial.realtime),
                   stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as up:
            try:
                errors = up.communicate()[1].strip()[-1000:]
            finally:
                up.kill()
        if not report_file.exists() or not (text := report_file.read_text()):
            raise Failure(errors)
        score = board.score()
        failure = (f"{score['wrong']} answers were wrong" if score["wrong"] else
                   "it fell too far behind to stop in time" if up.returncode == EXIT_SUSPENDED else
                   errors if up.returncode else
                   f"{score['missing']} answers never came" if score["missing"] else "")
        return figures(json.loads(text), score, loopback.rates(trial.seconds), failure)


def run_machines(machines: int, trial: Trial, cluster: dict[str, int]) -> Figures:
    loopback = Loopback()
    report, failure = run_port(trial, [f"--scale={machines / PORT_MACHINES}",
                                       *(f"--{key}={value}" for key, value in cluster.items())])
    return figures(report, report["budgets"]["avoid"] | {"wrong": report["verify"]["violations"]},
                   loopback.rates(trial.seconds), failure)


def figures(report: Figures, score: Figures, network: Figures, failure: str) -> Figures:
    return score | {key: report[key] for key in FROM_REPORT} | network | {"failure": failure}


def run_shape(name: str, size: int, trial: Trial, cluster: dict[str, int]) -> Figures:
    """`cluster` may replace the shape's own nodes, copies and threads."""
    lay_out = SHAPES[name].workload
    if lay_out:
        workload = lay_out(size, trial)
        if trial.scattered and not workload.faults:
            workload = dataclasses.replace(workload, nodes=NODES, copies=3)
        nodes, copies, threads = (cluster.get(key, getattr(workload, key))
                                  for key in ("nodes", "copies", "threads"))
        run = run_workload(dataclasses.replace(workload, nodes=nodes, copies=copies, threads=threads), trial)
    else:
        run = run_machines(size, trial, cluster)
    return {"shape": name, "size": size, "seed": trial.seed, "seconds": trial.seconds} | run
