"""Endless microsteps, in a federation of their own, since a quarantine would hold up every stop."""

import shutil
import time
from pathlib import Path

from .check_edges import durable_stream
from .check_federates import check_steps, check_ticks
from .check_sinks import check_sink
from .check_status import check_health, check_quarantines
from .clients import DurableSubscriber, Setting, Target
from .record import Record, note
from .recorder import Stuck, find_origin, find_shards, wait_for
from .verdict import Verdict
from .watcher import Watcher
from .wiring import SECOND

# As in runaway.toml.
CULPRIT, READER, SINK = "spinner", "reader", "valve"
SPINS_AT = 2 * SECOND

HORIZON = SPINS_AT + 2 * SECOND


def record_runaway(target: Target, federation: Path, folder: Path, patience_s: float) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(federation, folder / "federation.toml")
    setting = Setting(target, folder, find_origin(target, patience_s), seed=0, mean_life_s=0)
    note(folder, "origin", origin_ns=setting.origin_ns)
    note(folder, "placed", shards=find_shards(target, [READER, CULPRIT], patience_s))
    subscriber, watcher = DurableSubscriber(setting, READER), Watcher(target, folder)

    def read_past_the_horizon() -> bool:
        subscriber.tend(faults=False)
        last = subscriber.last()
        return last is not None and bool(last["tag"]["time_ns"] > HORIZON)

    with watcher:
        try:
            wait_for(f"{READER} to go on", patience_s, read_past_the_horizon)
            since_ns = time.time_ns()
            wait_for("status to name the culprit", patience_s,
                     lambda: watcher.says(since_ns, healthy=False) and bool(watcher.latest["quarantined"]))
            note(folder, "stop", **target.ask("stop", "--timeout", "2s"))  # The culprit suspends it.
        except Stuck as stuck:
            note(folder, "stuck", what=str(stuck), status=target.ask("status"))
        finally:
            subscriber.kill()


def check_runaway(record: Record, skew: int, verdict: Verdict) -> None:
    reader = record.wiring.federates[READER]
    echoes = durable_stream(record, READER, verdict)
    check_steps(READER, reader, echoes, verdict)
    check_ticks(READER, reader.period, echoes, [], verdict)
    check_sink(record, SINK, {READER: echoes}, HORIZON, skew, verdict)
    check_health(record, skew, verdict)
    check_quarantines(record, {CULPRIT}, verdict)
    if record.shards[READER] != record.shards[CULPRIT]:
        verdict.fail("progress", f"{READER} and {CULPRIT} are not in one shard")
    if not echoes or echoes[-1].tag[0] <= HORIZON:
        verdict.fail("decides", f"{READER} stopped at {echoes[-1].tag if echoes else 'the start'}")
    for echo in echoes:
        if echo.tag[0] > SPINS_AT and not echo.timed_out:
            verdict.fail("absence", f"{READER} ran {echo.tag} without {CULPRIT} and without a timeout")
