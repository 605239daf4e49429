"""A sensor sends every 10 ms to a port with stale_after = "50ms". Its node is paused for 150 ms, five times.
Are the readings saved that it takes AFTER each pause? --control makes no pause."""
import signal
import time

from rig import CONTROL, main

M = """import tagwarden as tw
class L(tw.Federate):
    inp = tw.WideInput(int)
    @tw.on(inp)
    def book(self,m): pass
class Idle(tw.Federate): pass
"""
F = """module="m.py"
federate.l={type="L"}
ingress.g={stale_after="50ms"}
ingress.m={}
connect=[{from="g.out",to="l"},{from="m.out",to="l"}]
"""


def test(rig):
    import tagwarden as tw

    rig.create(F, nodes=1, files={"m.py": M}), rig.start_all()
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        port = publisher.port("g")
        for i in range(500):
            if i % 100 == 35 and not CONTROL:
                rig.nodes[0].send_signal(signal.SIGSTOP)
            if i % 100 == 50:
                rig.nodes[0].send_signal(signal.SIGCONT)
            port.publish(i), time.sleep(0.01)
    saved = {value for _, value in rig.saved("g.out")}
    lost = [i for i in range(500) if i % 100 > 50 and i not in saved]
    return len(lost) > 10, f"readings taken after a pause had ended, and dropped: {lost}"


main(test)
