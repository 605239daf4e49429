"""A C++ federate with steps since its snapshot crashes as it starts. A node that missed its quarantine
returns, and then has to take over. --control: it has made no steps."""
import time

from rig import CONTROL, Cluster, build, main, read, until, write


def scenario():
    build("module.cpp", "books.so")
    if CONTROL:
        write("idle", "")
    write("fed.toml", 'module = "books.so"\nfederate.ledger.type = "Ledger"\n')
    cluster = Cluster("abc")
    cluster.init()
    cluster.start()
    time.sleep(1)
    cluster.kill()
    write("damaged", "")
    cluster.start("ab", "--vouch", wait=False)
    until("the quarantine", lambda: "QUARANTINED" in cluster.tw("status", ok=None).text.upper(), 60)
    time.sleep(5)
    cluster.start("c")
    time.sleep(5)
    cluster.kill("ab")
    time.sleep(5)
    crashes = read("c.log").count("was stopped at")
    return crashes > 0, f"the returning node crashed {crashes} times in the quarantined code"


main(scenario)
