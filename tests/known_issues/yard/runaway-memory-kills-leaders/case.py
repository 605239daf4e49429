"""One bad job meets a bug in `planner`. What happens to `guard`, which is not connected to it?"""
import os
import shutil
import subprocess
import time

from rig import TW
import resource

FILE = """module = "yard.so"
[ingress.jobs]
[federate.planner]
type = "Planner"
params.how = "%s"
[federate.guard]
type = "Guard"
maxwait = "20ms"
[[connect]]
from = "jobs.out"
to = "planner.lanes"
"""


def resident(pid):
    return int(open(f"/proc/{pid}/statm").read().split()[1]) * resource.getpagesize()


def case(r, how, cap=None, host_memory=None, seconds=25):
    """Nodes that die are started again after 2 s, as by the shipped unit. `cap` is each node's `ulimit -d`.
    A node that takes over `host_memory` gets SIGKILL, as from the kernel."""
    (
        shutil.copy(os.environ["MODULE"], "yard.so")
        if "MODULE" in os.environ
        else r.module("yard.cpp", "yard.so")
    )
    if cap:
        resource.setrlimit(resource.RLIMIT_DATA, (cap, cap))
    r.deploy(FILE % how, also=["yard.so"])
    r.must("publish", "jobs", lines=[4])
    assert [m.value for m in r.saved("planner.plan")] == [25]
    r.spawn(
        [TW, "tail", "guard.brake", "--cluster", "cluster.toml", "--timeout", "60s"],
        stdout=open("brake", "w"),
        stderr=subprocess.DEVNULL,
    )
    time.sleep(1)
    assert os.path.getsize("brake")
    r.run("publish", "jobs", "--timeout", "2s", lines=[0])
    deaths, dead_since, began = [], {}, time.time()
    size, heard, silence = 0, began, 0
    while (now := time.time()) < began + seconds:
        for n, p in list(r.nodes.items()):
            if p.poll() is None:
                if host_memory and resident(p.pid) > host_memory:
                    p.kill()
            elif n not in dead_since:
                dead_since[n] = now
                deaths.append(n)
                print(f"{now - began:5.1f} s: n{n} ended with {p.returncode}", flush=True)
            elif now > dead_since[n] + 2:
                del dead_since[n]
                r.start(n)
        if os.path.getsize("brake") != size:
            size, heard = os.path.getsize("brake"), now
        silence = max(silence, now - heard)
        time.sleep(0.005)
    status = r.run("status", "--timeout", "2s").stdout
    print("n0's log ends:\n" + "".join(open("n0.log").readlines()[-8:]))
    named = "QUARANTINED" in status.upper() and "planner" in status
    leaderless = status.count("NO LEADER")
    return (
        len(set(deaths)) > 1 and not named or len(deaths) > 3 or leaderless > 0,
        (
            f"after one bad job, nodes died {len(deaths)} times in {seconds} s ({len(set(deaths))} of 3"
            f" nodes); planner is {'' if named else 'not '}quarantined; {leaderless} shards have no leader;"
            f" the guard's longest silence was {silence:.1f} s"
        ),
    )
