"""Runs the port while one node fails in each way that the brakes must not feel."""

import dataclasses

from .port import run_port
from .tables import Column, plain, share
from .trial import Figures, Loopback, Trial

FAULTY = 1

# Each begins at 3 s. With "clients" the vehicles are in gateways, so that the node has clients to lose.
FAULTS = {
    "calm": "",
    "kill": "kill=2s",
    "wipe": "wipe=2s",
    "lose": "lose",
    "cut": "cut=2s",
    "cut-in": "cut=2s,only=in",
    "cut-out": "cut=2s,only=out",
    "clients": "cut=2s,only=clients",
    "pause": "pause=300ms",
    "pauses": "pause=40ms,every=200ms,for=2s",
    "delay": "delay=15ms,for=2s",
    "starve": "starve=70%,for=2s",
    "slow-disk": "sync=50ms,for=2s",
}

COLUMNS: list[Column] = [
    ("fault", 9, plain("fault")), ("nodes", 5, plain("nodes")), ("missed", 7, plain("missed")),
    ("informed", 8, share("informed")), ("takeovers", 9, plain("takeovers")),
    ("overruns elsewhere", 6, plain("overruns_elsewhere")), ("gap", 4, plain("longest_gap_ms", ".0f")),
    ("p99.9", 5, plain("p999_ms", ".1f")), ("worst", 5, plain("max_ms", ".1f")),
    ("cores", 5, plain("cores", ".2f")), ("packets/s", 9, plain("packets_per_second", ",.0f"))]


def run_fault(name: str, nodes: int, trial: Trial, port_flags: list[str]) -> Figures:
    arguments = [f"--nodes={nodes}", *(["--gateways=16"] if name == "clients" else []), *port_flags]
    if FAULTS[name]:
        arguments.append(f"--fault=at=3s,node={FAULTY},{FAULTS[name]}")
    trial = dataclasses.replace(trial, seconds=max(trial.seconds, 6))
    loopback = Loopback()
    report, failure = run_port(trial, arguments)
    avoid = report["budgets"]["avoid"]
    elsewhere = (count for node, count in report["hold_overruns_by_node"].items()
                 if node != f"node{FAULTY}" or not FAULTS[name])
    return {**report, **avoid, **loopback.rates(trial.seconds), "fault": name,
            "missed": avoid["owed"] - avoid["on_time"], "overruns_elsewhere": sum(elsewhere),
            "failure": failure}
