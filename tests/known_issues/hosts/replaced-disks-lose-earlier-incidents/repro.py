"""After a change, replacing the disks one at a time loses the earlier timeout and tardy records."""
import json
import shutil
import time

from rig import CONTROL, Cluster, build, main, read, tw, until, write

FILE = '''module = "books.so"
ingress.gate = { tags = "client" }
federate.meter = { type = "Meter", count = 1 }
federate.biller = { type = "Biller", maxwait = "50ms" }
connect = [{ from = "gate", to = "biller" }, { from = "meter", to = "biller" }]
'''


def records():
    done = tw("incidents", "data", "--json", ok=(0, 2))
    found = json.loads(done.stdout)["incidents"]
    return sum(each["timeouts"] for each in found), sum(each["tardy"] for each in found), done.stderr.strip()


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FILE)
    cluster = Cluster("abc")
    cluster.init()
    cluster.start()
    time.sleep(2)
    late = [{"port": "gate", "tag": f"{n + 1}ms", "value": n} for n in range(20)]
    cluster.publish([*late, {"port": "gate", "end": True}])
    time.sleep(1)
    cluster.stop()
    if not CONTROL:
        write("fed.toml", FILE + 'federate.spare = { type = "Meter" }\n')
        cluster.tw("change", "fed.toml", "--data", "data")
    cluster.start()
    cluster.note_ticket(read("a.log"))
    before = records()
    if before[1] != len(late):
        raise RuntimeError(f"expected {len(late)} tardy records, and found {before}")
    for name in cluster.names:
        until("the go-ahead", lambda: cluster.tw("status", "--copies", ok=None).returncode == 0)
        cluster.kill([name])
        shutil.rmtree(f"data/{name}")
        cluster.tw("init", "fed.toml", "--data", "data", "--name", name, "--replace", cluster.ticket)
        cluster.start([name])
    cluster.stop()
    after = records()
    return after[1] < before[1], (f"before the replacements {before[0]} timeouts and {before[1]} tardy;"
                                  f" after them {after[0]} and {after[1]}; incidents warned: {after[2]!r}")


main(scenario)
