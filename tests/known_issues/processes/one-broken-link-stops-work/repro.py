import time

# Three nodes. The path between the sender's leader and the receiver's leader breaks; both still reach the
# third.
# In the control the sender's node is cut off from both of the others.
from rig import Rig, main, must, until

TOML = """federate.lidar.type = "Source"
federate.guard = { type = "Ledger", maxwait = "30ms" }
connect = [{ from = "lidar.out", to = "guard.in", apart = true }]
"""


def run(control):
    with Rig(TOML, apart=True) as r:
        r.boot()
        time.sleep(3)

        def leaders():
            return [s["leader"] for s in r.status()["shards"]]

        first = until(lambda: len(set(led := leaders())) == 2 and None not in led and led, 20)
        a, b = (int(name[1]) for name in first)
        r.client("tail", "guard.sum", "--follow", out="sums")
        assert until(lambda: r.lines("sums"), 10)
        lost = ", ".join(f"10.9.0.1{i}" for i in range(3) if i == b or (control and i != a))
        must(
            *r.inside(a),
            "nft",
            "table inet t { chain i { type filter hook input priority 0; ip saddr { %s } drop; };"
            " chain o { type filter hook output priority 0; ip daddr { %s } drop; }; }" % (lost, lost),
        )
        time.sleep(0.3)
        before, began = len(r.lines("sums")), time.time()
        if until(lambda: len(r.lines("sums")) > before + 100, 30):
            return (
                False,
                (
                    f"the guard had its readings again after {time.time() - began:.1f} s; leaders {first} ->"
                    f" {leaders()}"
                ),
            )
        then, got = leaders(), len(r.lines("sums")) - before
        r.tw("drain", f"n{a}", "--wait", "5s")
        cured = until(lambda: len(r.lines("sums")) > before + 100, 10)
        return (
            True,
            (
                f"with only n{a}-n{b} cut, the guard handled {got} of 3000 readings in 30 s; leaders"
                f" {first} -> {then}; `drain n{a}` {'cures it' if cured else 'does not cure it'} with the"
                " path still cut"
            ),
        )


main(run)
