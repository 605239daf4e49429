"""The bare probe's shape in a kit, and its report."""

import json
import sys
import tomllib
from collections import Counter
from pathlib import Path
from typing import Any

from .layout import CHAIN_LENGTH, DEADLINE_MS, TICK_NS, Layout

TICK = TICK_NS // 1000
LOGGED = 100  # Bytes for each stage of a machine's tick.


def deal(layout: Layout, leaders: range) -> list[int]:
    """By zone: its node. Each goes to the one that has the fewest machines, the largest first."""
    loads = dict.fromkeys(leaders, 0)
    homes = [0] * len(layout.zones)
    for number, zone in sorted(enumerate(layout.zones), key=lambda each: -len(each[1].machines)):
        homes[number] = min(loads, key=loads.__getitem__)
        loads[homes[number]] += len(zone.machines)
    return homes


def field_shape(layout: Layout, nodes: int) -> dict[str, object]:
    machines = [(number, layout.machine(zone, each))
                for number, zone in enumerate(layout.zones) for each in zone.machines]
    return {"zones": [{"node": home, "phase": zone.phase_ns // 1000}
                      for zone, home in zip(layout.zones, deal(layout, range(nodes)))],
            "vehicles": [{"zone": zone, "phase": machine.sensors["pose"].phase_ns // 1000,
                          "guard_phase": machine.guard_phase_ns // 1000} for zone, machine in machines]}


def reference_shape(layout: Layout, nodes: int) -> dict[str, object]:
    """Leaders and maxwaits are about as the planner has them, in microseconds."""
    leaders = range(0, nodes - 2, 3) if nodes >= 9 else range(nodes)
    homes = deal(layout, leaders)
    next_door = dict(zip(leaders, [*leaders[1:], leaders[0]]))
    stages: list[dict[str, Any]] = []

    def add(node: int, inputs: list[int], maxwait: int, logged: int, **others: object) -> int:
        stages.append({"node": node, "period": TICK, "maxwait": maxwait, "logged": logged,
                       "inputs": [{"stage": each, "after": 0} for each in inputs],
                       "decisions": 0, "budget": "", "within": 0, **others})
        return len(stages) - 1

    sizes = [len(zone.machines) for zone in layout.zones]
    lidars = [add(next_door[home], [], 0, LOGGED * size) for home, size in zip(homes, sizes)]
    fusions = [add(home, [lidar], 25_000, LOGGED * size) for home, size, lidar in zip(homes, sizes, lidars)]
    zones = [add(home, [fusion], 29_000, LOGGED) for home, fusion in zip(homes, fusions)]
    zone_of = [number for number, zone in enumerate(layout.zones) for _ in zone.machines]
    for (own, ahead), count in Counter(zip(zone_of, (zone_of[each] for each in layout.ahead))).items():
        add(homes[own], [zones[own], fusions[ahead]], 31_000, LOGGED * count, decisions=count,
            within=DEADLINE_MS * 1000)
    for first in range(0, len(zones), 2):
        inputs = zones[first:first + 2]
        for place in range(CHAIN_LENGTH):
            node = next_door[homes[first]] if place % 2 else homes[first]
            inputs = [add(node, inputs, 30_500 + 5_500 * place, LOGGED, period=10 * TICK)]
        stages[-1].update(decisions=1, budget="yard_", within=10 * TICK)
        for zone in zones[first:first + 2]:
            stages[zone]["inputs"].append({"stage": inputs[0], "after": 20 * TICK})
    return {"stages": stages}


def write_shape(kit: Path, layout: Layout, fleet: list[str]) -> None:
    nodes = [node["host"] for node in tomllib.loads((kit / "cluster.toml").read_text())["node"]]
    shape = (field_shape if fleet else reference_shape)(layout, len(nodes))
    (kit / "probe.json").write_text(json.dumps({"nodes": nodes, "fleet": fleet, **shape}))


def write_report(data: Path) -> None:
    counts: Counter[str] = Counter()
    for path in [*data.glob("summaries/*.summary"), *data.glob("summaries/*.decisions")]:
        for line in path.read_text().splitlines():
            counts.update(json.loads(line))
    (data / "report.json").write_text(json.dumps(counts, indent=2))
    owed = max(1, counts["owed"])
    if counts["yard_owed"]:
        rest = f"{counts['yard_on_time'] / counts['yard_owed']:.3%} of the yard's plans were on time"
    else:
        rest = f"{1 - counts['readings_in_time'] / owed:.3%} of the readings were late"
    print(f"the bare probe: {counts['owed']:,} decisions owed, {counts['on_time'] / owed:.3%} on time, "
          f"{counts['informed'] / owed:.3%} informed; {rest}")


if __name__ == "__main__":
    write_report(Path(sys.argv[1]))
