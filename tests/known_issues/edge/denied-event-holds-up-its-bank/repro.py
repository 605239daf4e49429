"""The broker's rules lack the event topic of one of three machines. --control allows all three."""
from rig import CONTROL, main, until
from mq import BROKER, Device, bridge, broker

MODULE = """import tagwarden as tw
class Guard(tw.Federate):
    asked = tw.Input(int)
    order = tw.Output(int)
    @tw.on(asked, writes=[order])
    def decide(self, value): self.order.set(value)
"""
FILE = """module = "m.py"
ingress.ask = {}
federate.guard = { type = "Guard", count = 3 }
subscriber.log.from = "guard.order"
connect = [{ from = "ask.out", to = "guard" }]
"""
ROUTE = '[[out]]\ndurable = "log"\ntopic = "event/{}"\n'


def test(rig):
    rules = "topic read #\n" + "".join(f"topic write event/{n}\n" for n in range(3) if CONTROL or n != 1)
    rig.create(FILE, nodes=1, files={"m.py": MODULE, "acl": rules, "bridge.toml": BROKER + ROUTE})
    rig.start_all(), broker(rig, "acl_file acl\n"), bridge(rig)
    got = Device().listen("event/0")
    rig.run("publish", "ask", lines=list(range(1000)))
    until(lambda: len(set(got)) == 1000, 20)
    return len(set(got)) < 1000, f"a machine that the rules allow got {len(set(got))} of its 1000 events"


main(test)
