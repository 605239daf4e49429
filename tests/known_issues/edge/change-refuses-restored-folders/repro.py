"""Restored folders are changed before their first start. --control starts and stops them first."""
import shutil

from rig import CONTROL, main, put

M = """import tagwarden as tw
class L(tw.Federate):
    inp = tw.WideInput(int)
    @tw.on(inp)
    def book(self,m): pass
class Idle(tw.Federate): pass
"""
F = """module="m.py"
federate.l={type="L"}
ingress.g={stale_after="50ms"}
ingress.m={}
connect=[{from="g.out",to="l"},{from="m.out",to="l"}]
"""


def test(rig):
    rig.create(F, nodes=1, files={"m.py": M}), rig.start_all()
    rig.must("backup", "bk"), rig.kill_all(), shutil.rmtree("data")
    rig.must("restore", "bk", "federation.toml", "--data", "data")
    if CONTROL:
        rig.start_all(), rig.must("stop"), rig.nodes[0].wait(20)
    put("federation.toml", F + 'federate.more.type = "Idle"\n')
    done = rig.run("change", "federation.toml", "--data", "data")
    return done.returncode != 0, f"change exits with {done.returncode}: {done.stdout[-250:]!r}"


main(test)
