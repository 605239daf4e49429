"""The paths between three nodes begin to drop packets of over 1,400 bytes, in silence. In the control they
drop only such datagrams.  With --clamp the hosts' TCP is told to use smaller segments, which shows that
nothing else is wrong."""
import sys
import time

from rig import Rig, main  # noqa: E402

TOML = """federate.lidar = { type = "Lidar", params.bytes = 3000 }
federate.guard = { type = "Guard", maxwait = "25ms" }
federate.drive = { type = "Drive", params.file = "drive", deadline = "40ms" }
connect = [{ from = "lidar", to = "guard", apart = true }, { from = "guard", to = "drive", together = true }]
"""


def run(control):
    with Rig(TOML) as r:

        def seeing(since):
            return len({d.tag for d in r.decisions("drive", since) if not d.blind})

        r.prepare()
        for i in range(3 * ("--clamp" in sys.argv)):
            r.on(i, "ip route replace 10.9.0.0/24 dev eth0 advmss 1200")
        r.boot()
        if seeing(time.time() - 2) < 100:
            raise RuntimeError("the guard is blind before the fault")
        rule = "ip saddr != 10.9.0.1 %s meta length > 1400 drop" % ("meta l4proto udp" if control else "")
        for attempt in range(1, 21):
            for i in range(3):
                r.on(i, "nft 'table inet t { chain i { type filter hook input priority 0; %s; }; }'" % rule)
            time.sleep(2)
            began, calls = time.time(), set()
            while time.time() < began + 20 and seeing(time.time() - 1.5) < 130:
                calls |= {
                    tuple(line.split()[2:4]) for line in r.on(0, "ss -tnH state established").splitlines()
                }
                time.sleep(0.2)
            if (lasted := time.time() - began) > 4 and len(calls) > 5:
                return (
                    True,
                    (
                        f"try {attempt}: from 2 s after the fault the guard had {seeing(began)} scans in"
                        f" {lasted * 100:.0f} ticks, and n0 went through {len(calls)} connections; troubles:"
                        f" {sorted({trouble['kind'] for trouble in r.status()['troubles']})}"
                    ),
                )
            for i in range(3):
                r.on(i, "nft delete table inet t")
            time.sleep(1.5)
        return False, "the guard soon had its scans again in each of 20 tries"


main(run)
