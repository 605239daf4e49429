"""Runs the same four workloads on Tagwarden and on other systems, one after the other on the same cores."""

import dataclasses
import math
from collections.abc import Callable, Iterator, Sequence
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
    widths: tuple[int, ...] = (2, 3)  # In a: the threads of a node, or the parts of a peer.
    workloads: list[str] = field(default_factory=lambda: WORKLOADS)


SYSTEMS = {
    "stages": System("Tagwarden, a node per stage", 18_000, widths=(4, 3)),
    "one-node": System("Tagwarden, one node", 24_000, nodes=1, widths=(8, 10), workloads=WORKLOADS[:4]),
    "three-copies": System("Tagwarden, three copies", 9000, copies=3),
    "dds": System("Cyclone DDS", 9000, Peer("dds", 2), widths=(3, 4)),
    "jetstream": System("JetStream, one copy", 500, Peer("jetstream", 2, copies=1)),
    "jetstream-3": System("JetStream, three copies", 250, Peer("jetstream", 2, copies=3)),
    "helics": System("HELICS, one process", 3000, Peer("helics", CORES, one_process=True),
                     widths=(CORES,), workloads=WORKLOADS[:4]),
}


def run(system: System, name: str, size: int, trial: Trial, width: int | None = None) -> Figures:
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
        peer = dataclasses.replace(system.peer, parts=width or system.peer.parts)
        figures = run_peer(peer, workload.sheet, hops, trial, fault)
    else:
        figures = run_workload(dataclasses.replace(
            workload, copies=system.copies, nodes=system.nodes or max(workload.nodes, system.copies),
            threads=width or 1), trial)
    return {"system": system.title, "shape": name, "size": size, "width": width, "seed": trial.seed} | figures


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


def search_widths(first_try: int, widths: Sequence[int],
                  attempt: Callable[[int, int], Figures]) -> Iterator[Figures]:
    """A further width is searched only if it passes a load that the earlier ones could not."""
    best = 0
    for width in widths:
        runs = []
        for figures in search(math.ceil(best * PRECISION) or first_try, lambda size: attempt(size, width)):
            yield figures
            runs.append(figures)
            if not passed(figures) and figures["size"] <= math.ceil(best * PRECISION):
                break
        best = max([best, *(each["size"] for each in largest(runs))])


def compare(systems: list[str], workloads: list[str], size: int | None, width: int | None,
            trial: Trial) -> Iterator[Figures]:
    """With a `size`, workload a is run once at that size."""
    sizes = {"b": 12, "c": 200, "c-sparse": 200, "d-kill": 100, "d-pause": 100}
    for name in workloads:
        for system in (SYSTEMS[key] for key in systems if name in SYSTEMS[key].workloads):
            widths = [width] if width else system.widths
            if name != "a":
                yield run(system, name, sizes[name], trial)
            elif size:
                yield run(system, name, size, trial, widths[0])
            else:
                yield from search_widths(system.first_try, widths,
                                         lambda count, wide: run(system, name, count, trial, wide))


def loads(runs: list[Figures]) -> Iterator[Figures]:
    """Each system's largest load, with the worst figures of its runs, and the next load that failed."""
    for title in dict.fromkeys(each["system"] for each in runs):
        own = [each for each in runs if (each["system"], each["shape"]) == (title, "a")]
        by_width = (largest([each for each in own if each.get("width") == width])
                    for width in dict.fromkeys(each.get("width") for each in own))
        if not (best := max(filter(None, by_width), key=lambda found: int(found[0]["size"]), default=None)):
            continue
        failed = (each["size"] for each in own if each["size"] > best[0]["size"] and not passed(each))
        worst = {key: max(each[key] for each in best) for key in ("cores", "p999_ms", "peak_rss_mib")}
        yield best[0] | {"runs": len(best), "too_much": min(failed, default=None)} | worst
