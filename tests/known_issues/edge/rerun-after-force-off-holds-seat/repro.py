"""`publish --session --pool` is killed after two of its three moves. The operator forces the vehicle off and
readmits it, and the command is run again. --control: the pool has one seat, so it gets the same one."""
import json
import subprocess
import time

from rig import CONTROL, main

MODULE = """import tagwarden as tw
class Ledger(tw.Federate):
    moves = tw.WideInput(int)
    booked = tw.Output(int)
    @tw.on(moves, writes=[booked])
    def book(self, move): self.booked.set(move)
"""
FILE = """module = "m.py"
ingress.moves = { count = %d }
ingress.pose = { count = %d, tags = "client" }
ingress.gate = {}
federate.ledger = { type = "Ledger", complete = true }
pool.tally.federates = ["moves", "pose"]
connect = [{ from = "moves.out", to = "ledger" }, { from = "pose.out", to = "ledger" },
           { from = "gate.out", to = "ledger" }]
""" % ((1, 1) if CONTROL else (2, 2))
PUBLISH = "publish", "--pool", "tally", "--holder", "AGV-1", "--session", "monday", "--timeout", "5s"
LINES = [{"port": "moves", "value": n} for n in (1, 2, 3)] + [{"port": "moves", "sign": "parked"}]


def test(rig):
    rig.create(FILE, nodes=1, files={"m.py": MODULE}), rig.start_all()
    first = rig.spawn(rig.command(*PUBLISH), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    print(*map(json.dumps, LINES[:2]), sep="\n", file=first.stdin, flush=True)
    time.sleep(1), first.kill()
    rig.must("force-off", "--holder", "AGV-1"), rig.must("readmit", "--holder", "AGV-1")
    again = rig.run(*PUBLISH, lines=LINES)
    time.sleep(1), rig.must("publish", "gate", lines=[9])
    booked = [value for _, value in rig.saved("ledger.booked")]
    state = json.loads(rig.run("fleet", "--json").stdout)["vehicles"][0]["state"]
    return (9 not in booked or len(set(booked)) < len(booked),
            f"the vehicle is {state}, and the ledger has booked {booked} of [1, 2, 3, 9]. The rerun exits "
            f"with {again.returncode}: {again.stderr[-230:]!r}")


main(test)
