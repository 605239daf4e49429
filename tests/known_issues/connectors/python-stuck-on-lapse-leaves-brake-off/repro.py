"""A Python `on_lapse` engages the brake and then blocks. --control: it returns at once."""
import sys
import threading
import time

from rig import CONTROL, PREFIX, Trouble, main

MODULE = """
import tagwarden as tw

class Guard(tw.Federate):
    go = tw.Input(bool)
    brake = tw.Output(bool)

    @tw.on(go, writes=[brake])
    def decide(self, go: bool) -> None:
        self.brake.set(not go)
"""
FILE = """
module = "guard.py"
[ingress.go]
[federate.guard]
type = "Guard"
[[connect]]
from = "go"
to = "guard.go"
"""


def scenario(rig):
    sys.path.insert(0, f"{PREFIX}/lib/python3/dist-packages")
    import tagwarden as tw

    rig.write("guard.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1)
    engaged, lapsed, alarm_answers = threading.Event(), threading.Event(), threading.Event()
    verdicts = []

    def on_lapse():
        engaged.set()
        lapsed.set()
        if not CONTROL:
            alarm_answers.wait()  # As a call to an alarm server does, while the network is down.

    def obey(fresh):
        verdicts.append(fresh)
        if fresh and not command.value:
            engaged.clear()

    device = tw.Device(period=100 * tw.ms, deadline=400 * tw.ms, on_lapse=on_lapse)
    client = tw.Client(cluster="cluster.toml")
    publisher = client.publisher()
    go, commands = publisher.port("go"), client.subscribe("guard.brake")
    with tw.Watchdog(device) as watchdog:
        try:
            if not lapsed.wait(5):
                raise Trouble("there was no first lapse")
            time.sleep(1.5)
            for _ in range(5):
                go.publish(True)
                command = commands.next(10)
                watchdog.supervise(command.tag, client.age(command.tag), obey)
                time.sleep(0.05)
            publisher.flush()
            rig.nodes[0].kill()
            stopped = engaged.wait(5)
        finally:
            alarm_answers.set()
    if CONTROL and not any(verdicts):
        raise Trouble("no command was fresh")
    return not stopped, (f"{sum(verdicts)} of 5 commands were fresh; within 5 s of the node's death, "
                         f"the brake was {'engaged' if stopped else 'NOT engaged'}")


main(scenario)
