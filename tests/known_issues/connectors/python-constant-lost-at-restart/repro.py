"""A state holds constants of its module, and is asked before and after a restart. --control: no restart."""
from rig import CONTROL, Trouble, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw

@dataclass(frozen=True)
class Job:
    tonnes: int

IDLE = Job(0)
HOME = (3, 4)

class Crane(tw.Federate):
    @dataclass
    class State:
        job: Job = IDLE
        place: tuple[int, int] = HOME

    ask = tw.Input(int)
    parked = tw.Output(list[bool])

    @tw.on(ask, writes=[parked])
    def answer(self) -> None:
        self.parked.set([self.state.job is IDLE, self.state.place is HOME])
"""

FILE = """
module = "crane.py"
ingress.gate = {}
federate.crane.type = "Crane"
subscriber.answers.from = "crane.parked"
connect = [{ from = "gate", to = "crane.ask" }]
"""


def scenario(rig):
    rig.write("crane.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1)
    answers = rig.tail("--durable", "answers")
    rig.ask("publish", "gate", input="1\n")
    until(answers, 20, "the first answer")
    if not CONTROL:
        rig.ask("stop")
        rig.nodes[0].wait(20)
        rig.node(0)
    rig.ask("publish", "gate", input="1\n")
    until(lambda: len(answers()) == 2, 30, "the second answer")
    first, second = (answer["value"] for answer in answers())
    if not all(first):
        raise Trouble(f"the first answer is {first}")
    return second != first, f"[job is IDLE, place is HOME] was {first}, and then {second}"


main(scenario)
