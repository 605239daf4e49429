"""After a node is killed, the page counts more late brakes than `status`. With --control none is killed."""

import re
import time

from rig import eventually
from watched_port import CONTROL, main


def scenario(port):
    port.begin(*([] if CONTROL else [f"--fault=at={at}s,node=3,kill=3s" for at in (12, 22)]))
    port.sign_in(0)
    eventually("a share", lambda: any("%" in text for text in port.texts("#budgets .figures b")))
    for _ in range(25):
        time.sleep(1)
        shares = [float(share) for share in re.findall(r"([\d.]+)%", " ".join(port.texts("#budgets b")))]
        # `status` says so of a budget that is under 99%.
        if shares and min(shares) < 95 and "BUDGET MISSED" not in port.ask("status").stdout:
            return True, f"the page shows {min(shares)}% on time, and `status` has no missed budget"
    return False, "the page and `status` agree"


main(scenario)
