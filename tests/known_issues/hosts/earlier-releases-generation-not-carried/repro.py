"""b8dfaeb makes a change, this release another, and each disk is replaced. --control: this one makes both.

TAGWARDEN_EARLIER is where b8dfaeb is installed.
"""
import json
import os
import shutil

from rig import CONTROL, Broken, Cluster, build, main, tw, until, write

FILE = """module = "books.so"
ingress.silent = { tags = "client" }
federate.meter.type = "Meter"
federate.biller = { type = "Biller", maxwait = "20ms" }
connect = [{ from = "meter", to = "biller.used" }, { from = "silent", to = "biller.used" }]
"""


def first_timeout():
    listed = json.loads(tw("incidents", "data", "--json", ok=(0, 2)).stdout)["incidents"]
    return min((incident["from_utc"] for incident in listed), default=None)


def change(cluster, subscriber):
    write("fed.toml", FILE + f'subscriber.{subscriber}.from = "biller.bill"\n')
    cluster.tw("change", "fed.toml", "--data", "data")


def scenario():
    earlier = os.environ.get("TAGWARDEN_EARLIER")
    if not earlier:
        raise Broken("set TAGWARDEN_EARLIER to an installed b8dfaeb")
    build("books.cpp", "books.so", prefix=earlier)
    write("fed.toml", FILE)
    cluster = Cluster(program=earlier + "/bin/tagwarden")
    cluster.init()
    cluster.start()
    before = until("a timeout", first_timeout)
    cluster.stop(ok=(0, 2))
    if CONTROL:
        cluster.program = None
    change(cluster, "first")
    cluster.program = None
    change(cluster, "second")
    for node in cluster.names:  # A replacement has neither.
        shutil.rmtree(f"data/{node}/generation-0")
        shutil.rmtree(f"data/{node}/generation-1")
    after = first_timeout()
    return after != before, f"the first incident was at {before}, and is now at {after}"


main(scenario)
