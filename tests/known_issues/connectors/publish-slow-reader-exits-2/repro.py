"""The reader of `publish`'s receipts pauses for longer than the timeout. --control: it reads at once."""
import subprocess
import time

import books
from rig import CONTROL, TW, main, until

LINES = 2000  # Their receipts are a little more than a pipe holds.


def scenario(rig):
    booked = books.create(rig, 3)
    rig.write("lines", "".join(f"{number}\n" for number in range(LINES)))
    publish = subprocess.Popen([TW, "publish", "gate", "--input", "lines", "--cluster", "cluster.toml"],
                               stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    rig.started.append(publish)
    time.sleep(0 if CONTROL else 13)
    receipts, errors = publish.communicate(timeout=30)
    until(lambda: len(booked()) == LINES, 10)
    rig.healthy()
    return publish.returncode == 2, (f"exit {publish.returncode} with {receipts.count('saved')} receipts and "
                                     f"{len(booked())} of {LINES} booked: {errors.splitlines()[-1:]}")


main(scenario)
