"""The check of roamers can fail: a real record passes, and each lie told in a copy of it is caught."""

import json
from typing import Callable

from .check import check
from .check_roamers import LAPS_TO_STOP
from .cli import run_local
from .doctored_test import PROGRAM, Doctoring, Lines
from .record import Json, note, whole_lines
from .recorder import Load
from .roam import RoamFaults
from .wiring import MS, SECOND


class DoctoredRoamers(Doctoring):
    """Each lie is told of every line that it fits, so that none depends on how the run went."""

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        load = Load(8, 0, seed=1, client_life_s=10**6, patience_s=120, roamers=3, period_ms=40)
        run_local(PROGRAM, cls.work, 3, 3, 1, False, RoamFaults, ["calm"], load)

    def doctor_runs(self, kind: str, lie: Callable[[Json], object]) -> None:
        """A lie that returns a list puts those lines in the place of its own."""
        for path in self.record.runs("*", "roamed"):
            lines: Lines = []
            for line in map(json.loads, whole_lines(path)):
                told = lie(line) if line["is"] == kind else None
                lines += told if isinstance(told, list) else [line]
            path.write_text("".join(json.dumps(line) + "\n" for line in lines))

    def doctor_steps(self, lie: Callable[[Json], object], books: str = "office") -> None:
        for book in books.split():
            self.doctor(book, lambda lines: [lie(step) for line in lines for step in line["value"]["steps"]])

    def doctor_readings(self, lie: Callable[[Json], object], books: str = "office") -> None:
        self.doctor_steps(lambda step: [lie(got) for got in step["got"]], books)

    def lose(self, port: int, books: str) -> None:
        self.doctor_steps(lambda step: step.update(
            got=[got for got in step["got"] if got["port"] != port or got["n"] % 2]), books)

    def test_the_real_record_passes(self) -> None:
        self.assert_passes()

    def test_a_milder_command_that_was_obeyed(self) -> None:
        self.doctor_runs("obey", lambda line: line.update(chosen=-1))
        self.assert_caught("strictest", "did not pick")

    def test_obedience_with_no_fresh_command(self) -> None:
        self.doctor_runs("obey", lambda line: line.update(chosen=2**32, polled_ns=line["polled_ns"] + SECOND))
        self.assert_caught("stale", "no fresh command")

    def test_a_pose_that_nobody_got(self) -> None:
        self.lose(0, "office ledger")
        self.assert_caught("saved is kept", "was taken and never arrived")

    def test_a_scan_that_was_not_counted(self) -> None:
        self.lose(1, "office")
        self.doctor_runs("off", lambda line: line.update(dropped=0))
        self.assert_caught("dropped", "never arrived")

    def test_a_pose_that_was_not_billed(self) -> None:
        self.lose(0, "ledger")
        self.assert_caught("ledger", "poses")

    def test_a_saved_pose_that_the_guard_missed(self) -> None:
        self.lose(0, "office")
        self.assert_caught("ledger", "poses")

    def test_a_doubled_reading(self) -> None:
        self.doctor_steps(lambda step: step.update(got=step["got"] * 2), "office ledger")
        self.assert_caught("exactly once", "twice")

    def test_a_reading_with_other_bytes(self) -> None:
        self.doctor_readings(lambda got: got.update(sum=got["sum"] ^ 1), "office ledger")
        self.assert_caught("ingress", "got")

    def test_a_reading_that_nobody_sent(self) -> None:
        self.doctor_readings(lambda got: got.update(run=99), "office ledger")
        self.assert_caught("ingress", "nobody sent")

    def test_a_reading_of_another_vehicle(self) -> None:
        self.doctor_readings(lambda got: got.update(vehicle="AGV-0"))
        self.assert_caught("seat", "got")

    def test_a_tardy_reading_with_no_timeout(self) -> None:
        self.doctor_steps(lambda step: step.update(timed_out=[]))
        self.doctor_readings(lambda got: got.update(delivered_ns=got["time_ns"]))
        self.assert_caught("absence", "for absent")

    def test_state_from_the_holder_before(self) -> None:
        self.doctor_steps(lambda step: step.update(n=step["n"] + 7))
        self.assert_caught("seat", "was counted as 8")

    def test_a_seat_that_was_not_given_up(self) -> None:
        self.doctor_steps(lambda step: (step.get("told") or {}).get("sign") and step.update(told=None))
        self.assert_caught("sign-off")
        self.assert_caught("ledger", "disagree")

    def test_a_sign_off_that_was_not_saved(self) -> None:
        self.doctor_runs("command", lambda line: [line, {"is": "off", "dropped": 0, "lap": line["lap"],
                                                         "at_ns": line["order"]["time_ns"]}])
        self.assert_caught("sign-off", "lasted")

    def test_a_sign_on_while_barred(self) -> None:
        note(self.record.folder, "barred", vehicle="AGV-0", since_ns=-SECOND, until_ns=10**6 * SECOND)
        self.assert_caught("barred", "readmitted")

    def test_a_command_for_another_holder(self) -> None:
        self.doctor_runs("command", lambda line: line["order"].update(holder="AGV-0"))
        self.assert_caught("own commands", "was given")

    def test_a_command_of_another_tenure(self) -> None:
        self.doctor_runs("command", lambda line: line["order"].update(since_ns=1))
        self.assert_caught("same content", "no guard gave")

    def test_a_doubled_command(self) -> None:
        self.doctor_runs("command", lambda line: [line, line])
        self.assert_caught("order", "after")

    def test_a_lost_command(self) -> None:
        self.doctor_runs("command", lambda line: [line] * (line["order"]["n"] % 2))
        self.assert_caught("no gap", "next to")

    def lose_even_commands_at_changes(self, first: int) -> None:
        """A change comes before that command, and before every second one."""
        self.doctor_steps(
            lambda step: step.get("given") and step.update(seats=(step["given"]["n"] + first) // 2))
        self.doctor_runs("command", lambda line: [line] * (line["order"]["n"] % 2))

    def test_a_lost_command_just_after_a_change(self) -> None:
        self.lose_even_commands_at_changes(first=2)
        self.assert_caught("no gap", "next to")

    def test_a_command_may_be_left_out_just_before_a_change(self) -> None:
        self.lose_even_commands_at_changes(first=1)
        self.assertNotIn("no gap", check(self.record, 5 * MS).broken)

    def test_a_late_command_that_was_fresh(self) -> None:
        self.doctor_runs("command", lambda line: line.update(polled_ns=line["polled_ns"] + SECOND))
        self.assert_caught("stale", "was told")

    def test_a_stale_command_that_was_obeyed(self) -> None:
        self.doctor_runs("command", lambda line: line.update(fresh=False))
        self.assert_caught("stale", "obey")

    def test_a_zone_that_was_ignored(self) -> None:
        self.doctor_runs("obey", lambda line: line.update(counting=[0, 1, 2]))
        self.assert_caught("strictest", "had heard")

    def test_a_seat_that_was_lost_for_no_reason(self) -> None:
        self.doctor_runs("command", lambda line: [line, {**line, "is": "trouble", "text": "malformed"}])
        self.assert_caught("clients go on", "trouble")

    def test_no_fail_safe(self) -> None:
        self.doctor_runs("stop", lambda line: [
            {**line, "is": "trouble", "text": "", "lap": line["lap"] + laps}
            for laps in (0, LAPS_TO_STOP + 1)])
        self.assert_caught("fail-safe", "drove on")

    def test_no_write_at_the_end(self) -> None:
        self.doctor_runs("write", lambda _: [])
        self.assert_caught("fail-safe", "was not written")
