"""The checker can fail: a real record passes, and each lie told in a copy of it is caught."""

import json
import os
import shutil
import signal
import tempfile
import time
import unittest
from pathlib import Path
from threading import Thread
from typing import Callable

from .check import check
from .check_status import check_decisions
from .cli import FEDERATION, run_runaway
from .nodes import Nodes
from .record import Json, Record, note, whole_lines
from .recorder import Load, Recorder
from .verdict import Verdict
from .wiring import MS, SECOND

PROGRAM = Path(os.environ["TAGWARDEN_PROGRAM"])
Lines = list[Json]


class BriefRecorder(Recorder):
    def await_health(self) -> None:
        """On a busy host that may take minutes, and every case reads the whole record."""


def make_record(work: Path) -> None:
    """Clients restart, and a pinned sender is paused so that there are timeouts and tardy messages."""
    nodes = Nodes(PROGRAM, FEDERATION, work / "data", work / "record", 3)

    def pause() -> None:
        time.sleep(0.5)
        nodes.send(["host0"], signal.SIGSTOP)
        while not any('"timed_out":[0' in run.read_text() for run in nodes.record.glob("lookout.*.durable")):
            time.sleep(0.1)
        time.sleep(0.5)
        nodes.send(["host0"], signal.SIGCONT)

    try:
        for name in nodes.names:
            nodes.start(name)
        recorder = BriefRecorder(nodes.target, FEDERATION, nodes.record, Load(3, 50, 1, 3, 120))
        pauser = Thread(target=pause, daemon=True)
        pauser.start()
        recorder.run(more_faults=pauser.is_alive)
    finally:
        nodes.close()


def first(lines: Lines, wanted: Callable[[Json], object]) -> Json:
    value: Json = next(line["value"] for line in lines if wanted(line["value"]))
    return value


class Doctoring(unittest.TestCase):
    work: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.work = Path(tempfile.mkdtemp(prefix="outside-doctored-"))
        cls.addClassCleanup(shutil.rmtree, cls.work)

    def setUp(self) -> None:
        folder = self.work / "copy"
        shutil.copytree(self.work / "record", folder)
        self.addCleanup(shutil.rmtree, folder)
        self.record = Record.open(folder)

    def assert_caught(self, promise: str, *all_words: str) -> None:
        verdict = check(self.record, 5 * MS)
        examples = [example for example in verdict.examples if example.startswith(promise)]
        for words in all_words:
            self.assertTrue(any(words in example for example in examples), verdict)

    def read(self, name: str, kind: str = "durable") -> Lines:
        lines = (json.loads(line) for path in self.record.runs(name, kind) for line in whole_lines(path))
        return list({line["id"]: line for line in lines}.values())

    def write(self, name: str, lines: Lines, kind: str = "durable", run: str = "00000") -> None:
        (self.record.folder / f"{name}.{run}.{kind}").write_text("".join(json.dumps(x) + "\n" for x in lines))

    def doctor(self, name: str, lie: Callable[[Lines], object], kind: str = "durable") -> None:
        """Puts all that a subscriber read into one run, and changes it."""
        lines = self.read(name, kind)
        lie(lines)
        for path in self.record.runs(name, kind):
            path.unlink()
        self.write(name, lines, kind)

    def doctor_sink(self, name: str, number: int, lie: Callable[[list[str]], list[str]]) -> None:
        for path in self.record.folder.rglob(f"{name}.*.sink"):
            rows = [line.split() for line in whole_lines(path)]
            rows = [lie(row) if int(row[3]) == number else row for row in rows]
            path.write_text("".join(" ".join(row) + "\n" for row in rows if row))

    def tell(self, seconds: int, **said: object) -> None:
        """`status` gives one answer for so long, after the record's end."""
        answer = {"event": "status", "healthy": False, "down": [], "current": [], "quarantined": [], **said}
        ended = self.record.diary[-1]["wall_ns"]
        self.record.diary.extend({**answer, "asked_ns": at, "wall_ns": at}
                                 for at in range(ended, ended + seconds * SECOND + 1, SECOND))

    def assert_passes(self) -> None:
        verdict = check(self.record, 5 * MS)
        self.assertFalse(verdict.broken, verdict)


