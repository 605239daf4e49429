"""After a backup, the bridge gets another route. The cluster is lost and restored, with the earlier bridge
file. A meter sends tagged readings throughout. The broker is paused as the bridge starts, for 15 s
(--control: 2 s)."""
import shutil
import signal
import time

from rig import CONTROL, main, put, text
from mq import BROKER, Device, bridge, broker

MODULE = """import tagwarden as tw
class Ledger(tw.Federate):
    reading = tw.WideInput(int)
    @tw.on(reading)
    def book(self, reading): pass
"""
FILE = """module = "m.py"
ingress.meter = { count = 2, pin.cycle = [0, 1], tags = "client" }
federate.ledger = { type = "Ledger", complete = true }
connect = [{ from = "meter.out", to = "ledger" }]
"""
ROUTE = '[[in]]\nport = "meter[%d]"\ntopic = "meter/%d"\nformat = "envelope"\n'
SECONDS = 2 if CONTROL else 15


def test(rig):
    first = BROKER + ROUTE % (0, 0)
    rig.create(FILE, files={"m.py": MODULE, "bridge.toml": first}), rig.start_all()
    mosquitto, running = broker(rig), bridge(rig)
    time.sleep(1), running.terminate(), running.wait(20), rig.must("backup", "monday")
    put("bridge.toml", first + ROUTE % (1, 1))
    running = bridge(rig)
    time.sleep(1), running.terminate(), running.wait(20), rig.kill_all(), shutil.rmtree("data")
    meter = Device()

    def send(number):
        meter.send("meter/0", {"tag": f"{5000 + number}ms", "value": number})

    for number in range(10):
        send(number)
    put("bridge.toml", first), rig.must("restore", "monday", "federation.toml", "--data", "data")
    rig.start_all()
    mosquitto.send_signal(signal.SIGSTOP)
    log = open("bridge.log", "w")
    running = rig.spawn(rig.command("mqtt", "bridge.toml"), stdout=log, stderr=log)
    time.sleep(SECONDS)
    mosquitto.send_signal(signal.SIGCONT)
    for number in range(10, 400):
        send(number), time.sleep(0.01)
    time.sleep(3), running.terminate(), running.wait(20)
    got = [value for _, value in rig.saved("meter.out")]
    print(text("bridge.log")[-1200:])
    lost = sorted(set(range(400)) - set(got))
    return got != list(range(400)), f"of 400 confirmed readings {len(got)} are saved, and not {lost}"


main(test)
