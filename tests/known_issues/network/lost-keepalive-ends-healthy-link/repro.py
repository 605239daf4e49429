"""n0 loses the TCP keepalives that are due 30 s after its links were made: four packets. In the control the
same rule is gone before that."""
import time

from rig import Rig, main, until  # noqa: E402

TOML = """federate.lidar = { type = "Lidar" }
federate.guard = { type = "Guard", maxwait = "25ms" }
federate.drive = { type = "Drive", params.file = "drive", deadline = "40ms" }
connect = [{ from = "lidar", to = "guard", apart = true }, { from = "guard", to = "drive", together = true }]
"""


def run(control):
    with Rig(TOML) as r:

        def links():
            return [
                line.split() for line in r.on(0, "ss -tnoH state established dst 10.9.0.8/29").splitlines()
            ]

        def ends():
            return {tuple(link[2:4]) for link in links()}

        r.boot()
        first, began = ends(), time.time()
        r.on(
            0,
            (
                "nft 'table inet t { chain i { type filter hook input priority 0; meta l4proto tcp counter"
                " drop; }; }'"
            ),
        )
        if control:
            time.sleep(10)
        elif not until(
            lambda: any(link[-1].endswith(",1)") and "keepalive" in link[-1] for link in links()), 40, 0.05
        ):
            raise RuntimeError("no keepalive was sent")
        dropped = r.on(0, "nft list table inet t; nft delete table inet t").split("packets ")[1].split()[0]
        healed, deposed = time.time(), r.log(0).count("no longer leads")
        if ends() != first or int(dropped) > 6:
            raise RuntimeError("the links had turned to TCP")
        broke = until(lambda: ends() != first, 30 if control else 10, 0.05)
        after = time.time() - healed
        time.sleep(2)
        missed = sum(d.blind or d.lag > 0.04 for d in r.decisions("drive", began))
        return (
            bool(broke),
            (
                f"{dropped} packets were dropped. {after:.1f} s after the network was whole again,"
                f" {len(first - ends())} of n0's {len(first)} links were torn down; leaders deposed:"
                f" {r.log(0).count('no longer leads') - deposed}; decisions blind or late: {missed}"
            ),
        )


main(run)