class DoctoredRunaways(Doctoring):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        run_runaway(PROGRAM, cls.work, 3, 3, 120)

    def test_the_true_record_passes(self) -> None:
        self.assert_passes()

    def test_a_reader_that_stops_for_good(self) -> None:
        self.doctor("reader", lambda lines: lines.__delitem__(slice(201, None)))
        self.assert_caught("decides", "reader stopped at (2000000000, 0)")

    def test_a_spinner_taken_for_absent(self) -> None:
        self.doctor("reader", lambda lines: lines[-1]["value"].update(timed_out=[]))
        self.assert_caught("absence", "without a timeout")

    def test_the_reader_quarantined_in_place_of_the_culprit(self) -> None:
        for answer in self.record.events("status"):
            for each in answer["quarantined"]:
                each["federate"] = "reader"
        self.assert_caught("quarantine", "reader has sound code", "spinner never ends")

    def test_health_with_a_quarantine(self) -> None:
        next(answer for answer in self.record.events("status") if answer["quarantined"])["healthy"] = True
        self.assert_caught("health", "spinner")


class DoctoredRecords(Doctoring):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        make_record(cls.work)

    def test_the_true_record_passes(self) -> None:
        verdict = check(self.record, 5 * MS)
        self.assertFalse(verdict.broken, verdict)
        self.assertGreater(verdict.checked["deliveries to federates, tardy"], 0)

    def test_inputs_out_of_source_order(self) -> None:
        self.doctor("ledger", lambda lines: first(lines, lambda v: v["present"][1:])["present"].reverse())
        self.assert_caught("order", "got its inputs in the order")

    def test_tags_out_of_order(self) -> None:
        self.doctor("first", lambda lines: lines.insert(9, lines.pop(10)))
        self.assert_caught("order", "after")

    def test_state_that_forgot_the_past(self) -> None:
        self.doctor("diary", lambda lines: lines[9]["value"]["sent"].update(hash=7))
        self.assert_caught("state", "diary")

    def test_a_lost_tick(self) -> None:
        self.doctor("pulse", lambda lines: lines[9]["value"].update(ticked=False))
        self.assert_caught("ticks", "pulse")

    def test_a_gap_for_a_durable_subscriber(self) -> None:
        self.doctor("ledger", lambda lines: lines.pop(9))
        self.assert_caught("no gap", "in place of 10")

    def test_a_stream_cut_short(self) -> None:
        self.doctor("diary", lambda lines: lines.__delitem__(slice(9, None)))
        self.assert_caught("no gap", "before the horizon")

    def test_a_saved_message_lost(self) -> None:
        self.doctor("gate", lambda lines: lines.pop())
        self.assert_caught("saved is kept", "gate has")

    def test_a_saved_message_forgotten_by_the_session(self) -> None:
        self.write("gate", [{"line": 1, "saved": True, "earlier": False}], "receipts", run="99999")
        self.assert_caught("saved is kept", "taken as new")

    def test_a_resend_taken_as_new(self) -> None:
        self.doctor("hatch", lambda lines: lines[9].update(value=lines[8]["value"]))
        self.assert_caught("ingress", "hatch was sent")

    def test_a_clients_tag_changed(self) -> None:
        self.doctor("meter", lambda lines: lines[-1]["tag"].update(microstep=99))
        self.assert_caught("ingress", "meter was sent")

    def test_a_stamp_before_the_send(self) -> None:
        path = self.record.folder / "gate.sent"
        path.write_text("1000" + path.read_text())
        self.assert_caught("never early", "gate stamped")

    def test_a_message_that_never_reaches_a_federate(self) -> None:
        self.doctor("ledger", lambda lines: first(lines, lambda v: v["present"])["present"].pop())
        self.assert_caught("exactly once", "neither processed nor tardy")

    def test_a_message_changed_on_its_way(self) -> None:
        self.doctor("second", lambda lines: first(
            lines, lambda v: v["present"])["present"][0]["token"].update(n=0))
        self.assert_caught("same content", "and came as")

    def test_a_message_that_nobody_sent(self) -> None:
        forged = {"slot": 0, "token": {"n": 1, "hash": 1}}
        self.doctor("ledger", lambda lines: first(
            lines, lambda v: all(seen["slot"] for seen in v["present"]))["present"].insert(0, forged))
        self.assert_caught("same content", "never sent")

    def test_a_tardy_message_lost(self) -> None:
        self.doctor("lookout", lambda lines: first(lines, lambda v: v["late"])["late"].pop())
        self.assert_caught("exactly once", "neither processed nor tardy")

    def test_a_message_tardy_twice(self) -> None:
        def repeat(lines: Lines) -> None:
            late = first(lines, lambda v: v["late"])["late"]
            late.append(late[0])

        self.doctor("lookout", repeat)
        self.assert_caught("exactly once", "tardy twice")

    def test_a_processed_message_flagged_tardy(self) -> None:
        def flag(lines: Lines) -> None:
            line = next(line for line in lines if line["value"]["present"])
            lines[-1]["value"]["late"].append(
                {"seen": line["value"]["present"][0], "intended": line["tag"], "delivered": lines[-1]["tag"]})

        self.doctor("diary", flag)
        self.assert_caught("not tardy", "processed in order, and tardy")

    def test_a_silent_sender_taken_for_absent(self) -> None:
        self.doctor("lookout", lambda lines: [line["value"].update(timed_out=[]) for line in lines])
        self.assert_caught("absence", "pulse -> lookout")

    def test_a_timeout_at_a_complete_federate(self) -> None:
        self.doctor("ledger", lambda lines: lines[9]["value"].update(timed_out=[1]))
        self.assert_caught("complete", "ledger")

    def test_a_timeout_before_the_maxwait(self) -> None:
        number = first(self.read("lookout"), lambda v: v["timed_out"])["sent"]["n"]
        self.doctor_sink("valve", number, lambda row: [*row[:6], str(10 * MS), "0", "0"])
        self.assert_caught("never early", "valve")

    def test_other_content_after_a_restart(self) -> None:
        line = self.read("ledger")[9]
        line["value"]["sent"]["hash"] ^= 1
        self.write("ledger", [line], run="99999")
        self.assert_caught("same content", "an earlier run")

    def test_subscribers_that_disagree(self) -> None:
        self.doctor("clerk", lambda lines: lines[9]["value"]["sent"].update(hash=7), "cursor")
        self.assert_caught("same content", "clerk")

    def test_a_cursor_that_skips(self) -> None:
        self.doctor("clerk", lambda lines: lines.pop(9), "cursor")
        self.assert_caught("cursor", "in place of")

    def test_a_cursor_that_repeats(self) -> None:
        self.doctor("clerk", lambda lines: lines.insert(9, lines[9]), "cursor")
        self.assert_caught("cursor", "in place of")

    def test_a_fresh_cursor_refused(self) -> None:
        self.doctor("clerk", lambda _: None, "cursor")
        note(self.record.folder, "exit", output="clerk.00000.cursor", code=1, said="past the replay window",
             now_ns=self.read("clerk", "cursor")[-1]["tag"]["time_ns"])
        self.assert_caught("cursor", "within the replay window")

    def test_an_id_that_changes(self) -> None:
        self.doctor("gate", lambda lines: lines[9].update(id="gate@1+0"))
        self.assert_caught("stable id", "gate@1+0")

    def test_a_sink_that_misses_a_message(self) -> None:
        self.doctor_sink("printer", 9, lambda _: [])
        self.assert_caught("sink", "never given")

    def test_a_sink_given_messages_out_of_order(self) -> None:
        self.doctor_sink("printer", 9, lambda row: [*row[:5], "1", *row[6:]])
        self.assert_caught("sink", "before the message before it")

    def test_a_sink_given_what_was_never_committed(self) -> None:
        self.doctor_sink("printer", 9, lambda row: [*row[:4], "7", *row[5:]])
        self.assert_caught("same content", "did not send")

    def test_a_stale_command_given_as_fresh(self) -> None:
        self.doctor_sink("valve", 9, lambda row: [*row[:6], str(200 * MS), "0", "0"])
        self.assert_caught("stale", "valve")

    def give_a_fresh_command_as_stale(self, answers: int) -> None:
        """`status` has found all well so often between the last start of a node and that command."""
        self.doctor_sink("valve", 9, lambda row: [*row[:6], "0", "1", "0"])
        diary = self.record.diary
        well = {"event": "status", "healthy": True, "down": [], "quarantined": [], "led": [],
                "current": [*self.record.shards.values()], "asked_ns": 2, "wall_ns": 2}
        diary[:] = [{"event": "node started", "wall_ns": 1}, *[well] * answers,
                    *(event for event in diary if event["event"] not in ("node started", "status"))]

    def test_a_fresh_command_given_as_stale(self) -> None:
        self.give_a_fresh_command_as_stale(answers=2)
        self.assert_caught("stale", "valve")

    def test_a_node_that_has_just_started_need_not_know_an_age(self) -> None:
        self.give_a_fresh_command_as_stale(answers=1)
        self.assertNotIn("stale", check(self.record, 5 * MS).broken)

    def test_a_lag_that_is_understated(self) -> None:
        for path in self.record.folder.rglob("valve.*.sink"):
            rows = [row.split() for row in whole_lines(path)]
            path.write_text("".join(" ".join([*row[:6], "0", "0", "0\n"]) for row in rows))
        self.assert_caught("lag", "valve")

    def test_a_command_out_of_turn_that_the_clock_does_not_show(self) -> None:
        rows = [row for path in self.record.folder.rglob("valve.*.sink") for row in whole_lines(path)]
        for path in self.record.folder.rglob("valve.*.sink"):
            path.unlink()
        rows.sort(key=lambda row: row.split()[3] == "9")
        (self.record.folder / "valve.0.sink").write_text("".join(rows))
        self.assert_caught("sink", "ahead of its turn")

    def test_a_pinned_sink_on_another_host(self) -> None:
        shutil.copy(next(self.record.folder.rglob("valve.*.sink")), self.record.folder)
        self.assert_caught("pinned", "valve")

    def test_tardy_actions_that_share_a_microstep(self) -> None:
        def merge(lines: Lines) -> None:
            one, other = [line["value"]["late"] for line in lines if line["value"]["late"]][:2]
            other.append(one.pop())

        self.doctor("lookout", merge)
        self.assert_caught("order", "microstep")

    def test_a_start_inside_the_replay_window(self) -> None:
        self.doctor("clerk", lambda lines: lines.__delitem__(slice(0, 9)), "cursor")
        note(self.record.folder, "reading", output="clerk.00000.cursor", now_ns=0)
        self.assert_caught("from start", "clerk")

    def test_a_publisher_that_gives_up(self) -> None:
        note(self.record.folder, "exit", output="gate.00000.receipts", code=2, said="no leader")
        self.assert_caught("clients go on", "gate")

    def test_a_node_that_an_upgrade_left_out(self) -> None:
        note(self.record.folder, "upgraded", wanted=[True, True], versions=["next", "0.5.0"])
        self.assert_caught("upgrade", "0.5.0")

    def stall(self, *outages_s: tuple[int, int], **said: object) -> None:
        """The gate gets no receipt for 12 s."""
        began = self.record.diary[-1]["wall_ns"]
        self.tell(12, **said)
        self.record.diary.extend({"event": "away", "since_ns": began + first * SECOND,
                                  "wall_ns": began + last * SECOND} for first, last in outages_s)
        self.record.diary.append(
            {"event": "stall", "port": "gate", "since_ns": began + 1, "wall_ns": began + 12 * SECOND})

    def test_a_stall_through_chained_outages(self) -> None:
        self.stall((0, 3), (5, 8), (9, 10), led=[])
        self.assert_passes()

    def test_a_stall_that_outlasts_its_outage(self) -> None:
        self.stall((0, 3), led=[], down=["host0"])
        self.assert_caught("clients go on", "answers of")

    def test_a_stall_beside_a_leader(self) -> None:
        self.stall((0, 12), led=[self.record.shards["gate"]])
        self.assert_caught("clients go on", "answers of")

    def test_a_stall_with_no_fault(self) -> None:
        self.stall(led=[])
        self.assert_caught("clients go on", "no fault")

    def test_a_backdated_message_saved(self) -> None:
        note(self.record.folder, "exit", output="meter.00000.backdated", code=0, said="")
        self.assert_caught("refused", "meter")

    def test_a_changed_replay_confirmed(self) -> None:
        self.write("gate", [{"line": line, "saved": True, "earlier": True} for line in (1, 2)], "forged")
        note(self.record.folder, "forged", output="gate.00000.forged", line=2)
        note(self.record.folder, "exit", output="gate.00000.forged", code=0, said="")
        self.assert_caught("replay", "line 2 was changed", "ended with 0")

    def test_answers_from_a_lone_node(self) -> None:
        self.doctor("ledger", lambda _: None)
        self.write("gate", [{"line": 1, "saved": True, "earlier": True}], "receipts", run="99999")
        outputs = [self.record.folder / name for name in ("ledger.00000.durable", "gate.99999.receipts")]
        note(self.record.folder, "outage", since_ns=0,
             printed={path.name: path.stat().st_size for path in outputs})
        self.assert_caught("majority", "ledger.00000.durable", "lone node", "printer already had")

    def test_work_past_a_stop_and_ticks_while_stopped(self) -> None:
        note(self.record.folder, "stop", result="stopped", tag={"time_ns": SECOND, "microstep": 0})
        self.assert_caught("stop", "is past")
        self.assert_caught("ticks", "while it was stopped")

    def test_a_stop_that_leaves_a_sink_short(self) -> None:
        last_tick = self.record.events("stop")[0]["tag"]["time_ns"] // (100 * MS) * (100 * MS)
        for path in self.record.folder.rglob("printer.*.sink"):
            path.write_text("".join([row for row in whole_lines(path) if int(row.split()[1]) < last_tick]))
        self.assert_caught("stop", "printer lacked")

    def test_a_wild_tag_saved(self) -> None:
        note(self.record.folder, "exit", output="meter.00000.wild", code=0, said="")
        self.assert_caught("refused", "meter.00000.wild")

    def test_one_id_with_two_contents_that_no_subscriber_saw(self) -> None:
        rows = [f"bell.in[0]@{10**15}+0 {10**15} 0 {10**9} {digest} {2**62} 0 0 0\n" for digest in (7, 8)]
        (self.record.folder / "bell.0.sink").write_text("".join(rows))
        self.assert_caught("same content", "was given as")

    def test_a_step_that_names_other_code_than_made_it(self) -> None:
        self.doctor("drum", lambda lines: lines[9]["value"].update(edition=1))
        self.assert_caught("state", "drum")

    def test_code_or_params_that_a_start_has_brought(self) -> None:
        self.doctor("drum", lambda lines: lines[9]["value"].update(edition=1000))
        self.doctor("first", lambda lines: lines[9]["value"].update(tariff=1000))
        self.assert_caught("no start", "drum ran", "edition 1000", "first ran", "tariff 1000")

    def test_new_code_that_is_never_taken(self) -> None:
        note(self.record.folder, "edition", number=1, from_ns=0)
        self.assert_caught("new code", "edition 0 in place of 1")

    def test_a_tariff_that_one_of_the_ledgers_senders_has_alone(self) -> None:
        self.doctor("first", lambda lines: lines[9]["value"].update(tariff=1))
        self.assert_caught("one tag", "first")

    def test_settings_that_are_never_taken(self) -> None:
        note(self.record.folder, "tariff", number=1)
        self.assert_caught("settings", "never got number 1")

    def test_sound_code_quarantined(self) -> None:
        self.tell(0, quarantined=[{"federate": "picket", "reason": "it replays differently"}])
        self.assert_caught("quarantine", "picket")

    def test_health_while_work_stands_still(self) -> None:
        self.tell(17, healthy=True)
        self.assert_caught("health", "printer got nothing")

    def test_no_decision_while_only_a_pinned_sender_is_away(self) -> None:
        shards = self.record.shards
        self.tell(11, down=["host0"], current=[shards["sentry"], shards["lamp"]])
        self.assert_caught("decides", "sentry gave lamp nothing")

    def stand_until_a_stop_ends(self, short_of_its_tag: int, result: str = "stopped") -> Verdict:
        last = max(got.tag for got in self.record.deliveries("lamp"))
        self.tell(11, current=list(self.record.shards.values()))
        self.record.diary.append({"event": "stop", "result": result,
                                  "tag": {"time_ns": last[0] + short_of_its_tag, "microstep": 0},
                                  "wall_ns": self.record.diary[-1]["wall_ns"] + 1})
        verdict = Verdict()
        check_decisions(self.record, 5 * MS, verdict)
        return verdict

    def test_a_wait_at_a_stop_tag_passes(self) -> None:
        self.assertNotIn("gave lamp nothing", str(self.stand_until_a_stop_ends(0).examples))

    def test_a_standstill_short_of_a_stop_tag(self) -> None:
        self.assertIn("gave lamp nothing", str(self.stand_until_a_stop_ends(2 * SECOND).examples))

    def test_a_standstill_at_a_stop_that_is_suspended(self) -> None:
        self.assertIn("gave lamp nothing", str(self.stand_until_a_stop_ends(0, "suspended").examples))

    def test_a_standstill_that_status_owns_up_to_passes(self) -> None:
        self.tell(30, down=["host0"])
        self.assert_passes()

    def test_a_federation_that_never_recovers(self) -> None:
        note(self.record.folder, "stuck", what="waited for the ledger")
        self.assert_caught("progress", "the ledger")
