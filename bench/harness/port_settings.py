"""Runs the port in calm and under each fault that it has to stand, with every message checked."""

import dataclasses
from pathlib import Path

from .late_feeds import LateFeeds, late_records
from .port import PORT_MACHINES, ROOT, run_port
from .tables import Column, microseconds_each, plain, share
from .trial import Figures, Trial

DELAY = "--fault=at=0s,node=all,delay=1ms"
SKEWS = [f"--fault=at=0s,node={node},{kind}" for node, kinds in enumerate([
    ("skew=-2500us", "drift=50ppm"), ("skew=2500us", "drift=-50ppm"), ("skew=1ms",), ("skew=-1ms",)])
    for kind in kinds]
LATE = {
    "late": LateFeeds("lidar", range(300), delay_ms=60, period_ms=40, phase_column="lidar_phase"),
    "chain": LateFeeds("yard", range(0, 1200, 12), delay_ms=80, period_ms=100),
    "chain-25": LateFeeds("yard", range(0, 300, 12), delay_ms=80, period_ms=100),
}


def on_one_of_eight(fault: str) -> list[str]:
    return ["--nodes=8", f"--fault=at=3s,node=2,{fault}"]  # Only every second node leads.


# Each has the seconds that its fault lasts, and the driver's arguments.
SETTINGS: dict[str, tuple[int, list[str]]] = {
    "calm": (0, []),
    "one-node": (0, ["--nodes=1"]),
    "unaligned": (0, ["--unaligned"]),
    "gateways": (0, ["--gateways=16"]),
    "late": (2, [LATE["late"].fault()]),
    "pause": (0, on_one_of_eight("pause=300ms")),
    "kill": (2, on_one_of_eight("kill=2s")),
    "wipe": (2, on_one_of_eight("wipe=2s")),
    "cut": (10, on_one_of_eight("cut=10s")),
    "pinned": (10, ["--pinned", *on_one_of_eight("cut=10s")]),
    "blackout": (5, ["--fault=at=3s,node=all,kill=1s"]),
    "loss": (0, ["--scale=0.25", DELAY]),
    "skew": (0, [DELAY, *SKEWS, "--fault=at=5s,node=2,skew=-3ms"]),
    "chain": (2, [DELAY, *SKEWS, LATE["chain"].fault()]),
    "chain-25": (2, ["--scale=0.25", DELAY, *SKEWS, LATE["chain-25"].fault()]),
}

SLOW_DISKS = "--fault=at=0s,node=all,sync=10ms"
IN_MEMORY = Path("/dev/shm")

# The same for the port as it is deployed.
FIELD: dict[str, tuple[int, list[str]]] = {
    "free": (0, ["--nodes=8", "--free-running"]),
    "free-pin": (0, ["--nodes=8", "--free-running", "--pinned"]),
    "cost": (0, []),
    "cost-one": (0, ["--nodes=1"]),
    "small": (0, ["--scale=0.01", "--unaligned"]),
    "surge": (5, ["--nodes=8", "--surge"]),
    "surge-10": (5, ["--nodes=8", "--surge=10"]),
    "surge-30": (5, ["--nodes=8", "--surge=30"]),
    "sync": (0, [SLOW_DISKS]),
    "sync-late": (2, [SLOW_DISKS, "--fault=at=3s,federates=lidar[0..{tenth}],delay=60ms,for=4s"]),
    "sync-stop": (0, [SLOW_DISKS, *on_one_of_eight("pause=300ms")]),
    "slow-disk": (2, on_one_of_eight("sync=10ms,for=2s")),
    "starve": (2, on_one_of_eight("starve=70%,for=2s")),
    "triple": (0, ["--scale=3"]),
    "long": (292, []),
}


def part(key: str, of: str) -> Column:
    return key.replace("_", " "), 7, lambda row: share(key)({key: row.get(key), "owed": row.get(of)})


COLUMNS: list[Column] = [
    ("setting", 9, plain("setting")), part("on_time", "owed"), part("informed", "owed"),
    part("bystanders", "bystander_owed"), part("then_on_time", "recovered_owed"),
    part("then_informed", "recovered_owed"), part("unaffected", "unaffected_owed"),
    part("yard", "yard_owed"), ("p50 ms", 4, plain("p50_ms", ".1f")),
    ("p99.9", 5, plain("p999_ms", ".1f")), ("gap", 4, plain("longest_gap_ms", ".0f")),
    ("cores", 4, plain("cores", ".2f")), ("MiB", 4, plain("peak_rss_mib", ".0f")),
    ("timeouts", 5, plain("timeouts")), part("direct", "incident_timeouts"),
    ("unreported", 4, plain("unreported")), ("other tardy", 4, plain("other_tardy")),
    ("incidents", 2, plain("incidents")), ("held p99", 4, plain("held_p99_ms", ".1f")),
    ("overruns", 8, plain("overruns"))]


FIELD_COLUMNS: list[Column] = [
    *COLUMNS[:3], part("outside", "outside_owed"), ("msgs/s", 10, plain("messages_per_second", ",.0f")),
    ("us/msg", 6, lambda run: f"{microseconds_each(run):.2f}"),
    *(column for column in COLUMNS[3:] if column[0] not in (
        "unaffected", "direct", "unreported", "other tardy", "incidents", "held p99"))]


def run_setting(name: str, trial: Trial, scale: float = 1) -> Figures:
    lasts, arguments = (SETTINGS | FIELD)[name]
    scale *= next((float(each.partition("=")[2]) for each in arguments if each.startswith("--scale=")), 1)
    lossy = [str(ROOT / "tools/lossy"), "1%"] if name == "loss" else []

    def read_logs(logs: Path) -> Figures:
        return {"late_feeds": LATE[name].account(logs, late_records(logs)) if name in LATE else {}}

    longer = dataclasses.replace(trial, seconds=trial.seconds + lasts,
                                 data=IN_MEMORY if name == "triple" else trial.data)
    arguments = [each.format(tenth=max(0, round(PORT_MACHINES * scale / 10) - 1)) for each in arguments]
    report, failure = run_port(longer, [*arguments, f"--scale={max(scale, 0.001)}"], lossy, read_logs)
    avoid, yard, incidents = report["budgets"]["avoid"], report["budgets"]["yard"], report["incidents"]
    outside = report["budgets"].get("outside", {})
    return {
        **report, **avoid, "setting": name, "bystanders": avoid.get("bystander_on_time"),
        "then_on_time": avoid.get("recovered_on_time"), "then_informed": avoid.get("recovered_informed"),
        "outside": outside.get("on_time"), "outside_owed": outside.get("owed"),
        "unaffected": avoid.get("unaffected_informed"),
        "yard": yard["on_time"], "yard_owed": yard["owed"], "incidents": len(incidents),
        "direct": sum(each["direct_timeouts"] for each in incidents),
        "incident_timeouts": sum(each["timeouts"] for each in incidents),
        **report["late_feeds"],
        "held_p99_ms": report["holds"].get("p99_ms"),
        "overruns": " ".join(f"{each['count']} {cause}"
                             for cause, each in report["holds"]["overruns"].items()),
        "failure": failure}
