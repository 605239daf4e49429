"""The bare probe's shape in a kit, and its report."""

import json
import sys
import tomllib
from collections import Counter
from pathlib import Path

from .layout import Layout


def write_shape(kit: Path, layout: Layout, fleet: list[str]) -> None:
    """Each zone goes to the node that has the fewest vehicles, the largest first."""
    nodes = [node["host"] for node in tomllib.loads((kit / "cluster.toml").read_text())["node"]]
    loads = [0] * len(nodes)
    zones, vehicles = [], []
    for number, zone in enumerate(sorted(layout.zones, key=lambda zone: -len(zone.machines))):
        node = loads.index(min(loads))
        loads[node] += len(zone.machines)
        zones.append({"node": node, "phase": zone.phase_ns // 1000})
        for machine in (layout.machine(zone, each) for each in zone.machines):
            vehicles.append({"zone": number, "phase": machine.sensors["pose"].phase_ns // 1000,
                             "guard_phase": machine.guard_phase_ns // 1000})
    (kit / "probe.json").write_text(
        json.dumps({"nodes": nodes, "fleet": fleet, "zones": zones, "vehicles": vehicles}))


def write_report(data: Path) -> None:
    counts: Counter[str] = Counter()
    for path in [*data.glob("summaries/*.summary"), *data.glob("summaries/*.decisions")]:
        for line in path.read_text().splitlines():
            counts.update(json.loads(line))
    (data / "report.json").write_text(json.dumps(counts, indent=2))
    owed = max(1, counts["owed"])
    print(f"the bare probe: {counts['owed']:,} decisions owed, {counts['on_time'] / owed:.3%} on time, "
          f"{counts['informed'] / owed:.3%} informed; {1 - counts['readings_in_time'] / owed:.3%} "
          "of the readings were late")


if __name__ == "__main__":
    write_report(Path(sys.argv[1]))
