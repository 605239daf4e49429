"""`apply` waits out its timeout for a node that has just frozen. With --control the node is killed."""
import signal
import time

import rig

TIMEOUT_S = 20


def write_federation(window):
    rig.write("fed.toml", f'module = "books.so"\nretention.replay_window = "{window}"\n'
                          'federate.meter.type = "Meter"\n')


def scenario():
    rig.build("books.cpp", "books.so")
    write_federation("60s")
    cluster = rig.Cluster()
    cluster.init()
    cluster.start()
    cluster.nodes["c"].send_signal(signal.SIGKILL if rig.CONTROL else signal.SIGSTOP)
    write_federation("90s")
    began = time.monotonic()
    cluster.tw("apply", "fed.toml", f"--timeout={TIMEOUT_S}s")
    took = time.monotonic() - began
    return took >= TIMEOUT_S, f"apply took {took:.1f} s"


rig.main(scenario)
