import json
import socket
import struct
import threading
import time

# The leader's host dies, and look-ups of its name time out. The other two names are answered at once.
# In the control its name is answered "no such host".
from rig import Rig, main, must, until

ADDRESSES, silent, gone = {f"n{i}": f"127.0.0.1{i}" for i in range(3)}, set(), set()
TOML = """federate.meter.type = "Source"
federate.ledger.type = "Ledger"
connect = [{ from = "meter.out", to = "ledger.in" }]
"""


def name_server(s):
    while True:
        q, who = s.recvfrom(512)
        name, end = q[13: 13 + q[12]].decode(), q.index(b"\0", 12) + 5
        if name in silent:
            continue
        known = name in ADDRESSES and name not in gone
        record = (
            b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4" + socket.inet_aton(ADDRESSES[name])
            if known and q[end - 4: end - 2] == b"\0\1"
            else b""
        )
        s.sendto(
            q[:2]
            + (b"\x81\x80" if known else b"\x81\x83")
            + struct.pack(">4H", 1, bool(record), 0, 0)
            + q[12:end]
            + record,
            who,
        )


def run(control):
    s = socket.socket(type=socket.SOCK_DGRAM)
    s.bind(("127.0.0.1", 53))
    threading.Thread(target=name_server, args=[s], daemon=True).start()
    with Rig(TOML, hosts=[f"n{i}.port.test" for i in range(3)]) as r:
        open("resolv.conf", "w").write("nameserver 127.0.0.1\n")
        must("mount", "--bind", "resolv.conf", "/etc/resolv.conf")
        r.boot()
        time.sleep(3)
        dead = r.status()["shards"][-1]["leader"]
        r.client("tail", "ledger.sum", "--follow", out="sums")
        assert until(lambda: r.lines("sums"), 10)
        (gone if control else silent).add(dead)
        r.kill(int(dead[1]))
        time.sleep(0.3)
        before, began = len(r.lines("sums")), time.time()
        resumed = until(lambda: len(r.lines("sums")) > before + 100, 45)
        waited = time.time() - began
        others = [i for i in range(3) if f"n{i}" != dead]
        led = [f"n{i}" for i in others if "leads shard 1" in r.log(i)]
        for i in others:
            socket.getaddrinfo(f"n{i}.port.test", 1)
            assert r.procs[i].poll() is None
        assert led, "nobody took over"
        down = [n["name"] for n in json.loads(r.tw("status", "--json").stdout)["nodes"] if not n["up"]]
        return (
            not resumed or waited > 8 or down != [dead],
            (
                f"{dead} died and {led[0]} took over; the subscriber"
                f" {'went on after' if resumed else 'had nothing for'} {waited:.0f} s; status calls"
                f" {', '.join(down)} down"
            ),
        )


main(run)
