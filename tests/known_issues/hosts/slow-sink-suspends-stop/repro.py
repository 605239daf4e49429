"""A sink takes 100 ms for each message, and has got one every 10 ms for 5 s. --control: it takes no time."""
import time

from rig import CONTROL, Cluster, main, read, write

MODULE = """
import time
import tagwarden as tw

class Meter(tw.Federate):
    tick = tw.Timer(period=10 * tw.ms)
    reading = tw.Output(int)

    @tw.on(tick, writes=[reading])
    def measure(self) -> None:
        self.reading.set(1)

class Printer(tw.Sink):
    reading = tw.Input(int)

    @tw.on(reading)
    def show(self, reading: int) -> None:
        time.sleep(%s)
        with open("printed", "a") as paper:
            paper.write(".")
"""
FILE = """
module = "office.py"
federate.meter.type = "Meter"
federate.printer.type = "Printer"
connect = [{ from = "meter", to = "printer" }]
"""


def scenario():
    write("office.py", MODULE % (0 if CONTROL else 0.1))
    write("fed.toml", FILE)
    cluster = Cluster("a", copies=1)
    cluster.init()
    cluster.start()
    time.sleep(5)
    before = len(read("printed"))
    stop = cluster.tw("stop", ok=(0, 2), timeout=200)
    made = len(read("printed")) - before
    said = " ".join(stop.stdout.split())
    return stop.returncode != 0, f"stop exited with {stop.returncode} after {made} more deliveries: {said}"


main(scenario)
