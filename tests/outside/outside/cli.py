"""The steps, each a command: `local` does them all on one machine."""

import argparse
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .check import check
from .clients import Target
from .editions import next_edition
from .edits import Edits
from .faults import Faults, network_faults
from .fleet import FleetRecorder
from .growth import GrowthFaults, GrowthRecorder
from .long_faults import LongFaults
from .nodes import Nodes, first_pin
from .record import Record, note
from .recorder import Load, Recorder, Stuck
from .roam import RoamFaults, RoamRecorder, write_federation
from .room_faults import RoomFaults
from .runaway import record_runaway
from .upgrades import RoamUpgradeFaults, UpgradeFaults
from .wiring import MS

HERE = Path(__file__).resolve().parent.parent
FEDERATION = HERE / "federation.toml"
FLEET = HERE / "fleet.toml"
GROW = HERE / "grow.toml"
ROAM = HERE / "roam.toml"
RUNAWAY = HERE / "runaway.toml"
SECONDS_A_ROUND, WITH_MORE_FAULTS = 45, 100  # Roughly. It only spreads the network's faults.


def recorder_of(target: Target, folder: Path, load: Load) -> Recorder | FleetRecorder:
    if load.fleet:
        return FleetRecorder(target, FLEET, folder, load)
    return Recorder(target, FEDERATION, folder, load)


def run_local(program: Path, work: Path, count: int, copies: int, rounds: int, more_faults: bool,
              dealer: type[Faults], only: list[str], load: Load, third_site: bool = False) -> Path:
    """Runs nodes, faults and clients in `work`, and returns the record's folder."""
    folder = work / "record"
    federation = FLEET if load.fleet else FEDERATION
    if more_faults and load.fleet:
        raise Stuck("--more-faults needs the sinks of federation.toml, so it does not go with --fleet")
    if issubclass(dealer, Edits) and (more_faults or load.fleet):
        raise Stuck("--edits, --long-faults, --roamers and --growth take no --more-faults or --fleet")
    if copies < 3 and dealer is RoomFaults:
        raise Stuck("--rooms needs three copies or five")
    if load.roamers:
        federation = work / ROAM.name
        write_federation(ROAM, federation, load)
    elif dealer is GrowthFaults:
        federation = GROW
    elif first_pin(count) and not load.fleet:
        federation = work / FEDERATION.name
        federation.write_text(re.sub(r"(?<=\npin = )\d", lambda old: str(first_pin(count) + int(old[0])),
                                     FEDERATION.read_text()))
    nodes = Nodes(program, federation, work / "data", folder, count, copies, third_site)
    if issubclass(dealer, UpgradeFaults):
        nodes.prepare_upgrades()
    faults = dealer(nodes, load.seed, load.patience_s, more_faults, only)
    if not only and dealer is not RoomFaults:
        seconds = rounds * (WITH_MORE_FAULTS if more_faults else SECONDS_A_ROUND)
        nodes.network_faults = network_faults(load.seed, count, max(load.seconds, seconds))
    note(folder, "network", faults=nodes.network_faults)

    def deal() -> None:
        try:
            faults.run(rounds, lambda: any(publisher.is_stalled for publisher in recorder.publishers))
        except (Stuck, subprocess.TimeoutExpired) as stuck:
            note(folder, "stuck", what=str(stuck), status=nodes.target.ask("status"))

    try:
        for name in nodes.names:
            nodes.start(name)
        recorder = (RoamRecorder(nodes.target, federation, folder, load) if load.roamers
                    else GrowthRecorder(nodes.target, federation, folder, load) if dealer is GrowthFaults
                    else recorder_of(nodes.target, folder, load))
        with ThreadPoolExecutor(1) as pool:
            dealing = pool.submit(deal)
            recorder.run(more_faults=lambda: not dealing.done())
            dealing.result()
        nodes.end(list(nodes.running), None, load.patience_s)
    except subprocess.TimeoutExpired:
        note(folder, "stuck", what="a node did not exit after the stop")
    finally:
        nodes.close()
    return folder


def run_runaway(program: Path, work: Path, count: int, copies: int, patience_s: float) -> Path:
    nodes = Nodes(program, RUNAWAY, work / "data", work / "record", count, copies)
    try:
        for name in nodes.names:
            nodes.start(name)
        record_runaway(nodes.target, RUNAWAY, nodes.record, patience_s)
    finally:
        nodes.close()
    return nodes.record


def judge(folder: Path, skew_ms: int) -> int:
    verdict = check(Record.open(folder), skew_ms * MS)
    print(verdict)
    return 1 if verdict.broken else 0


def load_of(options: argparse.Namespace) -> Load:
    return Load(options.seconds, options.rate, options.seed, options.client_life, options.patience,
                options.more_clients, options.fleet, options.roamers, options.period_ms,
                tuple(options.languages))


def dealer_of(options: argparse.Namespace) -> type[Faults]:
    wishes = [(options.rooms, RoomFaults), (options.roamers and options.upgrades, RoamUpgradeFaults),
              (options.roamers, RoamFaults), (options.upgrades, UpgradeFaults),
              (options.growth, GrowthFaults), (options.long_faults, LongFaults), (options.edits, Edits)]
    return next((dealer for is_wanted, dealer in wishes if is_wanted), Faults)


