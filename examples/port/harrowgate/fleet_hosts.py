"""Vehicles on hosts of their own: their orders in a kit, and their part of a trial's report."""

import dataclasses
import json
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

from .books import SECOND_NS, Span
from .items import check_items
from .layout import Layout, lay_out
from .processes import TAGWARDEN
from .roster import draw_duties
from .statements import OVERDUE_NS, check_statements
from .vehicles import commission, count_decisions, spools_in


def write_orders(kit: Path, layout: Layout, hosts: list[str]) -> None:
    """Each host gets a folder with its vehicles' certificates, and the input of their process."""
    nodes = tomllib.loads((kit / "cluster.toml").read_text())["node"]
    terminal = {"addresses": [f"{node['host']}:{node['port']}" for node in nodes],
                "data": "", "seed": layout.seed, "radio": False, "last_stop": 0}
    (kit / "vehicles").mkdir()
    duties = draw_duties(layout) if hosts else []
    for number, host in enumerate(hosts):
        own, folder = duties[number::len(hosts)], kit / "vehicles" / host
        folder.mkdir()
        (folder / "names").write_text("".join(f"{duty.name}\n" for duty in own))
        subprocess.run([TAGWARDEN, "certify", f"--cluster={kit}/cluster.toml", "--pool=near", "--pool=shift",
                        "--clients", folder / "names"], check=True, stdout=subprocess.DEVNULL)
        for name in ("trusted", *(f"client-{duty.name}" for duty in own)):
            shutil.copy(kit / "keys" / f"{name}.pem", folder)
        orders = [terminal, *(commission(layout, duty, Path("."), []) for duty in own)]
        (folder / "orders").write_text("".join(f"{json.dumps(order)}\n" for order in orders))


def add_to_report(kit: Path, data: Path) -> list[str]:
    """Returns the failures."""
    layout = lay_out(*json.loads((kit / "layout.json").read_text()))
    duties = draw_duties(layout)
    report = json.loads((data / "report.json").read_text())
    results = [json.loads(path.read_text().splitlines()[-1]) for path in data.glob("summaries/*.decisions")]
    failures = count_decisions(report, results, duties)

    spans = [Span(0, report["stopped_ns"])]
    lines = [line for line in (data / "statements").read_text().splitlines()
             if json.loads(line)["tag"]["time_ns"] <= report["stopped_ns"]]
    billed = check_items(layout, duties, spans, lines, spools_in(results))
    # A stop does not wait for the subscriber, which may so lack the last ones.
    verdict = check_statements(layout, spans, lines, lambda _: range(1), suspended=True, moves=billed.moves)
    problems = verdict.problems + billed.problems
    if verdict.awaited * SECOND_NS > OVERDUE_NS:
        problems.append(f"the last {verdict.awaited} statements never came")
    report["ledger"] = {**dataclasses.asdict(verdict), "problems": problems}
    print(f"ledger: {verdict.checked:,} statements came and {verdict.awaited:,} did not; "
          f"{verdict.moves:,} moves, {len(problems)} problems")
    (data / "report.json").write_text(json.dumps(report, indent=2))
    return failures + problems


if __name__ == "__main__":
    sys.exit("\n".join(add_to_report(Path(sys.argv[1]), Path(sys.argv[2]))[:10]) or 0)
