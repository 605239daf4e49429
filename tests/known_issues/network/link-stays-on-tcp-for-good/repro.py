"""For 0.1 s, n0's MTU is 1,200; with --route it has blackhole routes to its peers instead. The control drops
its UDP for 2 s."""
import sys
import time

from rig import Rig, main, until  # noqa: E402

TOML = """federate.lidar = { type = "Lidar", params.bytes = 3000, pin = 0 }
federate.guard = { type = "Guard", maxwait = "25ms", pin = 1 }
federate.drive = { type = "Drive", params.file = "drive", pin = 1 }
connect = [{ from = "lidar", to = "guard" }, { from = "guard", to = "drive" }]
"""
MTU = "ip link set eth0 mtu 1200; sleep 0.1; ip link set eth0 mtu 1500"
ROUTE = (
    "for verb in add del; do ip route $verb blackhole 10.9.0.11; ip route $verb blackhole 10.9.0.12; sleep"
    " 0.1; done"
)
DROP = (
    "nft 'table inet t { chain i { type filter hook input priority 0; meta l4proto udp drop; }; }'; sleep 2;"
    " nft delete table inet t"
)


def run(control):
    with Rig(TOML) as r:

        def sent():
            rows = [line.split() for line in r.on(0, "cat /proc/net/snmp").splitlines()]
            table = {
                (names[0], name): int(value)
                for names, values in zip(rows[::2], rows[1::2])
                for name, value in zip(names[1:], values[1:])
            }
            return table["Udp:", "OutDatagrams"], table["Tcp:", "OutSegs"]

        def rates():
            before = sent()
            time.sleep(2)
            return [(now - then) // 2 for now, then in zip(sent(), before)]

        def on_udp():
            return rates()[1] < 30

        def blind_under_loss():
            r.on(
                1,
                (
                    "nft 'table inet l { chain i { type filter hook input priority 0; numgen random mod 100 <"
                    " 3 drop; }; }'"
                ),
            )
            began = time.time()
            time.sleep(10)
            r.on(1, "nft delete table inet l")
            return sum(d.blind for d in r.decisions("drive", began))

        r.boot()
        if not until(on_udp, 10):
            raise RuntimeError("the links are not on UDP before the fault")
        before = rates()
        r.on(0, DROP if control else ROUTE if "--route" in sys.argv else MTU)
        back = until(on_udp, 45)
        after = rates()
        said = (
            f"n0 sent {before[0]} datagrams and {before[1]} TCP segments a second before, and {after[0]} and"
            f" {after[1]} {'soon' if back else '45 s'} after. With 3% loss the guard was then blind for"
            f" {blind_under_loss()} of 1,000 ticks"
        )
        if not back and "the path's MTU is too small" not in r.log(0):
            raise RuntimeError("it is on TCP for another reason: " + said)
        return not back, said


main(run)
