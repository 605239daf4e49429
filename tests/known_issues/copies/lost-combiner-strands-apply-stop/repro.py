"""n2 crashes during `apply --stop`, just as n0 has combined the data. Before n2 is back, n0's disk is lost
and replaced.

--control: it is n1's disk that is lost and replaced.
"""
import os

from rig import CONTROL, Rig, main, need, say, until
import glob
import re

FILE = """ingress.gate.progress_every = "%dms"
federate.ledger = { type = "Ledger", complete = true }
connect = [{ from = "gate.out", to = "ledger.in" }]
"""


def run():
    with Rig(FILE % 1) as r:
        r.begin()

        def changed():
            return [i for i in r.members if glob.glob(r.folder(i) + "/generation-[0-9]*")]

        open(r.fed, "w").write('module = "m.so"\n' + FILE % 2)
        r.spawn("apply", r.fed, "--stop", "--timeout", "10s", out="apply")
        need(lambda: os.path.exists(r.folder(0) + "/change.pack"), 60, "the combining", 0.0002)
        r.kill(2)
        need(lambda: all(r.log(i).count("ready on") == 2 for i in (0, 1)), 40, "n0 and n1")
        assert changed() == [0, 1], "n2 was killed too late"
        lost = 1 if CONTROL else 0
        r.ticket = re.findall(r"ticket is (\w+)", r.log(1))[-1]
        r.kill(lost), r.replace(lost), r.start(lost), r.start(2)
        whole = until(r.whole, 45)
        say(r.text(), "n2's log ends:", r.log(2)[-400:])
        saved = (
            '"saved":true' in r.tw("publish", "gate", "--timeout", "5s", input='{"who": 1, "n": 1}\n').stdout
        )
        return (
            not saved,
            (
                f"running: {[i for i in r.members if r.alive(i)]}; n2 has finished the change:"
                f" {2 in changed()}; healthy within 45 s: {bool(whole)}; a message can be saved: {saved}"
            ),
        )


main(run)
