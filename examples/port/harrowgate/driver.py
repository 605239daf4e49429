"""Writes Harrowgate Port's federation file, runs it on a local cluster, and checks the ledger."""

import argparse
import contextlib
import dataclasses
import functools
import json
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .changes import Changes
from .chaos import draw_faults
from .files import write_federation
from .gateways import Gateways
from .home import Home, Refusal, Settings
from .items import Billed, check_items
from .layout import Layout, lay_out
from .processes import BUILD, EXIT_SUSPENDED, TAGWARDEN, Clients, run_cluster
from .statements import check_statements
from .vehicles import RADIO_FAULT, Vehicles, spools_in
from .watchers import Watchers

# A whole fleet does its handshakes on this one host. The run begins only after that.
CONNECT_MS = 4000
CONNECT_MS_A_VEHICLE = 3


def number_from(kind: type[int] | type[float], least: float, most: float) -> Callable[[str], float]:
    def read(text: str) -> float:
        with contextlib.suppress(ValueError):
            if least <= (value := kind(text)) <= most:
                return value
        whole = "whole " if kind is int else ""
        raise argparse.ArgumentTypeError(f"expected a {whole}number from {least} to {most}, not {text!r}")
    return read


def parse(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="./dev port", description=__doc__, allow_abbrev=False,
        epilog="Run again on the same --data, it goes on from where it stopped, with the same settings.")
    add = parser.add_argument
    add("--scale", type=number_from(float, 0.001, 50), metavar="X", help="1 is 20,000 federates [1]")
    add("--seed", type=number_from(int, 0, 2**63 - 1), metavar="N", help="of zones, customers and motion [1]")
    add("--nodes", type=number_from(int, 1, 256), metavar="N", help="node processes [4]")
    add("--copies", type=int, choices=(1, 2, 3, 5), metavar="N",
        help="of each shard, at most one a node [3]")
    add("--racks", type=number_from(int, 3, 256), metavar="N", help="deal the nodes into N racks [none]")
    add("--threads", type=number_from(int, 1, 64), metavar="N",
        help="of each node, for shards with deadlines [as the work needs]")
    add("--hop", metavar="DURATION", help="the time to plan for a commit and a crossing [4ms]")
    add("--deadline", type=number_from(int, 40, 2000), metavar="MS",
        help="of a brake command, for a host that is too slow; the yard's budget grows with it [40]")
    add("--for", dest="run_for", default="20s", metavar="DURATION", help="or forever, until Ctrl-C [20s]")
    add("--unaligned", action="store_true", default=None, help="give each zone its own random phase")
    add("--free-running", action="store_true", default=None,
        help="give each sensor its own phase, period and jitter, and each zone and guard its own phase")
    add("--surge", type=number_from(int, 2, 1000), nargs="?", const=3, metavar="N",
        help="for 3 s in every 10, the five largest zones send N times the readings, and larger scans [3]")
    add("--pinned", action="store_true", default=None, help="pin sensors and drives to their nodes")
    add("--gateways", type=number_from(int, 0, 1000), metavar="N",
        help="move sensors and drives out into N client processes [0]")
    add("--vehicles", type=number_from(int, 0, 1000), metavar="N",
        help="make each machine a client with its own certificate that roams and parks, in N processes [0]")
    add("--radio", action="store_true", default=None,
        help="vehicles' packets take 2-3 ms each way, and 1%% are lost in each direction")
    add("--field", action="store_true", help="the same as --free-running --surge --vehicles 8 --radio")
    add("--data", type=Path, metavar="DIR", help="keep the nodes' data here [deleted afterwards]")
    add("--fault", action="append", default=[], metavar="SPEC",
        help="such as at=5s,node=1,kill=2s or at=5s,federates=lidar[0..299],delay=60ms,for=5s; repeatable")
    add("--chaos", type=number_from(int, 0, 2**63 - 1), metavar="SEED",
        help="one fault after another, every 2-4 s, of any kind and on any node")
    add("--changes", action="store_true",
        help="change a braking margin, a maxwait and the tariff during the run")
    add("--grow", action="store_true",
        help="--changes, while the nodes and every other process of vehicles have longer brakes and moves")
    add("--black-box", nargs="?", const="1GiB", metavar="SIZE",
        help="record every guard's steps, in this much of each node's disk [1GiB]")
    add("--verify", action="store_true", help="check every message, and every ledger statement")
    add("--watched", action="store_true",
        help="keep the page open in Chromium, Prometheus scraping, and a subscriber to 100 brakes")
    add("--report", type=Path, metavar="FILE", help="write the run's figures as JSON")
    options = parser.parse_args(arguments)
    if options.field:
        options = parser.parse_args(["--free-running", "--surge", "--vehicles=8", "--radio", *arguments])
    options.changes |= options.grow
    for flag in ("gateways", "vehicles"):
        if getattr(options, flag) and options.pinned:
            parser.error(f"--pinned keeps sensors and drives on their nodes, and --{flag} moves them out")
    return options


