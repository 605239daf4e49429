import fcntl
import os
import queue
import struct
import threading
import time

# A client's line has a round trip of 1.2 s and loses nothing. In the control it has 0.6 s.
from rig import LEDGER, TW, Rig, items, main, must, sh, until


def tun(name):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
    return device


def relay(source, target, delay):
    line = queue.Queue()

    def read():
        while True:
            packet = os.read(source, 2000)
            line.put((time.time() + delay, packet))

    def write():
        while True:
            due, packet = line.get()
            time.sleep(max(0, due - time.time()))
            os.write(target, packet)

    for work in read, write:
        threading.Thread(target=work, daemon=True).start()


def run(control):
    near, far, trip = tun("near"), tun("far"), 0.6 if control else 1.2
    must("sh", "-ec", "ip addr add 10.8.0.1/24 dev near; ip link set near up")
    with Rig(LEDGER, hosts=["10.8.0.1"] * 3) as r:
        holder = r.spawn("unshare", "--net", "sleep", "500")
        until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.01)
        there = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        must("ip", "link", "set", "far", "netns", holder.pid)
        must(*there, "sh", "-ec", "ip addr add 10.8.0.2/24 dev far; ip link set far up")
        relay(near, far, trip / 2)
        relay(far, near, trip / 2)
        r.boot()
        status = sh(*there, TW, "status", "--timeout", "15s", "--cluster", "cluster.toml")
        result = sh(
            *there, TW, "publish", "gate", "--timeout", "30s", "--cluster", "cluster.toml", input=items(1, 1)
        )
        return (
            result.returncode != 0,
            (
                f"round trip {trip} s: status exits with {status.returncode}, publish with"
                f" {result.returncode}: {(result.stdout or result.stderr).splitlines()[-1]}"
            ),
        )


main(run)
