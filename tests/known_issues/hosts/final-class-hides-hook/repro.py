"""A `final` sink has a private `open`. --control: it is public."""
import os

from rig import CONTROL, Broken, Cluster, build, main, read, until, write

FILE = """
module = "drive.so"
ingress.gate = {}
federate.drive.type = "Drive"
connect = [{ from = "gate", to = "drive" }]
"""


def scenario():
    try:
        build("drive.cpp", "drive.so", *["-DHOOKS=public"] * CONTROL)
    except Broken as refusal:
        if CONTROL or "is a hook" not in str(refusal):
            raise
        return False, "the compiler refused it"
    write("fed.toml", FILE)
    cluster = Cluster("a", copies=1)
    cluster.init()
    cluster.start()
    cluster.tw("publish", "gate", stdin="1")
    found = until("a delivery", lambda: os.path.exists("deliveries") and read("deliveries"))
    return found == "closed", f"the sink was {found} at its first delivery"


main(scenario)
