"""A state has one frozen dataclass in two fields. The federation is stopped and started between two
questions.  With --control it is not stopped."""

from rig import CONTROL, main, until

MODULE = """
from dataclasses import dataclass, field
import tagwarden as tw

@dataclass(frozen=True)
class Job:
    tonnes: int

class Crane(tw.Federate):
    @dataclass
    class State:
        jobs: list[Job] = field(default_factory=list)
        current: Job | None = None

    ask = tw.Input(int)
    waiting = tw.Output(int)

    def initial(self):
        jobs = [Job(20), Job(20), Job(30)]
        return self.State(jobs, current=jobs[0])

    @tw.on(ask, writes=[waiting])
    def answer(self) -> None:
        self.waiting.set(sum(job.tonnes for job in self.state.jobs if job is not self.state.current))
"""

FILE = """
module = "crane.py"
[ingress.gate]
[federate.crane]
type = "Crane"
[subscriber.answers]
from = "crane.waiting"
[[connect]]
from = "gate"
to = "crane.ask"
"""


def scenario(rig):
    rig.write("crane.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1)
    answers = rig.tail("--durable", "answers")
    rig.ask("publish", "gate", input="1\n")
    until(lambda: answers(), 20, "the first answer")
    if not CONTROL:
        rig.ask("stop")
        rig.nodes[0].wait(20)
        rig.node(0)
    rig.ask("publish", "gate", input="1\n")
    until(lambda: len(answers()) == 2, 30, "the second answer")
    got = [answer["value"] for answer in answers()]
    return (
        got != [50, 50],
        (
            f"the answers are {got}, and [50, 50] are right; status exits with"
            f" {rig.ask('status', check=False).returncode}"
        ),
    )


main(scenario)
