"""New code throws on a reading of AGV-2, which has the seat after AGV-1. Replay AGV-1 alone.
--control has it decide otherwise on that reading instead."""
import time

from rig import CONTROL, Cluster, main, write

CODE = """import tagwarden as tw
class Guard(tw.Federate):
    gap = tw.Input(int)
    brake = tw.Output(bool)
    @tw.on(gap, writes=[brake])
    def decide(self, gap: int) -> None:
        self.brake.set(%s)
"""
FILE = """module = "quay.py"
ingress.gap.count = 1
federate.guard = {type = "Guard", count = 1}
pool.bay.federates = ["gap", "guard"]
connect = [{from = "gap.out", to = "guard.gap"}]
black_box = {federates = "guard", size = "16MiB"}
"""


def scenario():
    write("quay.py", CODE % "gap < 10")
    write("new.py", CODE % ("False" if CONTROL else "10 / gap > 1"))
    write("fed.toml", FILE)
    c = Cluster("a", copies=1)
    c.init()
    c.start()
    for holder, gap in ("AGV-1", 50), ("AGV-2", 0):
        c.publish(
            [{"port": "gap", "value": gap}, {"port": "gap", "sign": "left"}],
            "--pool",
            "bay",
            "--holder",
            holder,
        )
        time.sleep(0.6)
    done = c.tw("replay", "--module", "new.py", "--vehicle", "AGV-1", ok=(0, 1))
    return done.returncode == 1, f"replay --vehicle AGV-1 exits with {done.returncode}: " + " | ".join(
        (done.stdout + done.stderr).splitlines()
    )


main(scenario)
