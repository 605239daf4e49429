"""A sink's background thread crashes in each run, while another sink is in sound calls of 25 s, under a
time_limit of 60 s. --control: they take 10 ms."""
import os
import time

from rig import CONTROL, boot, main, put, start, text, until

M = """
import ctypes, os, threading, time
import tagwarden as tw
class Clock(tw.Federate):
    go = tw.Output(int)
    tick = tw.Timer(period=1000 * tw.ms)
    @tw.on(tick, writes=[go])
    def decide(self): self.go.set(1)
def listen():
    while not os.path.exists("CWD/strike"): time.sleep(0.05)
    os.unlink("CWD/strike"); ctypes.string_at(8)
class Faulty(tw.Sink):
    go = tw.Input(int)
    def open(self): threading.Thread(target=listen, daemon=True).start()
    @tw.on(go)
    def hear(self, command): pass
class Export(tw.Sink):
    go = tw.Input(int)
    @tw.on(go)
    def upload(self, command): time.sleep(SLOW)
"""


def run():
    put("m.py", M.replace("CWD", os.getcwd()).replace("SLOW", "0.01" if CONTROL else "25"))
    put(
        "federation.toml",
        (
            'module = "m.py"\nfederate.clock.type = "Clock"\nfederate.faulty.type = "Faulty"\nfederate.export'
            ' = { type = "Export", time_limit = "60s" }\nconnect = [{ from = "clock", to = "faulty" }, { from'
            ' = "clock", to = "export" }]\n'
        ),
    )
    (node,) = boot(wait=False)
    deaths = 0

    def ready():
        return text("n0.log").count("ready on")

    for crash in range(5):
        until(lambda: ready() > crash or node.poll() is not None, 40)
        if node.poll() is not None:
            deaths += 1
            node = start(0)
        assert until(lambda: ready() > crash, 20), text("n0.log")
        time.sleep(3)
        if "is quarantined" in text("n0.log") or crash == 4:
            break
        put("strike", "")
    print(text("n0.log"))
    named = [n for n in ("faulty", "export") if f"{n} is quarantined" in text("n0.log")]
    return (
        "export" in named,
        f"after {crash} crashes of faulty's thread, quarantined: {named}; the node died {deaths} times",
    )


main(run)
