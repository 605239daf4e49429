"""A node listens behind a forwarded port, and cannot reach its own public address. Do its drivers run, or
does anybody say?"""
import socket

from rig import CONTROL, main, text, until
from radio import FAR, NEAR, Radio, cluster_on
import threading

PUBLIC = "10.88.0.1"
FILE = """name = "quay"
module = "module.so"
ingress.moves = { driver = "Counter", pin = "n0" }
federate.book = { type = "Book" }
connect = [{ from = "moves.out", to = "book.moves" }]
"""


def forward():
    def copy(source, target):
        try:
            while data := source.recv(65536):
                target.sendall(data)
        except OSError:
            pass
        source.close(), target.close()

    for outer, _ in iter(socket.create_server((PUBLIC, 7400)).accept, None):
        try:
            inner = socket.create_connection((FAR, 7400))
        except OSError:
            outer.close()
            continue
        for ends in ((outer, inner), (inner, outer)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for ends in ((outer, inner), (inner, outer)):
            threading.Thread(target=copy, args=ends, daemon=True).start()


def test(rig):
    rig.module("count.cpp")
    radio = Radio(rig)
    radio.ip(f"address add {PUBLIC}/32 dev lo")
    if CONTROL:  # The router turns the node's calls to its own public address round.
        radio.ip(f"route add {PUBLIC} via {NEAR}", radio.inside)
    threading.Thread(target=forward, daemon=True).start()
    rig.create(FILE, keys=True, files={"cluster.toml": cluster_on(PUBLIC, NEAR, NEAR)})
    log = open("n0.log", "w")
    rig.spawn(
        [
            *radio.inside,
            *rig.command(
                "node",
                "federation.toml",
                "--data",
                "data",
                "--name",
                "n0",
                "--no-realtime",
                "--listen",
                "0.0.0.0",
            ),
        ],
        stdout=log,
        stderr=log,
    )
    rig.start(1), rig.start(2)
    assert until(lambda: "leads shard" in text("n0.log"), 30), text("n0.log")
    until(lambda: text("book.log"), 40)
    status = rig.run("status")
    print(status.stdout, text("n0.log"))
    return (
        not text("book.log"),
        (
            f"the driver has started {text('driver.log').count('start')} times, and "
            f"{len(text('book.log').splitlines())} moves are booked; status exits with {status.returncode}"
        ),
    )


main(test)
