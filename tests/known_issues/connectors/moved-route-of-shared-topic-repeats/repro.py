"""A new bridge starts before the old one has ended. Its file has another route to that topic in front.

With --control that route is at the end.
"""
import json
import time

from rig import CONTROL, main, until

MODULE = """
import tagwarden as tw

class Guard(tw.Federate):
    tick = tw.Timer(period=20 * tw.ms)
    nudge = tw.Output(int)
    horn = tw.Output(int)

    @tw.on(tick, writes=[nudge])
    def decide(self) -> None:
        self.nudge.set(self.tag.time)
"""
FILE = 'module = "guard.py"\n[federate.guard]\ntype = "Guard"\n'
NUDGE, HORN = (f'[[out]]\nport = "guard.{name}"\ntopic = "nudge"\ndeadline = "2s"\n'
               for name in ("nudge", "horn"))


def scenario(rig):
    rig.write("guard.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1)
    rig.broker("")
    device, got = rig.device(), []
    device.on_message = lambda _, __, message: got.append(json.loads(message.payload))
    device.subscribe("nudge")
    old = rig.bridge(NUDGE)
    until(lambda: got, 20, "commands")
    rig.bridge(NUDGE + HORN if CONTROL else HORN + NUDGE)
    time.sleep(4)
    rig.end(old)
    time.sleep(1)
    seen = list(got)
    twice = len(seen) - len(set(seen))
    return twice > 0, f"{twice} of {len(set(seen))} commands reached the device twice"


main(scenario, in_memory=True)
