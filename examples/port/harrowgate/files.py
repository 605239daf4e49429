"""Writes a layout as a federation file and its tables."""

import csv
import itertools
import json
import random
import string
from collections.abc import Iterator
from pathlib import Path

from .layout import CHAIN_LENGTH, DEADLINE_MS, JITTER_NS, TALLY_FAN_IN, TICK_NS, Layout
from .roster import SPARE_SEATS, seats_by_zone

TEMPLATE = Path(__file__).resolve().parent.parent / "federation.toml.in"

Row = dict[str, object]

# One way for the command, and one for the vehicle's doubt of the time. The reserve covers the repeats.
ROUND_TRIP_ON_THE_RADIO = "6ms"
SENSOR_TIMERS = {"lidar": "sweep", "radar": "ping", "pose": "sample"}


def write_federation(layout: Layout, folder: Path, pinned_nodes: int | None, gateways: bool = False,
                     seats: bool = False, radio: bool = False, deadline_ms: int = DEADLINE_MS,
                     black_box: str = "") -> Path:
    """With `pinned_nodes`, sensors and drives are pinned across that many nodes."""
    folder.mkdir(parents=True, exist_ok=True)
    write_table(folder / "zones.csv", [
        {"phase": f"{zone.phase_ns}ns",
         "first_stage": number // 2 * CHAIN_LENGTH,
         "last_stage": (number // 2 + 1) * CHAIN_LENGTH - 1}
        for number, zone in enumerate(layout.zones)])
    write_table(folder / "tallies.csv", [
        {"last_bookings": json.dumps(tally.last_bookings)} for tally in layout.tallies])
    write_table(folder / "customers.csv", [
        {"tally": number, "slot": slot, "account": account}
        for number, tally in enumerate(layout.tallies) for slot, account in enumerate(tally.accounts)])
    if seats:
        parts, members = ["in_seats.toml"], write_seats(layout, folder)
    else:
        write_table(folder / "machines.csv", list(machine_rows(layout, pinned_nodes)))
        parts = ["in_gateways.toml" if gateways else "in_nodes.toml", "in_one_zone.toml"]
        members = [zone.machines for zone in layout.zones]
    if layout.surges:
        parts.append("surge.toml")
    if black_box:
        parts.append("black_box.toml")
    vehicles = string.Template("\n".join((TEMPLATE.parent / "vehicles" / part).read_text() for part in parts))
    outside = ", ".join(f"{own[0]}..{own[-1]}" for zone, own in zip(layout.zones, members) if zone.surge == 1)
    path = folder / "federation.toml"
    path.write_text(string.Template(TEMPLATE.read_text()).substitute(
        seed=layout.seed, yard_stages=len(layout.zones) // 2 * CHAIN_LENGTH, accounts=layout.accounts,
        tally="SpoolTally" if seats else "Tally", ledger="ItemisedLedger" if seats else "Ledger",
        yard='type = "Yard"' + ("\ntimers.step.skip = true" if seats else ""),
        yard_budget=f"{deadline_ms * 5 // 2}ms",
        vehicles=vehicles.substitute(
            {sensor: sensor_keys(layout, sensor, timer) for sensor, timer in SENSOR_TIMERS.items()},
            fusion=fusion_keys(layout, seats), brakes="guard" if seats else "drive", outside=outside,
            delivery=ROUND_TRIP_ON_THE_RADIO if radio else "0ms", deadline=f"{deadline_ms}ms",
            black_box=black_box)))
    return path


def write_seats(layout: Layout, folder: Path) -> list[range]:
    """Returns the seats of each zone."""
    counts = seats_by_zone(layout)
    chance = random.Random(f"seats {layout.seed}")
    write_table(folder / "seats.csv", [
        {"seat": seat, "zone": number, "phase": f"{zone.phase_ns}ns",
         "guard_phase": f"{chance.randrange(TICK_NS) if layout.free_running else zone.phase_ns}ns"}
        for number, zone in enumerate(layout.zones) for seat in range(counts[number])])
    write_table(folder / "shifts.csv", [
        {"seat": seat, "tally": tally} for tally in range(len(layout.tallies))
        for seat in range(min(TALLY_FAN_IN, len(layout.ahead) - tally * TALLY_FAN_IN) + SPARE_SEATS)])
    return [range(end - count, end) for count, end in zip(counts, itertools.accumulate(counts))]


def sensor_keys(layout: Layout, sensor: str, timer: str) -> str:
    if not (layout.free_running or layout.surges):
        return f'type = "{sensor.title()}"'
    period = f'{{ column = "{sensor}_period" }}'
    kind = "Surge" if layout.surges and sensor == "lidar" else "Field"
    return "\n".join([f'type = "{kind}{sensor.title()}"', f"timers.{timer}.period = {period}",
                      f"params.period = {period}", 'params.surge = { column = "surge" }',
                      f'params.jitter = "{JITTER_NS if layout.free_running else 0}ns"'])


def fusion_keys(layout: Layout, seats: bool) -> str:
    kind = "SurgeFusion" if layout.surges or seats else "Fusion"
    if layout.free_running:
        return f'type = "Free{kind}"'
    skip = "\ntimers.fuse.skip = true" if seats else ""
    return f'type = "{kind}"\ntimers.fuse.offset = {{ column = "phase" }}{skip}'


def machine_rows(layout: Layout, pinned_nodes: int | None) -> Iterator[Row]:
    for number, zone in enumerate(layout.zones):
        node: int | str = ""
        lidar_node: int | str = ""
        if pinned_nodes:
            # Lidars go next door, which leaves their fusions free to sit with the rest of the machine.
            home = (zone.machines.start + len(zone.machines) // 2) * pinned_nodes // len(layout.ahead)
            node, lidar_node = home, (home + 1) % pinned_nodes
        for machine in zone.machines:
            own = layout.machine(zone, machine)
            yield {"machine": machine,
                   "zone": number,
                   "ahead": layout.ahead[machine],
                   "tally": machine // TALLY_FAN_IN,
                   "phase": f"{zone.phase_ns}ns",
                   "guard_phase": f"{own.guard_phase_ns}ns",
                   **{f"{sensor}_phase": f"{beat.phase_ns}ns" for sensor, beat in own.sensors.items()},
                   **{f"{sensor}_period": f"{beat.period_ns}ns" for sensor, beat in own.sensors.items()},
                   "surge": zone.surge,
                   "command_period": f"{TICK_NS}ns" if pinned_nodes else "",
                   "node": node,
                   "lidar_node": lidar_node}


def write_table(path: Path, rows: list[Row]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
