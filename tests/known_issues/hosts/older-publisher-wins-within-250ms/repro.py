"""A publisher that was made 100 ms earlier, and then paused, takes the session from the later one."""
import signal
import subprocess
import sys
import time
import warnings

import tagwarden as tw
from rig import CONTROL, Cluster, build, children, main, write

FILE = '''module = "books.so"
ingress.gate = {}
federate.ledger = { type = "Ledger" }
connect = [{ from = "gate", to = "ledger" }]
'''
OLDER = '''import sys
import tagwarden as tw
publisher = tw.Client(cluster="cluster.toml").publisher("monday")
print("made", flush=True)
input()
try:
    publisher.port("gate").publish({"amount": 1, "note": "older"})
    publisher.flush()
    print("saved")
except tw.ClientError as error:
    print("refused")
'''


def outcome(publisher):
    try:
        publisher.port("gate").publish({"amount": 1, "note": "later"})
        publisher.flush()
        return "saved"
    except tw.ClientError as error:
        return f"refused: {error}"


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FILE)
    cluster = Cluster("abc")
    cluster.init()
    cluster.start()
    client = tw.Client(cluster="cluster.toml")
    older = subprocess.Popen([sys.executable, "-c", OLDER], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                             stderr=subprocess.DEVNULL, text=True)
    children.append(older)
    older.stdout.readline()
    older.send_signal(signal.SIGSTOP)
    time.sleep(1 if CONTROL else 0.1)
    later = client.publisher("monday")
    if (first := outcome(later)) != "saved":
        raise RuntimeError(first)
    time.sleep(2)
    older.send_signal(signal.SIGCONT)
    said = older.communicate("\n", 40)[0].strip()
    second = outcome(later)
    return said == "saved", f"the older publisher was {said}; the later one was then {second}"


warnings.simplefilter("ignore", RuntimeWarning)  # The refused publisher warns as it goes.
main(scenario)
