"""`publish --session --pool` sends two moves and parks. The same command is run again, as after a crash that
lost its receipts. With --other-seat the pool has a second seat. --control runs it only once."""
import sys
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
ingress.moves = { count = %d, tags = "client" }
ingress.gate = {}
federate.ledger = { type = "Ledger", complete = true }
pool.tally.federates = ["moves"]
connect = [{ from = "moves.out", to = "ledger" }, { from = "gate.out", to = "ledger" }]
"""
PUBLISH = "publish", "--pool", "tally", "--holder", "AGV-1", "--session", "monday", "--timeout", "5s"


def test(rig):
    import json
    import subprocess

    rig.create(FILE % (1 + ("--other-seat" in sys.argv)), nodes=1, files={"m.py": MODULE}), rig.start_all()
    first = rig.spawn(rig.command(*PUBLISH), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    start = json.loads(first.stdout.readline())["first_tag"]["time_ns"]
    lines = [{"port": "moves", "tag": f"{start + n}ns", "value": n} for n in (1, 2)]
    lines.append({"port": "moves", "sign": "parked"})
    first.communicate("".join(json.dumps(line) + "\n" for line in lines))
    assert first.returncode == 0
    time.sleep(1)
    again = None if CONTROL else rig.run(*PUBLISH, lines=lines)
    time.sleep(1), rig.must("publish", "gate", lines=[3])
    booked = [value for _, value in rig.saved("ledger.booked")]
    state = json.loads(rig.run("fleet", "--json").stdout)["vehicles"][0]["state"]
    said = again and f"exits with {again.returncode}: {again.stdout[-45:]!r} {again.stderr[-230:]!r}"
    return (booked != [1, 2, 3] or state != "parked" or bool(again and again.returncode),
            f"the vehicle is {state}, and the ledger has booked {booked} of [1, 2, 3]. The rerun {said}")


main(test)
