"""With no leader for the vehicles' shards, the page drops its fleet with no word. --control leaves all up."""

import time

from watched_port import CONTROL, main


def scenario(port):
    port.begin("--vehicles=2")
    port.sign_in(0)
    port.await_text("#fleet-count", "connected")
    if not CONTROL:
        port.freeze("node1", "node2", "node3")
        port.await_text("#node-count", "3 down")
        time.sleep(3)
    shown = port.texts("#fleet-count")
    return not shown, f"the fleet's panel says {shown or 'nothing'}"


main(scenario)