def check_ledger(home: Home, layout: Layout, clients: Clients, report: dict[str, Any],
                 suspended: bool, changes: Changes, vehicles: Vehicles | None) -> list[str]:
    logged = clients.statements_left_behind()
    launched_ns = report.get("before_changes", [report])[0]["started_ns"]
    billed = Billed()
    if vehicles:
        billed = check_items(layout, vehicles.duties, home.spans(), [*home.statement_lines(), *logged],
                             spools_in(vehicles.results))
    verdict = check_statements(layout, home.spans(), home.statement_lines(),
                               functools.partial(clients.gate_events_by, launched_ns), suspended,
                               works_while_stopped="gateways" in report, logged=logged,
                               surcharges=changes.edits.surcharges, moves=billed.moves if vehicles else None)
    verdict.problems += billed.problems
    report["ledger"] = dataclasses.asdict(verdict)
    report["verify"]["violations"] += len(verdict.problems)
    if not verdict.problems:
        print(f"ledger: {verdict.checked:,} statements equal the totals worked out from the seed "
              f"({verdict.moves:,} moves, {verdict.gate_events:,} gate events, {verdict.cents:,} cents)")
        if verdict.awaited:
            print(f"ledger: the subscriber has {verdict.awaited} left to read in the next run")
    return [f"ledger: {problem}" for problem in verdict.problems]


def run_port(options: argparse.Namespace, home: Home) -> tuple[int, dict[str, Any]]:
    """Returns the exit code and the report, which is empty if the run did not get that far."""
    asked = {field.name: getattr(options, field.name) for field in dataclasses.fields(Settings)}
    settings = home.settle({name: value for name, value in asked.items() if value is not None})
    if options.chaos is not None:
        for fault in draw_faults(options.chaos, settings.nodes, options.run_for):
            options.fault += fault.specs
    layout = lay_out(settings.scale, settings.seed, settings.unaligned, settings.free_running,
                     settings.surge or 1)
    federation = write_federation(layout, home.folder, settings.nodes if settings.pinned else None,
                                  bool(settings.gateways), bool(settings.vehicles), settings.radio,
                                  settings.deadline, settings.black_box)
    changes = Changes(home, federation, options.grow)
    gateways = Gateways(home, layout, settings.gateways, options.fault, settings.deadline)
    vehicles = None
    if settings.vehicles:
        vehicles = Vehicles(home, layout, settings.vehicles, options.fault, settings.radio, settings.deadline)
        vehicles.half_are_grown = options.grow
    (vehicles or gateways).certify()
    watchers = Watchers(home, layout)

    def on_ready() -> None:
        (vehicles or gateways).start()
        if options.watched:
            watchers.start()
        if options.changes:
            changes.start(options.run_for)
        if options.changes and vehicles:
            vehicles.start_renewal(options.run_for)

    report_file = home.next_report()
    code, clients = run_cluster(home, layout, [
        federation, f"--data={home.data}", f"--nodes={settings.nodes}", f"--copies={settings.copies}",
        f"--report={report_file}",
        *(f"--fault={fault}" for fault in options.fault if not RADIO_FAULT.search(fault)),
        *([] if options.run_for == "forever" else [f"--for={options.run_for}"]),
        *([f"--start-in={CONNECT_MS + CONNECT_MS_A_VEHICLE * len(layout.ahead)}ms"]
          if settings.vehicles else []),
        *([f"--hop={options.hop}"] if options.hop else []),
        *([f"--racks={options.racks}"] if options.racks else []),
        *([f"--threads={options.threads}"] if options.threads else []),
        *(["--verify"] if options.verify else [])], on_ready)

    at_gateways, failures = gateways.finish()
    failures += vehicles.finish() if vehicles else []
    failures += watchers.finish()
    failures += changes.finish()
    failures += clients.finish() if clients else []
    text = report_file.read_text() if report_file.exists() else ""
    report: dict[str, Any] = json.loads(text or "{}")
    if not report and not clients:
        report_file.unlink(missing_ok=True)
    if report:
        report.update(changes_applied=len(changes.applied), changes=changes.applied)
    for change in changes.applied:
        print(f"changes: the {change['setting']} was applied in {change['seconds']} s")
    if report and vehicles:
        failures += vehicles.add_to(report)
    if report and settings.gateways:
        report["gateways"] = at_gateways
        print(gateways.summary(at_gateways))
        if report["budgets"]["avoid"]["timed_by_clients"] != report["budgets"]["avoid"]["owed"]:
            failures.append("some drives never got a command, so their figures are the nodes'")
    if report and clients and options.verify:
        failures += check_ledger(home, layout, clients, report, code == EXIT_SUSPENDED, changes, vehicles)
    if code < 0 or (code != 0 and failures):  # The exit code below would not show it.
        failures.insert(0, f"tagwarden up ended with {code}")
    for failure in failures[:10]:
        print(f"port: {failure}", file=sys.stderr)
    return (1 if failures else code), report


def run(arguments: list[str]) -> tuple[int, dict[str, Any]]:
    options = parse(arguments)
    try:
        if not TAGWARDEN.exists():
            raise Refusal(f"{TAGWARDEN} is not built; ./dev port builds it first")
        with contextlib.ExitStack() as stack:
            # Opened first, so that a wrong path does not waste the run.
            copy = stack.enter_context(options.report.open("w")) if options.report else None
            # The build folder is on a real disk, which the system's temporary folder may not be.
            data = options.data or Path(stack.enter_context(
                tempfile.TemporaryDirectory(prefix="port-data-", dir=BUILD)))
            code, report = run_port(options, Home(data))
            if copy and report:
                print(json.dumps(report, indent=2), file=copy)
        return code, report
    except (Refusal, OSError, json.JSONDecodeError) as error:
        print(f"port: {error}", file=sys.stderr)
        return 1, {}
    except KeyboardInterrupt:
        return 130, {}
