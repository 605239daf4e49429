"""`why` takes a ledger's normal wait for a vehicle's silence. With --control there are no vehicles."""

import time

from rig import eventually
from watched_port import CONTROL, main

ASKED = 10


def scenario(port):
    port.begin(*([] if CONTROL else ["--vehicles=2"]))
    time.sleep(8)
    eventually("health", lambda: port.ask("status").returncode == 0)
    answers = [port.ask("why", "ledger") for _ in range(ASKED)]
    print(answers[0].stdout, answers[0].stderr)
    advised = sum("force-off" in answer.stdout for answer in answers)
    port.ask("status").check_returncode()
    return advised > 0, f"all is healthy, and {advised} answers of {ASKED} advise to force a vehicle off"


main(scenario)
