"""Saved charges for a spare account vanish, and nothing records it.

--control: the account is put in use before they are sent, and not after.
"""
import subprocess
import time

from rig import CONTROL, TW, edit, main

FILE = """module = "books.py"
retention.replay_window = "forever"
[ingress.gate]
rows = "customers.csv"
key = "number"
[federate.account]
type = "Account"
complete = true
rows = "customers.csv"
key = "number"
spare = { column = "spare" }
[[connect]]
from = "gate"
to = "account.charges"
"""
MODULE = """import tagwarden as tw

class Account(tw.Federate):
    charges = tw.Input(int)
    booked = tw.Output(int)

    @tw.on(charges, writes=[booked])
    def book(self, cents):
        self.booked.set(cents)
"""


def test(r):
    def put_in_use():
        edit("customers.csv", "true", "")
        r.must("apply", "federation.toml", quiet=False)

    r.deploy(FILE, {"books.py": MODULE, "customers.csv": "number,spare\nC1,\nC2,true\n"})
    if CONTROL:
        put_in_use()
    sent = r.run("publish", "gate[C2]", lines=range(1, 6))
    saved = sent.stdout.count('"saved":true')
    time.sleep(1)
    told = sent.stderr + "".join(d.stdout + d.stderr for d in [r.run("status")])
    if not CONTROL:
        put_in_use()
    r.must("publish", "gate[C2]", lines=[6])
    time.sleep(0.5)
    booked = [m.value for m in r.saved("account[C2].booked")]
    assert 6 in booked, booked
    r.must("stop")
    for p in r.nodes.values():
        p.wait(20)
    codes = {}
    for tool in "incidents", "verify":
        done = subprocess.run(
            [TW, tool, *(f"host{n}/data/n{n}" for n in range(3))], capture_output=True, text=True
        )
        print(f"$ tagwarden {tool}  [exit {done.returncode}]\n{done.stderr}{done.stdout}")
        told, codes[tool] = told + done.stdout + done.stderr, done.returncode
    told += "".join(open(f"n{n}.log").read() for n in range(3))
    on_record = any(word in told.lower() for word in ("dropped", "discarded"))
    return (
        saved > len(booked) - 1 and not on_record,
        (
            f"{saved} charges were confirmed as saved, then one more; the account booked {booked}; status,"
            f" the logs, incidents and verify {'name' if on_record else 'name no'} drop; exits: {codes}"
        ),
    )


main(test)
