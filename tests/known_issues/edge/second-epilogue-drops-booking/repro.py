"""A job is booked while a seat is vacant. In the last holder's epilogue a tardy handler throws, so a later
stage needs a second epilogue after the release. Does the next vehicle get the job? --control: none throws."""
import os
import time

from rig import CONTROL, main, put

MODULE = """import os, tagwarden as tw
class Filter(tw.Federate):
    move = tw.Input(int)
    rule = tw.Input(int)
    out = tw.Output(int)
    @tw.on(move, writes=[out])
    def pass_on(self, move): self.out.set(move)
    @tw.on(rule)
    def heed(self, rule): pass
class Tally(tw.Federate):
    move = tw.Input(int)
    job = tw.Input(int)
    late = tw.Action(int)
    out = tw.Output(int)
    began = tw.Output(int)
    @tw.on(move)
    def book(self, move): pass
    @tw.on_tardy(move, writes=[late])
    def book_late(self, move):
        assert not os.path.exists(%r)
        self.late.set(1)
    @tw.on(late, writes=[out])
    def correct(self, late): self.out.set(late)
    @tw.on(job, writes=[began])
    def begin(self, job): self.began.set(job)
"""
FILE = """module = "m.py"
ingress.move = { count = 1 }
ingress.rules = { tags = "client" }
ingress.jobs = {}
federate.filter = { type = "Filter", count = 1, maxwait = "3s" }
federate.tally = { type = "Tally", count = 1, maxwait = "200ms" }
federate.total = { type = "Tally", count = 1, maxwait = "400ms", optional = ["job"] }
pool.yard.federates = ["move", "filter", "tally", "total"]
connect = [{ from = "move.out", to = "filter.move" }, { from = "rules.out", to = "filter.rule" },
           { from = "filter.out", to = "tally.move" }, { from = "tally.out", to = "total.move" },
           { from = "jobs.out", to = "tally.job", after = "8s" }]
"""


def test(rig):
    import tagwarden as tw

    rig.create(FILE, nodes=1, files={"m.py": MODULE % os.path.abspath("bug")}), rig.start_all()
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as vehicle:
        move = vehicle.port(vehicle.take_seat("yard", "AGV-1").name_of("move"), int)
        if not CONTROL:
            put("bug", "")
        move.publish(1), move.sign_off(tw.Sign.LEFT), vehicle.flush()
        time.sleep(1), rig.must("publish", "jobs", lines=[77]), time.sleep(4)
        if not CONTROL:
            os.remove("bug"), rig.must("release", "tally[0]")
        time.sleep(1), vehicle.take_seat("yard", "AGV-2"), time.sleep(4)
    began = [value for _, value in rig.saved("tally.began")]
    return began != [77], f"job 77 was booked between the tenures and due in AGV-2's, which got {began}"


main(test)
