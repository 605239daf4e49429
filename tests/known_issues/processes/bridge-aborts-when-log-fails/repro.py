import os
import shutil
import signal
import subprocess as sp
import time

# The disk under the bridge's log fills. Then the nodes pause for 2.5 s. In the control the disk has room.
from rig import LEDGER, TW, Rig, items, main, must, sh, until


def run(control):
    unpacked = os.environ.get("TAGWARDEN_CHECKOUT", "") + "/build/unpacked/usr"
    broker = shutil.which("mosquitto") or unpacked + "/sbin/mosquitto"
    with Rig(LEDGER) as r:
        r.boot()
        open("broker.conf", "w").write("listener 1883 127.0.0.1\nallow_anonymous true\nuser root\n")
        r.spawn(
            broker,
            "-c",
            "broker.conf",
            stderr=sp.DEVNULL,
            env=os.environ | {"LD_LIBRARY_PATH": unpacked + "/lib/x86_64-linux-gnu"},
        )
        open("bridge.toml", "w").write(
            '[broker]\nhost = "127.0.0.1"\nclient_id = "quay"\n[[in]]\ntopic = "in"\nport = "gate"\n'
        )
        os.mkdir("logs")
        must("mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", "logs")
        r.client("tail", "--durable", "books", "--follow", out="books")
        bridge = r.spawn(
            TW,
            "mqtt",
            "bridge.toml",
            "--cluster",
            "cluster.toml",
            stdout=sp.DEVNULL,
            stderr=open("logs/bridge", "a"),
        )
        assert until(lambda: "ready" in open("logs/bridge").read(), 20)

        def send(first):
            return must(
                "mosquitto_pub", "-h", "127.0.0.1", "-q", "1", "-t", "in", "-l", input=items(first, 5)
            )

        send(1)
        assert until(lambda: len(r.lines("books")) == 5, 10)
        if not control:
            sh("sh", "-c", "head -c 100000 /dev/zero >> logs/bridge")
        for p in r.procs.values():
            p.send_signal(signal.SIGSTOP)
        time.sleep(2.5)
        for p in r.procs.values():
            p.send_signal(signal.SIGCONT)
        send(6)
        whole = until(lambda: len(r.lines("books")) >= 10, 10)
        return (
            not whole,
            (
                f"the bridge {'runs' if bridge.poll() is None else f'ended with {bridge.poll()}'};"
                f" {len(r.lines('books'))} of 10 readings are booked"
            ),
        )


main(run)
