"""A program calls `stop_all` with no patience, and destroys the watchdog. --control: with 5 s of it."""
import os
import subprocess

from rig import CONTROL, PREFIX, main

HERE = os.path.dirname(os.path.abspath(__file__))


def scenario(rig):
    subprocess.run(["c++", "-std=c++20", "-O1", "-pthread", f"-I{PREFIX}/include", f"{HERE}/program.cpp",
                    "-o", "program"], check=True)
    unbraked = int(subprocess.check_output(["./program", *["patient"] * CONTROL], timeout=60))
    return unbraked > 0, f"in {unbraked} of 200 endings by stop_all, the fail-safe never fired"


main(scenario)
