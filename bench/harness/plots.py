"""Draws the runs of `./dev bench peers` as SVG, with gnuplot."""

import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .side_by_side import loads
from .tables import microseconds_each
from .trial import Figures

OURS, THEIRS = 0x1F6FB2, 0x9AA0A6
TITLES = {"b": "One chain of 12 hops", "c": "200 sources into one receiver",
          "c-sparse": "200 sources into one receiver, with data on 1% of ticks",
          "d-kill": "A stage of relays is killed for 1 s",
          "d-pause": "A stage of relays is paused for 300 ms"}


def bars(path: Path, title: str, runs: list[Figures], length: Callable[[Figures], Any],
         label: Callable[[Figures], str]) -> None:
    if not runs:
        return
    rows = "\n".join(f'{-row} "{run["system"]}" {length(run)} "{label(run)}" '
                     f'{OURS if run["system"].startswith("Tagwarden") else THEIRS}' for row,
                     run in enumerate(runs))
    script = f"""
set terminal svg size 720,{60 + 28 * len(runs)} font "sans-serif,13" background "white" noenhanced
set title "{title}"
set border 2; unset key; unset xtics; set ytics nomirror scale 0; set lmargin 28
set style fill solid noborder
set xrange [0:{1.6 * max(map(length, runs)) or 1}]; set yrange [{0.4 - len(runs)}:0.6]
$bars << END
{rows}
END
plot $bars using (0):1:(0):3:($1-0.35):($1+0.35):5:ytic(2) with boxxyerror linecolor rgb variable, \\
     $bars using 3:1:4 with labels left offset 0.5,0
"""
    path.write_text(subprocess.check_output(["gnuplot"], input=script, text=True))
    print(f"wrote {path}")


def draw(runs: list[Figures], folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    best = list(loads(runs))
    bars(folder / "peers-load.svg", "The largest load with 99.9% of outputs within 40 ms", best,
         lambda run: run["messages_per_second"], lambda run: f"{run['messages_per_second']:,.0f} messages/s")
    bars(folder / "peers-cpu.svg", "CPU time for each message at that load", best,
         microseconds_each, lambda run: f"{microseconds_each(run):.2f} µs")
    for name, title in TITLES.items():
        chosen = [run for run in runs if run["shape"] == name and run["p50_ms"] is not None]
        if name.startswith("d-"):
            bars(folder / f"peers-{name}.svg", f"{title}: the longest gap", chosen,
                 lambda run: run["longest_gap_ms"],
                 lambda run: f"{run['longest_gap_ms']:,.0f} ms, {run['missing']:,} lost")
        else:
            bars(folder / f"peers-{name}.svg", f"{title}: median lag", chosen, lambda run: run["p50_ms"],
                 lambda run: f"{run['p50_ms']:.2f} ms (p99.9 {run['p999_ms']:.2f})")
