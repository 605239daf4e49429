"""Two of a bank's twelve members crash, and leave a scratch buffer dirty. --control: no buffer is shared."""
import re
import time

from rig import CONTROL, Broken, Cluster, build, main, until, write

FILE = f"""module = "bank.so"
together = [{{ federates = ["bank"] }}]
[federate.bank]
type = "Member"
count = 12
params = {{ faulty = 2, reuses_buffer = {"false" if CONTROL else "true"} }}
"""


def quarantined():
    with open("a.log") as log:
        return sorted({int(index) for index in re.findall(r"bank\[(\d+)\] is quarantined", log.read())})


def scenario():
    build("bank.cpp", "bank.so")
    write("fed.toml", FILE)
    cluster = Cluster("a", copies=1)
    cluster.init(), cluster.start(wait=False)
    until("the two crashes", lambda: quarantined()[:2] == [0, 1])
    time.sleep(3)
    if cluster.nodes["a"].poll() is not None:
        raise Broken("the node has ended")
    return quarantined() != [0, 1], f"members 0 and 1 are faulty, and these are quarantined: {quarantined()}"


main(scenario)
