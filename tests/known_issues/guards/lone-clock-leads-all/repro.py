"""n2 starts with its clock 2 minutes ahead while its peers are down. Then all start with right clocks."""
import time

from rig import CONTROL, Cluster, connect, main

FEDERATION = """
[federate.clock]
type = "Tick"
timers.tick.period = "1s"
[federate.books]
type = "Out"
params.file = "books.txt"
[federate.guard]
type = "Guard"
maxwait = "100ms"
pin = "n2"
copies = 1
[federate.diary]
type = "Out"
params.file = "diary.txt"
pin = "n2"
copies = 1
""" + connect(
    ("clock", "books"), ("clock", "guard"), ("guard", "diary")
)


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION)
        for node in range(3):
            cluster.start(node)
        cluster.await_health()
        for node in range(3):
            cluster.end(node)
        cluster.start(2, *([] if CONTROL else ["at=0s,node=2,skew=2min"]))
        time.sleep(5)
        cluster.end(2)
        for node in range(3):
            cluster.start(node)
        time.sleep(8)
        status = cluster.status()
        tag, ticks = map(int, cluster.read("books.txt").splitlines()[-1].split())
        ahead = tag / 1e9 - cluster.now()
        return (
            ahead > 5,
            (
                f"after {cluster.now():.0f} s a timer of 1 s has ticked {ticks} times, and its tag is"
                f" {ahead:.0f} s ahead of every host's clock; healthy={status['healthy']}"
            ),
        )


main(test)
