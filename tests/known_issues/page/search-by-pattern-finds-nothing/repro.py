"""A pattern that `fleet` takes gives the page an empty table, and no word. --control gives part of a name."""

import time

from rig import eventually
from watched_port import CONTROL, main


def scenario(port):
    port.begin("--vehicles=2")
    port.sign_in(0)
    wanted = eventually("a vehicle", lambda: port.texts("#vehicles b"))[0][:3] + ("" if CONTROL else "*")
    port.element("#vehicle-search").send_keys(wanted)
    time.sleep(4)
    found, said = port.texts("#vehicles b"), port.texts("#fleet-count")[0]
    return not found and "match" not in said, f"{wanted} finds {len(found)} vehicles, under the words: {said}"


main(scenario)
