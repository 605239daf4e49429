"""Vehicles take seats in the last 200 ms before a stop. Each seat charges an entry fee at its startup tick.
--control: the stop comes after the last."""
import time

from rig import CONTROL, HERE, main
import threading
import tagwarden as tw

FILE = f"""
module = "{HERE}/toll.py"
ingress.move = {{ count = 50 }}
federate.toll = {{ type = "Toll", count = 50 }}
federate.ledger = {{ type = "Ledger", complete = true }}
pool.yard.federates = ["move", "toll"]
connect = [{{ from = "move.out", to = "toll.move" }}, {{ from = "toll.charge", to = "ledger.charges" }}]
"""


def test(rig):
    rig.create(FILE, nodes=1)
    rig.start_all()
    seats, stop = {}, None
    with tw.Client(cluster="cluster.toml", timeout=2) as client:
        tag = client.now() + 3000 * tw.ms
        if not CONTROL:
            stop = rig.spawn(rig.command("stop", "--at", f"{tag}ns"))

        def arrive(i):
            try:
                vehicle = client.publisher()
                time.sleep(max(0, (tag - client.now()) / 1e9 - 0.004 * i))
                seats[f"AGV-{i}"] = vehicle.take_seat("yard", f"AGV-{i}")
            except tw.ClientError:
                pass

        vehicles = [threading.Thread(target=arrive, args=(i,)) for i in range(50)]
        [each.start() for each in vehicles], [each.join() for each in vehicles]
    if (stop or rig.spawn(rig.command("stop"))).wait(30) != 0:
        raise RuntimeError("the stop was not clean")
    rig.start_all()
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as gateway:
        for holder, before in seats.items():
            seat = gateway.take_seat("yard", holder)
            gateway.port(seat.name_of("move"), int).publish(1)
    booked = " ".join(value for _, _, value in rig.saved("ledger.line"))
    entries, moves = booked.count("entry"), booked.count("move")
    return (
        entries < len(seats),
        (
            f"{len(seats)} vehicles were given seats; the complete ledger has {moves} moves and"
            f" {entries} entry fees"
        ),
    )


main(test)
