"""After a pause with a backlog, a federate with no timer has holds of seconds recorded as milliseconds."""
import json
import signal
import time

from rig import CLUSTER, CONTROL, Unable, main

FEDERATION = """module = "module.so"
federate.sensor = { type = "Sensor", count = %s, pin = 0, copies = 1 }
federate.reader = { type = "Reader", pin = 1, copies = 1, maxwait = "20ms" }
connect = [{ from = "sensor", to = "reader" }]
""" % (1 if CONTROL else 1000)


def test(rig):
    rig.init(FEDERATION, 2)
    for node in range(2):
        rig.start(node)
    time.sleep(4)
    rig.nodes[1].send_signal(signal.SIGSTOP)
    time.sleep(5)
    rig.nodes[1].send_signal(signal.SIGCONT)
    time.sleep(5)
    rig.must("stop", *CLUSTER)
    listed = rig.must("history", "tagwarden-data", "--federate", "reader", "--kind", "overrun")
    records = [json.loads(line) for line in listed.splitlines()]
    # The record's own clock says how long after its tag it ran.
    late = [r for r in records if r["clock_ns"] - r["tag"]["time_ns"] > 1e9]
    if not late:
        raise Unable("no overrun is from the pause")
    right = [r for r in late if r["held_ns"] > (r["clock_ns"] - r["tag"]["time_ns"]) / 2]
    wrong = [r for r in late if r not in right]
    text = f"of about 400 tags that were held for over 1 s, {len(right)} have a true overrun"
    if wrong:
        first = wrong[0]
        ran = (first["clock_ns"] - first["tag"]["time_ns"]) // 10**6
        causes = sorted({r["cause"] for r in wrong})
        text += f"; one that ran {ran} ms late has {first['held_ns'] // 10**6} ms on record; causes {causes}"
    return len(right) < 300, text


main(test)
