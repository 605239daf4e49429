"""A guard outside the black box brakes three times. After an `apply --stop` it decides once more. Ask for it
beside a recorded one. --control has no `apply --stop`.
"""
import json
import time

from rig import CONTROL, Cluster, main, write
from datetime import datetime, timezone

CODE = """import tagwarden as tw
class Guard(tw.Federate):
    gap = tw.Input(int)
    brake = tw.Output(bool)
    @tw.on(gap, writes=[brake])
    def decide(self, gap: int) -> None:
        self.brake.set(gap < %d)
"""
FILE = """module = "quay.py"
ingress.gap = {}
federate.front = {type = "Guard", pin = "a"}
federate.rear = {type = "Guard", pin = "b"}
connect = [{from = "gap.out", to = "front.gap"}, {from = "gap.out", to = "rear.gap"}]
black_box = {federates = "front", size = "16MiB"}
"""


def scenario():
    write("quay.py", CODE % 10)
    write("new.py", CODE % 0)
    write("fed.toml", FILE)
    c = Cluster()
    c.init()
    c.start()
    asked = (
        "--federate",
        "front",
        "--federate",
        "rear",
        "--from",
        datetime.now(timezone.utc).strftime("%FT%T.%fZ"),
    )
    c.publish([5] * 3, "gap")
    braked = datetime.now(timezone.utc).strftime("%FT%T.%fZ")
    time.sleep(3)
    if not CONTROL:
        write("fed.toml", FILE + 'subscriber.more.from = "front.brake"\n')
        c.tw("apply", "fed.toml", "--stop")
        c.await_copies()
    c.publish([50], "gap")
    time.sleep(0.5)
    told = c.tw("history", "--kind", "decision", *asked)
    lines = list(map(json.loads, told.stdout.splitlines()))
    shown = sum(line.get("federate") == "rear" for line in lines)
    named = any(line["kind"] == "lack" and line["time"] <= braked for line in lines)
    return (
        shown < 4 and not named,
        (
            f"history has {shown} of rear's 4 decisions, three of them just before {braked}; its remarks are"
            f" {told.stderr!r}"
        ),
    )


main(scenario)
