"""Runs each shape on a local cluster with a fresh seed, and checks every answer."""

import argparse
import json
import os
import platform
import secrets
import sys
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

from harrowgate.driver import number_from
from harrowgate.processes import BUILD

from .interfaces import GROUPS
from .ours import run_shape
from .peers import DRIVERS
from .plots import draw
from .port_settings import COLUMNS, FIELD, FIELD_COLUMNS, SETTINGS, run_setting
from .shapes import SHAPES
from .side_by_side import CORES, SYSTEMS, WORKLOADS, compare, loads
from .tables import RUN, Column, Table, growth, plain
from .trial import Failure, Figures, Trial


def parser_for(command: str, about: str | None, seconds: int, epilog: str = "") -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=f"./dev bench {command}".strip(), description=about, epilog=epilog,
                                     allow_abbrev=False, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--seed", type=number_from(int, 0, 2**63 - 1), default=secrets.randbits(32), metavar="N",
        help="[fresh]")
    add("--seconds", type=number_from(float, 0.5, 600), default=seconds, metavar="N",
        help=f"of each run; from 4 on, the first 2 are checked but not timed [{seconds}]")
    add("--data", type=Path, default=BUILD, metavar="DIR", help="where logs go until their run ends [build]")
    add("--json", type=Path, metavar="FILE", help="write every run's figures")
    return parser


def one_of(names: list[str]) -> Callable[[str], str]:
    def read(text: str) -> str:
        if text not in names:
            raise argparse.ArgumentTypeError(f"expected one of {', '.join(names)}, not {text!r}")
        return text
    return read


def record(options: argparse.Namespace, runs: Iterator[Figures]) -> list[Figures]:
    """The file is written before each run and at the end, so that a wrong path or Ctrl-C wastes none."""
    done: list[Figures] = []
    whole = {"seed": options.seed, "cores": len(os.sched_getaffinity(0)), "machine": platform.machine(),
             "load_before": os.getloadavg()[0], "runs": done}
    while True:
        if options.json:
            options.json.write_text(json.dumps(whole, indent=1) + "\n")
        if (run := next(runs, None)) is None:
            return done
        done.append(run)


