"""A state holds a constant of a file that only a handler imports. --control: the top level does too."""
from rig import CONTROL, main, until

JOBS = """
from kinds import Job

IDLE = Job(0)
"""
KINDS = """
from dataclasses import dataclass

@dataclass(frozen=True)
class Job:
    tonnes: int = 1
"""
MODULE = """
from dataclasses import dataclass
import tagwarden as tw
from kinds import Job
%s

class Crane(tw.Federate):
    @dataclass
    class State:
        job: Job = Job()

    order = tw.Input(str)
    idle = tw.Output(bool)

    @tw.on(order, writes=[idle])
    def obey(self, order: str) -> None:
        import jobs
        if order == "rest":
            self.state.job = jobs.IDLE
        self.idle.set(self.state.job is jobs.IDLE)
"""
FILE = """
module = "quay.py"
ingress.gate = {}
federate.crane.type = "Crane"
subscriber.books.from = "crane.idle"
connect = [{ from = "gate", to = "crane" }]
"""


def scenario(rig):
    rig.write("jobs.py", JOBS)
    rig.write("kinds.py", KINDS)
    rig.write("quay.py", MODULE % ("import jobs" * CONTROL))
    rig.write("fed.toml", FILE)
    rig.create(1)
    rig.ask("publish", "gate", input='"rest"')
    rig.ask("stop")
    rig.nodes[0].wait(30)
    rig.node(0)
    rig.healthy()
    rig.ask("publish", "gate", input='"ask"')
    books = rig.tail("--durable", "books")
    until(lambda: len(books()) == 2, 20, "both answers")
    before, after = (answer["value"] for answer in books())
    return before != after, f"`job is IDLE` was {before} before the restart, and {after} after it"


main(scenario)
