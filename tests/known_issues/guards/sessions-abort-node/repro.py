"""A client uses 3,500 session names on 3,000 ports, and does not close them. Needs 5 GB of memory and 4 GB of
disk."""
import resource
import subprocess
import time

from rig import CONTROL, HERE, PREFIX, Cluster, connect, main

FEDERATION = """
retention.replay_window = "2s"   # These two only bound the disk that the run takes.
retention.quota = "2GiB"
[ingress.meter]
count = 3000
tags = "client"
[federate.ledger]
type = "Guard"
timers.tick.period = "1s"
[[together]]
federates = ["meter", "ledger"]
""" + connect(
    ("meter", "ledger")
)


def test():
    with Cluster() as cluster:
        subprocess.run(
            [
                "c++",
                "-std=c++20",
                "-O1",
                "-I",
                PREFIX + "/include",
                HERE + "/batches.cpp",
                "-L",
                PREFIX + "/lib",
                "-ltagwarden-client",
                f"-Wl,-rpath,{PREFIX}/lib",
                "-o",
                cluster.path("batches"),
            ],
            check=True,
        )
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        cluster.create(FEDERATION, nodes=1)
        cluster.ask("certify", "--client", "meters", "--publish", "meter", "--session", "run-*", check=True)
        cluster.start(0)
        cluster.await_health()
        client = cluster.spawn(
            ["./batches", f"127.0.0.1:{cluster.ports[0]}", "3500", "close" if CONTROL else "keep"], "runs.log"
        )
        while client.poll() is None and cluster.nodes[0].poll() is None:
            if cluster.now() > 240:
                raise RuntimeError("too slow")
            time.sleep(0.5)

        def ends_within(seconds):
            try:
                return cluster.nodes[0].wait(seconds)
            except subprocess.TimeoutExpired:
                return None

        first = ends_within(15)
        client.kill()
        runs = [line for line in cluster.read("runs.log").splitlines() if line.isdigit()][-1:]
        if first is None:  # A refusal of further sessions is right too.
            return False, f"the node lives after {runs} sessions; the client ended with {client.returncode}"
        cluster.ask("certify", "--withdraw", "client-meters", check=True)
        again = []
        for _ in range(2):
            cluster.start(0)
            again.append(ends_within(25))
        return True, (
            f"the node died with {first} after {runs} sessions, and with {again} on two restarts with no"
            " client: "
            + cluster.read("n0.log").splitlines()[-1]
        )


main(test)