def shapes(arguments: list[str]) -> bool:
    parser = parser_for("", __doc__, 6, "\n".join([
        "shapes:", *(f"  {name:9} {shape.about} [{shape.size}]" for name, shape in SHAPES.items()),
        "", "other commands, each with a --help:",
        "  ./dev bench faults | field | interfaces | peers | plot"]))
    add = parser.add_argument
    add("shapes", nargs="*", type=one_of(list(SHAPES)), metavar="SHAPE", help="[all]")
    add("--size", type=number_from(int, 1, 200_000), metavar="N", help="[the shape's]")
    add("--scaling", action="store_true", help="run a tenth of the size too, and compare")
    add("--scattered", action="store_true",
        help="20,000 federates on 8 nodes, with random phases and every hop pinned to another node")
    add("--verify", action="store_true", help="also check every message against the promises")
    for name, most in (("nodes", 256), ("copies", 3), ("threads", 16)):
        add(f"--{name}", type=number_from(int, 1, most), metavar="N", help="[the shape's]")
    options = parser.parse_args(arguments)
    names = options.shapes or [name for name, shape in SHAPES.items() if shape.full or not options.scattered]
    for name in names:
        if options.scattered and not SHAPES[name].full:
            parser.error(f"--scattered takes {', '.join(key for key in SHAPES if SHAPES[key].full)}, "
                         f"and not {name}")
        if options.size and options.size not in (sizes := SHAPES[name].sizes):
            parser.error(f"the size of {name} is from {sizes[0]} to {sizes[-1]}")
    cluster = {key: value for key in ("nodes", "copies", "threads") if (value := getattr(options, key))}
    trial = Trial(options.seed, options.seconds, options.data, options.verify, scattered=options.scattered)

    def run_all() -> Iterator[Figures]:
        print(f"seed {trial.seed}\n")
        table = Table(RUN)
        for name in names:
            size = options.size or (SHAPES[name].full if options.scattered else SHAPES[name].size)
            for each in [max(SHAPES[name].sizes[0], size // 10), size] if options.scaling else [size]:
                table.add(run := run_shape(name, each, trial, cluster))
                yield run

    runs = record(options, run_all())
    if options.scaling:
        keys = ["cores", "peak_rss_mib", "packets_per_second", "bytes_per_second"]
        print("", *(growth(small["shape"], small, large, keys)
                    for small, large in zip(runs[::2], runs[1::2])), sep="\n")
    return not any(run["failure"] for run in runs)


def port_table(parser: argparse.ArgumentParser, arguments: list[str], names: Collection[str],
               columns: list[Column]) -> bool:
    parser.add_argument("settings", nargs="*", type=one_of(list(names)), metavar="SETTING",
                        help=f"{', '.join(names)} [all]")
    options = parser.parse_args(arguments)
    trial = Trial(options.seed, options.seconds, options.data)

    def run_all() -> Iterator[Figures]:
        print(f"seed {trial.seed}\n")
        table = Table(columns)
        for name in options.settings or names:
            table.add(run := run_setting(name, trial, options.scale))
            yield run

    return not any(run["failure"] for run in record(options, run_all()))


def faults(arguments: list[str]) -> bool:
    parser = parser_for("faults", "Runs the whole port in calm and under each fault, and verifies it.", 8)
    parser.set_defaults(scale=1)
    return port_table(parser, arguments, SETTINGS, COLUMNS)


def field(arguments: list[str]) -> bool:
    parser = parser_for("field", "Runs the port as it is deployed, and verifies it.", 8)
    parser.add_argument("--scale", type=number_from(float, 0.001, 5), default=1, metavar="X",
                        help="multiplies each setting's scale [1]")
    return port_table(parser, arguments, FIELD, FIELD_COLUMNS)


def interfaces(arguments: list[str]) -> bool:
    parser = parser_for("interfaces", "Times each command on a small input and on one ten times as large.", 3)
    parser.add_argument("groups", nargs="*", type=one_of(list(GROUPS)), metavar="GROUP",
                        help=f"{', '.join(GROUPS)} [all]")
    parser.add_argument("--scale", type=number_from(float, 0.001, 5), default=1, metavar="X",
                        help="of inputs [1]")
    options = parser.parse_args(arguments)
    trial = Trial(options.seed, options.seconds, options.data)

    def run_all() -> Iterator[Figures]:
        table = Table([("interface", 9, plain("interface")), ("size", 8, plain("size")),
                       ("seconds", 7, plain("seconds", ".3f")), ("CPU s", 6, plain("cpu_seconds", ".2f")),
                       ("MiB", 5, plain("peak_rss_mib", ".0f"))])
        for name in options.groups or GROUPS:
            measure, large = GROUPS[name]
            small = max(1, round(large * options.scale / 10))
            for size in (small, 10 * small):
                for run in measure(size, trial):
                    table.add(run)
                    yield run

    pairs: dict[str, list[Figures]] = {}
    for run in record(options, run_all()):
        pairs.setdefault(run["interface"], []).append(run)
    print("", *(growth(name, pair[0], pair[1], ["seconds", "peak_rss_mib"]) for name, pair in pairs.items()),
          sep="\n")
    return True


def peers(arguments: list[str]) -> bool:
    parser = parser_for("peers", f"Runs the same workloads on each system, on the same {CORES} cores.", 4,
                        "\n".join(["systems:", *(f"  {key:13} {each.title}"
                                                 for key, each in SYSTEMS.items())]))
    add = parser.add_argument
    add("systems", nargs="*", type=one_of(list(SYSTEMS)), metavar="SYSTEM", help="[all that are built]")
    add("--only", action="append", choices=WORKLOADS, help="this workload; repeatable [all]")
    add("--size", type=number_from(int, 1, 200_000), metavar="N",
        help="run a once, with N pipelines [search]")
    add("--width", type=number_from(int, 1, 16), metavar="N",
        help="run a with N threads in each node, or N processes for each stage of a peer [search]")
    add("--sync-ms", type=number_from(int, 0, 1000), default=0, metavar="N",
        help="make each of Tagwarden's syncs take this long, for logs in memory [0]")
    add("--plots", type=Path, metavar="DIR", help="draw the results here")
    options = parser.parse_args(arguments)
    unbuilt = [key for key, each in SYSTEMS.items()
               if each.peer and not (DRIVERS / each.peer.driver).exists()]
    for key in set(unbuilt) & set(options.systems):
        parser.error(f"the driver for {key} is not built; see bench/README.md")
    systems = options.systems or [key for key in SYSTEMS if key not in unbuilt]
    os.sched_setaffinity(0, cores := sorted(os.sched_getaffinity(0))[:CORES])
    trial = Trial(options.seed, options.seconds, options.data, realtime=False, patience_seconds=1,
                  sync_ms=options.sync_ms)
    system = ("system", 27, plain("system"))
    width = ("width", 5, plain("width"))

    def run_all() -> Iterator[Figures]:
        print(f"seed {trial.seed}, on {len(cores)} cores; not built: {', '.join(unbuilt) or 'none'}\n")
        table = Table([system, width, *RUN, ("gap ms", 6, plain("longest_gap_ms", ".0f"))])
        for run in compare(systems, options.only or WORKLOADS, options.size, options.width, trial):
            table.add(run)
            yield run

    runs = record(options, run_all())
    if best := list(loads(runs)):
        print("\nThe largest loads that passed, with the worst cores, p99.9 and memory of their runs:\n")
        table = Table([system, width, ("runs", 4, plain("runs")), *(column for column in RUN if column[0] in (
            "size", "msgs/s", "p99.9", "cores", "us/msg", "MiB")), ("failed at", 9, plain("too_much"))])
        for run in best:
            table.add(run)
    if options.plots:
        draw(runs, options.plots)
    return not any(run["wrong"] for run in runs)


def plot(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="./dev bench plot",
                                     description="Draws the JSON of ./dev bench peers.")
    parser.add_argument("json", type=Path, metavar="FILE")
    parser.add_argument("plots", type=Path, metavar="DIR")
    options = parser.parse_args(arguments)
    try:
        draw(json.loads(options.json.read_text())["runs"], options.plots)
    except (ValueError, KeyError, TypeError):
        raise Failure(f"{options.json} was not written by ./dev bench peers") from None
    return True


def main(arguments: list[str]) -> int:
    commands = {"faults": faults, "field": field, "interfaces": interfaces, "peers": peers, "plot": plot}
    try:
        if arguments and arguments[0] in commands:
            return 0 if commands[arguments[0]](arguments[1:]) else 1
        return 0 if shapes(arguments) else 1
    except (Failure, OSError) as error:
        print(f"bench: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
