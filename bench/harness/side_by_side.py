"""Runs the same four workloads on Tagwarden and on other systems, one after the other on the same cores."""

import dataclasses
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from .board import ALWAYS
from .ours import run_workload
from .peers import Peer, run_peer
from .shapes import ONE_PERCENT, Workload, failover, fan_in, pipelines
from .trial import Figures, Trial, passed

CORES = 10
REPEATS = 3
MOST_RUNS = 9
MOST_PIPELINES = 400_000
STRIDE = 1.5
PRECISION = 1.12
WORKLOADS = ["a", "b", "c", "c-sparse", "d-kill", "d-pause"]


@dataclass(frozen=True)
class System:
    title: str
    first_try: int  # Pipelines, where the search starts.
    peer: Peer | None = None
    copies: int = 1
    nodes: int | None = None  # Or one for each stage.
    threads: int = 1  # Under load.
    workloads: list[str] = field(default_factory=lambda: WORKLOADS)


SYSTEMS = {
    "stages": System("Tagwarden, a node per stage", 18_000, threads=4),
    "one-node": System("Tagwarden, one node", 24_000, nodes=1, threads=8, workloads=WORKLOADS[:4]),
    "three-copies": System("Tagwarden, three copies", 9000, copies=3, threads=2),
    "dds": System("Cyclone DDS", 8000, Peer("dds", 2)),
    "jetstream": System("JetStream, one copy", 500, Peer("jetstream", 2, copies=1)),
    "jetstream-3": System("JetStream, three copies", 250, Peer("jetstream", 2, copies=3)),
    "helics": System("HELICS, one process", 3000, Peer("helics", CORES, one_process=True),
                     workloads=WORKLOADS[:4]),
}


def run(system: System, name: str, size: int, trial: Trial) -> Figures:
    workload: Workload
    fault = name[2:] if name.startswith("d-") else ""
    if fault:
        workload, hops = failover(size, trial, fault), 3
        trial = dataclasses.replace(trial, seconds=trial.seconds + 1, patience_seconds=3)
    elif name.startswith("c"):
        workload, hops = fan_in(size, ALWAYS if name == "c" else ONE_PERCENT), 1
    else:
        workload, hops = (pipelines(size, 2), 3) if name == "a" else (pipelines(1, size - 1), size)
    if system.peer:
        figures = run_peer(system.peer, workload.sheet, hops, trial, fault)
    else:
        figures = run_workload(dataclasses.replace(
            workload, copies=system.copies, nodes=system.nodes or max(workload.nodes, system.copies),
            threads=system.threads if name == "a" else 1), trial)
    return {"system": system.title, "shape": name, "size": size, "seed": trial.seed} | figures


def search(first_try: int, attempt: Callable[[int], Figures]) -> Iterator[Figures]:
    """Strides up or down, then bisects, then repeats the best. A size that ever fails is out."""
    passes: dict[int, int] = {}
    too_much = math.inf
    size = first_try
    for made in range(1, MOST_RUNS + 1):
        yield (figures := attempt(size))
        if passed(figures):
            passes[size] = passes.get(size, 0) + 1
        else:
            too_much = size
        best = max((each for each in passes if each < too_much), default=0)
        next_try = min(MOST_PIPELINES, math.ceil(best * STRIDE) if too_much == math.inf else
                       round(math.sqrt(best * too_much)) if best else int(size / STRIDE))
        if best and (too_much <= best * PRECISION or next_try in (best, too_much) or
                     MOST_RUNS - made <= REPEATS - passes[best]):
            if passes[best] >= REPEATS:
                return
            next_try = best
        if not (size := next_try):
            return


def largest(runs: list[Figures]) -> list[Figures]:
    """Of one system's runs of workload a, those at the largest size that is below every failure."""
    too_much = min((each["size"] for each in runs if not passed(each)), default=math.inf)
    best = max((each["size"] for each in runs if each["size"] < too_much), default=0)
    return [each for each in runs if each["size"] == best]


def compare(systems: list[str], workloads: list[str], size: int | None, trial: Trial) -> Iterator[Figures]:
    """With a `size`, workload a is run once at that size."""
    sizes = {"a": size, "b": 12, "c": 200, "c-sparse": 200, "d-kill": 100, "d-pause": 100}
    for name in workloads:
        for system in (SYSTEMS[key] for key in systems if name in SYSTEMS[key].workloads):
            if fixed := sizes[name]:
                yield run(system, name, fixed, trial)
            else:
                yield from search(system.first_try, lambda count: run(system, name, count, trial))


def loads(runs: list[Figures]) -> Iterator[Figures]:
    """Each system's largest load, with the worst figures of its runs at that load."""
    for title in dict.fromkeys(each["system"] for each in runs):
        if best := largest([each for each in runs if (each["system"], each["shape"]) == (title, "a")]):
            yield best[0] | {"runs": len(best)} | {key: max(each[key] for each in best)
                                                   for key in ("cores", "p999_ms", "peak_rss_mib")}
