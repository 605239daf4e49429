"""Running nodes get key files with which they would refuse to start. The operator has sound copies."""
import json
import shutil
import time

from rig import CONTROL, Cluster, connect, main

FEDERATION = """
[federate.clock]
type = "Tick"
pin = "n0"
[federate.printer]
type = "Out"
params.file = "out.txt"
pin = "n1"
""" + connect(
    ("clock", "printer")
)


def one(case):
    with Cluster() as cluster:
        cluster.create(FEDERATION)
        for node in range(3):
            cluster.start(node)
        cluster.await_health()
        old = cluster.read("keys/node-n0.pem")
        for step in (
            ["--new-authority", "--renew"]
            if case == "cut trusted.pem"
            else ["--renew", "--withdraw-replaced"]
        ):
            cluster.ask("certify", step, check=True)
            time.sleep(3)
        cluster.await_health()
        shutil.copytree(cluster.path("keys"), cluster.path("sound"))
        if case == "cut trusted.pem":  # As an interrupted copy or a full disk leaves it.
            whole = cluster.read("keys/trusted.pem")
            cluster.write(
                "keys/trusted.pem",
                whole if CONTROL else whole[: whole.rindex("-----BEGIN CERTIFICATE") + 200],
            )
        elif not CONTROL:  # As a stale deployment puts it back.
            cluster.write("keys/node-n0.pem", old)
        time.sleep(3)
        before = cluster.read("out.txt").count("\n")
        time.sleep(4)
        delivered = cluster.read("out.txt").count("\n") - before
        text = cluster.ask(
            "status", "--json", "--identity", "sound/operator-admin.pem", "--timeout", "3s"
        ).stdout
        up = sum(node["up"] for node in json.loads(text)["nodes"]) if text else 0
        return (
            up < 3 or delivered == 0,
            f"{case}: status reaches {up} of 3 nodes, {delivered} deliveries in 4 s",
        )


def test():
    results = [one("cut trusted.pem"), one("withdrawn node-n0.pem")]
    return any(shows for shows, _ in results), "; ".join(text for _, text in results)


main(test)
