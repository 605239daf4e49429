"""`merge` reports lost messages after a completed stop during which a client went on publishing."""
import re
import subprocess
import sys
import time

from rig import CONTROL, TW, Broken, Cluster, build, children, main, tw, write

FILE = '''module = "books.so"
retention.replay_window = "forever"
ingress.gate = { count = 3 }
federate.ledger = { type = "Ledger", count = 3 }
connect = [{ from = "gate", to = "ledger", apart = true }]
'''
FEED = '''import json, time
for n in range(10**6):
    print(json.dumps({"port": f"gate[{n % 3}]", "value": {"amount": 1, "note": ""}}), flush=True)
    time.sleep(0.002)
'''
ROUNDS = 6


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.always = ["--measure"]
    cluster.init()
    for attempt in range(1, ROUNDS + 1):
        cluster.start()
        feed = subprocess.Popen([sys.executable, "-c", FEED], stdout=subprocess.PIPE,
                                stderr=subprocess.DEVNULL)
        client = subprocess.Popen([TW, "publish", "--cluster", "cluster.toml"], stdin=feed.stdout,
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        children.extend([feed, client])
        time.sleep(1.5)
        if CONTROL:
            feed.kill()
            client.wait(30)
        if cluster.stop()["result"] != "stopped":
            raise Broken("the stop did not complete")
        feed.kill()
        client.kill()
        tw("verify", "data", "--stopped")
        for name in cluster.names:
            tw("sum-up", f"data/{name}", "--out", f"{name}.summary")
        merged = tw("merge", *(f"{name}.summary" for name in cluster.names), "--pack", "data/a", ok=(0, 1))
        if claim := re.search("P2: .* that it emitted", merged.text):
            return True, f"stop {attempt} completed and verify --stopped passes, but merge says {claim[0]}"
        if merged.returncode:
            raise Broken(merged.text[-400:])
    return False, f"merge passed after each of {ROUNDS} stops"


main(scenario)
