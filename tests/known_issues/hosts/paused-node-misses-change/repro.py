"""A node is paused for 6 s once it has prepared for `apply --stop`. --control: it is not."""
import os
import signal
import threading
import time

from rig import CONTROL, Cluster, main, write

MODULE = """
import tagwarden as tw

class Meter(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    used = tw.Output(int)

    @tw.on(tick, writes=[used])
    def count(self) -> None:
        self.used.set(%d)
"""
FILE = 'module = "meter.py"\nfederate.meter = { type = "Meter", count = %d }\n'


def scenario():
    write("meter.py", MODULE % 1)
    write("fed.toml", FILE % 1)
    cluster = Cluster()
    cluster.init()
    cluster.start()

    def pause():
        while not os.path.exists("data/c/changing"):
            time.sleep(0.002)
        time.sleep(0.05)
        cluster.nodes["c"].send_signal(signal.SIGSTOP)
        time.sleep(6)
        cluster.nodes["c"].send_signal(signal.SIGCONT)

    if not CONTROL:
        threading.Thread(target=pause, daemon=True).start()
    write("next.toml", FILE % 2)
    began = time.monotonic()
    done = cluster.tw("apply", "next.toml", "--stop", ok=(0, 2), timeout=200)
    return "did not stop for it" in done.text, f"apply took {time.monotonic() - began:.0f} s"


main(scenario)
