"""Each crane sends batch after batch under its own session name: one move to each of its three gates, then
close_session(). Backups from a busy host are restored. Does `saved_earlier` agree with the ledgers? In the
control they rest during the backups.
"""
import threading
import os
import shutil
import signal
import time

from rig import CONTROL, Cluster, HERE, main, restore, spawn, write

import tagwarden

CRANES = 6
FILE = 'module = "books.py"\n' + "".join(
    f"""[ingress.gate{n}]
count = 3
[federate.ledger{n}]
type = "Ledger"
count = 3
complete = true
[[connect]]
from = "gate{n}.out"
to = "ledger{n}.moves"
[[apart]]
federates = ["gate{n}"]
"""
    for n in range(CRANES)
)


def scenario():
    shutil.copy(os.path.join(HERE, "books.py"), ".")
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    over = threading.Event()

    def crane(n):
        with tagwarden.Client(cluster="cluster.toml") as client:
            while not over.is_set():
                publisher = client.publisher(f"crane-{n}")
                for port in publisher.ports(f"gate{n}"):
                    port.publish(1)
                publisher.close_session()

    threads = [threading.Thread(target=crane, args=[n], daemon=True) for n in range(CRANES)]
    [thread.start() for thread in threads]
    time.sleep(1)
    if CONTROL:
        over.set()
        [thread.join() for thread in threads]
    for number in range(12):
        backup = spawn(["backup", f"{number}.backup", "--cluster", "cluster.toml"], "backup.log")
        while backup.poll() is None:  # Its host is busy.
            backup.send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            backup.send_signal(signal.SIGCONT)
            time.sleep(0.00002)
    over.set()
    [thread.join() for thread in threads]
    torn = []
    for number in range(12):
        restore(cluster, f"{number}.backup")
        time.sleep(1)
        with tagwarden.Client(cluster="cluster.toml") as client:
            booked = {}
            with client.subscribe(*(f"ledger{n}.booked" for n in range(CRANES))) as lines:
                while len(booked) < 3 * CRANES:
                    line = lines.next(10)
                    booked[line.port] = line.value
            for n in range(CRANES):
                with client.publisher(f"crane-{n}") as publisher:
                    told = [port.saved_earlier for port in publisher.ports(f"gate{n}")]
                    told = [each() if callable(each) else each for each in told]
                has = [booked[f"ledger{n}[{i}].booked"] for i in range(3)]
                # Less the open batch, each ledger has the same number of moves.
                if len({h - t for h, t in zip(has, told)}) > 1:
                    torn.append((has, told))
    return (
        bool(torn),
        f"{len(torn)} of {12 * CRANES} restored sessions are torn; (booked, saved_earlier): {torn}",
    )


main(scenario)
