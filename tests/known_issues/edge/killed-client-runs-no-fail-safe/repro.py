"""A controller whose fail-safe is code gets SIGKILL. Is its device stopped? --control: SIGTERM."""
import sys
import signal
import socket
import time

from rig import CONTROL, main, until

MODULE = """
import tagwarden as tw

class Guard(tw.Federate):
    tick = tw.Timer(period=20 * tw.ms)
    brake = tw.Output(bool)

    @tw.on(tick, writes=[brake])
    def decide(self) -> None:
        self.brake.set(False)
"""
CONTROLLER = """
import socket, tagwarden as tw
line = socket.socket(type=socket.SOCK_DGRAM)
line.bind(("127.0.0.1", 0)), line.connect(("127.0.0.1", %d)), line.setblocking(False)
client = tw.Client(cluster="cluster.toml", timeout=None)
device = tw.Device(period=20 * tw.ms, deadline=250 * tw.ms, on_lapse=lambda: line.send(b"STOP"))
with tw.Watchdog(device) as watchdog:
    for command in client.subscribe("guard.brake", of=bool):
        watchdog.supervise(command.tag, client.age(command.tag), lambda fresh: fresh and line.send(b"GO"))
"""


def test(rig):
    import threading

    device, words = socket.socket(type=socket.SOCK_DGRAM), []
    device.bind(("127.0.0.1", 0))
    threading.Thread(
        target=lambda: [words.append(word.decode()) for word in iter(lambda: device.recv(99), None)],
        daemon=True,
    ).start()
    rig.create(
        'name = "quay"\nmodule = "quay.py"\nfederate.guard = { type = "Guard" }\n', files={"quay.py": MODULE}
    )
    rig.start_all()
    controller = rig.spawn([sys.executable, "-c", CONTROLLER % device.getsockname()[1]])
    assert until(lambda: words[-50:] == ["GO"] * 50, 20)
    controller.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    controller.wait(10), time.sleep(3)
    return words[-1] == "GO", f"3 s after the controller has ended, the device's last word is {words[-1]}"


main(test)
