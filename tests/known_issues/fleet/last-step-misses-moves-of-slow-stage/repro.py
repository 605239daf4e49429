"""A seat's first stage waits 3 s for a silent port, and its second only 500 ms for the first. A vehicle makes
a move, and signs off at once. --control: it signs off once the first stage has passed the move on."""
import time

from rig import CONTROL, HERE, main
import tagwarden as tw

FILE = f"""
module = "{HERE}/stages.py"
ingress.move = {{ count = 2 }}
ingress.rules = {{ tags = "client" }}
federate.filter = {{ type = "Filter", count = 2, maxwait = "3s" }}
federate.tally = {{ type = "Tally", count = 2, maxwait = "500ms" }}
pool.yard.federates = ["move", "filter", "tally"]
connect = [{{ from = "move.out", to = "filter.move" }}, {{ from = "rules.out", to = "filter.rule" }},
           {{ from = "filter.out", to = "tally.move" }}]
"""


def test(rig):
    rig.create(FILE, nodes=1)
    rig.start_all()
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as vehicle:
        move = vehicle.port(vehicle.take_seat("yard", "AGV-101").name_of("move"), int)
        move.publish(1)
        vehicle.flush()
        time.sleep(5 if CONTROL else 0)
        move.sign_off(tw.Sign.LEFT)
    time.sleep(5)
    saved, booked = len(rig.saved("move.out")), len(rig.saved("tally.booked"))
    assert saved == 1
    return booked < saved, f"{saved} move was saved before the sign-off, and {booked} booked or corrected"


main(test)
