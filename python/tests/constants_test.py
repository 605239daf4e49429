"""A state that holds a constant holds that very object after a restart."""

import textwrap
import unittest

from local_cluster import cluster_of, first, tagwarden
from tagwarden._constants import constants_in

KINDS = """
import enum
from dataclasses import dataclass
from typing import NamedTuple

@dataclass(frozen=True)
class Job:
    tonnes: int

@dataclass(frozen=True)
class Tour:
    stops: list[int]

class Point(NamedTuple):
    x: int
    y: int

class Berth(enum.Enum):
    NORTH = Job(7)

IDLE, BROKEN = Job(0), Job(0)
TABLE = {"night": (Job(1), Job(2))}
EMPTY = Tour([])

def usual(job=Job(3)):
    return job
"""
CRANE = """
from dataclasses import dataclass, field
import kinds
import tagwarden as tw
from kinds import Job, Point, Tour

HOME = (3, 4)

class Crane(tw.Federate):
    PARKED = Point(0, 0)

    @dataclass(frozen=True)
    class Params:
        first: Job = Job(5)

    ask = tw.Input(int)
    answer = tw.Output(str)
{members}

    @tw.on(ask, writes=[answer])
    def reply(self):
        state = self.state
        self.answer.set(str({answer}))
"""
JOB = """
    @dataclass
    class State:
        job: Job = kinds.IDLE"""


class ConstantsTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of("""
            module = "crane.py"
            files = "*.py"
            ingress.gate = {}
            federate.crane.type = "Crane"
            connect = [{ from = "gate", to = "crane" }]"""))

    def write(self, members, answer, kinds=KINDS):
        members = textwrap.indent(textwrap.dedent(members), "    ")
        (self.cluster.folder / "crane.py").write_text(CRANE.format(members=members, answer=answer))
        (self.cluster.folder / "kinds.py").write_text(kinds)

    def answer_of_a_run(self):
        with self.cluster.start() as client, client.subscribe("crane") as answers:
            with client.publisher() as publisher:
                publisher.port("gate").publish(1)
            answer = first(answers, 1)[0].value
            client.stop()
        self.cluster.wait()
        return answer

    def test_each_kind_of_constant_comes_back_as_itself_and_an_equal_value_does_not(self):
        members = """
            @dataclass
            class State:
                night: tuple[Job, ...]
                jobs: list[Job]
                tour: Tour = kinds.EMPTY
                place: tuple[int, int] = HOME
                point: Point = Point(1, 1)

            def constants(self):
                return [kinds.IDLE, kinds.BROKEN, kinds.TABLE["night"][1], kinds.Berth.NORTH.value,
                        kinds.usual(), self.params.first] * 2

            def initial(self):
                return self.State(kinds.TABLE["night"], [*self.constants(), Job(0)], point=self.PARKED)"""
        self.write(members, """([job is constant for job, constant in zip(state.jobs, self.constants())]
            + [state.night is kinds.TABLE["night"], state.tour is kinds.EMPTY, state.place is HOME,
               state.point is self.PARKED, all(state.jobs[-1] is not each for each in self.constants())])""")
        for _ in range(3):
            self.assertEqual(self.answer_of_a_run(), str([True] * 17))
        replay = tagwarden("replay", self.cluster.data)
        self.assertEqual(replay.returncode, 0, replay.stdout)

    def test_new_code_gets_the_constant_only_while_it_is_equal(self):
        for version, idle, expected in (1, 0, True), (2, 0, True), (3, 9, False):
            self.write(JOB, f"({version}, state.job is kinds.IDLE, state.job.tonnes)",
                       f"{KINDS}\nIDLE = Job({idle})")
            self.assertEqual(self.answer_of_a_run(), str((version, expected, 0)))

    def test_new_code_may_reach_the_constant_in_another_way(self):
        crane = CRANE.replace("import kinds\n", "import kinds as {alias}\n{more}\n")
        for version, alias, more in (1, "a", "FIRST = a.IDLE"), (2, "b", "FIRST = b.Job(1)"), (3, "c", ""):
            self.write(JOB, 0)
            (self.cluster.folder / "crane.py").write_text(crane.format(
                alias=alias, more=more, members=JOB.replace("kinds", alias),
                answer=f"({version}, state.job is {alias}.IDLE)"))
            self.assertEqual(self.answer_of_a_run(), str((version, True)))

    def test_a_file_of_another_module_does_not_name_it(self):
        self.cluster = self.enterContext(cluster_of("""
            module = ["rail.py", "crane.py"]
            files = "*.py"
            ingress.gate = {}
            federate.crane.type = "Crane"
            connect = [{ from = "gate", to = "crane" }]"""))
        rail = "import shifts, tagwarden\nclass Rail(tagwarden.Federate): pass"
        (self.cluster.folder / "rail.py").write_text(rail)
        night = "kinds.TABLE['night'][0]"
        for version, shifts in (1, f"import kinds\nNIGHT = {night}"), (2, ""):
            self.write(JOB.replace("kinds.IDLE", night), f"({version}, state.job is {night})")
            (self.cluster.folder / "shifts.py").write_text(shifts)
            self.assertEqual(self.answer_of_a_run(), str((version, True)))

    def test_it_may_move_from_a_file_into_the_module(self):
        self.write(JOB, 1)
        self.answer_of_a_run()
        (self.cluster.folder / "kinds.py").write_text(KINDS.replace("IDLE", "SPARE"))
        (self.cluster.folder / "crane.py").write_text(CRANE.replace("HOME =", "IDLE = Job(0)\nHOME =").format(
            members=JOB.replace("kinds.", ""), answer="(2, state.job is IDLE)"))
        self.assertEqual(self.answer_of_a_run(), "(2, True)")

    def test_it_may_be_in_a_file_that_only_a_handler_imports(self):
        self.write(JOB + """

    def rests(self):
        import jobs
        if self.state.job is kinds.IDLE:
            self.state.job = jobs.REST
        return self.state.job is jobs.REST""", "self.rests()")
        (self.cluster.folder / "jobs.py").write_text("import kinds\nREST = kinds.Job(8)")
        for _ in range(3):
            self.assertEqual(self.answer_of_a_run(), "True")

    def test_the_names_of_deep_constants_are_short_and_distinct(self):
        track = None
        for metre in range(1000):
            track = (metre, track)
        names = constants_in(track, "params")
        self.assertEqual(len(names), 1000)
        self.assertLess(max(map(len, names)), 200)

    def test_a_migration_keeps_it(self):
        self.write(JOB, 1)
        self.answer_of_a_run()
        self.write(JOB.replace("State", "Old") + """
    @dataclass
    class State:
        jobs: list[Job] = field(default_factory=list)
    state_version = 2
    def migrate(self, version, saved):
        return self.State([saved.read(self.Old).job, kinds.BROKEN])""",
                   "(2, state.jobs[0] is kinds.IDLE, state.jobs[1] is kinds.BROKEN)")
        self.assertEqual(tagwarden("change", self.cluster.file, "--data", self.cluster.data).returncode, 0)
        self.assertEqual(self.answer_of_a_run(), "(2, True, True)")

    def test_a_list_that_a_constant_shares_with_another_field_stays_shared(self):
        members = """
            @dataclass
            class State:
                stops: list[int] = field(default_factory=lambda: kinds.EMPTY.stops)
                tour: Tour = kinds.EMPTY"""
        self.write(members, "state.stops is state.tour.stops")
        for _ in range(2):
            self.assertEqual(self.answer_of_a_run(), "True")


if __name__ == "__main__":
    unittest.main()
