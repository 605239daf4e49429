"""One crane's node is dead. A second bridge is started beside the first, with a typo in its [[in]] route.

With --control no node is dead. The file is as wrong.
"""
import json
import time

from rig import CONTROL, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw

class Guard(tw.Federate):
    @dataclass
    class State:
        count: int = 0

    state: State
    tick = tw.Timer(period=20 * tw.ms)
    brake = tw.Output(int)

    @tw.on(tick, writes=[brake])
    def decide(self) -> None:
        self.state.count += 1
        self.brake.set(self.state.count)
"""

FILE = 'module = "guard.py"\n[federate.guard]\ntype = "Guard"\ncount = 2\npin = { step = 1 }\n'
ROUTES = "".join(f'[[out]]\nport = "guard[{crane}].brake"\ntopic = "brake/{crane}"\ndeadline = "2s"\n'
                 for crane in range(2))
WRONG = '[[in]]\ntopic = "meter"\nport = "misspelt"\n'


def scenario(rig):
    rig.write("guard.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(3)
    rig.broker("")
    device, got = rig.device(), []
    device.on_message = lambda _, __, message: got.append(json.loads(message.payload))
    device.subscribe("brake/0")
    running = rig.bridge(ROUTES)
    if not CONTROL:
        rig.nodes[1].kill()
    time.sleep(2)
    got.clear()
    until(lambda: got, 20, "commands")
    for _ in range(3):
        wrong = rig.bridge(ROUTES + WRONG, wait=False)
        until(lambda: wrong.poll() is not None, 7)
        wrong.kill()
    time.sleep(2)
    seen = list(got)
    lost = seen[-1] - seen[0] + 1 - len(set(seen))
    cuts = running.log().count("no connection to the broker")
    return cuts > 0, (f"3 starts with a wrong file cut the running bridge off {cuts} times, and the sound "
                      f"crane missed {lost} commands")


main(scenario, in_memory=True)
