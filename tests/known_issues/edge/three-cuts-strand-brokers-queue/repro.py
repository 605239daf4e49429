"""After a backup, the bridge gets another route. The cluster is lost and restored, with the earlier bridge
file. The connection on which the bridge asks for the broker's list is then cut three times (--control:
twice)."""
import shutil
import socket
import threading
import time
from contextlib import suppress

from rig import CONTROL, free_port, main, put
from mq import BROKER, PORT, Device, bridge, broker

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
SUBSCRIBE = 0x82
cuts = []


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def carry(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            if cuts and data[0] == SUBSCRIBE and b"quay/queues" in data:
                cuts.pop()
                break
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(listener):
    while near := listener.accept()[0]:
        far = socket.create_connection(("127.0.0.1", PORT))
        in_background(carry, near, far), in_background(carry, far, near)


def test(rig):
    port = free_port()
    in_background(relay, socket.create_server(("127.0.0.1", port)))
    first = BROKER.replace(str(PORT), str(port)) + ROUTE % (0, 0)
    rig.create(FILE, files={"m.py": MODULE, "bridge.toml": first}), rig.start_all()
    broker(rig)
    running = bridge(rig)
    time.sleep(1), running.terminate(), running.wait(20), rig.must("backup", "monday")
    put("bridge.toml", first + ROUTE % (1, 1))
    running = bridge(rig)
    time.sleep(1), running.terminate(), running.wait(20), rig.kill_all(), shutil.rmtree("data")
    meter = Device()

    def send(numbers):
        for number in numbers:
            meter.send("meter/0", {"tag": f"{5000 + number}ms", "value": number})

    send(range(10))
    put("bridge.toml", first), rig.must("restore", "monday", "federation.toml", "--data", "data")
    rig.start_all()
    cuts.extend(range(2 if CONTROL else 3))
    running = bridge(rig)
    time.sleep(5), send(range(10, 20)), time.sleep(5), running.terminate(), running.wait(20)
    assert not cuts
    got = [value for _, value in rig.saved("meter.out")]
    lost = sorted(set(range(20)) - set(got))
    return bool(lost), f"of 20 readings that the broker confirmed, these are not saved: {lost}"


main(test)
