"""One host of three has its clock two minutes ahead, and another is paused. A client on the first is given
its local node's address, and tags two readings by `client.now()`. --control: none is paused."""
import os
import signal
import subprocess
import sys
import time

from rig import CONTROL, main

MODULE = """import tagwarden as tw
class Guard(tw.Federate):
    pose = tw.Input(int)
    seen = tw.Output(int)
    @tw.on(pose, writes=[seen])
    def see(self, pose): self.seen.set(pose)
"""
FILE = """module = "m.py"
ingress.pose = { tags = "client" }
federate.guard = { type = "Guard" }
connect = [{ from = "pose.out", to = "guard" }]
"""
SENSOR = """import sys, time, tagwarden as tw
client = tw.Client(sys.argv[1])
with client.publisher() as publisher:
    pose = publisher.port("pose")
    for reading in 1, 2:
        pose.publish(reading, tw.Tag(client.now()))
        time.sleep(1)
"""


def test(rig):
    rig.compile("skew.cpp", "skew.so", "-shared", "-fPIC")
    rig.create(FILE, files={"m.py": MODULE, "sensor.py": SENSOR}), rig.start_all()
    rig.nodes[2].kill(), rig.nodes[2].wait()
    if not CONTROL:
        rig.nodes[1].send_signal(signal.SIGSTOP)
    os.environ["LD_PRELOAD"] = os.path.abspath("skew.so")
    rig.start(2), time.sleep(5)
    sensor = subprocess.Popen([sys.executable, "sensor.py", f"127.0.0.1:{rig.ports[2]}"],
                              stderr=subprocess.PIPE, text=True)
    del os.environ["LD_PRELOAD"]
    time.sleep(1), rig.nodes[1].send_signal(signal.SIGCONT)
    said = sensor.communicate(timeout=60)[1]
    seen = [value for _, value in rig.saved("guard.seen")]
    is_closed = "is behind the progress of pose" in said
    assert is_closed or seen == [1, 2], said
    return is_closed, f"the guard has seen {seen} of [1, 2]. {' '.join(said.splitlines()[-1:])}"


main(test)
