"""On a thin line messages take 10 to 25 s, and not one, to go round a broken path."""
# Needs root.
import os
import time

from rig import Rig, main, must, sh, until

TOML = """federate.lidar = { type = "Source", params = { bytes = 2000 } }
federate.guard.type = "Ledger"
connect = [{ from = "lidar.out", to = "guard.in", apart = true }]
"""
THIN = "tc qdisc add dev eth0 root tbf rate 12mbit burst 32k latency 100ms"
DROP = "table inet t { chain i { type filter hook input priority 0; ip saddr 10.9.0.1%d drop; }; }"


def run(control):
    with Rig(TOML, apart=True) as r:
        r.boot()
        for i in range(0 if control else 3):
            must(*r.inside(i), *THIN.split())
        r.client("tail", "guard.sum", "--follow", "--timeout", "100s", out="sums")
        assert until(lambda: r.lines("sums"), 10)
        end, cuts = time.time() + 45, 0
        while time.time() < end:
            led = [shard["leader"] for shard in r.status()["shards"]]
            if None in led or len(set(led)) < 2:
                time.sleep(0.5)
                continue
            a, b = (int(name[1]) for name in led)
            for one, other in (a, b), (b, a):
                must(*r.inside(one), "nft", DROP % other)
            cuts += 1
            time.sleep(1)
            size, began = os.path.getsize("sums"), time.time()
            if not until(lambda: os.path.getsize("sums") > size, 8):
                for i in a, b:
                    print(sh(*r.inside(i), "ss", "-tnoi", "dst", f"10.9.0.1{a + b - i}").stdout)
                return True, f"at cut {cuts} of n{a}-n{b}, the guard got nothing for 9 s"
            print(f"cut {cuts}: {time.time() - began + 1:.1f} s")
            time.sleep(1)
            for i in a, b:
                must(*r.inside(i), "nft", "flush ruleset")
            time.sleep(0.3 + cuts % 4 * 0.6)
        return False, f"messages went round each of {cuts} cuts"


main(run)
