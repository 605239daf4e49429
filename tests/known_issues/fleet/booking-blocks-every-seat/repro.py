"""A speed limit is booked for five minutes from now, and a vehicle then takes a seat.
--control: the limit is booked for now."""
import time

from rig import CONTROL, HERE, main
import tagwarden as tw

FILE = f"""
module = "{HERE}/zone.py"
ingress.limits = {{ tags = "client" }}
ingress.pose = {{ tags = "client", count = 8 }}
federate.guard = {{ type = "Guard", count = 8, maxwait = "20ms" }}
pool.near.federates = ["pose", "guard"]
connect = [{{ from = "pose.out", to = "guard.pose" }}, {{ from = "limits.out", to = "guard.limit" }}]
"""


def test(rig):
    rig.create(FILE, nodes=1)
    rig.start_all()
    with tw.Client(cluster="cluster.toml") as client:
        with client.publisher() as office:
            office.port("limits", int).publish(
                5, tw.Tag(client.now() + (0 if CONTROL else 300 * 1000 * tw.ms))
            )
        vehicle = client.publisher(skip_refused=True)
        time.sleep(0.5)
        seat = vehicle.take_seat("near", "AGV-101")
        ahead = (seat.first_tag.time - client.now()) / 1e9
        pose = vehicle.port(seat.name_of("pose"), int)
        commands = client.subscribe("guard.speed", seat=seat)
        time.sleep(0.3)
        for i in range(20):
            pose.publish(i, tw.Tag(client.now() + 50 * tw.ms))
            time.sleep(0.1)
        vehicle.flush()
        refusals = vehicle.take_refusals()
        got = len(list(iter(lambda: commands.next(1), None)))
        status = rig.run("status")
        print(status.stdout, rig.run("fleet").stdout, refusals[:1])
    return (
        got == 0,
        (
            f"the seat begins {ahead:.2f} s ahead; {len(refusals)} of 20 poses were refused, "
            f"and {got} commands came; status exits with {status.returncode}"
        ),
    )


main(test)
