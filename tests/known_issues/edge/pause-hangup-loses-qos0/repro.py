"""After a pause, one message that expires in an hour makes the bridge hang up, and lose readings at QoS 0.

With --control that message has no expiry.
"""
import signal
import subprocess
import threading
import time

from rig import CONTROL, ROUTE, TOPIC, books, confirmed, main, until

COUNT = 400


def scenario(rig):
    booked = books(rig)
    rig.broker()
    bridge = rig.bridge(ROUTE)
    device = rig.device()

    def sense():
        for number in range(1, COUNT + 1):
            device.publish(TOPIC, str(number))
            time.sleep(0.01)

    sensor = threading.Thread(target=sense)
    sensor.start()
    bridge.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    expiry = [] if CONTROL else ["-D", "publish", "message-expiry-interval", "3600"]
    command = ["mosquitto_pub", "-V", "5", "-q", "1", "-p", str(rig.port), "-t", TOPIC, "-m", "0", *expiry]
    subprocess.run(command, check=True, timeout=20)
    time.sleep(1.5)
    bridge.send_signal(signal.SIGCONT)
    sensor.join()
    confirmed(device, TOPIC, ["-1"])
    until(lambda: -1 in booked(), 30, "the last charge")
    got = sum(number > 0 for number in booked())
    rig.end(bridge)
    return got < COUNT, f"{got} of {COUNT} readings booked: {bridge.log().splitlines()[-1]}"


main(scenario)
