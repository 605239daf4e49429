"""Two nodes confirm a message while the third is down. Both lose power, which drops their unsynced marks,
and on both the last write is damaged. --control keeps the marks, so the damage is reported.

The maxwait makes the shard realtime. Any other syncs its marks.
"""
import glob
import time
from pathlib import Path

from rig import CONTROL, Cluster, build, main, write

FILE = """module = "gate.so"
ingress.moves = {}
federate.gate = { type = "Gate", maxwait = "20ms" }
connect = [{ from = "moves", to = "gate" }]
together = [{ federates = ["moves", "gate"] }]
"""
BLOCK = 4096
MOVE = "the confirmed move"


def damage_last_write(node):
    (folder,) = glob.glob(f"data/{node}/**/shard-0", recursive=True)
    (segment,) = (file for file in Path(folder).iterdir() if MOVE.encode() in file.read_bytes())
    content = segment.read_bytes()
    segment.write_bytes(content[:content.index(MOVE.encode())].ljust(len(content), b"\0"))
    if not CONTROL:
        state = Path(folder, "state")
        state.write_bytes(state.read_bytes()[:2 * BLOCK] + bytes(BLOCK))


def scenario():
    write("fed.toml", FILE)
    build("gate.cpp", "gate.so")
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.kill("c")
    cluster.publish([MOVE], "moves")
    cluster.kill()
    for node in "ab":
        damage_last_write(node)
    cluster.start(wait=False)
    time.sleep(5)
    if cluster.tw("status", "--timeout", "2s", ok=None).returncode != 0:
        return False, "status is not healthy"
    kept = [message["value"] for message in cluster.tail("moves")]
    return kept != [MOVE], f"status is healthy, and of one confirmed message the port has {kept}"


main(scenario)