def local(options: argparse.Namespace) -> int:
    work = Path(tempfile.mkdtemp(prefix=f"outside-{options.seed}-", dir=options.work)).resolve()
    print(f"Seed {options.seed}, in {work}, which is kept if the check fails.", flush=True)
    if options.runaway:
        folder = run_runaway(options.program.resolve(), work, options.nodes, options.copies, options.patience)
    else:
        folder = run_local(options.program.resolve(), work, options.nodes, options.copies, options.rounds,
                           options.more_faults, dealer_of(options), options.only, load_of(options),
                           options.third_site)
    code = judge(folder, options.skew_ms)
    if code == 0 and not options.keep:
        shutil.rmtree(work)
    return code


def record(options: argparse.Namespace) -> int:
    target = Target(options.program, options.cluster)
    if options.runaway:
        record_runaway(target, RUNAWAY, options.folder, options.patience)
        return 0
    recorder = recorder_of(target, options.folder, load_of(options))
    signal.signal(signal.SIGUSR1, lambda *_: recorder.end_load())
    recorder.run()
    return 0


def edition(options: argparse.Namespace) -> int:
    print(f"{options.module} is now edition {next_edition(options.module, options.from_ns)}.")
    return 0


def parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--program", type=Path, default=HERE.parent.parent / "build/bin/tagwarden")
    load.add_argument("--seed", type=int, default=1)
    load.add_argument("--seconds", type=float, default=5, help="the least time for which the load lasts")
    load.add_argument("--rate", type=float, default=300, help="messages a second at each of three ports")
    load.add_argument("--client-life", type=float, default=8, help="mean seconds until a client is killed")
    load.add_argument("--patience", type=float, default=120, help="seconds after which a wait is a failure")
    load.add_argument("--more-clients", action="store_true",
                      help="add cursors on leased shards, wrong tags, altered replays and a parked client")
    load.add_argument("--fleet", action="store_true", help="use fleet.toml: seats, sign-offs and spools")
    load.add_argument("--runaway", action="store_true", help="use runaway.toml, with no load or faults")
    clocks = argparse.ArgumentParser(add_help=False)
    clocks.add_argument("--skew-ms", type=int, default=5, help="the most that two clocks differ by")

    top = argparse.ArgumentParser(description=__doc__)
    steps = top.add_subparsers(required=True)
    step = steps.add_parser("local", parents=[load, clocks], help="run nodes and faults, record and check")
    step.add_argument("--nodes", type=int, default=5, choices=range(3, 25), metavar="3..24")
    step.add_argument("--copies", type=int, default=3, choices=(1, 2, 3, 5), help="under 3, no disk is lost")
    step.add_argument("--rounds", type=int, default=4, help="how often each kind of fault comes")
    step.add_argument("--more-faults", action="store_true",
                      help="add other code on the hosts, a sender that stays away, a killed stop and decay")
    step.add_argument("--edits", action="store_true",
                      help="add settings, code and stopped changes by `apply`, with faults in their middle")
    step.add_argument("--long-faults", action="store_true",
                      help="add those edits, nodes that are lost until their copies move, and long calms")
    step.add_argument("--rooms", action="store_true",
                      help="deal only restarts, power cuts and lost disks beside a node that stays dead")
    step.add_argument("--third-site", action="store_true",
                      help="put the nodes in two rooms, and give the last `leads = false`; it takes no pin")
    step.add_argument("--growth", action="store_true",
                      help="use grow.toml: messages that gain fields, and a reader that is allowed gaps")
    step.add_argument("--upgrades", action="store_true",
                      help="add the edits, and move nodes between tagwarden and tagwarden-next")
    step.add_argument("--roamers", type=int, default=0, help="use roam.toml, with so many vehicles")
    step.add_argument("--period-ms", type=int, default=10, choices=(10, 20, 40),
                      help="of their ticks; a deadline is four periods")
    step.add_argument("--languages", nargs="+", default=["c++"], choices=("c++", "python", "c"),
                      help="of their roamers, in turn")
    step.add_argument("--only", action="append", default=[], metavar="FAULT",
                      help="deal just this one, such as kill_all, on a sound network; may be repeated")
    step.add_argument("--work", type=Path, help="where to make the run's folder")
    step.add_argument("--keep", action="store_true", help="keep that folder even if the check passes")
    step.set_defaults(step=local)
    step = steps.add_parser("record", parents=[load], help="load a new, running federation, then stop it")
    step.add_argument("folder", type=Path, help="where to write the record")
    step.add_argument("--cluster", type=Path, required=True, help="the cluster file, for its addresses")
    step.set_defaults(step=record, roamers=0, period_ms=0, languages=())
    step = steps.add_parser("check", parents=[clocks], help="check a record, with the sinks' files put in it")
    step.add_argument("folder", type=Path)
    step.set_defaults(step=lambda options: judge(options.folder, options.skew_ms))
    step = steps.add_parser("edition", help="replace a copy of witness.so with other deterministic code")
    step.add_argument("module", type=Path)
    step.add_argument("--from-ns", type=int, default=0, help="the tag time from which it differs")
    step.set_defaults(step=edition)
    return top


def main(arguments: list[str]) -> int:
    options = parser().parse_args(arguments)
    try:
        code: int = options.step(options)
    except (Stuck, OSError) as error:
        print(f"RunError: {error}", file=sys.stderr)
        return 1
    return code
