"""A dead loop member still stalls a dispatcher that times it out, if an idle member also reads it."""
import time

from rig import CLUSTER, CONTROL, main

FEDERATION = """module = "module.so"
federate.dispatcher = { type = "Dispatcher", pin = 0, copies = 1 }
federate.local = { type = "Worker", pin = 0, copies = 1 }
federate.vehicle = { type = "Worker", pin = 1, copies = 1 }
federate.book = { type = "Book", pin = 0, copies = 1 }
federate.charger = { type = "Worker", pin = 0, copies = 1, maxwait = "30ms" }
connect = [
  { from = "dispatcher.jobs", to = "local.job" },
  { from = "dispatcher.jobs", to = "vehicle.job" },
  { from = "local.done", to = "dispatcher.done", after = "50ms" },
  { from = "vehicle.done", to = "dispatcher.done", after = "50ms", absent_after = "30ms" },
  { from = "dispatcher.total", to = "book.in" },
  { from = "vehicle.done", to = "charger.job", after = "50ms" },
  %s
]
""" % (
    "" if CONTROL else '{ from = "charger.done", to = "vehicle.job", absent_after = "30ms" },'
)


def test(rig):
    rig.init(FEDERATION)
    for node in range(3):
        rig.start(node)
    rig.wait_for("the first ticks", lambda: len(rig.rows()) >= 30)
    rig.end(1)
    seen = rig.rows()[-1][0]
    time.sleep(12)
    last = rig.rows()[-1][0]
    if last > seen + 5000:
        return False, f"the dispatcher went on from {seen} ms to {last} ms"
    why = " ".join(rig.run("why", "dispatcher", *CLUSTER).stdout.split())
    return True, f"the vehicle died at {seen} ms, and 12 s later the dispatcher is at {last} ms: {why[:420]}"


main(test)
