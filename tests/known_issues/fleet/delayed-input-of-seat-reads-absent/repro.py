"""A complete federate in a seat reads a fee that is due every 100 ms, over a connection with after = 2s.
--control: the connection has no delay."""
import json
import subprocess
import time

from rig import CONTROL, HERE, TW, main
import collections
import tagwarden as tw

FILE = f"""
module = "{HERE}/fee.py"
ingress.move = {{ count = 2 }}
federate.meter = {{ type = "Meter" }}
federate.tally = {{ type = "Tally", count = 2, complete = true }}
pool.yard.federates = ["move", "tally"]
connect = [{{ from = "move.out", to = "tally.move" }},
           {{ from = "meter.fee", to = "tally.fee", after = "{0 if CONTROL else 2}s" }}]
"""


def test(rig):
    with open("federation.toml", "w") as file:
        file.write(FILE)
    check = subprocess.run([TW, "check", "federation.toml"], capture_output=True, text=True)
    if check.returncode != 0 and "seat" in check.stdout + check.stderr:
        return False, "the file is refused"
    rig.create(FILE, nodes=1)
    rig.start_all()
    time.sleep(3)
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as vehicle:
        seat = vehicle.take_seat("yard", "AGV-101")
        time.sleep(3)
        vehicle.port(seat.name_of("move"), int).sign_off(tw.Sign.LEFT)
    seen = collections.Counter(
        value for _, tag, value in rig.saved("tally.line") if tag.time % (100 * tw.ms) == 0
    )
    rig.run("stop")
    records = subprocess.run(
        [TW, "history", "data", "--federate", "tally"], capture_output=True, text=True
    ).stdout
    kinds = collections.Counter(json.loads(line)["kind"] for line in records.splitlines())
    verify = subprocess.run([TW, "verify", "data", "--stopped"], capture_output=True).returncode
    return (
        seen["absent"] > 0,
        (
            f"a fee was due at each of the tenure's {sum(seen.values())} ticks; the complete tally read"
            f" {dict(seen)}; {kinds['dropped']} dropped and {kinds['tardy']} tardy records; verify exits with"
            f" {verify}"
        ),
    )


main(test)
